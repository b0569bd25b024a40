package pool

import "slices"

// streamMerge finds an order that the application accepts among the refused items of several streams. A client's
// sequences can alternate between origins, whose streams arrive one after the other after a restart. The oldest such
// item is the first of its stream, so the merge checks only those, in rounds, until a round has no success.
type streamMerge struct {
	// queues has the refused items of each stream, and is nil between two merges.
	queues [][]*item
	// index is that of the next queue in this round.
	index int
	// hasProgress is set if a refused item has passed since the start of the round.
	hasProgress bool
}

func isMergeable(pending *item) bool {
	return pending.refusalCount > 0 && pending.local == nil && pending.isDelivered && !pending.isRemoved && !pending.isHeld
}

// takeNextItem returns nil unless a merge is running, or a refused item has passed since the last one.
func (m *streamMerge) takeNextItem(items []*item) *item {
	for {
		if m.index == len(m.queues) {
			if !m.hasProgress {
				*m = streamMerge{}
				return nil
			}
			if m.queues == nil {
				m.queues = groupRefusedItems(items)
			}
			m.queues = slices.DeleteFunc(m.queues, func(queue []*item) bool { return len(queue) == 0 })
			m.index, m.hasProgress = 0, false
			continue
		}
		queue := &m.queues[m.index]
		for len(*queue) > 0 && !isMergeable((*queue)[0]) {
			*queue = (*queue)[1:]
		}
		if m.index++; len(*queue) > 0 {
			return (*queue)[0]
		}
	}
}

func groupRefusedItems(items []*item) (queues [][]*item) {
	indexes := map[uint64]int{}
	for _, pending := range items {
		if !isMergeable(pending) {
			continue
		}
		index, isKnown := indexes[pending.streams[0]]
		if !isKnown {
			index, indexes[pending.streams[0]], queues = len(queues), len(queues), append(queues, nil)
		}
		queues[index] = append(queues[index], pending)
	}
	return queues
}
