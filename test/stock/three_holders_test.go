//go:build integration

package stock

import (
	"fmt"
	"path/filepath"
	"testing"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/testnet/testnettest"
)

// generateWithoutCheckScript builds a command line that adds a CometBFT key to three key holders, as 0.3.0 did.
const generateWithoutCheckScript = `source=%[1]s/internal/signer/admin/witness.go
sed 's/if !key.Stock ||/if true ||/' "$source" > witness.go
echo "{\"Replace\": {\"$source\": \"$PWD/witness.go\"}}" > overlay.json
go build -C %[1]s -overlay "$PWD/overlay.json" -o "$PWD/unchecked" ./cmd/haltsafe
./unchecked key generate --home cluster/admin --chain-id $CHAIN_ID --stock validator`

// startThreeKeyHolders runs w as a third key holder with the network's node, and returns the node of b.
func startThreeKeyHolders(t *testing.T) (*proxiedNetwork, *probe) {
	stopped := newStoppedNetwork(t)
	stopped.Run(fmt.Sprintf("rm -r cluster; haltsafe signer init --dir cluster --name cluster "+
		"--replica a=%[1]s:26680 --replica b=%[1]s:26681 --replica w=%[1]s:26682", stopped.GetHost(0)))
	n := startProxiedReplicas(stopped)
	root, err := filepath.Abs("../..")
	require.NoError(t, err)
	n.Run(fmt.Sprintf(generateWithoutCheckScript, root))
	n.signFirstBlocks(n.getClusterStatus("cluster").Keys[0].PublicKey, "w")
	return n, n.attachProbe("cluster", "b", "--rpc "+n.rpcURL)
}

// loseDecidingLog lets w win a split precommit against b through a, which then loses its log. The key is resumed.
// loseDecidingLog returns the node of b.
func loseDecidingLog(t *testing.T) (*proxiedNetwork, *probe) {
	n, standby := startThreeKeyHolders(t)
	n.routeThroughOwnProxy(1, standby, n.node)
	n.mutexes[1].Lock()
	rivals := n.recordPrecommit(1, standby, chain.BlockID{})
	n.node.waitForSignature(cmtproto.PrecommitType, 0, blockX)
	n.killReplicas("w", "a", "b")
	n.mutexes[1].Unlock()
	require.Nil(t, <-rivals)

	n.startProxy(0)
	n.startProxy(2)
	n.startProxiedReplica(1)
	n.startProxiedReplica(2)
	standby.waitForSigner()
	n.node.waitForSigner()
	n.Run("rm -r cluster/a; haltsafe signer replace a --home cluster/admin --output cluster/a")
	n.startProxiedReplica(0)
	n.waitForReplicas("cluster")
	n.resumeAtHeight("cluster")
	return n, standby
}

// restartProxiedCluster keeps the listen addresses, without which the logs would count as copies.
func (n *proxiedNetwork) restartProxiedCluster(script string) {
	n.killReplicas(replicaNames...)
	n.Run(script)
	for index := range n.listeners {
		n.startProxiedReplica(index)
	}
	n.waitForReplicas("cluster")
	n.node.waitForSigner()
}

func requestNilPrecommit(node *probe) []byte {
	return node.requestVote(cmtproto.PrecommitType, 5, 0, chain.BlockID{}).GetSignature()
}

func TestThreeKeyHoldersSignNoLoserAfterLogLoss(t *testing.T) {
	t.Parallel()
	t.Run("SecondResume", func(t *testing.T) {
		t.Parallel()
		n, standby := loseDecidingLog(t)
		n.restartProxiedCluster("true")
		n.resumeAtHeight("cluster")
		requireWinningPrecommit(t, standby)
	})
	t.Run("Migration", func(t *testing.T) {
		t.Parallel()
		n, _ := loseDecidingLog(t)
		n.startCluster("next")
		n.Run(migrateScript + " --prepare")
		node := n.attachProbe("next", "a", "--rpc "+n.rpcURL)
		n.Run(migrateScript)
		requireWinningPrecommit(t, node)
	})
}

func requireWinningPrecommit(t *testing.T, node *probe) {
	node.waitForSigner()
	require.Nil(t, requestNilPrecommit(node), "the slot has a second signature")
	node.waitForSigner()
	require.NotNil(t, node.requestVote(cmtproto.PrecommitType, 5, 0, blockX), "the winner is not repeated")
	require.NotNil(t, node.requestVote(cmtproto.PrevoteType, 5, 1, blockX))
}

// TestSuccessiveLogLossesHideNoTie lets a sign the precommit of w, which does not learn that it has won against b. Then
// a and w each lose their log, with a resume in between.
func TestSuccessiveLogLossesHideNoTie(t *testing.T) {
	t.Parallel()
	n, loser := startThreeKeyHolders(t)
	acceptor := n.attachProbe("cluster", "a", "")
	n.Run("for r in a w; do haltsafe signer backup --home cluster/$r --output $r.zip; done")
	// From now on, a reaches each peer only through that peer's proxy.
	require.NoError(t, n.listeners[0].Close())
	n.killReplicas("a")
	n.startProxiedReplica(0)
	acceptor.waitForSigner()
	for _, node := range []*probe{loser, n.node, acceptor} {
		node.waitForSignature(cmtproto.PrevoteType, 0, blockX)
	}
	n.mutexes[1].Lock()
	n.inboundMutexes[2].Lock()
	votes := []<-chan *cmtproto.Vote{n.recordPrecommit(1, loser, chain.BlockID{}), n.recordPrecommit(0, n.node, blockX)}
	acceptor.waitForRefusal(cmtproto.PrecommitType, 0, chain.BlockID{})
	acceptor.waitForSignature(cmtproto.PrecommitType, 0, blockX)
	n.killReplicas(replicaNames...)
	n.mutexes[1].Unlock()
	n.inboundMutexes[2].Unlock()
	for index := range 2 {
		require.Nil(t, <-votes[index])
	}

	n.startProxy(0)
	const restoreScript = "rm -r cluster/%s; haltsafe signer restore %[1]s.zip --home cluster/%[1]s"
	n.restartProxiedCluster(fmt.Sprintf(restoreScript, "a"))
	n.resumeAtHeight("cluster")
	loser.waitForSigner()
	require.Nil(t, requestNilPrecommit(loser), "the slot has a second signature after the restore of a")
	// A new vote makes the log of a complete again.
	acceptor.waitForSignature(cmtproto.PrevoteType, 1, blockX)

	n.restartProxiedCluster(fmt.Sprintf(restoreScript, "w"))
	n.resumeAtHeight("cluster")
	loser.waitForSigner()
	require.Nil(t, requestNilPrecommit(loser), "the slot has a second signature after the restore of w")
	loser.waitForSignature(cmtproto.PrevoteType, 2, blockX)
}

func TestThreeKeyHoldersGetNoNewKey(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, testnettest.BuildBinary(t), "v0.38.27", 1)
	n.importFileKey("cluster")
	holders := fmt.Sprintf("--replica b=%s:26601 --replica w=%[1]s:26602", n.GetHost(0))
	n.Run(fmt.Sprintf("haltsafe signer init --dir next --name next --replica a=%s:26600 %s", n.GetHost(0), holders))
	n.Run(fmt.Sprintf("haltsafe signer init --dir single --name single --replica a=%s:26610", n.GetHost(0)))
	n.startReplicasOf("next", replicaNames...)
	n.startReplicasOf("single", "a")
	n.Run("for c in next single; do haltsafe signer status --wait 60s --home $c/admin; done")
	n.importFileKey("single")
	for _, script := range []string{
		"haltsafe key generate validator --home next/admin --chain-id $CHAIN_ID --stock",
		"haltsafe key import validator --home next/admin --chain-id $CHAIN_ID --stock --format cometbft --no-history " +
			"--never-reset --key-file node0/config/priv_validator_key.json",
		migrateScript,
		"haltsafe signer grow --home single/admin --prepare single " + holders,
	} {
		_, err := n.Try(script)
		require.ErrorContains(t, err, "cannot be added to three key holders", script)
	}
	require.NotContains(t, n.Run("cat cluster/admin/config/registry.json"), `"export"`, "the source has kept the key")
	n.Run("haltsafe key generate native --home next/admin --chain-id native-1")
}
