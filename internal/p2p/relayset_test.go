package p2p

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSurplusConnectionsTimeOutOneColumnPerTick(t *testing.T) {
	var ids [ColumnCount]ID
	for column := range ids {
		ids[column][len(ID{})-2] = byte(column)
	}
	for _, own := range ids {
		timeouts := map[uint]bool{}
		for _, peer := range ids {
			timeout := computeSurplusTicks(own, peer)
			require.Equal(t, timeout, computeSurplusTicks(peer, own), "either end may have dialed")
			require.GreaterOrEqual(t, timeout, uint(surplusTimeoutTicks))
			timeouts[timeout] = true
		}
		require.Len(t, timeouts, ColumnCount)
	}
}
