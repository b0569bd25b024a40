package mempool

import (
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/protolimit"
	"github.com/haltsafe/haltsafe/internal/mempool/mempoolpb"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/stream"
)

const (
	transactionChannel p2p.Channel = 4
	// targetProposerCount proposers receive each transaction, since the first may be building already.
	targetProposerCount = 2
	// A holder collects transactions for flushDelay, which bounds a proposer's packet rate. An origin waits only for
	// resendDelay, within which Replicate takes a new transaction.
	flushDelay  = 70 * time.Millisecond
	resendDelay = 10 * time.Millisecond

	maxBatchBytes   = 1 << 20
	maxDestinations = 40
	// maxBatchTransactions keeps a decoded batch within twice maxBatchBytes.
	maxBatchTransactions = maxBatchBytes / 32
	// maxTransitBytes bounds the transactions that wait to be relayed. Their origins repeat what is dropped.
	maxTransitBytes = 16 << 20
	// transitOverheadBytes is charged per waiting transaction.
	transitOverheadBytes = 32
)

var transactionLimits = p2p.Limits{
	Name: "transactions", Priority: p2p.PriorityLow, MaxMessageBytes: maxBatchBytes + 4<<10, MaxQueueBytes: 8 << 20,
	// By then a proposer's turn is over, and the batch would only delay the catch-up of a peer on a slow link.
	MaxQueueDelay: 4 * time.Second,
}

// route is a peer through which a validator is reached.
type route struct {
	peer        p2p.ID
	destination chain.Address
}

// relayQueue holds the transactions that wait to be sent on one route.
type relayQueue struct {
	excerpts  []stream.Excerpt
	costBytes int
	dueTime   time.Time
}

type forwarding struct {
	// queued holds the local entries that the next flush sends.
	queued        []*entry
	outgoing      map[route]*relayQueue
	outgoingBytes int

	flushTimer *time.Timer
	// flushTime is when flushTimer expires, or zero.
	flushTime     time.Time
	blockInterval time.Duration
	// hasProposal is set if the current round has a block, whose transactions their holders no longer forward.
	hasProposal bool
}

func (f *forwarding) scheduleFlush(dueTime time.Time) {
	if f.flushTime.IsZero() || dueTime.Before(f.flushTime) {
		f.flushTime = dueTime
		f.flushTimer.Reset(time.Until(dueTime))
	}
}

func (f *forwarding) queueForForwarding(local *entry) {
	if !local.isQueued {
		local.isQueued = true
		f.queued = append(f.queued, local)
		f.scheduleFlush(time.Now().Add(resendDelay))
	}
}

// markForwarded takes transactions out of the queue, because the holder of their backup forwards them. It must precede
// the choice of proposers, or blocks that commit in between would postpone the next attempt. On a backlogged node it
// reports false, and they wait for their turn in the resend budget.
func (m *Mempool) markForwarded(transactions [][]byte) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, transaction := range transactions {
		if found := m.findEntry(transaction); found != nil && (found.isQueued || found.forwardedHeight == 0) {
			found.isQueued = false
			if !m.isBacklogged {
				found.forwardedHeight = m.height
			}
		}
	}
	m.queued = slices.DeleteFunc(m.queued, func(queued *entry) bool { return !queued.isQueued })
	if len(m.queued)+len(m.outgoing) == 0 {
		m.flushTimer.Stop()
		m.flushTime = time.Time{}
	}
	return !m.isBacklogged
}

// hasMissedProposers reports whether a local transaction has waited for all the proposers that it was first sent to.
func (m *Mempool) hasMissedProposers() bool {
	return slices.ContainsFunc(m.entries, func(pending *entry) bool {
		return pending.isLocal && m.height-pending.gapHeight > targetProposerCount
	})
}

// requeueForwardedUpTo queues, by priority, the executable local entries that were last forwarded at
// height or before, until they reach remainingBytes.
func (m *Mempool) requeueForwardedUpTo(height int64, remainingBytes int) {
	m.requeueAbovePriority(gapPriority, height, remainingBytes)
}

func (m *Mempool) requeueAbovePriority(priority float64, height int64, remainingBytes int) {
	isDue := func(pending *entry) bool { return pending.isLocal && pending.forwardedHeight <= height }
	if !slices.ContainsFunc(m.entries, isDue) {
		return
	}
	// A sender's later transactions go along even if they are not due: their proposers lacked the earlier ones.
	isResent := map[*account]bool{}
	for ranked := range m.rankExecutable() {
		if remainingBytes <= 0 || ranked.priority <= priority {
			return
		}
		if isDue(ranked.entry) || ranked.isLocal && isResent[ranked.account] {
			isResent[ranked.account] = true
			remainingBytes -= len(ranked.transaction)
			m.queueForForwarding(ranked.entry)
		}
	}
}

// SetRound forwards the local transactions again once the proposers that have them have failed.
func (m *Mempool) SetRound(round int32) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	hadProposal := m.hasProposal
	m.hasProposal = false
	if round == 0 {
		return
	}
	m.isProposerSuspected = false
	m.scheduleFlush(time.Now())
	if m.detectStall() {
		m.requeueForwardedUpTo(m.height, shareOffsetBytes)
	} else if (round >= targetProposerCount || hadProposal) && !m.isChainFull() {
		m.requeueForwardedUpTo(m.height, m.computeResendBytes(m.maxBlockBytes))
	}
}

// takeQueued returns the local transactions in order of arrival, on which a plain application may depend.
func (m *Mempool) takeQueued() (local []stream.Excerpt, outgoing map[route][]stream.Excerpt) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	slices.SortFunc(m.queued, compareArrival)
	for _, queued := range m.queued {
		queued.isQueued = false
		queued.forwardedHeight = m.height
	}
	local = m.listExcerpts(slices.DeleteFunc(m.queued, func(queued *entry) bool { return queued.isRemoved }))
	m.queued = nil
	m.flushTime = time.Time{}
	outgoing = map[route][]stream.Excerpt{}
	// A queue that is nearly due is not worth another wake-up.
	horizon := time.Now().Add(flushDelay / 2)
	for target, queue := range m.outgoing {
		if queue.dueTime.After(horizon) {
			m.scheduleFlush(queue.dueTime)
			continue
		}
		outgoing[target] = queue.excerpts
		m.outgoingBytes -= queue.costBytes
		delete(m.outgoing, target)
	}
	return local, outgoing
}

func (m *Mempool) flushBatches() {
	nextHeight := m.getHeight() + 1
	local, outgoing := m.takeQueued()
	proposers := m.options.GetUpcomingProposers(targetProposerCount)
	for proposer, excerpts := range m.assignTransit(m.options.GetUpcomingProposers(1), proposers) {
		m.sendToProposers(excerpts, nextHeight, proposer)
	}
	if len(local) > 0 {
		m.sendToProposers(local, nextHeight, m.selectResendProposers(proposers)...)
	}
	for target, excerpts := range outgoing {
		m.sendBatches(target.peer, excerpts, nextHeight, target.destination)
	}
}

// selectResendProposers spares the first proposer of a full chain, which has a block's worth already.
func (m *Mempool) selectResendProposers(proposers []chain.Address) []chain.Address {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.checker != nil && m.isChainFull() && len(proposers) > 1 {
		return proposers[len(proposers)-1:]
	}
	return proposers
}

func (m *Mempool) sendToProposers(excerpts []stream.Excerpt, nextHeight int64, proposers ...chain.Address) {
	var indirect []chain.Address
	for _, proposer := range proposers {
		peers, isOwn := m.host.GetValidatorPeers(proposer), proposer == m.host.GetValidator()
		if isOwn {
			m.mutex.Lock()
			m.addReceived(excerpts, nextHeight)
			m.mutex.Unlock()
		}
		// Only a relay is connected to both nodes of a proposer.
		if !m.host.IsRelay(m.host.ID()) || len(peers) == 0 && !isOwn {
			indirect = append(indirect, proposer)
			continue
		}
		for _, peer := range peers {
			m.sendBatches(peer, excerpts, nextHeight, proposer)
		}
	}
	if hop, found := m.host.SelectNextHop(); found && len(indirect) > 0 {
		m.sendBatches(hop, excerpts, nextHeight, indirect...)
	}
}

// splitBatches yields consecutive batches of at most maxBytes, or of one larger transaction.
func splitBatches(transactions [][]byte, maxBytes int) iter.Seq[[][]byte] {
	return func(yield func([][]byte) bool) {
		start, batchBytes := 0, 0
		for index, transaction := range transactions {
			size := len(transaction) + transactionOverheadBytes
			if index > start && batchBytes+size > maxBytes || index-start == maxBatchTransactions {
				if !yield(transactions[start:index]) {
					return
				}
				start = index
				batchBytes = 0
			}
			batchBytes += size
		}
		if start < len(transactions) {
			yield(transactions[start:])
		}
	}
}

func encodeDestinations(destinations []chain.Address) (encoded [][]byte) {
	for _, destination := range destinations[:min(len(destinations), maxDestinations)] {
		encoded = append(encoded, destination[:])
	}
	return encoded
}

func (m *Mempool) sendBatches(peer p2p.ID, excerpts []stream.Excerpt, nextHeight int64, destinations ...chain.Address) {
	for _, part := range m.splitExcerpts(excerpts, maxBatchBytes) {
		batch := m.newBatch(part, nextHeight)
		batch.Destinations = encodeDestinations(destinations)
		m.host.Send(peer, transactionChannel, chain.MustMarshal(batch))
	}
}

func (m *Mempool) handleBatch(from p2p.ID, payload []byte) error {
	var batch mempoolpb.Batch
	// An excess convicts nobody, since earlier releases limit only the bytes.
	counts, err := protolimit.CountElements(&batch, payload)
	if err != nil || counts.Strings > maxBatchTransactions+maxDestinations {
		return err
	}
	if err := batch.UnmarshalVTUnsafe(payload); err != nil {
		return err
	}
	excerpts, err := decodeExcerpts(&batch)
	switch {
	case err != nil:
		return err
	case len(batch.Destinations) > maxDestinations:
		return fmt.Errorf("batch has %d destinations, limit is %d", len(batch.Destinations), maxDestinations)
	case batch.BackupReply != nil:
		m.replication.handleReply(from, batch.BackupReply)
		return nil
	case batch.HashRequest != nil || batch.HashReply != nil:
		return m.history.HandleMessage(from, payload)
	case batch.IsRelease:
		m.removeReleased(from, batch.Transactions)
		return nil
	case batch.BackupId != 0:
		m.handleBackupRequest(from, &batch)
	}
	costBytes := len(payload) + len(batch.Links) + transitOverheadBytes*(len(excerpts)+len(batch.Transactions))
	if batch.MustForward {
		m.addTransitBatch(excerpts, costBytes, batch.NextHeight)
		return nil
	}
	return m.routeBatch(from, &batch, excerpts, costBytes)
}

// routeBatch queues a peer's transactions. A relay does not check them, so an invalid transaction
// blames no peer.
func (m *Mempool) routeBatch(from p2p.ID, batch *mempoolpb.Batch, excerpts []stream.Excerpt, costBytes int) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	excerpts = m.filterExcerptReplays(excerpts, batch.NextHeight)
	for _, encoded := range batch.Destinations {
		var destination chain.Address
		if err := chain.CopyExact("destination", destination[:], encoded); err != nil {
			return err
		}
		if destination == m.host.GetValidator() {
			m.addReceived(excerpts, batch.NextHeight)
		}
		for _, peer := range m.host.GetForwardingPeers(destination, from) {
			m.queueForRelay(route{peer, destination}, excerpts, costBytes)
		}
	}
	return nil
}

func (f *forwarding) queueForRelay(target route, excerpts []stream.Excerpt, costBytes int) {
	if f.outgoingBytes+costBytes > maxTransitBytes {
		return
	}
	queue := f.outgoing[target]
	if queue == nil {
		queue = &relayQueue{dueTime: time.Now().Add(flushDelay)}
		f.outgoing[target] = queue
	}
	queue.excerpts = append(queue.excerpts, excerpts...)
	queue.costBytes += costBytes
	f.outgoingBytes += costBytes
	f.scheduleFlush(queue.dueTime)
}
