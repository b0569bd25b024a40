package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHalveTransactionsAfterEachTimedOutRound(t *testing.T) {
	for timedOutRoundCount, expected := range map[int]int{0: 100, 1: 100, 2: 50, 4: 12, 8: 1, 1000: 1} {
		require.Len(t, truncateAfterTimeouts(make([][]byte, 100), timedOutRoundCount), expected)
		require.Empty(t, truncateAfterTimeouts(nil, timedOutRoundCount))
	}
}

func TestBuildsThatWaitedForAHungOneAreNotSlow(t *testing.T) {
	var height heightState
	require.Equal(t, 600*time.Second, height.finishBuild(0, 600*time.Second))
	require.Equal(t, time.Second, height.finishBuild(20*time.Second, 601*time.Second))
	require.Equal(t, 3*time.Second, height.finishBuild(700*time.Second, 703*time.Second))
}
