package gossip

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPartsHashIgnoresContentOfReusedBuffer(t *testing.T) {
	for _, size := range []int{0, 1, 100_001, 600_003} {
		encoded, parts, _ := newTestBlock(size)
		ComputePartsHash(slices.Repeat([]byte{0xFF}, 1<<20))
		require.Equal(t, parts.Hash, ComputePartsHash(encoded), "size %d", size)
	}
}

func BenchmarkPartsHash(b *testing.B) {
	encoded, _, _ := newTestBlock(600_000)
	b.Run("SplitBlock", func(b *testing.B) {
		for b.Loop() {
			SplitBlock(encoded)
		}
	})
	b.Run("ComputePartsHash", func(b *testing.B) {
		for b.Loop() {
			ComputePartsHash(encoded)
		}
	})
}
