package stream

import (
	"container/list"
	"fmt"
)

// Link is the position of an entry in its stream.
type Link struct{ ID, Previous ID }

// Sequence numbers the transactions of one Origin from 1. It never leaves the node.
type Sequence uint64

type pendingTransaction struct {
	sequence Sequence
	content  []byte
	// entry is nil until the transaction is sealed.
	entry *list.Element
}

// sealedEntry exists while one of its transactions is pending.
type sealedEntry struct {
	// previous is the link with which the entry was sealed.
	id, previous ID
	sequences    []Sequence
	pendingCount int
	isReplicated bool
}

// Origin is the stream of one accepting node.
//
// Each start of the node creates a new one, because its disk may have been restored. The caller appends what the disk
// holds before any new transaction. The first entry then has no predecessor, and depends on no earlier message.
type Origin struct {
	incarnation                   uint64
	lastSequence, durableSequence Sequence
	// sealedSequence is the value of lastSequence at the last Seal.
	sealedSequence Sequence
	pending        map[Sequence]*pendingTransaction
	// entries holds each *sealedEntry, oldest first.
	entries list.List
	byID    map[ID]*list.Element
	// firstUnreplicated is nil if every entry is replicated.
	firstUnreplicated *list.Element
	// settled is the last Entry.Settled that was due.
	settled ID
}

// NewOrigin returns an empty stream. incarnation must be random.
func NewOrigin(incarnation uint64) *Origin {
	return &Origin{incarnation: incarnation, pending: map[Sequence]*pendingTransaction{}, byID: map[ID]*list.Element{}}
}

func getSealed(element *list.Element) *sealedEntry { return element.Value.(*sealedEntry) }

// Append adds a pending transaction, which must never be modified.
func (o *Origin) Append(transaction []byte) Sequence {
	if len(transaction) > MaxTransactionBytes {
		panic(fmt.Sprintf("transaction has %d bytes, limit is %d", len(transaction), MaxTransactionBytes))
	}
	o.lastSequence++
	o.pending[o.lastSequence] = &pendingTransaction{sequence: o.lastSequence, content: transaction}
	return o.lastSequence
}

// GetLastSequence returns the result of the latest Append, or zero.
func (o *Origin) GetLastSequence() Sequence { return o.lastSequence }

func (o *Origin) getPending(sequence Sequence) *pendingTransaction {
	found := o.pending[sequence]
	if found == nil {
		panic(fmt.Sprintf("sequence %d is not pending; the last is %d", sequence, o.lastSequence))
	}
	return found
}

// Remove takes a pending transaction that has committed or was dropped.
func (o *Origin) Remove(sequence Sequence) {
	element := o.getPending(sequence).entry
	delete(o.pending, sequence)
	if element == nil {
		return
	}
	sealed := getSealed(element)
	if sealed.pendingCount--; sealed.pendingCount == 0 {
		o.MarkReplicated(sealed.id) // Its successors no longer wait for it.
		delete(o.byID, sealed.id)
		o.entries.Remove(element)
	}
}

// Seal returns new entries with the pending transactions that are in none yet. No block up to height may hold them.
func (o *Origin) Seal(height int64) []Entry { return o.sealAfter(nil, height) }

// Reseal starts a new incarnation with every pending transaction, for receivers that lack or have forgotten an earlier
// entry. The sequences stay valid. The new entries are not replicated.
func (o *Origin) Reseal(incarnation uint64, height int64) []Entry {
	var transactions []*pendingTransaction
	for element := o.entries.Front(); element != nil; element = element.Next() {
		transactions = o.appendPending(transactions, element)
	}
	o.incarnation, o.firstUnreplicated = incarnation, nil
	o.entries.Init()
	clear(o.byID)
	return o.sealAfter(transactions, height)
}

func (o *Origin) appendPending(transactions []*pendingTransaction, element *list.Element) []*pendingTransaction {
	for _, sequence := range getSealed(element).sequences {
		if found := o.pending[sequence]; found != nil {
			transactions = append(transactions, found)
		}
	}
	return transactions
}

// sealAfter seals transactions, followed by those that were never sealed.
func (o *Origin) sealAfter(transactions []*pendingTransaction, height int64) (entries []Entry) {
	for ; o.sealedSequence < o.lastSequence; o.sealedSequence++ {
		if found := o.pending[o.sealedSequence+1]; found != nil {
			transactions = append(transactions, found)
		}
	}
	for len(transactions) > 0 {
		count, size := 1, computeTransactionSize(transactions[0].content)
		for ; count < min(len(transactions), MaxEntryTransactions); count++ {
			if size += computeTransactionSize(transactions[count].content); size > TargetEntryBytes {
				break
			}
		}
		entries, transactions = append(entries, o.sealEntry(transactions[:count], height)), transactions[count:]
	}
	return entries
}

func (o *Origin) sealEntry(transactions []*pendingTransaction, height int64) Entry {
	sealed := &sealedEntry{pendingCount: len(transactions)}
	element := o.entries.PushBack(sealed)
	entry := Entry{Incarnation: o.incarnation, Height: height, Previous: getPreviousID(element)}
	sealed.previous = entry.Previous
	if settled := getSealed(o.entries.Front()).previous; settled != o.settled {
		entry.Settled, o.settled = settled, settled
	}
	for _, transaction := range transactions {
		transaction.entry = element
		sealed.sequences = append(sealed.sequences, transaction.sequence)
		entry.Transactions = append(entry.Transactions, transaction.content)
	}
	sealed.id = entry.ComputeID()
	if height < 0 || o.byID[sealed.id] != nil {
		panic(fmt.Sprintf("entry %x at height %d is sealed twice, or its height is negative", sealed.id, height))
	}
	o.byID[sealed.id] = element
	if o.firstUnreplicated == nil {
		o.firstUnreplicated = element
	}
	return entry
}

func getPreviousID(element *list.Element) ID {
	if element.Prev() == nil {
		return ID{}
	}
	return getSealed(element.Prev()).id
}

// MarkDurable records that the origin's disk holds every pending transaction up to sequence.
func (o *Origin) MarkDurable(sequence Sequence) {
	if sequence > o.lastSequence {
		panic(fmt.Sprintf("durable sequence is %d, but the last is %d", sequence, o.lastSequence))
	}
	o.durableSequence = max(o.durableSequence, sequence)
}

// MarkReplicated records that another node holds an entry. It ignores an unknown id, such as an earlier incarnation's.
func (o *Origin) MarkReplicated(id ID) {
	if element := o.byID[id]; element != nil {
		getSealed(element).isReplicated = true
	}
	for o.firstUnreplicated != nil && getSealed(o.firstUnreplicated).isReplicated {
		o.firstUnreplicated = o.firstUnreplicated.Next()
	}
}

// IsReplicated reports whether other nodes hold every pending transaction up to sequence.
func (o *Origin) IsReplicated(sequence Sequence) bool {
	return sequence <= o.sealedSequence &&
		(o.firstUnreplicated == nil || sequence < getSealed(o.firstUnreplicated).sequences[0])
}

// IsAccepted reports whether the client may be answered: the transaction and all its pending predecessors are on the
// origin's disk and at another node.
func (o *Origin) IsAccepted(sequence Sequence) bool {
	return sequence <= o.durableSequence && o.IsReplicated(sequence)
}
