package pool

import (
	"context"
	"maps"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/haltsafe/haltsafe/internal/lane"
)

// Proposers can lack a transaction after a restart or a partition, and its origin can be lost. So any node resends the
// items that blocks pass over. Each delivery restarts every node's timeout, so one copy suppresses the others.
const (
	// An origin's timeout is minResendBlocks, and then the time from the first delivery to the last. That of any other
	// node is twice as long, plus up to maxResendJitter blocks.
	minResendBlocks = 6
	// The probability of a resend doubles with each block of jitter, so about two of up to 2^maxResendJitter holders send.
	maxResendJitter = 10
	// maxResentStreamCount bounds the work for one block.
	maxResentStreamCount = 16
	// A holder resends refusedResendBytes for each block of what its own application refuses, which may be stricter than
	// the proposers'. Any peer can make it a holder.
	refusedResendBytes = 128 << 10
)

// resendState is the ledger's view of the last block.
type resendState struct {
	resendJitter int64
	hasOverdue   bool
}

func drawResendJitter() int64 {
	return int64(max(maxResendJitter-bits.TrailingZeros64(rand.Uint64()), 0))
}

func (l *ledger) isOverdue(pending *item) bool {
	timeout := max(minResendBlocks, pending.lastSentAt-pending.firstSentAt)
	if pending.local == nil {
		timeout = 2*timeout + l.resendJitter
	}
	return pending.isDelivered && !pending.isRemoved && (pending.isResendDue || l.clock-pending.lastSentAt >= timeout)
}

// mayBeMissing reports whether the proposers may lack the item, as minCount blocks show that have passed over it.
func (i *item) mayBeMissing(minCount uint8) bool { return i.passCount >= minCount || i.mayBeOnlyCopy }

// resendOverdue sends at most once for each block, and only while the lanes have room.
func (p *Pool) resendOverdue(ctx context.Context) {
	l := p.ledger
	l.mutex.Lock()
	hasOverdue := l.hasOverdue
	l.hasOverdue = false
	l.mutex.Unlock()
	if !hasOverdue {
		return
	}
	maxBytes := l.link.getResendBytes()
	if maxBytes == 0 {
		return
	}
	overdue, height := p.policy.listOverdue(ctx)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, items := range overdue {
		var transactions [][]byte
		price := maxPrice
		for _, next := range items {
			if maxBytes <= 0 {
				break
			}
			maxBytes -= len(next.transaction)
			transactions, price, next.lastSentAt = append(transactions, next.transaction), min(price, next.price), l.clock
			next.isResendDue, next.mayBeOnlyCopy = false, false
		}
		if len(transactions) > 0 {
			l.link.resendTransactions(transactions, price, height)
		}
	}
}

func (l *laneLink) getResendBytes() (byteCount int) {
	l.network.Call(func() { byteCount = l.service.GetResendBytes() })
	return byteCount
}

func (l *laneLink) resendTransactions(transactions [][]byte, price lane.Price, height int64) {
	l.network.Post(func() { l.service.ResendTransactions(transactions, price, height) })
}

// listOverdue returns the other origins' overdue items that a block of half the last one's size would take.
func (n *noncePool) listOverdue(context.Context) (overdue [][]*item, height int64) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	isDue := func(pending *item) bool {
		return pending.local == nil && pending.rank != gapRank && pending.mayBeMissing(minPassCount) && n.isOverdue(pending)
	}
	if !slices.ContainsFunc(n.items, isDue) {
		return nil, n.height
	}
	due := slices.DeleteFunc(n.selectItems(n.overdueBytes, nil), func(next *item) bool { return !isDue(next) })
	return [][]*item{due}, n.height
}

// listOverdue first asks the application, which a node that is neither an origin nor a proposer has not done. The
// streams stay apart, so that an omitted one holds back no other.
func (s *streamPool) listOverdue(ctx context.Context) (overdue [][]*item, height int64) {
	s.mutex.Lock()
	needsCheck := len(s.findOverdueStreams()) > 0 || s.clock >= s.retriedAt+retryIntervalBlocks &&
		slices.ContainsFunc(s.items, func(pending *item) bool { return pending.refusalCount > 0 && s.isOverdue(pending) })
	s.mutex.Unlock()
	if !needsCheck {
		return nil, 0
	}
	if s.lockAfterChecks(ctx, false) == nil { // After a timeout, the checked items suffice.
		defer s.checkMutex.Unlock()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isListed := map[uint64]bool{}
	for _, stream := range s.findOverdueStreams() {
		if streams := map[uint64]bool{stream: true}; !isListed[stream] && len(overdue) < maxResentStreamCount {
			overdue = append(overdue, s.listPassedItems(streams))
			maps.Copy(isListed, streams)
		}
	}
	return overdue, s.height
}

func (s *streamPool) isResendable(pending *item) bool {
	return s.isProposable(pending) ||
		pending.hasBackup && pending.refusalCount > 0 && !pending.isRemoved && s.refusedCreditBytes > 0
}

// findOverdueStreams returns the streams whose first valid item is overdue, oldest first. A backlog that blocks take in
// order is not, and the later items of a stream that the application omits add no resends.
func (s *streamPool) findOverdueStreams() (overdue []uint64) {
	isSeen := map[uint64]bool{}
	for _, pending := range s.items {
		if s.isResendable(pending) && !isSeen[pending.streams[0]] {
			if isSeen[pending.streams[0]] = true; pending.mayBeMissing(omittedPassCount) && s.isOverdue(pending) {
				overdue = append(overdue, pending.streams[0])
			}
		}
	}
	return overdue
}

// listPassedItems returns the valid items of streams that blocks have passed over. It adds their predecessors in any
// other stream, to the argument too, so every prefix of the result keeps the order of each origin.
func (s *streamPool) listPassedItems(streams map[uint64]bool) (passed []*item) {
	end := slices.IndexFunc(s.items, func(next *item) bool {
		return (!next.isHeld || !next.isDelivered) && !s.exceedsLimits(next) && s.isAwaited(next)
	})
	if end < 0 {
		end = len(s.items)
	}
	// needsAll is set once an item is listed whose streams are not all known.
	needsAll := false
	for _, next := range slices.Backward(s.items[:end]) {
		if !s.isResendable(next) || len(passed) == 0 && !next.mayBeMissing(omittedPassCount) {
			continue
		}
		isTruncated := len(next.streams) == maxStreamCount
		if needsAll || isTruncated && len(passed) > 0 || next.local != nil && streams[localStream] ||
			slices.ContainsFunc(next.streams, func(stream uint64) bool { return streams[stream] }) {
			for _, stream := range next.streams {
				streams[stream] = true
			}
			streams[localStream] = streams[localStream] || next.local != nil
			passed, needsAll = append(passed, next), needsAll || isTruncated
		}
	}
	slices.Reverse(passed)
	for index, next := range passed {
		if next.refusalCount > 0 && s.refusedCreditBytes <= 0 {
			return passed[:index]
		} else if next.refusalCount > 0 {
			s.refusedCreditBytes -= len(next.transaction)
		}
	}
	return passed
}
