package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
)

func TestBlockSizeLimitFollowsTheLastBlock(t *testing.T) {
	params := chain.Params{BlockIntervalMs: 1000, MaxBlockBytes: 3000}
	for name, test := range map[string]struct {
		previousLimit           int64
		size, blockMs, heightMs int
		expected                int64
	}{
		"first block":         {0, 0, 0, 0, 1000},
		"block from catch-up": {2000, 0, 0, 0, 2000},
		"idle chain":          {1000, 10, 10, 900, 1000},
		"one small block":     {2400, 10, 300, 1000, 2400},
		"fast block":          {1000, 900, 100, 1000, 1800},
		"block at the limit":  {1500, 1500, 760, 1000, 1875},
		"full block":          {3000, 2900, 100, 1000, 3000},
		"slow block":          {3000, 3000, 1050, 1100, 2714},
		"one slow proposer":   {3000, 100, 2000, 2100, 2550},
		"saturated host":      {1100, 1100, 1300, 1400, 1000},
		"very slow height":    {1000, 1000, 2900, 3000, 1000},
		"halt":                {3000, 3000, 100, 60_000, 1000},
	} {
		last := blockMeasurement{
			test.size, time.Duration(test.blockMs) * time.Millisecond, time.Duration(test.heightMs) * time.Millisecond,
		}
		require.InDelta(t, test.expected, computeBlockSizeLimit(params, test.previousLimit, last), 1, name)
	}
}

func TestExternalApplicationIsOfferedAWholeBlockAfterASmallOne(t *testing.T) {
	params := chain.Params{BlockIntervalMs: 1000, MaxBlockBytes: 3000}
	small := blockMeasurement{size: 10, heightDuration: time.Second}
	require.EqualValues(t, 3000, computeReapLimit(params, 1000, small, true))
	require.EqualValues(t, 1000, computeReapLimit(params, 1000, small, false))
	for name, last := range map[string]blockMeasurement{
		"block from catch-up": {},
		"loaded chain":        {size: 500, heightDuration: time.Second},
		"halt":                {size: 10, heightDuration: time.Minute},
	} {
		require.EqualValues(t, 1000, computeReapLimit(params, 1000, last, true), name)
	}
}

func TestHalveTransactionsAfterEachTimedOutRound(t *testing.T) {
	for timedOutRoundCount, expected := range map[int]int{0: 100, 1: 100, 2: 50, 4: 12, 8: 1, 1000: 1} {
		require.Len(t, truncateAfterTimeouts(make([][]byte, 100), timedOutRoundCount), expected)
		require.Empty(t, truncateAfterTimeouts(nil, timedOutRoundCount))
	}
}
