package mempool

import (
	"container/heap"
	"iter"
	"math"
	"slices"
	"sort"

	"github.com/haltsafe/haltsafe/internal/app/fastpath"
)

const (
	// transactionOverheadBytes is what a transaction adds to a block besides its own bytes.
	transactionOverheadBytes = 4
	// gapPriority is the priority of an entry behind a nonce gap, below that of any fee.
	gapPriority = -1
)

// rankedEntry has the lowest fee per byte of the entry and the transactions that must precede it.
type rankedEntry struct {
	*entry
	priority float64
}

// entryHeap implements heap.Interface: highest fee per byte first, then oldest first.
type entryHeap []*entry

func (h entryHeap) Len() int               { return len(h) }
func (h entryHeap) Swap(first, second int) { h[first], h[second] = h[second], h[first] }
func (h *entryHeap) Push(added any)        { *h = append(*h, added.(*entry)) }

func (h entryHeap) Less(first, second int) bool {
	if h[first].feePerByte != h[second].feePerByte {
		return h[first].feePerByte > h[second].feePerByte
	}
	return h[first].sequence < h[second].sequence
}

func (h *entryHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// rankExecutable yields the executable entries in the order of a block: by descending priority, and
// each sender's by nonce. Without nonces and fees, that is the order of arrival.
func (p *pool) rankExecutable() iter.Seq[rankedEntry] { return p.rankExecutableAfter(nil) }

// pendingNonces holds the next nonces that a block will leave once it is committed.
type pendingNonces map[fastpath.Sender]uint64

func (p *pool) rankExecutableAfter(nonces pendingNonces) iter.Seq[rankedEntry] {
	return func(yield func(rankedEntry) bool) {
		var heads entryHeap
		for _, candidate := range p.entries {
			if owner := candidate.account; owner == nil && candidate.isExecutable() ||
				owner != nil && candidate.nonce == max(owner.nextNonce, nonces[owner.sender]) {
				heads = append(heads, candidate)
			}
		}
		heap.Init(&heads)
		priority := math.Inf(1)
		for len(heads) > 0 {
			best := heap.Pop(&heads).(*entry)
			priority = min(priority, best.feePerByte)
			if owner := best.account; owner != nil && owner.byNonce[best.nonce+1] != nil {
				heap.Push(&heads, owner.byNonce[best.nonce+1])
			}
			if !yield(rankedEntry{best, priority}) {
				return
			}
		}
	}
}

// selectForBlock lets the last transaction exceed targetBytes, so that a large one is never skipped.
func (p *pool) selectForBlock(nonces pendingNonces, targetBytes, maxGas int64) (selected [][]byte) {
	for ranked := range p.rankExecutableAfter(nonces) {
		if targetBytes <= 0 || ranked.gas > maxGas || ranked.needsRecheck {
			break
		}
		maxGas -= ranked.gas
		targetBytes -= int64(len(ranked.transaction) + transactionOverheadBytes)
		selected = append(selected, ranked.transaction)
	}
	return selected
}

func (p *pool) buildEvictionQueue(isLocal bool) []rankedEntry {
	queue := []rankedEntry{}
	for ranked := range p.rankExecutable() {
		ranked.evictionPriority = ranked.priority
		if ranked.isLocal == isLocal && !ranked.isAdopted {
			queue = append(queue, ranked)
		}
	}
	for _, candidate := range p.entries {
		if candidate.isLocal == isLocal && !candidate.isAdopted && candidate.account != nil && !candidate.isExecutable() {
			queue = append(queue, rankedEntry{candidate, gapPriority})
		}
	}
	return queue
}

// rankWithSuccessors follows addEntry, which may have closed the gap before the sender's later entries.
func (p *pool) rankWithSuccessors(added *entry) {
	p.rankEntry(added)
	for nonce := added.nonce + 1; added.isExecutable() && added.account != nil && nonce < added.account.gapNonce; nonce++ {
		p.rankEntry(added.account.byNonce[nonce])
	}
}

// rankEntry keeps gapUsage and the eviction queue current between blocks, which do not come in a halt.
func (p *pool) rankEntry(changed *entry) {
	p.updateGapUsage(changed)
	if changed.account == nil {
		return
	}
	changed.evictionPriority = changed.feePerByte
	if !changed.isExecutable() {
		changed.evictionPriority = gapPriority
	} else if predecessor := changed.account.byNonce[changed.nonce-1]; predecessor != nil && changed.nonce > 0 {
		changed.evictionPriority = min(changed.feePerByte, predecessor.evictionPriority)
	}
	if part := p.getPartition(changed.isLocal); part.evictionQueue != nil && !changed.isAdopted {
		index := sort.Search(len(part.evictionQueue), func(index int) bool {
			return part.evictionQueue[index].priority < changed.evictionPriority
		})
		part.evictionQueue = slices.Insert(part.evictionQueue, index, rankedEntry{changed, changed.evictionPriority})
	}
}

// selectEvictions returns entries of lower priority whose removal makes room for added, if there are enough.
func (p *pool) selectEvictions(added rankedEntry, isLocal bool, limit usage) (evicted []*entry, hasRoom bool) {
	part := p.getPartition(isLocal)
	remaining := p.getLimitedUsage(isLocal)
	if remaining.hasRoomFor(added.entry, limit) {
		return nil, true
	}
	if part.evictionQueue == nil {
		part.evictionQueue = p.buildEvictionQueue(isLocal)
	}
	isEvicted := map[*entry]bool{}
	for index := len(part.evictionQueue) - 1; index >= 0; index-- {
		candidate := part.evictionQueue[index]
		if candidate.priority >= added.priority {
			break
		}
		// Since it was queued, an entry may have left or been queued again, or its gap may have closed.
		if isEvicted[candidate.entry] || candidate.account == nil || candidate.isLocal != isLocal ||
			candidate.priority == gapPriority && candidate.isExecutable() {
			continue
		}
		if candidate.account == added.account && candidate.nonce < added.nonce {
			break
		}
		evicted, isEvicted[candidate.entry] = append(evicted, candidate.entry), true
		remaining.addEntry(candidate.entry, -1)
		if remaining.hasRoomFor(added.entry, limit) {
			part.evictionQueue = part.evictionQueue[:index]
			return evicted, true
		}
	}
	return nil, false
}
