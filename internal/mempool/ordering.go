package mempool

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/haltsafe/haltsafe/internal/stream"
)

// receiverLimits exceeds what a pool takes from its peers at the default block size.
var receiverLimits = stream.Limits{MaxWaitingBytes: 16 << 20, MaxReleasedCount: 1 << 18}

// ordering keeps each origin's order of acceptance for an application without nonces. All local transactions, adopted
// ones too, form one stream. A holder forwards its new entries while the origin resends older ones, and a proposer
// checks each only after its predecessor.
//
// The root of a resend is its first excerpt, which has no predecessor. A forwarded transaction's lifetime starts at the
// height at which its root arrived. So it never outlives a predecessor, whose next copy it would precede.
type ordering struct {
	origin   *stream.Origin
	receiver *stream.Receiver[receivedExcerpt]
	// streamHolder has every replicated entry of origin, unless it is nil.
	streamHolder *holderConnection
	// streamSlot admits one replicateStream at a time. It is taken before Mempool.mutex.
	streamSlot chan struct{}
}

type receivedExcerpt struct {
	stream.Excerpt
	// No block below nextHeight holds the transactions.
	nextHeight int64
}

func newOrdering() ordering {
	return ordering{
		origin: stream.NewOrigin(rand.Uint64()), receiver: stream.NewReceiver[receivedExcerpt](receiverLimits),
		streamSlot: make(chan struct{}, 1),
	}
}

// listExcerpts returns the whole stream entries of pending local transactions. It sorts local, and requires the mutex.
func (m *Mempool) listExcerpts(local []*entry) (excerpts []stream.Excerpt) {
	if m.checker != nil && len(local) > 0 {
		transactions := make([][]byte, len(local))
		for index, pending := range local {
			transactions[index] = pending.transaction
		}
		return []stream.Excerpt{{Transactions: transactions}}
	}
	m.origin.Seal(m.height)
	slices.SortFunc(local, func(first, second *entry) int {
		return cmp.Compare(first.streamSequence, second.streamSequence)
	})
	for _, pending := range local {
		if id := m.origin.GetEntryID(pending.streamSequence); len(excerpts) == 0 || excerpts[len(excerpts)-1].ID != id {
			excerpts = append(excerpts, m.origin.GetExcerpt(id))
		}
	}
	return excerpts
}

// sealSeparateStream links transactions that are not in the pool, and that no block up to height holds.
func sealSeparateStream(transactions [][]byte, height int64) []stream.Excerpt {
	origin := stream.NewOrigin(rand.Uint64())
	for _, transaction := range transactions {
		// A peer's backup has had no size check.
		if len(transaction) <= stream.MaxTransactionBytes {
			origin.Append(transaction)
		}
	}
	origin.Seal(height)
	return slices.Collect(origin.IterateUnreplicated())
}

// hasExpired takes the start of a forwarded transaction's lifetime. It requires the mutex.
func (m *Mempool) hasExpired(rootHeight int64) bool {
	return m.height-rootHeight > remoteLifetimeBlocks
}

// releaseInOrder returns the uncommitted transactions that excerpt makes ready for their check. It requires the mutex.
func (m *Mempool) releaseInOrder(excerpt stream.Excerpt, nextHeight int64) (released []uncheckedTransaction) {
	if m.checker != nil {
		return appendUnchecked(nil, excerpt.Transactions, m.height)
	}
	// A waiting excerpt must not retain its whole message.
	added := receivedExcerpt{stream.Excerpt{Link: excerpt.Link}, nextHeight}
	for _, transaction := range excerpt.Transactions {
		added.Transactions = append(added.Transactions, bytes.Clone(transaction))
	}
	for _, ready := range m.receiver.Add(nil, added.Link, added, computeCost(excerpt), m.height) {
		transactions, isCovered := m.filterReplays(ready.Transactions, ready.nextHeight)
		if !isCovered {
			m.receiver.Reset()
			break
		}
		rootHeight := m.height
		if !ready.Previous.IsZero() {
			rootHeight, _ = m.receiver.GetReleaseHeight(ready.Previous)
			m.receiver.MarkReleased(nil, ready.ID, rootHeight) // Add has returned its successors already.
		}
		if !m.hasExpired(rootHeight) {
			released = appendUnchecked(released, transactions, rootHeight)
		}
	}
	return released
}

func appendUnchecked(unchecked []uncheckedTransaction, transactions [][]byte, rootHeight int64) []uncheckedTransaction {
	for _, transaction := range transactions {
		unchecked = append(unchecked, uncheckedTransaction{transaction, rootHeight})
	}
	return unchecked
}
