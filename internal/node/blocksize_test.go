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
		last     blockMeasurement
		expected int64
	}{
		"unknown block":         {blockMeasurement{}, 1000},
		"small block":           {blockMeasurement{10, 10 * time.Millisecond, 900 * time.Millisecond}, 1000},
		"fast block":            {blockMeasurement{2000, 100 * time.Millisecond, time.Second}, 2500},
		"full block":            {blockMeasurement{2900, 100 * time.Millisecond, time.Second}, 3000},
		"slow block":            {blockMeasurement{3000, 1500 * time.Millisecond, 1600 * time.Millisecond}, 2000},
		"saturated host":        {blockMeasurement{1250, 1400 * time.Millisecond, 1500 * time.Millisecond}, 1500},
		"first slow height":     {blockMeasurement{1000, 1400 * time.Millisecond, 1500 * time.Millisecond}, 1250},
		"halt at a small block": {blockMeasurement{300, time.Hour, time.Hour}, 1000},
		"halt at a full block":  {blockMeasurement{3000, time.Hour, time.Hour}, 2000},
	} {
		require.Equal(t, test.expected, computeBlockSizeLimit(params, test.last), name)
	}
}
