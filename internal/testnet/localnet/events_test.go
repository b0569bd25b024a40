package localnet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/testnet/conditions"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

func TestLowestThrottleReplacesTheCap(t *testing.T) {
	member := &Member{Conditions: new(conditions.Process), defaultRate: 100}
	startThrottle := func(rate scenario.MegabitsPerSecond, expected int64) endFunc {
		end, err := throttleLinks([]*Member{member}, rate)
		require.NoError(t, err)
		require.Equal(t, expected, member.Conditions.BitsPerSecond.Load())
		return end
	}
	endHigh, endLow, endMiddle := startThrottle(1000, 1000e6), startThrottle(0.5, 0.5e6), startThrottle(10, 0.5e6)
	for index, end := range []endFunc{endLow, endMiddle, endHigh} {
		require.NoError(t, end())
		require.Equal(t, []int64{10e6, 1000e6, 100e6}[index], member.Conditions.BitsPerSecond.Load())
	}
}
