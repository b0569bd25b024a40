package gossip

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func BenchmarkPartsHash(b *testing.B) {
	encoded, _, _ := newTestBlock(600_000)
	b.Run("SplitBlock", func(b *testing.B) {
		for b.Loop() {
			SplitBlock(encoded)
		}
	})
}

// The expected values are those of the first release.
func TestPartsHashOfStoredBlocksIsUnchanged(t *testing.T) {
	for size, expected := range map[int]string{
		0:      "91C2741BFD196F77",
		1:      "03B9B860DEFE2D3D",
		32769:  "2EB3D4BE020AA21F",
		100001: "B1DB813B35649091",
		600003: "7E4BCB523FC7472C",
	} {
		_, parts, _ := newTestBlock(size)
		require.Equal(t, expected, fmt.Sprintf("%X", parts.Hash[:8]), "size %d", size)
	}
}
