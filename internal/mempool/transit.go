package mempool

import (
	"math"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/stream"
)

// transitLifetimeBlocks ends a holder's attempts. The origin continues them, by priority.
const transitLifetimeBlocks = 3

// transitOffsetBytes gives a holder without included transactions a share of a full block.
const transitOffsetBytes = 4 << 10

// transitBatch holds backups that this node forwards to each proposer in turn, until it sees them in a block.
type transitBatch struct {
	excerpts    []stream.Excerpt
	costBytes   int
	addedHeight int64
	// recipients have been sent the batch. wasLate is set if the last to propose had room for it, but lacked it.
	recipients []chain.Address
	wasLate    bool
}

type transit struct {
	transitBatches []*transitBatch
	transitBytes   int
	// includedBytes is a moving average of what a block takes from this holder. On a full chain, sentBytes is limited
	// in proportion, so that all holders together cannot swamp a proposer.
	includedBytes int
	sentBytes     map[chain.Address]int
	// isProposerSuspected lasts until the next block.
	isProposerSuspected bool
}

func (m *Mempool) addTransitBatch(excerpts []stream.Excerpt, costBytes int, nextHeight int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.transitBytes+costBytes > maxTransitBytes {
		return
	}
	// A holder exceeds its share by up to one batch, and so do all the others.
	batches := m.splitExcerpts(m.filterExcerptReplays(excerpts, nextHeight), transitOffsetBytes)
	for _, batch := range batches {
		added := &transitBatch{excerpts: batch, costBytes: costBytes / len(batches), addedHeight: m.height}
		m.transitBytes += added.costBytes
		m.transitBatches = append(m.transitBatches, added)
	}
	m.scheduleFlush(time.Now().Add(flushDelay))
}

// ObserveProposal takes a valid block that is not decided yet, and sends the next proposers what it lacks.
func (m *Mempool) ObserveProposal(proposer chain.Address, transactions [][]byte) {
	medianPriority := m.estimateMedianPriority(transactions)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.hasProposal = true
	m.isProposerSuspected = false
	m.includedBytes += (m.pruneTransit(transactions, false) - m.includedBytes) / 2
	clear(m.sentBytes)
	blockBytes := sumSizes(transactions)
	if m.medianPriority = math.Inf(1); mayBeFull(blockBytes, m.maxBlockBytes) {
		m.medianPriority = medianPriority
	}
	for _, batch := range m.transitBatches {
		batch.wasLate = !mayBeFull(blockBytes, m.maxBlockBytes) && slices.Contains(batch.recipients, proposer)
		m.scheduleFlush(time.Now())
	}
}

// SuspectProposer supplies the following proposer too, because this round is likely to fail.
func (m *Mempool) SuspectProposer() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isProposerSuspected = true
	m.scheduleFlush(time.Now())
}

// pruneTransit removes the included transactions and the expired batches, and returns the size of the former that
// this node has forwarded.
func (m *Mempool) pruneTransit(included [][]byte, isCommitted bool) (includedBytes int) {
	if len(m.transitBatches) == 0 {
		return 0
	}
	// wasSent has a key for each pending transaction.
	wasSent := map[string]bool{}
	for _, batch := range m.transitBatches {
		for _, transaction := range joinTransactions(batch.excerpts) {
			wasSent[newMapKey(transaction)] = wasSent[string(transaction)] || len(batch.recipients) > 0
		}
	}
	for _, transaction := range included {
		if wasSent[string(transaction)] {
			includedBytes += len(transaction)
		}
		delete(wasSent, newMapKey(transaction))
	}
	m.transitBatches = slices.DeleteFunc(m.transitBatches, func(batch *transitBatch) bool {
		remaining := filterExcerpts(batch.excerpts, func(transaction []byte) bool {
			_, isPending := wasSent[string(transaction)]
			return !isPending
		})
		// After a failed round, a link without its transactions would let later ones pass.
		if m.checker != nil || isCommitted {
			batch.excerpts = remaining
		}
		isFinished := len(joinTransactions(remaining)) == 0 || m.height-batch.addedHeight >= transitLifetimeBlocks
		if isFinished {
			m.transitBytes -= batch.costBytes
		}
		return isFinished
	})
	return includedBytes
}

// assignTransit returns what each proposer is due. A batch that was late goes to two, because it may be late for
// the first again. So does any batch of an application whose CheckTx must see all in order.
func (m *Mempool) assignTransit(nextProposers, targetProposers []chain.Address) map[chain.Address][]stream.Excerpt {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	assigned := map[chain.Address][]stream.Excerpt{}
	shareBytes := int(resendGrowth*float64(m.includedBytes)) + transitOffsetBytes
	isLimited := m.detectStall() || m.checker != nil && m.isChainFull()
	for _, batch := range m.transitBatches {
		proposers := nextProposers
		if m.checker == nil || m.isProposerSuspected || batch.wasLate {
			proposers = targetProposers
		}
		for _, proposer := range proposers {
			isAffordable := !isLimited || m.sentBytes[proposer] < shareBytes
			if isAffordable && !slices.Contains(batch.recipients, proposer) {
				batch.recipients = append(batch.recipients, proposer)
				assigned[proposer] = append(assigned[proposer], batch.excerpts...)
				m.sentBytes[proposer] += sumSizes(joinTransactions(batch.excerpts))
			}
		}
	}
	return assigned
}

func sumSizes(transactions [][]byte) (byteCount int) {
	for _, transaction := range transactions {
		byteCount += len(transaction)
	}
	return byteCount
}
