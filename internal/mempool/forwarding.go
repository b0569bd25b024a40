package mempool

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/mempool/mempoolpb"
	"github.com/haltsafe/haltsafe/internal/p2p"
)

const (
	transactionChannel p2p.Channel = 4
	// targetProposerCount proposers receive each transaction, since the first may be building already.
	targetProposerCount = 2
	// A node sends transactions at most every flushInterval, and at once after a pause.
	flushInterval = 20 * time.Millisecond

	// largeBlockPercent of the block limit is just below the least that a proposer under load allows itself.
	largeBlockPercent  = 30
	resendGrowthFactor = 3

	maxBatchBytes   = 1 << 20
	maxDestinations = 40
	// maxTransitBytes bounds the forwarded transactions that wait to be checked, and those that wait
	// to be relayed. Their origins repeat what is dropped.
	maxTransitBytes = 16 << 20
	// transitOverheadBytes is charged per waiting transaction.
	transitOverheadBytes = 32
)

var transactionLimits = p2p.Limits{
	Name: "transactions", Priority: p2p.PriorityLow, MaxMessageBytes: maxBatchBytes + 4<<10, MaxQueueBytes: 8 << 20,
}

// route is a peer through which a validator is reached.
type route struct {
	peer        p2p.ID
	destination chain.Address
}

type forwarding struct {
	// queued holds the local entries that the next flush sends.
	queued []*entry
	// outgoing holds other nodes' transactions that wait to be relayed, and received those meant for this node.
	outgoing                     map[route][][]byte
	received                     [][]byte
	outgoingBytes, receivedBytes int
	receivedSignal               chan struct{}

	flushTimer *time.Timer
	// isFlushScheduled is set while flushTimer runs.
	isFlushScheduled bool
	lastFlushTime    time.Time
}

func (f *forwarding) scheduleFlush() {
	if !f.isFlushScheduled {
		f.isFlushScheduled = true
		f.flushTimer.Reset(max(0, time.Until(f.lastFlushTime.Add(flushInterval))))
	}
}

func (f *forwarding) queueForForwarding(local *entry) {
	if !local.isQueued {
		local.isQueued = true
		f.queued = append(f.queued, local)
		f.scheduleFlush()
	}
}

// computeResendBytes returns how much a node may forward again after a block of blockBytes, of which
// ownBytes were submitted to it. After a small block the proposers may lack transactions. After a
// large one there may be a backlog, which every node would otherwise send to each new proposer in
// full, so the network as a whole sends only a few blocks' worth.
func computeResendBytes(state *chain.State, blockBytes, ownBytes int) int {
	maxBlockBytes := int(state.Params.MaxBlockBytes)
	if 100*blockBytes < largeBlockPercent*maxBlockBytes {
		return maxBlockBytes
	}
	return min(maxBlockBytes, resendGrowthFactor*ownBytes+maxBlockBytes/state.Validators.Len())
}

// requeueForwardedUpTo queues, by priority, the executable local entries that were last forwarded at
// height or before, until they reach remainingBytes.
func (m *Mempool) requeueForwardedUpTo(height int64, remainingBytes int) {
	isDue := func(pending *entry) bool { return pending.isLocal && pending.forwardedHeight <= height }
	if !slices.ContainsFunc(m.entries, isDue) {
		return
	}
	for ranked := range m.rankExecutable() {
		if remainingBytes <= 0 {
			return
		}
		if isDue(ranked.entry) {
			remainingBytes -= len(ranked.transaction)
			m.queueForForwarding(ranked.entry)
		}
	}
}

// SetRound forwards the local transactions again once the proposers that have them have failed.
func (m *Mempool) SetRound(round int32) {
	if round >= targetProposerCount {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.requeueForwardedUpTo(m.height, m.maxBlockBytes)
	}
}

// takeQueued returns the local transactions in order of arrival, on which a plain application may depend.
func (m *Mempool) takeQueued() (local [][]byte, outgoing map[route][][]byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	slices.SortFunc(m.queued, func(first, second *entry) int { return cmp.Compare(first.sequence, second.sequence) })
	for _, queued := range m.queued {
		queued.isQueued = false
		queued.forwardedHeight = m.height
		if !queued.isRemoved {
			local = append(local, queued.transaction)
		}
	}
	outgoing = m.outgoing
	m.queued = nil
	m.outgoing = map[route][][]byte{}
	m.outgoingBytes = 0
	m.isFlushScheduled = false
	m.lastFlushTime = time.Now()
	return local, outgoing
}

func (m *Mempool) flushBatches() {
	local, outgoing := m.takeQueued()
	if len(local) > 0 {
		// Only a relay is connected to both nodes of a proposer.
		isRelay := slices.Contains(m.host.Relays(), m.host.ID())
		var indirect []chain.Address
		for _, proposer := range m.options.GetUpcomingProposers(targetProposerCount) {
			peers := m.host.GetValidatorPeers(proposer)
			if !isRelay || len(peers) == 0 && proposer != m.host.GetValidator() {
				indirect = append(indirect, proposer)
				continue
			}
			for _, peer := range peers {
				outgoing[route{peer, proposer}] = append(outgoing[route{peer, proposer}], local...)
			}
		}
		if hop, found := m.host.SelectNextHop(); found && len(indirect) > 0 {
			m.sendBatches(hop, local, indirect[:min(len(indirect), maxDestinations)]...)
		}
	}
	for target, transactions := range outgoing {
		m.sendBatches(target.peer, transactions, target.destination)
	}
}

// splitBatches yields consecutive batches of at most maxBytes, or of one larger transaction.
func splitBatches(transactions [][]byte, maxBytes int) iter.Seq[[][]byte] {
	return func(yield func([][]byte) bool) {
		start, batchBytes := 0, 0
		for index, transaction := range transactions {
			size := len(transaction) + transactionOverheadBytes
			if index > start && batchBytes+size > maxBytes {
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

func (m *Mempool) sendBatches(peer p2p.ID, transactions [][]byte, destinations ...chain.Address) {
	batch := &mempoolpb.Batch{}
	for _, destination := range destinations {
		batch.Destinations = append(batch.Destinations, destination[:])
	}
	for batch.Transactions = range splitBatches(transactions, maxBatchBytes) {
		m.host.Send(peer, transactionChannel, chain.MustMarshal(batch))
	}
}

func (m *Mempool) handleBatch(from p2p.ID, payload []byte) error {
	var batch mempoolpb.Batch
	if err := batch.UnmarshalVTUnsafe(payload); err != nil {
		return err
	}
	switch {
	case len(batch.Destinations) > maxDestinations:
		return fmt.Errorf("batch has %d destinations, limit is %d", len(batch.Destinations), maxDestinations)
	case batch.BackupReply != nil:
		m.replication.handleReply(from, batch.BackupReply)
	case batch.BackupId != 0:
		m.handleBackupRequest(from, &batch)
	default:
		return m.routeBatch(from, &batch, len(payload)+transitOverheadBytes*len(batch.Transactions))
	}
	return nil
}

// routeBatch queues a peer's transactions. A relay does not check them, so an invalid transaction
// blames no peer.
func (m *Mempool) routeBatch(from p2p.ID, batch *mempoolpb.Batch, costBytes int) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, encoded := range batch.Destinations {
		var destination chain.Address
		if err := chain.CopyExact("destination", destination[:], encoded); err != nil {
			return err
		}
		if destination == m.host.GetValidator() && m.receivedBytes+costBytes <= maxTransitBytes {
			m.received = append(m.received, batch.Transactions...)
			m.receivedBytes += costBytes
			sendSignal(m.receivedSignal)
		}
		for _, peer := range m.host.GetForwardingPeers(destination, from) {
			if m.outgoingBytes+costBytes <= maxTransitBytes {
				target := route{peer, destination}
				m.outgoing[target] = append(m.outgoing[target], batch.Transactions...)
				m.outgoingBytes += costBytes
				m.scheduleFlush()
			}
		}
	}
	return nil
}

func (m *Mempool) takeReceived() [][]byte {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	received := m.received
	m.received = nil
	m.receivedBytes = 0
	return received
}
