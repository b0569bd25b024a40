package mempool

import (
	"bytes"
	"context"
	"runtime"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/platform"
)

const (
	// checkPause lets forwarded transactions gather, since a signature costs four times as much in a small batch.
	checkPause = 50 * time.Millisecond
	// maxCheckBytes bounds the transactions that are checked without a pause.
	maxCheckBytes = 256 << 10
	// maxInboxBlocks bounds the inbox. Origins repeat what is dropped.
	maxInboxBlocks = 2
)

// inbox holds the unchecked transactions that peers have forwarded to this proposer.
type inbox struct {
	received       [][]byte
	receivedBytes  int
	receivedSignal chan struct{}
	// decidedHeight is above Mempool.height while a block is being executed.
	decidedHeight int64
	// sharesProcessor is set if the checks must yield to consensus, which has no other processor.
	sharesProcessor bool
}

func newInbox() inbox {
	return inbox{receivedSignal: make(chan struct{}, 1), sharesProcessor: runtime.GOMAXPROCS(0) == 1}
}

// addReceived requires the mutex.
func (m *Mempool) addReceived(transactions [][]byte, nextHeight int64) {
	transactions, _ = m.filterReplays(transactions, nextHeight)
	for _, transaction := range transactions {
		costBytes := len(transaction) + transitOverheadBytes
		switch known := m.findEntry(transaction); {
		case known != nil && !known.isLocal:
			// The copy from this node's last turn must not expire just before its next one.
			known.addedHeight = m.height
		case known == nil && m.receivedBytes+costBytes <= maxInboxBlocks*m.maxBlockBytes:
			m.received = append(m.received, bytes.Clone(transaction))
			m.receivedBytes += costBytes
		}
	}
	if len(m.received) > 0 {
		sendSignal(m.receivedSignal)
	}
}

// removeReceived requires the mutex.
func (m *Mempool) removeReceived(isSelected func(transaction []byte) bool) {
	m.received = slices.DeleteFunc(m.received, isSelected)
	m.receivedBytes = sumSizes(m.received) + len(m.received)*transitOverheadBytes
}

// ObserveDecision leaves a single processor to the execution of the block at height, until its Update.
func (m *Mempool) ObserveDecision(height int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.sharesProcessor {
		m.decidedHeight = height
	}
}

func (m *Mempool) isExecuting() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.decidedHeight > m.height
}

func (m *Mempool) takeReceived(maxBytes int) (taken [][]byte, height int64, hasMore bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	count := 0
	for remainingBytes := max(0, m.receivedBytes-maxBytes); m.receivedBytes > remainingBytes; count++ {
		m.receivedBytes -= len(m.received[count]) + transitOverheadBytes
	}
	taken = m.received[:count]
	m.received = append([][]byte(nil), m.received[count:]...)
	return taken, m.height, len(m.received) > 0
}

// checkReceived takes at most about half of a single processor.
func (m *Mempool) checkReceived(ctx context.Context) {
	if m.isExecuting() {
		return
	}
	taken, height, hasMore := m.takeReceived(maxCheckBytes)
	startTime := time.Now()
	m.admitTransactions(ctx, taken, sourcePeer, height)
	pause := checkPause
	if hasMore {
		pause = min(time.Since(startTime), 2*checkPause)
		sendSignal(m.receivedSignal)
	}
	// An external application has no batches, and a process of its own.
	if m.checker != nil && len(taken) > 0 && (!hasMore || m.sharesProcessor) {
		platform.Sleep(ctx, pause)
	}
}
