package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
)

func TestBlockSizeLimitFollowsTheLastBlock(t *testing.T) {
	params := chain.Params{BlockIntervalMs: 1000, MaxBlockBytes: 3000}
	require.EqualValues(t, 1000, computeBlockSizeLimit(params, 0, 0), "unknown block")
	require.EqualValues(t, 2500, computeBlockSizeLimit(params, 2000, 100*time.Millisecond), "fast block")
	require.EqualValues(t, 3000, computeBlockSizeLimit(params, 2900, 100*time.Millisecond), "full block")
	require.EqualValues(t, 1500, computeBlockSizeLimit(params, 3000, 2*time.Second), "slow block")
	require.EqualValues(t, 1000, computeBlockSizeLimit(params, 3000, time.Hour), "halt")
}
