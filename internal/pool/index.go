package pool

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"runtime"

	"github.com/haltsafe/haltsafe/internal/chain"
)

const minSlotCount = 256

// itemIndex finds items by their hashes, with linear probing. Unlike a map, it can prefetch: each lookup of a block's
// transactions would otherwise wait for two or three cache misses.
type itemIndex struct {
	// The length of slots is a power of two, and at least twice count, the number of insertions minus deletions.
	slots []indexSlot
	count int
	// multiplier is odd and secret, so that nobody can search for transactions that share a slot.
	multiplier uint64
}

type indexSlot struct {
	code uint64
	// item is nil in an empty slot.
	item *item
}

func newItemIndex() itemIndex {
	return itemIndex{slots: make([]indexSlot, minSlotCount), multiplier: rand.Uint64() | 1}
}

func (x *itemIndex) computeCode(hash *chain.Hash) uint64 {
	return binary.LittleEndian.Uint64(hash[:]) * x.multiplier
}

// computeStart returns the first position to probe, from the upper bits of code.
func (x *itemIndex) computeStart(code uint64) int {
	start, _ := bits.Mul64(code, uint64(len(x.slots)))
	return int(start)
}

// findPosition returns that of the item with hash, or else of the empty slot for it.
func (x *itemIndex) findPosition(code uint64, hash *chain.Hash) int {
	for position := x.computeStart(code); ; position = (position + 1) & (len(x.slots) - 1) {
		if slot := x.slots[position]; slot.item == nil || slot.code == code && slot.item.hash == *hash {
			return position
		}
	}
}

// findItem returns nil if no item has hash.
func (x *itemIndex) findItem(hash chain.Hash) *item {
	return x.slots[x.findPosition(x.computeCode(&hash), &hash)].item
}

// prefetchItems loads what findItem will read for hashes. The cache misses of each loop overlap.
func (x *itemIndex) prefetchItems(hashes []chain.Hash) {
	var sum uint64
	for index := range hashes {
		sum += x.slots[x.computeStart(x.computeCode(&hashes[index]))].code
	}
	for index := range hashes {
		code := x.computeCode(&hashes[index])
		if slot := x.slots[x.computeStart(code)]; slot.item != nil && slot.code == code {
			sum += uint64(slot.item.hash[0]) + uint64(slot.item.rankedAt)
		}
	}
	runtime.KeepAlive(sum)
}

// insertItem replaces any item with the same hash.
func (x *itemIndex) insertItem(added *item) {
	if x.count++; 2*x.count > len(x.slots) {
		previous := x.slots
		x.slots = make([]indexSlot, 2*len(previous))
		for _, slot := range previous {
			if slot.item != nil {
				x.slots[x.findPosition(slot.code, &slot.item.hash)] = slot
			}
		}
	}
	code := x.computeCode(&added.hash)
	x.slots[x.findPosition(code, &added.hash)] = indexSlot{code, added}
}

// deleteItem follows insertItem(removed). It moves back the items whose probes have passed its slot.
func (x *itemIndex) deleteItem(removed *item) {
	mask, vacant := len(x.slots)-1, x.findPosition(x.computeCode(&removed.hash), &removed.hash)
	for next := (vacant + 1) & mask; x.slots[next].item != nil; next = (next + 1) & mask {
		if (next-x.computeStart(x.slots[next].code))&mask >= (next-vacant)&mask {
			x.slots[vacant], vacant = x.slots[next], next
		}
	}
	x.slots[vacant] = indexSlot{}
	x.count--
}
