package replication_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/signer/proof/prooftest"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

func TestPinOfFormerGenesisRestoresLockAndKeepsLaterMark(t *testing.T) {
	for _, restoreEvidence := range []string{"", "copied"} {
		world, cluster, a, _, _ := startTrio(t, testKey)
		requireSigned(t, a, newPrecommit(2, 0, blockX))
		original, expectedLock := world.Chain, getStatus(a).Lock
		require.NotZero(t, expectedLock)

		world.Chain = prooftest.NewChain(chaintest.NewChain(1, 2, 3))
		world.PinTrustRoot(world.Chain.State)
		replicas := restartAll(cluster, "")
		require.Zero(t, getStatus(replicas[indexA]).Lock)
		proveHalt(0, replicas[:indexW]...)
		foreignVote := newPrevote(2, 1, blockY)
		requireSigned(t, replicas[indexA], foreignVote)
		restartAll(cluster, restoreEvidence)

		world.Chain = original
		world.PinTrustRoot(original.Views[0].State)
		node := connectNode(restartAll(cluster, "")[indexA])
		require.Equal(t, foreignVote.Position, node.status.HighWaterMark)
		if restoreEvidence != "" {
			require.Equal(t, protocol.StateRestored, node.status.State)
			continue
		}
		require.Equal(t, protocol.StateIntact, node.status.State)
		require.Equal(t, expectedLock, node.status.Lock)
		read := findRead(t, node.sendControl(protocol.NodeControl{Read: &protocol.Read{ID: 1, Votes: true}}))
		require.NotEmpty(t, read.Certificates)
	}
}
