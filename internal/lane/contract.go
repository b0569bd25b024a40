// Package lane gets every transaction to every node once, ahead of consensus. An origin seals its clients'
// transactions into entries, and submits each to a lane: a log of batches that one node, its owner, signs.
//
// The package is pure, and runs in the event loop of a mesh.Mesh.
package lane

import (
	"time"

	"github.com/haltsafe/haltsafe/internal/lane/batch"
	"github.com/haltsafe/haltsafe/internal/stream"
)

// Entry is a decoded stream entry. Its transactions share the memory of Encoded.
type Entry struct {
	stream.Entry
	ID      stream.ID
	Encoded []byte
}

// Price orders transactions as the application's fee rules do. It is zero if the application has none.
type Price uint64

// Verdict is the result of an owner's check of an entry.
type Verdict struct {
	// IsValid is false if no honest origin can have formed the entry, as with a forged signature. A transaction that
	// merely cannot execute leaves it true, because its entry's successors need the link.
	IsValid bool
	// Price is the lowest among the entry's transactions.
	Price Price
}

// Pool is what the lanes need from the rest of the node. They call it within the event loop, so no method may block,
// verify a transaction's signature, or call the Service before it returns.
type Pool interface {
	// CheckEntries precedes the sealing of other origins' entries. It calls finish in a later event, with one verdict
	// for each entry. Calls finish in order. Each has the fixed cost of about 30 signatures.
	CheckEntries(entries []Entry, finish func([]Verdict))
	// DeliverEntries gets the entries of each batch, those of the node's own lane too. An entry can arrive in several
	// batches, and before its predecessor: the pool's stream.Receiver orders them. The slice is valid during the call.
	DeliverEntries(source batch.Reference, entries []Entry)
	// AcceptTransactions reports that all submissions up to last have reached a node in another site, where there is one,
	// or need not be awaited. Their clients may be answered once the origin's disk and a backup hold them. last can be
	// below that of an earlier call.
	AcceptTransactions(last stream.Sequence)
}

// Commit is what the lanes learn from a committed block, or at the start from the last one.
type Commit struct {
	Height int64
	// CapacityBytes is what all lanes together may seal for each block, and in each BlockInterval.
	CapacityBytes int
	BlockInterval time.Duration
	// Draws are those of the blocks at ListDrawHeights(Height).
	Draws [2]Draw
}

// SpreadTips holds, for each followed lane, the last batch that the voters are expected to hold. A block with a later
// one would wait for it, and the voters would fetch it a second time.
type SpreadTips map[batch.LaneID]uint64

// Includes is also true for a batch of any other lane, and for nil.
func (s SpreadTips) Includes(source *batch.Reference) bool {
	if source == nil {
		return true
	}
	tip, isFollowed := s[source.Lane]
	return !isFollowed || source.Sequence <= tip
}

// Service is what the rest of the node calls, within the event loop.
type Service interface {
	// GetMinPrice returns the lowest price at which the node may admit a client's transaction. ErrCutOff and
	// ErrBacklogFull refuse any price.
	GetMinPrice() (Price, error)
	// AppendTransaction takes a checked transaction of at most stream.MaxTransactionBytes, which must never be modified.
	// Those on the origin's disk precede all others. Sequences are consecutive, from 1.
	AppendTransaction(transaction []byte, price Price) stream.Sequence
	// GetResendBytes returns what ResendTransactions may get now, besides its last transaction. It is zero while the
	// lanes are full.
	GetResendBytes() int
	// ResendTransactions sends checked transactions of any origin once, in a stream of their own. No block up to height
	// may hold them.
	ResendTransactions(transactions [][]byte, price Price, height int64)
	// ReportForgedBatch reports that DeliverEntries has brought an entry that CheckEntries calls invalid at every node.
	// The node drops the lane, and follows none of its owner's validators for forgeryPenalty.
	ReportForgedBatch(lane batch.LaneID)
	// RemoveTransaction reports that a submission has committed or was dropped.
	RemoveTransaction(sequence stream.Sequence)
	// GetSpreadTips returns the batches that a proposal may name now.
	GetSpreadTips() SpreadTips
	// HandleCommit follows the RemoveTransaction calls of each block. No lane has capacity before the first call.
	HandleCommit(commit Commit)
}
