package lane

import (
	"math"
	"time"
)

const (
	// Origins refuse a client if the entries that pay as much or more take over targetQueueDelay to seal. An owner
	// refuses a submission only at maxQueueDelay, which leaves room for what origins have admitted meanwhile, and at any
	// price once all entries take hardQueueDelay.
	targetQueueDelay = 200 * time.Millisecond
	maxQueueDelay    = 6 * targetQueueDelay
	hardQueueDelay   = 2 * maxQueueDelay
)

// classShares divides a lane while both of its queues have entries.
var classShares = [classCount]float64{classStaked: 0.75, classUnstaked: 0.25}

type queuedEntry struct {
	Entry
	// price is the submission's claim until the entry is checked. minPrice was necessary to enter the queue.
	price, minPrice Price
}

// entryQueue holds the entries of one class. It is first in, first out, and evicts nothing: each entry may have been
// accepted, and its successors wait for it whatever they pay. Prices decide only what enters.
type entryQueue struct {
	checked, unchecked []queuedEntry
	byteCount          int
	// virtualTime is the number of sealed bytes over the class's share. The queue with the lower one is served next.
	virtualTime float64
}

func appendBids(bids []bid, entries []queuedEntry) []bid {
	for _, entry := range entries {
		bids = append(bids, bid{entry.price, len(entry.Encoded)})
	}
	return bids
}

// laneQueues holds the entries that an owner has yet to seal.
type laneQueues struct {
	capacity *capacity
	classes  [classCount]entryQueue
	// lastPrice is that of the last sealed entry, which has caused any debt.
	lastPrice Price
}

func (q *laneQueues) isEmpty() bool {
	return q.classes[classStaked].byteCount+q.classes[classUnstaked].byteCount == 0
}

func (q *laneQueues) getOther(class stakeClass) *entryQueue { return &q.classes[classCount-1-class] }

func (q *laneQueues) getDebt() bid { return bid{q.lastPrice, max(-q.capacity.getCreditBytes(), 0)} }

// computeClassBytes returns what a class can seal in duration: its share, or all that the other class leaves.
func (q *laneQueues) computeClassBytes(class stakeClass, duration time.Duration) int {
	laneBytes := q.capacity.computeLaneBytes(duration)
	otherBytes := q.getOther(class).byteCount * int(duration/targetQueueDelay)
	return max(int(classShares[class]*float64(laneBytes)), laneBytes-otherBytes)
}

// addEntries queues all entries or none. isChecked skips the owner's check.
func (q *laneQueues) addEntries(class stakeClass, entries []Entry, price Price, isChecked bool) bool {
	queue := &q.classes[class]
	var minPrice Price
	if limit := q.computeClassBytes(class, maxQueueDelay); queue.byteCount+q.getDebt().byteCount > limit {
		minPrice = computeMinPrice(appendBids([]bid{q.getDebt()}, queue.checked), limit)
	}
	if price < minPrice || queue.byteCount > q.computeClassBytes(class, hardQueueDelay) {
		return false
	}
	target := &queue.unchecked
	if isChecked {
		target = &queue.checked
	}
	for _, entry := range entries {
		*target = append(*target, queuedEntry{entry, price, minPrice})
	}
	queue.byteCount += sumBytes(entries)
	return true
}

// applyVerdicts takes those of the oldest unchecked entries.
func (q *entryQueue) applyVerdicts(verdicts []Verdict) {
	for index, verdict := range verdicts {
		if entry := q.unchecked[index]; verdict.IsValid && verdict.Price >= entry.minPrice {
			q.checked = append(q.checked, queuedEntry{Entry: entry.Entry, price: verdict.Price})
		} else {
			q.byteCount -= len(entry.Encoded)
		}
	}
	clear(q.unchecked[:len(verdicts)])
	q.unchecked = q.unchecked[len(verdicts):]
}

// takeEntries removes checked entries while there is credit, up to maxBytes.
func (q *laneQueues) takeEntries(maxBytes int) (entries []Entry) {
	for q.capacity.getCreditBytes() > 0 {
		class := classStaked
		if staked, unstaked := &q.classes[class], q.getOther(class); len(staked.checked) == 0 ||
			len(unstaked.checked) > 0 && unstaked.virtualTime < staked.virtualTime {
			class = classUnstaked
		}
		queue, other := &q.classes[class], q.getOther(class)
		if len(queue.checked) == 0 || len(queue.checked[0].Encoded) > maxBytes {
			break
		}
		next := queue.checked[0]
		queue.checked[0], queue.checked = queuedEntry{}, queue.checked[1:]
		queue.byteCount -= len(next.Encoded)
		if queue.virtualTime += float64(len(next.Encoded)) / classShares[class]; len(other.checked) == 0 {
			other.virtualTime = max(other.virtualTime, queue.virtualTime) // An idle class saves nothing.
		}
		q.capacity.spendCredit(len(next.Encoded))
		entries, maxBytes, q.lastPrice = append(entries, next.Entry), maxBytes-len(next.Encoded), next.price
	}
	return entries
}

func (q *laneQueues) computeStates() (states [classCount]queueState) {
	for class := range classCount {
		bids, byteCount := appendBids([]bid{q.getDebt()}, q.classes[class].checked), 0
		for _, next := range bids {
			byteCount += next.byteCount
		}
		limit := max(q.computeClassBytes(class, targetQueueDelay), 1)
		delayMillis := targetQueueDelay.Milliseconds() * int64(byteCount) / int64(limit)
		states[class] = queueState{uint16(min(delayMillis, math.MaxUint16)), computeMinPrice(bids, limit)}
	}
	return states
}
