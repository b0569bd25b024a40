package pool

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// Few prefixes make items share a code, and probes pass the end of the slots.
func TestItemIndexBehavesLikeMap(t *testing.T) {
	for seed, prefixCount := range []uint64{3, 40, 1000, 1 << 63} {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		hashes := make([]chain.Hash, 4*minSlotCount)
		for offset := range hashes {
			binary.LittleEndian.PutUint64(hashes[offset][:], -random.Uint64N(prefixCount))
			binary.LittleEndian.PutUint64(hashes[offset][24:], uint64(offset))
		}
		index, expected := newItemIndex(), map[chain.Hash]*item{}
		if seed == 0 {
			index.multiplier = 1
		}
		for step := range 20_000 {
			hash := hashes[random.IntN(len(hashes))]
			found := index.findItem(hash)
			require.Same(t, expected[hash], found, "seed=%d step=%d", seed, step)
			if found == nil {
				expected[hash] = &item{hash: hash}
				index.insertItem(expected[hash])
			} else {
				delete(expected, hash)
				index.deleteItem(found)
			}
		}
		index.prefetchItems(hashes)
		require.Len(t, expected, index.count)
	}
}
