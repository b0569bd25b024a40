//go:build integration

package stock

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/testnet/testnettest"
	"github.com/haltsafe/haltsafe/test/shell"
)

// TestStockNodes runs its networks in parallel: they spend most of their time waiting for timeouts.
func TestStockNodes(t *testing.T) {
	executable := testnettest.BuildBinary(t)
	runNetwork := func(name, version string, nodeCount int, run func(*network)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(newNetwork(t, executable, version, nodeCount))
		})
	}
	for _, version := range []string{"v0.37.18", "v0.38.27", "v0.40.1", "v1.0.1"} {
		runNetwork("Failover/"+version, version, 5, runFailover)
		runNetwork("VoteForLostBlock/"+version, version, 2, recordVoteForLostBlock)
		runNetwork("PrecommitOfLostNode/"+version, version, 2, func(n *network) { relayPrecommitOfLostNode(n, false) })
		runNetwork("EarlierPrecommit/"+version, version, 2, func(n *network) { relayPrecommitOfLostNode(n, true) })
		runNetwork("RestartInLock/"+version, version, 2, restartNodeInLock)
	}
	runNetwork("MoveValidatorByTheManual", "v0.38.27", 3, moveValidatorByTheManual)
	runNetwork("ImportIntoTwoClusters", "v0.38.27", 3, importIntoTwoClusters)
	for name, test := range custodyTests {
		runNetwork(name, "v0.38.27", 2, test)
	}
	runNetwork("OtherKeyType", "v0.40.1", 3, claimBesideOtherKeyType)
	runNetwork("ElectionBesideQuorum", "v0.38.27", 2, claimBesideSingleQuorum)
	runNetwork("RecoverLostCluster", "v0.38.27", 3, recoverLostCluster)
	runNetwork("ImportTmkmsByTheManual", "v0.38.27", 1, func(n *network) { importByTheManual(n, 0, writeTmkmsFiles) })
	runNetwork("ImportHorcruxByTheManual", "v0.38.27", 1, func(n *network) { importByTheManual(n, 1, writeHorcruxFiles) })
}

// runFailover uses three keys, all needed for a quorum. Two have a primary and a
// standby, and one has a single node that both replicas dial on a Unix socket.
func runFailover(n *network) {
	keys := make([]chain.PublicKey, 3)
	for index := range keys {
		keys[index] = n.generateKey(fmt.Sprint("key", index))
	}
	n.writeGenesis(keys, 1, 1, 1)
	for index, node := range n.nodes {
		replicas := []string{"a", "b"}
		node.privvalAddress = "unix://" + filepath.Join(node.home, "privval.sock")
		if index < 4 {
			replicas, node.privvalAddress = replicas[index%2:][:1], "tcp://"+node.host+":26659"
		}
		for _, replica := range replicas {
			n.Run(
				fmt.Sprintf("haltsafe signer attach --home cluster/admin --key key%d --replica %s --privval %s --rpc %s", index/2,
					replica, node.privvalAddress, node.getRPCURL()),
			)
		}
	}
	for _, node := range n.nodes {
		n.startNode(node)
	}
	n.waitForSignatures("all keys sign", keys...)

	n.nodes[0].kill()
	n.waitForSignatures("all keys sign without a primary", keys...)
	n.killReplicas("a")
	n.waitForSignatures("all keys sign without replica a", keys...)

	n.startReplicas("a")
	n.startNode(n.nodes[0])
	n.Run("haltsafe signer status --home cluster/admin --wait 60s")
	n.waitForSignatures("all keys sign after the restarts", keys...)
	n.killReplicas("b")
	n.waitForSignatures("all keys sign without replica b", keys...)

	n.killReplicas("w")
	shell.WaitUntil(n.t, "replica a has read the last frame of the witness", func() bool {
		_, status := n.getStatus()
		return status.Replicas[0].ReplicaStatus != nil && !status.Replicas[0].PeersAlive[2]
	})
	haltedHeight := n.getHeight()
	// Longer than two of a node's request timeouts: it must ask again, not give the vote up.
	time.Sleep(12 * time.Second)
	require.LessOrEqual(n.t, n.getHeight(), haltedHeight+1, "one replica of three signed alone")
	n.startReplicas("b", "w")
	n.followStatus("the chain resumes when a majority is back", keys...)

	n.killReplicas("a", "b", "w")
	n.startReplicas("a", "b", "w")
	n.followStatus("the halted chain resumes after a cold start", keys...)
	require.Positive(n.t, n.requireOneSignaturePerSlot(), "no standby got its primary's signature")
}

func moveValidatorByTheManual(n *network) {
	t := n.t
	moved, keys := n.nodes[0], n.startOtherValidators(n.getFileKey(n.nodes[0]))
	n.startNode(moved)
	n.waitForSignatures("the key file signs", keys...)
	n.Export("NODE", moved.home)
	n.Export("PRIVVAL", "tcp://"+moved.host+":26659")
	n.Export("RPC", moved.getRPCURL())

	moved.kill()
	n.Run(shell.ReadCodeBlocks(t, "stock-cometbft.md", "Moving from a key file")[0])
	n.startNode(moved)
	n.waitForClaim("the signer signs", n.newSignatureCondition(keys))
	require.NotEqual(t, keys[0], n.getFileKey(moved))

	// Copies have new inodes, so every replica counts as restored.
	n.Run("cp -a cluster backup")
	n.waitForSignatures("the backup is stale", keys...)
	n.killReplicas("a", "b", "w")
	n.Run("for replica in a b w; do rm -r cluster/$replica/data && cp -a backup/$replica/data cluster/$replica/; done")
	n.startReplicas("a", "b", "w")
	n.waitForClaim("the restored cluster signs on the live chain", n.newSignatureCondition(keys))
	n.Run("haltsafe signer status --home cluster/admin --wait 60s")

	moved.kill()
	n.Run(shell.ReadCodeBlocks(t, "stock-cometbft.md", "Moving back to a key file")[0])
	n.killReplicas("a", "b", "w")
	n.startNode(moved)
	n.waitForSignatures("the key file signs again", keys...)
	n.requireOneSignaturePerSlot()
}

// claimBesideSingleQuorum has a validator that commits without waiting for the key, whose precommits are often nil or
// late. The election's length depends on their share, so only claimTimeout bounds it.
func claimBesideSingleQuorum(n *network) {
	keys := []chain.PublicKey{n.importFileKey("cluster"), n.getFileKey(n.nodes[1])}
	n.writeGenesis(keys, 1, 3)
	n.startNode(n.nodes[1])
	n.startAttachedNode(n.nodes[0])
	shell.WaitWithTimeout(n.t, "the key has claimed a lease", claimTimeout, n.newSignatureCondition(keys))
	n.requireOneSignaturePerSlot()
}

// recoverLostCluster moves a key with a quarter of the power to a new cluster, from the lost one's admin home alone.
func recoverLostCluster(n *network) {
	keys := n.startOtherValidators(n.generateKey("validator"))
	n.startAttachedNode(n.nodes[0])
	n.waitForSignatures("all validators sign", keys...)
	n.startCluster("next")
	recoverCommand := "haltsafe signer recover --home cluster/admin --to next/admin --timeout " + claimTimeout.String()
	_, err := n.Try(recoverCommand)
	require.ErrorContains(n.t, err, "is running")

	n.killReplicas("a", "b", "w")
	n.Run("rm -r cluster/a cluster/b cluster/w")
	n.waitForClaim("the recovery ends", func() bool {
		n.Run(recoverCommand)
		return true
	})
	n.waitForSignatures("the new cluster signs", keys...)
	n.Run(recoverCommand)
	n.waitForSignatures("a repeated command changes nothing", keys...)
	n.requireOneSignaturePerSlot()
}

// Scripts that write another signer's files, each with the mark 42/1/prevote.
const (
	writeTmkmsFiles = `mkdir -p secrets state
		echo AQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQE= > secrets/consensus.key
		echo '{"height": "42", "round": "1", "step": 1, "block_id": null}' > state/stock-1-consensus.json`
	writeHorcruxFiles = `mkdir -p cosigner-{1,2}/state
		key='"pubKey": "CiCKiOPddAnxlf1S2y08ul1yymcJvx2UEhvzdIgBtA9vXA==", "privateShard"'
		echo '{"id": 1, '"$key"': "Z1DU8BcFMEFqTbe5Z221B9VGcixB5/iBqAihZi3ThQw="}' > cosigner-1/stock-1_shard.json
		echo '{"id": 2, '"$key"': "BLD8E1hif2aZOPZjmcyt3/tyzVUwSKBNtU/LDNLnFwo="}' > cosigner-2/stock-1_shard.json
		echo '{"height": "41", "round": "5", "step": 3}' |
			tee cosigner-{1,2}/state/stock-1_{priv_validator,share_sign}_state.json
		echo '{"height": "42", "round": "1", "step": 2}' > cosigner-2/state/stock-1_share_sign_state.json`
)

// importByTheManual runs the manual's code block twice, since an import must be repeatable.
func importByTheManual(n *network, blockIndex int, writeFiles string) {
	block := shell.ReadCodeBlocks(n.t, "stock-cometbft.md", "Moving from tmkms or Horcrux")[blockIndex]
	n.Run(writeFiles + "\n" + block + block)
	const exportCommand = "haltsafe key export validator --home cluster/admin --format cometbft --state-file "
	_, err := n.Try(exportCommand + "absent/exported.json")
	require.ErrorContains(n.t, err, "cannot write")
	require.NotContains(n.t, err.Error(), "retired")
	n.Run(exportCommand + "exported.json")
	require.JSONEq(n.t, `{"height": "42", "round": 1, "step": 2}`, n.Run("cat exported.json"))

	// The chain is relaunched under its ID, above the mark.
	key := n.parseKey(n.Run(block))
	n.writeGenesis([]chain.PublicKey{key}, 1)
	n.editGenesis(func(genesis object) { genesis["initial_height"] = "43" })
	n.startAttachedNode(n.nodes[0])
	n.followStatus("the imported key starts the chain", key)
}
