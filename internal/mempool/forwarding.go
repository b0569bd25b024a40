package mempool

import (
	"fmt"
	"math/rand/v2"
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
	// A node sends its own transactions at most every localFlushInterval, and a relay those of others
	// at most every relayFlushInterval. After a pause, either sends at once.
	localFlushInterval = 250 * time.Millisecond
	relayFlushInterval = 100 * time.Millisecond

	// largeBlockPercent of the block limit is just below the least that a proposer under load allows itself.
	largeBlockPercent  = 30
	resendGrowthFactor = 3

	maxBatchBytes   = 1 << 20
	maxDestinations = 40
	// maxRemoteTransactions bounds the forwarded transactions in the pool.
	maxRemoteTransactions = 100_000
	// maxTransitBytes bounds the forwarded transactions that wait to be checked, and those that wait
	// to be relayed. Their origins repeat what is dropped.
	maxTransitBytes = 16 << 20
	// transitOverheadBytes is charged per waiting transaction.
	transitOverheadBytes = 32
)

var transactionLimits = p2p.Limits{Name: "transactions", Priority: p2p.PriorityLow, MaxMessageBytes: maxBatchBytes + 4<<10, MaxQueueBytes: 8 << 20}

type forwarding struct {
	// queued holds the local entries that the next flush sends.
	queued []*entry
	// relayed holds other nodes' transactions by destination, and received those meant for this node.
	relayed                     map[chain.Address][][]byte
	received                    [][]byte
	relayedBytes, receivedBytes int

	flushTimer *time.Timer
	// flushAt is zero while flushTimer is stopped.
	flushAt, flushedAt time.Time
}

func (forwarding *forwarding) scheduleFlush(interval time.Duration) {
	if due := forwarding.flushedAt.Add(interval); forwarding.flushAt.IsZero() || due.Before(forwarding.flushAt) {
		forwarding.flushAt = due
		forwarding.flushTimer.Reset(max(0, time.Until(due)))
	}
}

func (forwarding *forwarding) queueForForwarding(local *entry) {
	if !local.isQueued {
		local.isQueued = true
		forwarding.queued = append(forwarding.queued, local)
		forwarding.scheduleFlush(localFlushInterval)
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

// requeueForwardedUpTo queues the oldest local entries that were last forwarded at height or before,
// until they reach remainingBytes.
func (mempool *Mempool) requeueForwardedUpTo(height int64, remainingBytes int) {
	for _, entry := range mempool.entries {
		if remainingBytes > 0 && entry.isLocal && !entry.isRemoved && entry.forwardedHeight <= height {
			remainingBytes -= len(entry.transaction)
			mempool.queueForForwarding(entry)
		}
	}
}

func (mempool *Mempool) flush() {
	proposers := mempool.options.GetUpcomingProposers(targetProposerCount)
	relays := mempool.host.Relays()
	mempool.mutex.Lock()
	var local [][]byte
	for _, entry := range mempool.queued {
		if entry.isQueued, entry.forwardedHeight = false, mempool.height; !entry.isRemoved {
			local = append(local, entry.transaction)
		}
	}
	relayed := mempool.relayed
	mempool.queued, mempool.relayed, mempool.relayedBytes = nil, map[chain.Address][][]byte{}, 0
	mempool.flushAt, mempool.flushedAt = time.Time{}, time.Now()
	mempool.mutex.Unlock()

	var distant [][]byte
	for _, proposer := range proposers {
		if slices.Contains(relays, mempool.host.ID()) && (proposer == mempool.options.Validator || len(mempool.host.GetValidatorPeers(proposer)) > 0) {
			relayed[proposer] = append(relayed[proposer], local...)
		} else {
			distant = append(distant, proposer[:])
		}
	}
	if others := slices.DeleteFunc(slices.Clone(relays), func(id p2p.ID) bool { return id == mempool.host.ID() }); len(distant) > 0 && len(others) > 0 {
		// A random relay each time: a silent one then loses few batches, and never the same twice.
		mempool.sendBatches(local, distant[:min(len(distant), maxDestinations)], others[rand.IntN(len(others))])
	}
	for destination, transactions := range relayed {
		mempool.sendBatches(transactions, nil, mempool.host.GetValidatorPeers(destination)...)
	}
}

func (mempool *Mempool) sendBatches(transactions, destinations [][]byte, recipients ...p2p.ID) {
	for len(transactions) > 0 && len(recipients) > 0 {
		count, batchBytes := 1, len(transactions[0])
		for ; count < len(transactions); count++ {
			if batchBytes += len(transactions[count]) + transactionOverheadBytes; batchBytes > maxBatchBytes {
				break
			}
		}
		payload := chain.MustMarshal(&mempoolpb.Batch{Destinations: destinations, Transactions: transactions[:count]})
		for _, recipient := range recipients {
			mempool.host.Send(recipient, transactionChannel, payload)
		}
		transactions = transactions[count:]
	}
}

// handleBatch queues a peer's transactions. A relay does not check them, so an invalid transaction
// blames no peer.
func (mempool *Mempool) handleBatch(_ p2p.ID, payload []byte) error {
	var batch mempoolpb.Batch
	if err := batch.UnmarshalVTUnsafe(payload); err != nil {
		return err
	}
	if len(batch.Destinations) > maxDestinations {
		return fmt.Errorf("batch has %d destinations, limit is %d", len(batch.Destinations), maxDestinations)
	}
	cost := len(payload) + transitOverheadBytes*len(batch.Transactions)
	isForThisNode := len(batch.Destinations) == 0
	mempool.mutex.Lock()
	defer mempool.mutex.Unlock()
	for _, encoded := range batch.Destinations {
		var destination chain.Address
		if err := chain.CopyExact("destination", destination[:], encoded); err != nil {
			return err
		}
		isForThisNode = isForThisNode || destination == mempool.options.Validator
		if len(mempool.host.GetValidatorPeers(destination)) > 0 && mempool.relayedBytes+cost <= maxTransitBytes {
			mempool.relayed[destination] = append(mempool.relayed[destination], batch.Transactions...)
			mempool.relayedBytes += cost
			mempool.scheduleFlush(relayFlushInterval)
		}
	}
	if isForThisNode && mempool.receivedBytes+cost <= maxTransitBytes {
		mempool.received = append(mempool.received, batch.Transactions...)
		mempool.receivedBytes += cost
		signal(mempool.receivedSignal)
	}
	return nil
}

func (mempool *Mempool) takeReceived() [][]byte {
	mempool.mutex.Lock()
	defer mempool.mutex.Unlock()
	received := mempool.received
	mempool.received, mempool.receivedBytes = nil, 0
	return received
}
