//go:build integration

package stock

import (
	"testing"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"
)

// TestRecordedPrecommitIsNotSignedAfterLaterPrevote lets a alone log a precommit, and its peers issue a prevote for
// another block in the next round.
func TestRecordedPrecommitIsNotSignedAfterLaterPrevote(t *testing.T) {
	t.Parallel()
	for name, recoverVotes := range map[string]func(*proxiedNetwork){
		"PeerProof": func(n *proxiedNetwork) { n.restartWithPeerProof(2) },
		"Resume": func(n *proxiedNetwork) {
			n.killReplicas(replicaNames...)
			for index := range replicaNames {
				n.startProxiedReplica(index)
			}
			n.resumeAtHeight("cluster")
		},
		"Migration": func(n *proxiedNetwork) {
			n.restartWithPeerProof(2)
			n.startCluster("next")
			n.migrateKey()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newProxiedNetwork(t)
			n.signFirstBlocks(n.getClusterStatus("cluster").Keys[0].PublicKey, "a")
			standby := n.attachProbe("cluster", "b", "--rpc "+n.rpcURL)
			n.routeThroughOwnProxy(0, n.node, standby)
			n.mutexes[0].Lock()
			precommits := n.recordPrecommit(0, n.node, blockX)
			standby.waitForSignature(cmtproto.PrevoteType, 1, blockY)
			n.mutexes[0].Unlock()
			require.Nil(t, <-precommits)
			n.startProxy(1)
			n.startProxy(2)
			n.waitForPeerProof(0)

			recoverVotes(n)
			for _, node := range []*probe{n.node, standby} {
				node.waitForRefusal(cmtproto.PrecommitType, 0, blockX)
			}
			standby.waitForSignature(cmtproto.PrecommitType, 1, blockY)
		})
	}
}
