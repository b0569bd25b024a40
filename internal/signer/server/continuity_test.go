package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyUnexplainedForwardClockStepsRestartReplica(t *testing.T) {
	for name, test := range map[string]struct {
		offsets  []time.Duration
		expected bool
	}{
		"small steps":             {[]time.Duration{time.Second, 2 * time.Second, 3 * time.Second}, false},
		"reversed backward step":  {[]time.Duration{-time.Hour, 0}, false},
		"forward step":            {[]time.Duration{5 * time.Second}, true},
		"forward on a slow clock": {[]time.Duration{-time.Hour, -time.Hour + time.Minute}, true},
	} {
		var offset time.Duration
		monitor := newContinuityMonitor(func() time.Time { return time.Now().Add(offset) }, nil)
		var restart *restartError
		for _, offset = range test.offsets {
			require.Nil(t, restart, name)
			restart = monitor.checkContinuity()
		}
		require.Equal(t, test.expected, restart != nil, name)
		require.False(t, restart != nil && restart.isRestore, name)
	}
}
