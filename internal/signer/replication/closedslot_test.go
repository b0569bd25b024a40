package replication_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

func TestRestartedReplicaReleasesVoteThatPeersHold(t *testing.T) {
	for _, key := range []signertest.Key{testKey, stockKey} {
		for _, laggingIndexes := range [][]int{nil, {indexB}, {indexW}} {
			world, cluster, a, _, _ := startTrio(t, key)
			for _, index := range laggingIndexes {
				world.Isolate(cluster.Replicas[index])
			}
			first := ask(a, newPrevote(1, 0, blockX))
			requireOutcome(t, protocol.OutcomeSigned, first)
			world.InFlight = nil
			a = cluster.Restart(indexA, nil, "")
			heal(world)
			repeated := ask(a, newPrevote(1, 0, blockY))
			require.Equal(t, first.getReply().Signed, repeated.getReply().Signed)
			for _, frame := range repeated.frames {
				require.True(
					t,
					!key.Stock || frame.Vote == nil || frame.Vote.Outcome == protocol.OutcomeSigned,
					"a stock node takes the first answer",
				)
			}
		}
	}
}

func TestClosedSlotNeedsBothPeersUnlessOneKnowsItIssued(t *testing.T) {
	world, _, a, b, w := startTrio(t, stockKey)
	// Replica a misses the prevote, and the next height closes that slot.
	world.Isolate(a)
	requireStockSigned(t, b, newPrevote(1, 0, blockX))
	world.InFlight = nil
	heal(world)
	requireStockSigned(t, b, newPrevote(2, 0, blockX))
	world.Isolate(b)
	waiting := ask(a, newPrevote(1, 0, blockX))
	require.Zero(t, waiting.getReply())
	world.Advance(1500 * time.Millisecond)
	requireOutcome(t, protocol.OutcomeClosed, waiting)
	heal(world)
	world.Isolate(w)
	requireStockSigned(t, a, newPrevote(1, 0, blockX))
}

func TestClosedSlotWithTwoVotesStaysClosed(t *testing.T) {
	world, cluster, a, b, _ := startTrio(t, testKey)
	world.Isolate(b)
	requireSigned(t, a, newPrevote(1, 0, blockX))
	ask(b, newPrevote(1, 0, blockY))
	world.InFlight = nil
	a = cluster.Restart(indexA, nil, "")
	heal(world)
	requireOutcome(t, protocol.OutcomeClosed, ask(a, newPrevote(1, 0, blockY)))
	requireOutcome(t, protocol.OutcomeClosed, ask(a, newPrevote(1, 0, blockX)))
}

func TestLastStockVoteSurvivesRestoreOfEachKeyHolderInTurn(t *testing.T) {
	world, cluster, a, b, _ := startTrio(t, stockKey)
	backups := [][][]byte{a.Disk, b.Disk}
	expected := requireStockSigned(t, a, newPrevote(1, 0, blockX))
	for index, backup := range backups {
		cluster.Restart(index, backup, "copied")
		heal(world)
	}
	require.Equal(t, expected, requireStockSigned(t, cluster.Replicas[indexB], newPrevote(1, 0, blockX)))
}
