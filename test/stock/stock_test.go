//go:build integration

package stock

import (
	"fmt"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/testnet/testnettest"
	"github.com/haltsafe/haltsafe/test/shell"
)

var publicKeyPattern = regexp.MustCompile(`[A-Za-z0-9+/]{43}=`)

// TestStockNodes runs its networks in parallel: they spend most of their time waiting for timeouts.
func TestStockNodes(t *testing.T) {
	executable := testnettest.BuildBinary(t)
	runNetwork := func(name, version string, nodeCount int, run func(*network)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(newNetwork(t, executable, version, nodeCount))
		})
	}
	for _, version := range []string{"v0.37.18", "v0.38.27", "v0.40.1"} {
		runNetwork("Failover/"+version, version, 5, runFailover)
	}
	runNetwork("MoveValidatorByTheManual", "v0.38.27", 2, moveValidatorByTheManual)
	runNetwork("RecoverLostCluster", "v0.38.27", 2, recoverLostCluster)
	runNetwork("ImportTmkmsByTheManual", "v0.38.27", 1, func(network *network) { importByTheManual(network, 0, writeTmkmsFiles) })
	runNetwork("ImportHorcruxByTheManual", "v0.38.27", 1, func(network *network) { importByTheManual(network, 1, writeHorcruxFiles) })
}

// runFailover uses three keys, all needed for a quorum. Two have a primary and a
// standby, and one has a single node that both replicas dial on a Unix socket.
func runFailover(network *network) {
	keys := make([]chain.PublicKey, 3)
	for index := range keys {
		output := network.Run(fmt.Sprintf("haltsafe key generate key%d --home cluster/admin --chain-id $CHAIN_ID --stock --json", index))
		require.NoError(network.t, keys[index].UnmarshalText([]byte(publicKeyPattern.FindString(output))))
	}
	network.writeGenesis(keys, 1, 1, 1)
	for index, node := range network.nodes {
		replicas := []string{"a", "b"}
		node.privvalAddress = "unix://" + filepath.Join(node.home, "privval.sock")
		if index < 4 {
			replicas, node.privvalAddress = replicas[index%2:][:1], "tcp://"+node.host+":26659"
		}
		for _, replica := range replicas {
			network.Run(fmt.Sprintf("haltsafe signer attach --home cluster/admin --key key%d --replica %s --privval %s --rpc %s", index/2, replica, node.privvalAddress, node.getRPCURL()))
		}
	}
	for _, node := range network.nodes {
		network.startNode(node)
	}
	network.waitForSignatures("all keys sign", keys...)

	network.nodes[0].kill()
	network.waitForSignatures("all keys sign without a primary", keys...)
	network.killReplicas("a")
	network.waitForSignatures("all keys sign without replica a", keys...)

	network.startReplicas("a")
	network.startNode(network.nodes[0])
	network.Run("haltsafe signer status --home cluster/admin --wait 60s")
	network.waitForSignatures("all keys sign after the restarts", keys...)
	network.killReplicas("b")
	network.waitForSignatures("all keys sign without replica b", keys...)

	// Longer than two of a node's request timeouts: it must ask again, not give the vote up.
	network.killReplicas("w")
	time.Sleep(2 * time.Second)
	haltedHeight := network.getHeight()
	time.Sleep(10 * time.Second)
	require.LessOrEqual(network.t, network.getHeight(), haltedHeight+1, "one replica of three signed alone")
	network.startReplicas("b", "w")
	network.waitForSignatures("the chain resumes when a majority is back", keys...)

	network.killReplicas("a", "b", "w")
	network.startReplicas("a", "b", "w")
	network.waitForSignatures("the halted chain resumes after a cold start", keys...)
	require.Positive(network.t, network.requireOneSignaturePerSlot(), "no standby got its primary's signature")
}

func moveValidatorByTheManual(network *network) {
	t := network.t
	moved, keys := network.nodes[0], []chain.PublicKey{network.getFileKey(network.nodes[0]), network.getFileKey(network.nodes[1])}
	network.writeGenesis(keys, 1, 3)
	network.startNode(moved)
	network.startNode(network.nodes[1])
	network.waitForSignatures("the key file signs", keys...)
	network.Export("NODE", moved.home)
	network.Export("PRIVVAL", "tcp://"+moved.host+":26659")
	network.Export("RPC", moved.getRPCURL())

	moved.kill()
	network.Run(shell.ReadCodeBlocks(t, "stock-cometbft.md", "Moving from a key file")[0])
	network.startNode(moved)
	network.waitForSignatures("the signer signs", keys...)
	require.NotEqual(t, keys[0], network.getFileKey(moved))

	// Copies have new inodes, so every replica counts as restored, and only a new commit can unfence the key.
	network.Run("cp -a cluster backup")
	network.waitForSignatures("the backup is stale", keys...)
	network.killReplicas("a", "b", "w")
	network.Run("for replica in a b w; do rm -r cluster/$replica/data && cp -a backup/$replica/data cluster/$replica/; done")
	network.startReplicas("a", "b", "w")
	network.waitForSignatures("the restored cluster signs on the live chain", keys...)
	network.Run("haltsafe signer status --home cluster/admin --wait 60s")

	moved.kill()
	network.Run(shell.ReadCodeBlocks(t, "stock-cometbft.md", "Moving back to a key file")[0])
	network.killReplicas("a", "b", "w")
	network.startNode(moved)
	network.waitForSignatures("the key file signs again", keys...)
	network.requireOneSignaturePerSlot()
}

// recoverLostCluster moves a key with a quarter of the power to a new cluster, from the lost one's admin home alone.
func recoverLostCluster(network *network) {
	attached, keys := network.nodes[0], []chain.PublicKey{{}, network.getFileKey(network.nodes[1])}
	output := network.Run("haltsafe key generate validator --home cluster/admin --chain-id $CHAIN_ID --stock --json")
	require.NoError(network.t, keys[0].UnmarshalText([]byte(publicKeyPattern.FindString(output))))
	network.writeGenesis(keys, 1, 3)
	attached.privvalAddress = "tcp://" + attached.host + ":26659"
	network.Run(fmt.Sprintf("haltsafe signer attach --home cluster/admin --key validator --replica a --privval %s --rpc %s", attached.privvalAddress, attached.getRPCURL()))
	network.startNode(attached)
	network.startNode(network.nodes[1])
	network.waitForSignatures("the first cluster signs", keys...)

	network.Run(fmt.Sprintf("haltsafe signer init --dir next --name next --replica a=%s:26690 --replica b=%[1]s:26691 --witness w=%[1]s:26692", network.GetHost(0)))
	for _, name := range []string{"a", "b", "w"} {
		network.Start("next-"+name, "haltsafe signer start --home next/"+name)
	}
	network.Run("haltsafe signer status --home next/admin --wait 60s")
	const recoverCommand = "haltsafe signer recover --home cluster/admin --to next/admin --timeout 90s"
	_, err := network.Try(recoverCommand)
	require.ErrorContains(network.t, err, "is running")

	network.killReplicas("a", "b", "w")
	network.Run("rm -r cluster/a cluster/b cluster/w")
	network.Run(recoverCommand)
	network.waitForSignatures("the new cluster signs", keys...)
	network.Run(recoverCommand)
	network.waitForSignatures("a repeated command changes nothing", keys...)
	network.requireOneSignaturePerSlot()
}

// Scripts that write another signer's files, each with the mark 42/1/prevote.
const (
	writeTmkmsFiles = `mkdir secrets state
		echo AQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQE= > secrets/consensus.key
		echo '{"height": "42", "round": "1", "step": 1, "block_id": null}' > state/stock-1_priv_validator_state.json`
	writeHorcruxFiles = `mkdir -p cosigner-{1,2}/state
		cp node0/config/priv_validator_key.json .
		echo '{"height": "41", "round": "5", "step": 3}' | tee cosigner-{1,2}/state/stock-1_{priv_validator,share_sign}_state.json
		echo '{"height": "42", "round": "1", "step": 2}' > cosigner-2/state/stock-1_share_sign_state.json`
)

// importByTheManual runs the manual's code block twice, since an import must be repeatable.
func importByTheManual(network *network, blockIndex int, writeFiles string) {
	block := shell.ReadCodeBlocks(network.t, "stock-cometbft.md", "Moving from tmkms or Horcrux")[blockIndex]
	network.Run(writeFiles + "\n" + block + block)
	network.Run("haltsafe key export validator --home cluster/admin --format cometbft --state-file exported.json")
	require.JSONEq(network.t, `{"height": "42", "round": 1, "step": 2}`, network.Run("cat exported.json"))
}
