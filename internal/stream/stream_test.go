package stream

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var testLimits = Limits{MaxWaitingBytes: 8 * waitingOverheadBytes, MaxReleasedCount: 32}

func sealTexts(origin *Origin, texts ...string) (entries []Entry) {
	for _, text := range texts {
		origin.Append([]byte(text))
		entries = append(entries, origin.Seal(0)...)
	}
	return entries
}

func addEntries(receiver *Receiver[Entry], height int64, entries ...Entry) (released []Entry) {
	for _, entry := range entries {
		released = receiver.Add(released, Link{entry.ComputeID(), entry.Previous}, entry, 0, height)
	}
	return released
}

func TestAcceptanceNeedsEveryPredecessorOnDiskAndAtAnotherNode(t *testing.T) {
	origin := NewOrigin(1)
	entries := sealTexts(origin, "a", "b", "c")
	origin.MarkDurable(2)
	origin.MarkReplicated(entries[1].ComputeID())
	origin.MarkReplicated(entries[2].ComputeID())
	require.False(t, origin.IsAccepted(2))
	origin.MarkReplicated(entries[0].ComputeID())
	require.True(t, origin.IsAccepted(2))
	require.False(t, origin.IsAccepted(3))
}

func TestNewIncarnationDependsOnNoEarlierMessage(t *testing.T) {
	earlier, restarted := sealTexts(NewOrigin(1), "a", "b"), NewOrigin(2)
	resent := sealTexts(restarted, "a", "b")
	restarted.MarkReplicated(earlier[0].ComputeID())
	require.False(t, restarted.IsReplicated(1))
	require.Equal(t, resent, addEntries(NewReceiver[Entry](testLimits), 0, resent[1], earlier[1], resent[0]))
}

func TestLinksSkipEntriesWithoutAPendingTransaction(t *testing.T) {
	origin := NewOrigin(1)
	entries := sealTexts(origin, "a", "invalid", "c")
	origin.Remove(2)
	origin.Remove(3)
	require.Equal(t, entries[0].ComputeID(), sealTexts(origin, "d")[0].Previous)
	origin.Remove(1)
	origin.Remove(4)
	require.Zero(t, sealTexts(origin, "e")[0].Previous)
}

func TestSealLimitsTheSizeAndCountOfAnEntry(t *testing.T) {
	origin := NewOrigin(1)
	for _, size := range slices.Concat([]int{MaxTransactionBytes, 2046, 2046}, make([]int, MaxEntryTransactions+1)) {
		origin.Append(make([]byte, size))
	}
	var counts []int
	for _, entry := range origin.Seal(0) {
		counts = append(counts, len(entry.Transactions))
	}
	require.Equal(t, []int{1, 2, MaxEntryTransactions, 1}, counts)
}

func TestForgedEntriesNeitherBlockNorReorderAStream(t *testing.T) {
	receiver, honest := NewReceiver[Entry](testLimits), sealTexts(NewOrigin(1), "a", "b")
	for index := range byte(100) {
		require.Empty(t, addEntries(receiver, 0, Entry{Incarnation: 1, Previous: ID{1, index}}))
	}
	require.Equal(t, testLimits.MaxWaitingBytes, receiver.waitingBytes)
	root, fork := Entry{Incarnation: 1}, Entry{Incarnation: 1, Previous: honest[1].Previous}
	require.Equal(t, []Entry{root}, addEntries(receiver, 0, fork, honest[1], root))
	require.Equal(t, []Entry{honest[0], fork, honest[1]}, addEntries(receiver, 0, honest[0]))
	receiver.ExpireBelow(1)
	require.Zero(t, receiver.waitingBytes+len(receiver.successors)+len(receiver.isWaiting)+len(receiver.releaseHeights))
}

// BenchmarkReceiveEntry decodes, hashes and releases entries of one transfer, from 1,000 origins.
func BenchmarkReceiveEntry(b *testing.B) {
	var encoded, remainder []byte
	var tips [1000]ID
	for index := range 200_000 {
		entry := Entry{Previous: tips[index%len(tips)], Transactions: [][]byte{fmt.Appendf(nil, "%190d", index)}}
		encoded, tips[index%len(tips)] = entry.AppendEncoding(encoded), entry.ComputeID()
	}
	receiver := NewReceiver[Entry](Limits{MaxWaitingBytes: 1 << 20, MaxReleasedCount: 100_000})
	var released []Entry
	for b.Loop() {
		if len(remainder) == 0 {
			remainder = encoded
		}
		entry, id, next, err := CutEntry(remainder)
		released, remainder = receiver.Add(released[:0], Link{id, entry.Previous}, entry, 0, 0), next
		if err != nil || len(released) != 1 {
			b.Fatalf("released %d entries, expected 1; error is %v", len(released), err)
		}
	}
}

func TestSettledLinkReleasesStreamAtLateReceiver(t *testing.T) {
	origin, receiver := NewOrigin(1), NewReceiver[Entry](testLimits)
	missed, received := sealTexts(origin, "a", "b"), sealTexts(origin, "c")
	origin.Remove(2)
	received = append(received, sealTexts(origin, "d")...)
	require.Zero(t, received[1].Settled, "the first transaction is still pending")
	origin.Remove(1)
	received = append(received, sealTexts(origin, "e", "f")...)
	require.Equal(t, []ID{missed[1].ComputeID(), {}}, []ID{received[2].Settled, received[3].Settled})
	require.Empty(t, addEntries(receiver, 0, received...))
	require.Equal(t, received, receiver.MarkReleased(nil, received[2].Settled, 0))
}
