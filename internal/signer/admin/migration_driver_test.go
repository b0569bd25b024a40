package admin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

func TestRetirementIsDelayedOnlyAfterNewHeight(t *testing.T) {
	driver, start := &migrationDriver{progress: map[string]chainProgress{}}, time.Now()
	observeHeight := func(elapsed time.Duration, chainID string, height int64) bool {
		return driver.observeProgress(
			start.Add(elapsed),
			chainID,
			[]*protocol.KeyStatus{{ProtectionState: protocol.ProtectionState{HighWaterMark: chain.Position{Height: height}}}},
		)
	}
	require.False(t, observeHeight(0, "first", 7))
	require.False(t, observeHeight(0, "first", 8), "the keys of a halted chain may have different marks")
	require.False(t, observeHeight(time.Second, "first", 8))
	require.True(t, observeHeight(2*time.Second, "first", 9))
	require.False(t, observeHeight(2*time.Second, "second", 100))
	require.True(t, observeHeight(time.Second+retirementDelay, "first", 8))
	require.False(t, observeHeight(8*time.Second, "first", 9))
	require.True(t, observeHeight(time.Minute, "first", 10))
	require.True(t, observeHeight(time.Minute+2*retirementDelay, "first", 10), "the chain is slow")
	require.False(t, observeHeight(time.Minute+maxRetirementDelay, "first", 10))
}

func TestSlowFirstBlockRetiresNoKey(t *testing.T) {
	driver, start := &migrationDriver{progress: map[string]chainProgress{}}, time.Now()
	observeReport := func(elapsed time.Duration, isHalted bool) bool {
		status := &protocol.KeyStatus{NodeCount: 1, Halted: isHalted}
		status.HighWaterMark.Height = 7
		return driver.observeProgress(start.Add(elapsed), "first", []*protocol.KeyStatus{status})
	}
	observeReport(0, false)
	observeReport(3*time.Second, false)
	require.True(t, observeReport(4*time.Second, true))
	require.False(t, observeReport(retirementDelay, true))
	require.False(t, observeReport(time.Minute, false), "another key's node is catching up")
}
