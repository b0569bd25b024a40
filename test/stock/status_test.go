//go:build integration

package stock

import (
	"strings"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/cometbft/chainwatch/rpctest"
	"github.com/haltsafe/haltsafe/test/shell"
)

var statusTests = map[string]func(*mockNetwork){
	"JailedKeyIsNotSigning":             reportJailedKey,
	"FirstLeaseBeginsAfterSync":         beginFirstLeaseAfterSync,
	"SyncingNodeOnHaltedChain":          reportSyncingNode,
	"ReplicaWithTheOnlyNodeIsNeeded":    replaceReplicaWithOnlyNode,
	"StoppedKeyYieldsTheConnection":     yieldConnectionOfStoppedKey,
	"RecoveryRetiresTheLostCluster":     retireRecoveredCluster,
	"RecordOfAnotherGenesisIsNotMerged": importRecordOfAnotherGenesis,
}

func (n *mockNetwork) waitForSigning(isSigning bool) {
	shell.WaitUntil(n.t, "the status follows the key", func() bool {
		status := n.getClusterStatus("cluster")
		return status.Keys[0].Signing == isSigning && (isSigning || len(status.Problems) > 0)
	})
}

func reportJailedKey(n *mockNetwork) {
	n.startSigning()
	n.waitForSigning(true)
	n.chain.SetValidators(rpctest.NewSigner(90))
	n.addBlocks(3)
	n.waitForSigning(false)
}

func reportSyncingNode(n *mockNetwork) {
	n.startSigning()
	n.attachValidator("cluster", "a", n.node.address,
		"--rpc "+n.chain.StartServer(markCatchingUp))
	n.node.waitForSigner()
	n.waitForSigning(false)
}

func replaceReplicaWithOnlyNode(n *mockNetwork) {
	n.startSigning()
	require.Zero(n.t, n.getClusterStatus("cluster").Keys[0].SpareReplicaCount)
	const replaceScript = "haltsafe signer replace a --home cluster/admin --output replacement"
	n.requireFailure(replaceScript, "signing needs it")
	n.attachProbe("cluster", "b", "--rpc "+n.rpcURL)
	shell.WaitUntil(n.t, "a replica is spare", func() bool {
		return n.getClusterStatus("cluster").Keys[0].SpareReplicaCount == 1
	})
	n.Run(replaceScript)
}

func yieldConnectionOfStoppedKey(n *mockNetwork) {
	n.startSigning()
	n.chain.AddBlock(time.Now())
	n.chain.AddBlocks(1)
	n.waitForStatus("another signer has used this key")
	n.startCluster("next")
	n.Run("haltsafe key generate validator --home next/admin --chain-id $CHAIN_ID --stock")
	n.attachValidator("next", "a", n.node.address, "")
	shell.WaitUntil(n.t, "the waiting signer has the connection", func() bool {
		// The node reconnects only when a ping fails, and sends pings only between requests.
		time.Sleep(4 * time.Second)
		return n.requestPrevote() != nil
	})
}

func retireRecoveredCluster(n *mockNetwork) {
	n.startSigning()
	n.startCluster("next")
	n.getClusterStatus("cluster")
	n.killReplicas(replicaNames...)
	const recoverScript = "haltsafe signer recover --home cluster/admin --to next/admin"
	n.Run(recoverScript + " --prepare")
	n.node = n.attachProbe("next", "a", "--rpc "+n.rpcURL)
	n.requireClaim()
	n.Run(recoverScript + "; " + recoverScript)
	require.Equal(n.t, 3, n.followChain(3))
	shell.WaitUntil(n.t, "a new precommit allows the export", func() bool {
		_, err := n.Try(exportScript + "next/admin")
		return err == nil
	})
	n.requireFailure(recoverScript, "exported to a file")
	n.startCluster("third")
	const secondScript = "haltsafe signer recover --home cluster/admin --to third/admin --prepare"
	n.requireFailure(secondScript, "name the keys")
	n.Run(secondScript + " validator")
	require.NotContains(n.t, n.Run("cat cluster/admin/config/registry.json"), `"removed"`, "the attachments stay")
	n.startReplicas(replicaNames...)
	n.waitForReplicas("cluster")
	n.requireRetired("cluster")
}

func importRecordOfAnotherGenesis(n *mockNetwork) {
	n.Run(`$COMETBFT init --home node
		key=$(jq -r .pub_key.value node/config/priv_validator_key.json)
		haltsafe genesis create genesis.json --chain-id native-1 --validator "alice:$key:10"
		haltsafe signer pin --home cluster/admin --genesis genesis.json
		jq -n --arg key "$key" '{
			metadata: {interchange_format_version: "1", chain_id: "native-1", genesis_hash: ("AB" * 32)},
			data: [{public_key: $key, signed_messages: [{height: "900", round: "0", step: "precommit"}]}]}' > history.json`)
	n.requireFailure("haltsafe key import validator --home cluster/admin --chain-id native-1 --format haltsafe "+
		"--key-file node/config/priv_validator_key.json --state-file history.json", "metadata.genesis_hash")
}

func markCatchingUp(result string) string {
	return strings.Replace(result, `"sync_info":{`, `"sync_info":{"catching_up":true,`, 1)
}

func beginFirstLeaseAfterSync(n *mockNetwork) {
	n.createChain(n.generateKey("validator"), 5)
	var pollCount atomic.Int32
	n.node = n.attachProbe("cluster", "a", "--rpc "+n.chain.StartServer(func(result string) string {
		if !strings.Contains(result, "sync_info") || strings.Contains(result, `"latest_block_height":"400"`) {
			return result
		}
		pollCount.Add(1)
		return markCatchingUp(result)
	}))
	shell.WaitUntil(n.t, "the replica has read the syncing node", func() bool { return pollCount.Load() > 2 })
	n.addBlocks(395)
	require.NotNil(n.t, n.requestPrevote())
}
