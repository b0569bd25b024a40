package replication_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

// Each test runs a schedule that breaks a simpler design. The world fails a test on any double signature.

func TestCounterexample01MarkWithoutLock(t *testing.T) {
	world, _, a, b, _ := startTrio(t, testKey)
	world.Isolate(b)
	requireSigned(t, a, newPrecommit(1, 0, blockX))
	world.InFlight = nil
	world.Isolate(a)

	// Only the witness can tell the standby, which never saw X, of the lock.
	result := ask(b, newPrevote(1, 1, blockY))
	requireOutcome(t, protocol.OutcomeContested, result)
	require.Equal(t, protocol.OutcomeLocked, result.getReply().Cause)
	require.Equal(t, protocol.Lock{Height: 1, Block: blockX}, result.getReply().Lock)
}

func TestCounterexample02TrustDiskAtStart(t *testing.T) {
	world, cluster, a, b, w := startTrio(t, testKey)
	backup := w.Disk
	world.Isolate(b)
	requireSigned(t, a, newPrevote(1, 0, blockX))

	w = cluster.Restart(indexW, backup, "")
	world.InFlight = nil
	world.Isolate(a)
	world.Advance(time.Second)
	requireUnsigned(t, ask(b, newPrevote(1, 0, blockY)))
	require.False(t, isMember(w))

	heal(world)
	requireUnsigned(t, ask(b, newPrevote(1, 0, blockY)))
	world.Isolate(a)
	requireSigned(t, b, newPrevote(2, 0, blockY))
}

func TestCounterexample03MergeOnlyDurableRecords(t *testing.T) {
	world, cluster, a, b, w := startTrio(t, testKey)
	backup := w.Disk
	b.IsDiskStalled = true
	world.Connect([2]*signertest.Process{b, w})
	first, second := ask(a, newPrevote(1, 0, blockX)), ask(b, newPrevote(1, 0, blockY))
	world.InFlight = nil

	// B has counted W's acknowledgement of Y, whose write at B is still in flight.
	w = cluster.Restart(indexW, backup, "")
	world.Connect([2]*signertest.Process{a, w}, [2]*signertest.Process{b, w})
	world.Advance(time.Second)
	require.False(t, isMember(w), "B has not logged the new incarnation")
	b.IsDiskStalled = false
	b.Step()
	world.Settle()
	require.True(t, isMember(w))
	requireUnsigned(t, second)
	requireUnsigned(t, first)
	requireUnsigned(t, ask(a, newPrevote(1, 0, blockX)))
}

func TestCounterexample03InFlightWriteClosesSlot(t *testing.T) {
	world, cluster, a, b, w := startTrio(t, testKey)
	b.IsDiskStalled = true
	world.Isolate(b)
	result := ask(b, newPrevote(1, 0, blockY))
	world.InFlight = nil
	w = cluster.Restart(indexW, w.Disk, "")
	world.Connect([2]*signertest.Process{a, w}, [2]*signertest.Process{b, w})
	world.Advance(time.Second)
	// The reply that B has composed leaves once the new incarnation is durable.
	b.IsDiskStalled = false
	b.Step()
	world.Settle()
	require.Equal(t, newPrevote(1, 0, blockY).Position, getStatus(w).HighWaterMark)
	requireOutcome(t, protocol.OutcomeContested, result)
}

func TestCounterexample04MergeAdoptsMessages(t *testing.T) {
	world, cluster, a, b, _ := startTrio(t, testKey)
	world.Connect()
	ask(a, newPrecommit(1, 0, blockX))
	ask(b, newPrevote(1, 1, blockY))
	world.InFlight = nil

	w := cluster.Restart(indexW, nil, "")
	world.Connect([2]*signertest.Process{a, w}, [2]*signertest.Process{b, w})
	world.Advance(time.Second)
	require.True(t, isMember(w))
	requireUnsigned(t, ask(a, newPrecommit(1, 0, blockX)))
	requireUnsigned(t, ask(b, newPrevote(1, 1, blockY)))
}

func TestCounterexample05UnorderedIncarnations(t *testing.T) {
	world, cluster, a, b, w := startTrio(t, testKey)
	a.Stop()
	first, second := cluster.Start(indexA, a.Machine, a.Disk, ""), cluster.Start(indexA, a.Machine, a.Disk, "")

	isClone := func(process *signertest.Process) bool { return process.Index == indexA }
	// The peers hear both clones' heartbeats, and the clones then send their registrations.
	world.IsHeld = func(_, to *signertest.Process) bool { return isClone(to) }
	world.Settle()
	world.IsHeld = func(from, _ *signertest.Process) bool { return isClone(from) }
	world.Settle()

	// B hears the first clone first, and W the second.
	world.Connect([2]*signertest.Process{first, b}, [2]*signertest.Process{second, w})
	world.Settle()
	world.InFlight = slices.DeleteFunc(
		world.InFlight,
		func(envelope signertest.Envelope) bool { return isClone(envelope.To) },
	)
	world.Connect([2]*signertest.Process{second, b}, [2]*signertest.Process{first, w})
	world.Settle()
	world.InFlight = nil
	requireOnePerSlot(t, world, [2]*signertest.Process{first, w}, [2]*signertest.Process{second, b})

	heal(world)
	require.NotEqual(t, isMember(first), isMember(second), "exactly one clone keeps the index")
}

// requireOnePerSlot lets each of two disjoint pairs try to sign its own message.
func requireOnePerSlot(t *testing.T, world *signertest.World, first, second [2]*signertest.Process) {
	t.Helper()
	world.Connect(first, second)
	outcomes := []protocol.Outcome{
		ask(
			first[0],
			newPrevote(9, 0, blockX),
		).getReply().Outcome,
		ask(second[0], newPrevote(9, 0, blockY)).getReply().Outcome,
	}
	require.NotEqual(t, []protocol.Outcome{protocol.OutcomeSigned, protocol.OutcomeSigned}, outcomes)
}

func TestCounterexample06NoCrossCheckOfTables(t *testing.T) {
	world, cluster, superseded, b, w := startTrio(t, testKey)
	clone := cluster.Start(indexA, superseded.Machine, superseded.Disk, "")
	world.Isolate(superseded)
	world.Advance(time.Second)
	require.True(t, isMember(clone))
	world.InFlight = nil

	b = cluster.Restart(indexB, b.Disk, "")
	world.Connect([2]*signertest.Process{b, superseded}, [2]*signertest.Process{b, w})
	world.Advance(time.Second)
	require.False(t, isMember(b))
	requireOnePerSlot(t, world, [2]*signertest.Process{superseded, b}, [2]*signertest.Process{clone, w})
}

func TestCounterexample11RestoredIsDurable(t *testing.T) {
	world, cluster := startCluster(t, 1, testKey)
	require.Equal(t, protocol.StateIntact, getStatus(cluster.Restart(0, nil, "")).State)
	require.Equal(t, protocol.StateRestored, getStatus(cluster.Restart(0, nil, "copied")).State)
	world.Settle()
	require.Equal(t, protocol.StateRestored, getStatus(cluster.Restart(0, nil, "")).State)
}

func TestCounterexample15NoLeader(t *testing.T) {
	for frozenIndex := range 3 {
		world, cluster := startCluster(t, 3, testKey)
		world.Isolate(cluster.Replicas[frozenIndex])
		start := world.Now
		for index, process := range cluster.Replicas[:indexW] {
			if index != frozenIndex {
				requireSigned(t, process, newPrevote(int64(index+1), 0, blockX))
			}
		}
		require.Equal(t, start, world.Now, "no timer has run")
	}
}

func TestCounterexample16NoSignatureFromMemory(t *testing.T) {
	for _, stalledIndexes := range [][]int{{indexA}, {indexB, indexW}} {
		world, cluster := startCluster(t, 3, testKey)
		for _, index := range stalledIndexes {
			cluster.Replicas[index].IsDiskStalled = true
		}
		first, repeated := ask(
			cluster.Replicas[indexA],
			newPrevote(1, 0, blockX),
		), ask(
			cluster.Replicas[indexA],
			newPrevote(1, 0, blockX),
		)
		world.Advance(time.Second)
		requireUnsigned(t, first)
		requireUnsigned(t, repeated)

		resumed := cluster.Replicas[stalledIndexes[0]]
		resumed.IsDiskStalled = false
		resumed.Step()
		world.Settle()
		requireOutcome(t, protocol.OutcomeSigned, first)
		requireOutcome(t, protocol.OutcomeSigned, repeated)
	}
}

func TestCounterexample17FirstRequestsRace(t *testing.T) {
	_, cluster := startCluster(t, 1, testKey)
	second := newPrevote(1, 0, blockY)
	second.ID = 2
	second.Sequence = 1
	frame := justifyRequest(cluster.World, testKey, newPrevote(1, 0, blockX))
	frame.Requests = append(frame.Requests, second)
	result := sendFrame(cluster.Replicas[0], testKey, frame)
	signed := slices.DeleteFunc(result.frames, func(frame *protocol.ReplicaFrame) bool {
		return frame.Vote == nil || frame.Vote.Outcome != protocol.OutcomeSigned
	})
	require.Len(t, signed, 2)
	for _, frame := range signed {
		require.Equal(t, blockX, frame.Vote.Signed.Block)
	}
}

// A backup can hold a vote that never reached a majority, and whose slot went to another.
func TestRestoredVoteIsNotAcknowledgedAgain(t *testing.T) {
	world, cluster, a, b, w := startTrio(t, testKey)
	early := a.Disk
	world.Connect()
	ask(a, newPrevote(1, 0, blockX))
	late := a.Disk
	world.InFlight = nil

	a = cluster.Restart(indexA, early, "")
	heal(world)
	world.Isolate(w)
	requireSigned(t, b, newPrevote(1, 0, blockY))
	world.InFlight = nil

	a = cluster.Restart(a.Index, late, "")
	heal(world)
	world.Isolate(b)
	requireOutcome(t, protocol.OutcomeClosed, ask(a, newPrevote(1, 0, blockX)))
}

func TestAcknowledgementOfDeadProcessDoesNotCount(t *testing.T) {
	world, cluster, dead, b, w := startTrio(t, testKey)
	backup := dead.Disk
	world.Isolate(dead)
	ask(dead, newPrevote(1, 0, blockX))
	a := cluster.Restart(indexA, backup, "")
	world.Advance(time.Second)
	world.Connect([2]*signertest.Process{a, w})
	requireSigned(t, a, newPrevote(1, 0, blockY))

	world.Connect([2]*signertest.Process{dead, b})
	world.Settle()
	requireUnsigned(t, ask(b, newPrevote(1, 0, blockX)))
}

func TestClonesDoNotAlternate(t *testing.T) {
	// Each further start gives the clone another random part, above or below the original's.
	for skippedStarts := range 4 {
		world, cluster, a, _, _ := startTrio(t, testKey)
		for range skippedStarts {
			cluster.Start(indexA, a.Machine, a.Disk, "").Stop()
		}
		clone := cluster.Start(indexA, a.Machine, a.Disk, "")
		world.Advance(2 * time.Second)
		eventCount := len(a.Events) + len(clone.Events)
		world.Advance(3 * time.Second)
		require.Equal(t, eventCount, len(a.Events)+len(clone.Events))
		require.True(t, isMember(clone) && !isMember(a))
	}
}

// A superseded process goes on accepting until it learns of its clone.
func TestSupersededProcessDropsOpenVotes(t *testing.T) {
	world, cluster, a, b, w := startTrio(t, testKey)
	clone := cluster.Start(indexA, a.Machine, a.Disk, "")
	world.Isolate(a)
	world.Advance(time.Second)
	stale := ask(a, newPrevote(1, 0, blockX))
	world.Connect([2]*signertest.Process{clone, w})
	requireSigned(t, clone, newPrevote(1, 0, blockY))
	clone.Stop()
	world.InFlight = slices.DeleteFunc(
		world.InFlight,
		func(envelope signertest.Envelope) bool { return envelope.From != a },
	)

	heal(world)
	heal(world)
	require.True(t, isMember(a))
	world.Isolate(w)
	requireUnsigned(t, stale)
	requireOutcome(t, protocol.OutcomeClosed, ask(a, newPrevote(1, 0, blockX)))
	requireSigned(t, b, newPrevote(2, 0, blockX))
}

// The original never hears its clone, so no veto arrives before the fenced rounds end.
func TestCounterexample21VetoInPlaceOfMachineIdentity(t *testing.T) {
	_, cluster := startCluster(t, 1, testKey)
	original := cluster.Replicas[0]
	clone := cluster.Start(0, "elsewhere", original.Disk, "")
	proveHalt(0, clone)
	requireSigned(t, original, newPrecommit(1, 2, blockX))
	requireOutcome(t, protocol.OutcomeFenced, ask(clone, newPrecommit(1, 2, noBlock)))
}

func TestWitnessCannotDeclareVoteIssued(t *testing.T) {
	world, cluster, a, _, w := startTrio(t, testKey)
	requireSigned(t, a, newPrevote(1, 0, blockX))
	a = cluster.Restart(indexA, [][]byte{}, "empty")
	heal(world)
	world.IsHeld = func(_, to *signertest.Process) bool { return to == a }
	result := ask(a, newPrevote(1, 0, blockY))
	index := slices.IndexFunc(world.InFlight, func(envelope signertest.Envelope) bool { return envelope.From == w })
	answer := &world.InFlight[index].Frame.Votes[0]
	answer.Block = blockY
	answer.Issued = true
	world.Deliver(index)
	requireUnsigned(t, result)
	heal(world)
	require.Equal(t, blockX, result.getReply().Signed.Block)
}
