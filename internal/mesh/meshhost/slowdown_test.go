package meshhost

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/mesh"
)

// recordWakes adds a sample interval with 40 timers, each late by delay.
func (m *slowdownMeter) recordWakes(delay time.Duration) float64 {
	for range 40 {
		m.recordWake(0, time.Second, time.Second+delay)
	}
	return m.updateSlowdown()
}

func TestSlowdownFollowsWakeDelay(t *testing.T) {
	var meter slowdownMeter
	require.Zero(t, meter.recordWakes(time.Millisecond))
	require.InDelta(t, 1, meter.recordWakes(toleratedWakeDelay+wakeDelayStep), 0.01)
	require.InDelta(t, maxSlowdown, meter.recordWakes(time.Second), 0.01)
	require.Greater(t, meter.recordWakes(0), maxSlowdown/2.0, "the slowdown must outlast its cause")
	for range 60 {
		meter.recordWakes(0)
	}
	require.Less(t, meter.updateSlowdown(), 0.01)
}

func TestSlowdownIgnoresOwnWorkAndSinglePause(t *testing.T) {
	var meter slowdownMeter
	for range 40 {
		meter.recordWake(2*time.Second, time.Second, 2*time.Second) // The loop was busy until after its deadline.
	}
	require.Zero(t, meter.updateSlowdown())
	meter.recordWake(0, time.Second, time.Minute)
	require.Less(t, meter.updateSlowdown(), 1.0)
}

func TestSlowdownAtMostDoublesWhatClientsWaitFor(t *testing.T) {
	self := mesh.Self{Slowdown: maxSlowdown}
	require.Equal(t, 4*time.Second, self.ScaleBackgroundPeriod(time.Second))
	require.Equal(t, 2*time.Second, self.ScaleDuration(time.Second))
}
