package pool

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
)

const (
	// firstCheckTimeout bounds a proposal's further wait for one valid item, without which every block would be empty.
	firstCheckTimeout = 10 * time.Second
	// The application omits an item that omittedPassCount blocks have passed over.
	omittedPassCount = 4
	// maxStreamCount bounds streamFields.streams.
	maxStreamCount = 16
)

// unbatchedStream stands for the unknown stream of an item that blocks take without a batch.
var unbatchedStream = []uint64{0}

// addStream takes a slice of one incarnation, which items share.
func (i *item) addStream(incarnation []uint64) {
	if i.streams == nil {
		i.streams = incarnation
	} else if len(i.streams) < maxStreamCount && !slices.Contains(i.streams, incarnation[0]) {
		i.streams = slices.Concat(i.streams, incarnation)
	}
}

func (s *streamPool) isProposable(pending *item) bool {
	return !pending.isRemoved && pending.isDelivered && pending.refusalCount == 0 && pending.gas <= s.maxBlockGas
}

// isAwaited reports whether a block must end before pending. CheckTx may have accepted a later item only because of
// one that no batch has brought yet. One that was excluded from this block's checks still precedes its origin's others.
func (s *streamPool) isAwaited(pending *item) bool {
	if pending.isRemoved || pending.refusalCount > 0 {
		return false
	}
	if pending.checkedFor <= s.height {
		return !s.isExcluded(pending)
	}
	return !pending.isDelivered
}

// streamShares gives a block a prefix of each stream.
type streamShares struct {
	limitBytes int
	takenBytes map[uint64]int
	// isClosed is set once an item is left out whose streams are not all known.
	isClosed bool
}

// computeShares returns nil, for the order of release, unless the application omits the oldest item. It may then omit
// a whole block's worth, so every stream gets an equal part of maxBytes, or all that it needs.
func (s *streamPool) computeShares(maxBytes int) *streamShares {
	if first := slices.IndexFunc(s.items, s.isProposable); first < 0 || s.items[first].passCount < omittedPassCount {
		return nil
	}
	pendingBytes := map[uint64]int{}
	for _, pending := range s.items {
		if s.isProposable(pending) {
			pendingBytes[pending.streams[0]] += pending.getBlockBytes()
		}
	}
	for index, streamBytes := range slices.Sorted(maps.Values(pendingBytes)) {
		if limitBytes := maxBytes / (len(pendingBytes) - index); streamBytes > limitBytes {
			return &streamShares{limitBytes: limitBytes, takenBytes: map[uint64]int{}}
		}
		maxBytes -= streamBytes
	}
	return nil
}

// takeItem leaves out an item beyond the share of its first stream, except for that stream's first. It then leaves out
// the successors in all of the item's streams.
func (s *streamShares) takeItem(next *item) bool {
	if s == nil {
		return true
	}
	takenBytes := s.takenBytes[next.streams[0]]
	isEnded := func(stream uint64) bool { return s.takenBytes[stream] == math.MaxInt }
	if s.isClosed || slices.ContainsFunc(next.streams, isEnded) ||
		takenBytes > 0 && takenBytes+next.getBlockBytes() > s.limitBytes {
		for _, stream := range next.streams {
			s.takenBytes[stream] = math.MaxInt
		}
		s.isClosed = s.isClosed || len(next.streams) == maxStreamCount
		return false
	}
	s.takenBytes[next.streams[0]] += next.getBlockBytes()
	return true
}

// reapItems takes only checked items, and checks more while there is time. It stops at the first that is awaited or
// has not spread, on which a later item of any origin may depend.
func (s *streamPool) reapItems(maxBytes int) (transactions [][]byte, hashes []chain.Hash) {
	startTime := time.Now()
	s.receiveDeliveries()
	tips := s.link.getSpreadTips()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	height, maxGas, shares := s.height, s.maxBlockGas, s.computeShares(maxBytes)
	for index := 0; maxBytes > 0; {
		if index >= s.checkedCount {
			timeout := s.checkTimeout
			if len(transactions) == 0 {
				timeout += firstCheckTimeout
			}
			if time.Since(startTime) > timeout {
				break
			}
			// Another goroutine may have checked the item meanwhile.
			if hasChecked := s.checkWithoutMutex(); s.height != height || !hasChecked && index >= s.checkedCount {
				break
			}
			continue
		}
		next := s.items[index]
		if s.isAwaited(next) {
			break
		}
		if index++; !s.isProposable(next) || !shares.takeItem(next) {
			continue
		}
		if maxGas -= next.gas; maxGas < 0 || !tips.Includes(next.firstBatch) {
			break
		}
		maxBytes -= next.getBlockBytes()
		transactions, hashes = append(transactions, next.transaction), append(hashes, next.hash)
	}
	return transactions, hashes
}

// checkWithoutMutex releases the ledger's mutex for one check, and reports whether the application has answered one.
func (s *streamPool) checkWithoutMutex() bool {
	s.mutex.Unlock()
	defer s.mutex.Lock()
	s.checkMutex.Lock()
	defer s.checkMutex.Unlock()
	hasChecked, err := s.checkNextItem(context.Background())
	return hasChecked && err == nil
}
