package pool

import (
	"maps"
	"math"
	"slices"
)

const (
	// The application omits an item that omittedPassCount blocks have passed over.
	omittedPassCount = 4
	// maxStreamCount bounds streamFields.streams.
	maxStreamCount = 16
	// The streams divide sharedPart of a request. The rest covers the block's other content.
	sharedPart = 7.0 / 8
	// In one of oversizePeriod blocks, an omitted item that exceeds its share may take the whole request.
	oversizePeriod = 4
	// localStream stands for the node's own order, which includes items that no batch has brought.
	localStream = math.MaxUint64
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

// getShareStream returns the stream whose share the item uses.
func (i *item) getShareStream() uint64 {
	if index := slices.IndexFunc(i.streams, func(stream uint64) bool { return stream != unbatchedStream[0] }); index >= 0 {
		return i.streams[index]
	}
	if i.local != nil {
		return localStream
	}
	return unbatchedStream[0]
}

// streamShares limits the streams that start with an omitted item, for one block. What it holds back of a stream is
// always a suffix. A nil value holds nothing back.
type streamShares struct {
	// remainingCosts has the limited streams.
	remainingCosts map[uint64]float64
	isEnded        map[uint64]bool
	// isClosed is set once an item is held back whose streams are not all known.
	isClosed bool
}

// followsHeldItem reports whether one of next's streams has ended. A known stream replaces the unknown one.
func (s *streamShares) followsHeldItem(next *item) bool {
	return s != nil && (s.isClosed || s.isEnded[next.getShareStream()] || next.local != nil && s.isEnded[localStream] ||
		slices.ContainsFunc(next.streams, func(stream uint64) bool {
			return stream != unbatchedStream[0] && s.isEnded[stream]
		}))
}

// holdItem ends all streams of held, unless the application has refused it.
func (s *streamShares) holdItem(held *item) {
	if held.isHeld = true; held.refusalCount > 0 {
		return
	}
	for _, stream := range held.streams {
		s.isEnded[stream] = true
	}
	s.isEnded[localStream] = s.isEnded[localStream] || held.local != nil
	s.isClosed = s.isClosed || len(held.streams) == maxStreamCount
}

// computeCost returns the largest part that pending takes of any limit of a request: bytes, gas, or count. The count
// is also bounded by the time for the checks.
func (s *streamPool) computeCost(pending *item) float64 {
	if pending.refusalCount > 0 || s.exceedsLimits(pending) {
		return 0
	}
	return max(float64(pending.getBlockBytes())/float64(min(s.maxBlockBytes, s.requestBytes)),
		float64(pending.gas)/float64(max(s.maxBlockGas, 1)), 1/float64(s.maxBlockCount),
		float64(s.meanCheckDuration)/float64(s.checkBudget))
}

// holdItems decides, before the first check of a block, which items are neither checked nor proposed in it.
func (s *streamPool) holdItems() {
	s.shares, s.hasHeldPeerItem = s.computeShares(), false
	for _, pending := range s.items {
		if pending.isHeld = false; s.shares == nil {
			continue
		}
		stream := pending.getShareStream()
		remaining, isLimited := s.shares.remainingCosts[stream]
		if remaining -= s.computeCost(pending); isLimited && remaining < 0 || s.shares.followsHeldItem(pending) {
			s.shares.holdItem(pending)
			s.hasHeldPeerItem = s.hasHeldPeerItem || pending.local == nil
		} else if isLimited {
			s.shares.remainingCosts[stream] = remaining
		}
	}
}

// computeShares returns nil, for the order of release, unless the application omits the oldest item. It may then omit
// a whole request's worth, so every stream gets an equal part of a request, or all that it needs.
func (s *streamPool) computeShares() *streamShares {
	if first := slices.IndexFunc(s.items, s.isProposable); first < 0 || s.items[first].passCount < omittedPassCount {
		return nil
	}
	costs := map[uint64]float64{}
	var omittedHeads []*item
	for _, pending := range s.items {
		if stream := pending.getShareStream(); s.isProposable(pending) {
			if costs[stream] == 0 && pending.passCount >= omittedPassCount {
				omittedHeads = append(omittedHeads, pending)
			}
			costs[stream] += s.computeCost(pending)
		}
	}
	remaining := sharedPart
	for index, cost := range slices.Sorted(maps.Values(costs)) {
		if share := remaining / float64(len(costs)-index); cost > share {
			return s.limitStreams(omittedHeads, share, len(costs))
		}
		remaining -= cost
	}
	return nil
}

// limitStreams takes the first item of each stream to limit. Those above share take turns with their joint shares.
func (s *streamPool) limitStreams(heads []*item, share float64, streamCount int) *streamShares {
	shares := &streamShares{remainingCosts: map[uint64]float64{}, isEnded: map[uint64]bool{}}
	var oversized []*item
	for _, head := range heads {
		if shares.remainingCosts[head.getShareStream()] = share; s.computeCost(head) > share {
			oversized = append(oversized, head)
		}
	}
	jointShare := share * float64(len(oversized))
	for index := range oversized {
		head := oversized[(index+int(s.height/oversizePeriod))%len(oversized)]
		cost := s.computeCost(head)
		if index == 0 && cost > jointShare && (s.height%oversizePeriod == 0 || len(oversized) == streamCount) {
			for stream := range shares.remainingCosts {
				shares.remainingCosts[stream] = 0
			}
			jointShare = cost
		}
		if cost <= jointShare {
			shares.remainingCosts[head.getShareStream()], jointShare = cost, jointShare-cost
		}
	}
	return shares
}

// evictHeldItems removes other origins' held items, the latest first, while the pool is over three quarters full. The
// pool then discards the later entries of their streams, until those start again.
func (s *streamPool) evictHeldItems() {
	maps.DeleteFunc(s.evictionHeights, func(_ uint64, height int64) bool { return height < s.height-lifetimeBlocks })
	for _, pending := range slices.Backward(s.items) {
		if s.shares == nil || 4*s.totalUsage.getMemoryBytes() <= 3*s.getMaxMemoryBytes() {
			return
		}
		if pending.isHeld && pending.local == nil {
			for _, stream := range pending.streams {
				s.evictionHeights[stream] = s.height
			}
			s.removeItem(pending)
		}
	}
}

// followsEviction reports whether the pool may have evicted a pending predecessor of an entry.
func (s *streamPool) followsEviction(incarnation uint64, hasPrevious bool, height int64) bool {
	evictionHeight, isEvicted := s.evictionHeights[incarnation]
	if isEvicted && !hasPrevious && height > evictionHeight {
		delete(s.evictionHeights, incarnation)
		return false
	}
	return isEvicted
}
