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
	maxStreamCount = 32
	// The streams divide sharedPart of a request. The rest covers the block's other content.
	sharedPart = 7.0 / 8
	// If omitted items exceed their part by excessPart, the shares shrink, up to maxShrinkCount times.
	excessPart     = 1.0 / 16
	maxShrinkCount = 3
	// In one of oversizePeriod blocks, an omitted item that exceeds its share may take the whole request.
	oversizePeriod = 4
	// localStream stands for the node's own order, which includes items that no batch has brought.
	localStream = math.MaxUint64
)

// unbatchedStream stands for the unknown stream of an item that blocks take without a batch.
var unbatchedStream = []uint64{0}

// streamLabels is the state for streamFields.streams.
type streamLabels struct {
	// joinedStreams is the result of the last addition to sourceStreams. Consecutive items share both.
	sourceStreams, joinedStreams []uint64
	// overflowHeights has the streams that hold an item which had no room to list them.
	overflowHeights map[uint64]int64
	// streamItems has the items of each stream in its order. That is not the order of the pool if another stream has
	// brought one of them earlier.
	streamItems map[uint64][]*item
}

func isRemoved(pending *item) bool { return pending.isRemoved }

// compactStreams follows the removals of a block.
func (l *streamLabels) compactStreams() {
	for stream, items := range l.streamItems {
		if l.streamItems[stream] = slices.DeleteFunc(items, isRemoved); len(l.streamItems[stream]) == 0 {
			delete(l.streamItems, stream)
		}
	}
}

func (l *ledger) listStreamItems(stream uint64) []*item {
	if stream == localStream {
		return l.localItems
	}
	return l.streamItems[stream]
}

func isSameSlice(first, second []uint64) bool {
	return len(first) == len(second) && (len(first) == 0 || &first[0] == &second[0])
}

// addStream takes a slice of one incarnation, which items share.
func (l *ledger) addStream(target *item, incarnation []uint64) {
	switch {
	case target.streams == nil:
		target.streams = incarnation
	case slices.Contains(target.streams, incarnation[0]):
		return
	case len(target.streams) == maxStreamCount:
		l.overflowHeights[incarnation[0]] = l.height
		return
	default:
		if !isSameSlice(target.streams, l.sourceStreams) || l.joinedStreams[len(target.streams)] != incarnation[0] {
			l.sourceStreams, l.joinedStreams = target.streams, slices.Concat(target.streams, incarnation)
		}
		target.streams = l.joinedStreams
	}
	l.streamItems[incarnation[0]] = append(l.streamItems[incarnation[0]], target)
}

// listPositions yields each stream in which the item has a position. A known stream replaces the unknown one.
func (i *item) listPositions(yield func(stream uint64) bool) {
	for _, stream := range i.streams {
		if (stream != unbatchedStream[0] || len(i.streams) == 1 && i.local == nil) && !yield(stream) {
			return
		}
	}
	if i.local != nil {
		yield(localStream)
	}
}

func (i *item) hasSamePositions(other *item) bool {
	return other != nil && isSameSlice(i.streams, other.streams) && (i.local == nil) == (other.local == nil)
}

// getShareStream returns the stream whose need the item counts for.
func (i *item) getShareStream() uint64 {
	if index := slices.IndexFunc(i.streams, func(stream uint64) bool { return stream != unbatchedStream[0] }); index >= 0 {
		return i.streams[index]
	}
	if i.local != nil {
		return localStream
	}
	return unbatchedStream[0]
}

// streamShares limits the streams that start with an omitted item, for one block. A stream ends at its first item that
// is held back. An item with several positions is held back only if none of them has room. A nil value holds nothing.
type streamShares struct {
	pool *ledger
	// remainingCosts has the limited streams.
	remainingCosts map[uint64]float64
	// No item of a stream before its cursor is valid and held back. isNext is set for those that have been at a cursor.
	cursors map[uint64]int
	isNext  map[*item]bool
	// All streams of pool.overflowHeights end with an item that cannot list all of its own.
	isOverflowEnded bool
	// isTurn is set if one item may take the whole request.
	isTurn bool
}

// advanceCursor reports whether no valid predecessor of next in stream is held back.
func (s *streamShares) advanceCursor(stream uint64, next *item) bool {
	items, cursor := s.pool.listStreamItems(stream), s.cursors[stream]
	for cursor < len(items) && items[cursor] != next &&
		(!items[cursor].isHeld || items[cursor].isRemoved || items[cursor].refusalCount > 0) {
		cursor++
	}
	if s.cursors[stream] = cursor; cursor >= len(items) {
		return false
	}
	if items[cursor] != next {
		s.isNext[items[cursor]] = true
	}
	return items[cursor] == next
}

func (s *streamShares) hasRoom(next *item, cost float64) bool {
	if s == nil {
		return true
	}
	for stream := range next.listPositions {
		remaining, isLimited := s.remainingCosts[stream]
		_, isOverflow := s.pool.overflowHeights[stream]
		if s.advanceCursor(stream, next) && (!isOverflow || !s.isOverflowEnded) &&
			(!isLimited || cost <= max(remaining, 0)) {
			return true
		}
	}
	return false
}

// holdItem ends all streams of held at its positions, unless the application has refused it.
func (s *streamShares) holdItem(held *item) {
	held.isHeld = true
	s.isOverflowEnded = s.isOverflowEnded || held.refusalCount == 0 && len(held.streams) == maxStreamCount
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

// holdItems decides, before the first check of a block, which items are neither checked nor proposed in it. It holds
// none unless the application omits the oldest item. It may then omit a whole request's worth, so every stream gets an
// equal part of a request, or all that it needs.
func (s *streamPool) holdItems() {
	maps.DeleteFunc(s.overflowHeights, func(_ uint64, height int64) bool { return height < s.height-lifetimeBlocks })
	share, omittedPart := s.computeShare()
	if share == 0 {
		s.shares = nil
		s.applyShares()
		return
	}
	// The items of one stream can also use the shares of others that have them.
	for range 1 + maxShrinkCount {
		s.shares = s.limitStreams(share)
		omittedCost := s.applyShares()
		if s.shares.isTurn || omittedCost <= omittedPart+excessPart {
			return
		}
		share *= omittedPart / omittedCost
	}
}

// applyShares returns the cost of the omitted items that it does not hold back.
func (s *streamPool) applyShares() (omittedCost float64) {
	s.hasHeldPeerItem = false
	for _, pending := range s.items { // An item is no predecessor in this block until the scan has taken it.
		pending.isHeld = s.shares != nil
	}
	var lastHeld *item
	for _, pending := range s.items {
		if s.shares == nil || pending.hasSamePositions(lastHeld) && !s.shares.isNext[pending] {
			continue
		}
		cost := s.computeCost(pending)
		if !s.shares.hasRoom(pending, cost) {
			s.hasHeldPeerItem = s.hasHeldPeerItem || pending.local == nil
			if s.shares.holdItem(pending); pending.refusalCount == 0 {
				lastHeld = pending
			}
			continue
		}
		pending.isHeld, lastHeld = false, nil
		for stream := range pending.listPositions {
			if remaining, isLimited := s.shares.remainingCosts[stream]; isLimited {
				s.shares.remainingCosts[stream] = remaining - cost
			}
		}
		if pending.passCount >= omittedPassCount {
			omittedCost += cost
		}
	}
	return omittedCost
}

// computeShare returns zero if no stream needs a limit. omittedPart is what the streams without an omitted item leave.
func (s *streamPool) computeShare() (share, omittedPart float64) {
	if first := slices.IndexFunc(s.items, s.isProposable); first < 0 || s.items[first].passCount < omittedPassCount {
		return 0, 0
	}
	costs, isOmitted := map[uint64]float64{}, map[uint64]bool{}
	for _, pending := range s.items {
		if stream := pending.getShareStream(); s.isProposable(pending) {
			if costs[stream] += s.computeCost(pending); pending.passCount >= omittedPassCount {
				isOmitted[stream] = true
			}
		}
	}
	remaining := sharedPart
	for index, cost := range slices.Sorted(maps.Values(costs)) {
		if equalPart := remaining / float64(len(costs)-index); cost > equalPart {
			share = equalPart
			break
		}
		remaining -= cost
	}
	omittedPart = sharedPart
	for stream, cost := range costs {
		if !isOmitted[stream] {
			omittedPart -= min(cost, share)
		}
	}
	return share, omittedPart
}

// limitStreams gives share to each stream that starts with an omitted item. The first items that exceed it take turns
// with their joint shares.
func (s *streamPool) limitStreams(share float64) *streamShares {
	shares := &streamShares{
		pool: s.ledger, remainingCosts: map[uint64]float64{}, cursors: map[uint64]int{}, isNext: map[*item]bool{},
	}
	heads, headCount := map[uint64]*item{}, 0
	var oversized []*item
	var previous *item
	for _, pending := range s.items {
		if !s.isProposable(pending) || pending.hasSamePositions(previous) {
			continue
		}
		isHead := false
		for stream := range pending.listPositions {
			if heads[stream] == nil {
				if heads[stream], isHead = pending, true; pending.passCount >= omittedPassCount {
					shares.remainingCosts[stream] = share
				}
			}
		}
		if previous = pending; isHead {
			if headCount++; pending.passCount >= omittedPassCount && s.computeCost(pending) > share {
				oversized = append(oversized, pending)
			}
		}
	}
	jointShare := share * float64(len(oversized))
	for index := range oversized {
		head := oversized[(index+int(s.height/oversizePeriod))%len(oversized)]
		cost := s.computeCost(head)
		if index == 0 && cost > jointShare && (s.height%oversizePeriod == 0 || len(oversized) == headCount) {
			for stream := range shares.remainingCosts {
				shares.remainingCosts[stream] = 0
			}
			jointShare, shares.isTurn = cost, true
		}
		if cost <= jointShare {
			jointShare -= cost
			for stream := range head.listPositions {
				if heads[stream] == head {
					shares.remainingCosts[stream] = cost
				}
			}
		}
	}
	return shares
}

// evictHeldItems removes other origins' held items, the latest first, while the pool is over three quarters full. The
// pool then discards the later entries of their streams, until those start again.
func (s *streamPool) evictHeldItems() {
	maps.DeleteFunc(s.evictionHeights, func(_ uint64, height int64) bool { return height < s.height-lifetimeBlocks })
	hasEvicted := false
	for _, pending := range slices.Backward(s.items) {
		if s.shares == nil || 4*s.totalUsage.getMemoryBytes() <= 3*s.getMaxMemoryBytes() {
			break
		}
		if pending.isHeld && pending.local == nil {
			s.evictItem(pending)
			hasEvicted = true
		}
	}
	if hasEvicted {
		s.restoreLocalOrder()
		s.truncateEvictedStreams()
	}
}

func (s *streamPool) evictItem(evicted *item) {
	for _, stream := range evicted.streams {
		s.evictionHeights[stream] = s.height
	}
	s.removeItem(evicted)
}

// restoreLocalOrder follows an eviction. A local item may have an earlier position at another origin, behind evicted
// predecessors. It cannot move without its successors of any origin, so all other origins' items are evicted too.
func (s *streamPool) restoreLocalOrder() {
	isPeerItem := func(pending *item) bool { return pending.local == nil }
	if slices.Equal(slices.DeleteFunc(slices.Clone(s.items), isPeerItem), s.localItems) {
		return
	}
	for _, pending := range s.items {
		if isPeerItem(pending) && !pending.isRemoved {
			s.evictItem(pending)
		}
	}
	s.items, s.shares = slices.Clone(s.localItems), nil
	s.applyShares()
}

// truncateEvictedStreams keeps a remaining item from using its position behind an evicted one.
func (s *streamPool) truncateEvictedStreams() {
	for stream := range s.evictionHeights {
		if index := slices.IndexFunc(s.streamItems[stream], isRemoved); index >= 0 {
			s.streamItems[stream] = slices.Delete(s.streamItems[stream], index, len(s.streamItems[stream]))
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
