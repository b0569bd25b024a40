package gossip

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
)

func TestResumeWithSmallBlocksAfterHalt(t *testing.T) {
	window := sizeWindow{limit: chain.MaxBlockBytesLimit}
	require.EqualValues(t, chain.MaxBlockBytesLimit, window.getLimit(2*time.Second, time.Second))
	now := time.Minute
	for _, expected := range []int64{8 << 10, 64 << 10, 512 << 10, 4 << 20} {
		require.Equal(t, expected, window.getLimit(now, time.Second))
		window.startHeight(now, time.Second, 100)
		now += time.Second
	}
}
