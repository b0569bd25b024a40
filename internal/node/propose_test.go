package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHalveTransactionsAfterEachTimedOutRound(t *testing.T) {
	for timedOutRoundCount, expected := range map[int]int{0: 100, 1: 100, 2: 50, 4: 12, 8: 1, 1000: 1} {
		require.Len(t, truncateAfterTimeouts(make([][]byte, 100), timedOutRoundCount), expected)
		require.Empty(t, truncateAfterTimeouts(nil, timedOutRoundCount))
	}
}
