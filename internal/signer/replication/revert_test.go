package replication_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

// revertMemory puts process, of a cluster from startTrio, back into its state at that start. Replicas are
// deterministic, so a second start gives a copy of that memory.
func revertMemory(t *testing.T, process *signertest.Process) {
	t.Helper()
	_, twins, _, _, _ := startTrio(t, testKey)
	process.Replica = twins.Replicas[process.Index].Replica
	process.Disk = twins.Replicas[process.Index].Disk
}

func TestRevertedReplicaIsDetectedByLaggingPeer(t *testing.T) {
	for _, laggingIndex := range []int{indexB, indexW} {
		world, cluster, a, _, _ := startTrio(t, testKey)
		lagging := cluster.Replicas[laggingIndex]
		world.Advance(time.Second)
		world.Isolate(lagging)
		requireSigned(t, a, newPrevote(1, 0, blockX))
		world.InFlight = nil

		revertMemory(t, a)
		world.Connect([2]*signertest.Process{a, lagging})
		requireUnsigned(t, ask(a, newPrevote(1, 0, blockY)))
		require.Contains(t, a.RestoreEvidence, "reverted")
		require.Zero(t, getStatus(lagging).HighWaterMark)
	}
}

// The witness has heard nothing of A since the snapshot, so only the silence of A gives it away.
func TestReplicaThatNoPeerHeardNeedsPeerProof(t *testing.T) {
	world, _, a, b, w := startTrio(t, testKey)
	world.Connect([2]*signertest.Process{a, b}, [2]*signertest.Process{b, w})
	requireSigned(t, a, newPrevote(1, 0, blockX))
	world.Advance(3 * time.Second)
	require.Equal(t, 3, getStatus(b).LiveMembers, "a replica that one peer hears stays a member")
	world.Isolate(a)
	world.Advance(3 * time.Second)
	world.InFlight = nil

	revertMemory(t, a)
	world.Isolate(b)
	requireUnsigned(t, ask(a, newPrevote(1, 0, blockY)))
	require.False(t, isMember(a))
}

func TestSilentReplicaRejoinsAtOnce(t *testing.T) {
	world, _, a, _, _ := startTrio(t, testKey)
	world.Isolate(a)
	world.Advance(3 * time.Second)
	world.IsHeld = nil
	world.Settle()
	requireSigned(t, a, newPrevote(1, 0, blockX))
	require.Equal(t, protocol.StateContinuous, getStatus(a).State)
}

// A fenced replica gives no peer proof, so the silent one must remain a member.
func TestSilentReplicaStaysMemberBesideFencedPeer(t *testing.T) {
	for _, machine := range []string{"home", "elsewhere"} {
		world, cluster, a, _, w := startTrio(t, testKey)
		world.Isolate(a)
		w.Stop()
		cluster.Start(indexW, machine, w.Disk, "")
		world.IsHeld = func(_, to *signertest.Process) bool { return to == a }
		world.Advance(time.Second)
		world.Isolate(a)
		world.Advance(3 * time.Second)
		heal(world)
		requireSigned(t, a, newPrevote(1, 0, blockX))
	}
}

// A and the witness see the same as if B had died during the silence of A. So they cannot sign in that case either.
func TestSilentReplicaDoesNotRejoinThroughOnePeer(t *testing.T) {
	world, _, a, b, w := startTrio(t, testKey)
	world.Isolate(a)
	world.Advance(3 * time.Second)
	world.Isolate(w)
	world.Advance(3 * time.Second)
	proveHalt(0, a)
	requireSigned(t, a, newPrecommit(1, 2, blockX))
	world.InFlight = nil

	revertMemory(t, a)
	world.Isolate(b)
	world.Advance(3 * time.Second)
	requireUnsigned(t, ask(a, newPrecommit(1, 2, noBlock)))
	require.Empty(t, a.RestoreEvidence, "only the silence protects the slot")
}
