//go:build virtualtime

package meshbench

import (
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/lane"
	"github.com/haltsafe/haltsafe/internal/lane/batch"
	"github.com/haltsafe/haltsafe/internal/lane/tree"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/mesh/meshhost"
	"github.com/haltsafe/haltsafe/internal/platform/virtual"
	"github.com/haltsafe/haltsafe/internal/signature"
	"github.com/haltsafe/haltsafe/internal/stream"
)

const (
	// verifyInterval is how long the pool collects signatures for one batch.
	verifyInterval = 100 * time.Millisecond
	// rememberedHeightCount is the age at which a receiver forgets an entry.
	rememberedHeightCount = 8
	transactionPrice      = 1
)

var receiverLimits = stream.Limits{MaxWaitingBytes: 64 << 20, MaxReleasedCount: 1 << 20}

// submission is a transaction on its origin's disk.
type submission struct {
	transaction []byte
	sequence    stream.Sequence
}

// pool is the lane.Pool of one run of a node. It orders entries, and charges the check of each transaction once.
// All of its methods run in the loop.
type pool struct {
	*member
	loop    *meshhost.Loop
	service *lane.Lanes
	trees   *tree.Trees
	// reportedCounters are those of trees at the last block.
	reportedCounters tree.Counters
	height           int64
	receiver         *stream.Receiver[lane.Entry]
	// released is reused by each call of receiver.
	released []lane.Entry

	// checked holds the transactions that were charged, or that uncheckedCount includes.
	checked        chain.Bitmap
	uncheckedCount int
	checkTimer     *mesh.Timer
	// acceptedCount is the length of the accepted prefix of submissions.
	acceptedCount int
}

func newPool(node *member, loop *meshhost.Loop) *pool {
	p := &pool{member: node, loop: loop, receiver: stream.NewReceiver[lane.Entry](receiverLimits)}
	p.checkTimer = loop.Mesh.NewTimer(func() { p.startCheck(func() {}) })
	return p
}

func (p *pool) restoreSubmissions() {
	p.submissions = slices.DeleteFunc(p.submissions, p.isCommitted)
	for index := range p.submissions {
		p.submissions[index].sequence = p.service.AppendTransaction(p.submissions[index].transaction, transactionPrice)
	}
	p.applyBlock(p.ledger.height.Load(), nil)
}

func (p *pool) isCommitted(pending submission) bool {
	return p.ledger.records[decodeNumber(pending.transaction)].isCommitted.Load()
}

func (p *pool) queueChecks(transactions [][]byte) {
	for _, transaction := range transactions {
		if number := decodeNumber(transaction); !p.checked.Has(number) {
			p.checked.Set(number)
			p.uncheckedCount++
		}
	}
}

// startCheck charges the queued checks as one batch, outside the loop.
func (p *pool) startCheck(finish func()) {
	count := p.uncheckedCount
	p.uncheckedCount = 0
	p.checkTimer.Stop()
	p.loop.Mesh.StartJob(func() {
		signature.ChargeBatch(virtual.HintedSignature, count)
		virtual.Charge(virtual.HashedTransaction, count)
		virtual.Charge(virtual.CheckedTransaction, count)
	}, finish)
}

// offerTransactions takes what the node's clients send in one tick. A refusal precedes the checks.
func (p *pool) offerTransactions(transactions [][]byte) {
	if minPrice, err := p.service.GetMinPrice(); err != nil || transactionPrice < minPrice {
		for _, transaction := range transactions {
			p.ledger.records[decodeNumber(transaction)].isRefused.Store(true)
		}
		return
	}
	p.queueChecks(transactions)
	p.startCheck(func() {
		for _, transaction := range transactions {
			number := decodeNumber(transaction)
			p.ledger.records[number].previous = p.lastNumber
			sequence := p.service.AppendTransaction(transaction, transactionPrice)
			p.submissions, p.lastNumber = append(p.submissions, submission{transaction, sequence}), number
		}
	})
}

func (p *pool) AcceptTransactions(last stream.Sequence) {
	for ; p.acceptedCount < len(p.submissions) && p.submissions[p.acceptedCount].sequence <= last; p.acceptedCount++ {
		p.recordAcceptance(p.submissions[p.acceptedCount])
	}
}

func (p *pool) recordAcceptance(accepted submission) {
	p.ledger.records[decodeNumber(accepted.transaction)].acceptedAt.CompareAndSwap(0, int64(p.ledger.getTime()))
}

func (p *pool) CheckEntries(entries []lane.Entry, finish func([]lane.Verdict)) {
	for _, entry := range entries {
		p.queueChecks(entry.Transactions)
	}
	verdicts := slices.Repeat([]lane.Verdict{{IsValid: true, Price: transactionPrice}}, len(entries))
	p.startCheck(func() { finish(verdicts) })
}

func (p *pool) DeliverEntries(_ batch.Reference, entries []lane.Entry) {
	virtual.Charge(virtual.LaneEntry, len(entries))
	for _, entry := range entries {
		if !entry.Settled.IsZero() {
			p.released = p.receiver.MarkReleased(p.released, entry.Settled, p.height)
		}
		link := stream.Link{ID: entry.ID, Previous: entry.Previous}
		p.released = p.receiver.Add(p.released, link, entry, len(entry.Encoded), p.height)
	}
	p.recordReleases()
}

func (p *pool) recordReleases() {
	now := p.ledger.getTime()
	for _, entry := range p.released {
		for _, transaction := range entry.Transactions {
			number := decodeNumber(transaction)
			if p.arrived.Has(number) {
				p.ledger.duplicateCount.Add(1)
				continue
			}
			previous := p.ledger.records[number].previous
			if previous != 0 && !p.arrived.Has(previous) && !p.ledger.records[previous].isCommitted.Load() {
				p.ledger.misorderedCount.Add(1)
			}
			p.arrived.Set(number)
			p.ledger.recordArrival(p.member, blockItem{number, len(transaction), entry.ID}, now)
		}
		p.queueChecks(entry.Transactions)
	}
	if p.released = p.released[:0]; p.uncheckedCount > 0 {
		p.checkTimer.FireWithin(verifyInterval)
	}
}

// applyBlock also releases the successors of committed entries that the node lacks. Those entries still count as
// missing until a lane delivers them.
func (p *pool) applyBlock(height int64, block []blockItem) {
	p.height = height
	p.ledger.addCounters(p.reportedCounters, p.trees.Counters)
	p.reportedCounters = p.trees.Counters
	for _, item := range block {
		if !p.arrived.Has(item.number) {
			p.released = p.receiver.MarkReleased(p.released, item.entry, height)
		}
	}
	p.recordReleases()
	p.receiver.ExpireBelow(height - rememberedHeightCount)
	var committed []stream.Sequence
	p.submissions, p.acceptedCount = slices.DeleteFunc(p.submissions, func(pending submission) bool {
		isCommitted := p.isCommitted(pending)
		if isCommitted {
			p.recordAcceptance(pending)
			committed = append(committed, pending.sequence)
		}
		return isCommitted
	}), 0
	for _, sequence := range committed {
		p.service.RemoveTransaction(sequence)
	}
	p.service.HandleCommit(lane.Commit{Height: height, CapacityBytes: capacityBytes, BlockInterval: blockInterval})
}
