package gossip

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"github.com/haltsafe/haltsafe/internal/p2p"
)

// selectConsecutive returns up to count items, starting at offset and wrapping around.
func selectConsecutive[Item any](items []Item, offset uint64, count int) []Item {
	selected := make([]Item, min(count, len(items)))
	for index := range selected {
		selected[index] = items[(offset+uint64(index))%uint64(len(items))]
	}
	return selected
}

// mergeRecipients returns the distinct IDs of lists.
func mergeRecipients(lists ...[]p2p.ID) []p2p.ID {
	merged := slices.Concat(lists...)
	slices.SortFunc(merged, p2p.ID.Compare)
	return slices.Compact(merged)
}

// selectRandom returns up to count consecutive items from a random offset.
func selectRandom[Item any](items []Item, count int) []Item {
	return selectConsecutive(items, uint64(rand.Uint32()), count)
}

// rankByHash orders ids by a hash of each with seed, so nodes whose lists differ in part still mostly agree.
func rankByHash(ids []p2p.ID, seed uint64) []p2p.ID {
	seed = mixBits(seed)
	return slices.SortedFunc(slices.Values(ids), func(first, second p2p.ID) int {
		return cmp.Compare(mixBits(seed^hashID(first)), mixBits(seed^hashID(second)))
	})
}

func excludeID(ids []p2p.ID, excluded p2p.ID) []p2p.ID {
	return slices.DeleteFunc(slices.Clone(ids), func(id p2p.ID) bool { return id == excluded })
}

// hashID uses the end of an ID, since relays without stake are chosen by its beginning.
func hashID(id p2p.ID) uint64 { return binary.LittleEndian.Uint64(id[16:]) }

// mixBits is the finalizer of SplitMix64.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

func shuffleIDs(ids []p2p.ID) []p2p.ID {
	rand.Shuffle(len(ids), func(first, second int) { ids[first], ids[second] = ids[second], ids[first] })
	return ids
}
