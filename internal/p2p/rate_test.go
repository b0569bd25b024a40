package p2p

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// sendBursts sends count bursts of 1 MB, a second apart, through a link of linkRate bytes per second. The first ping of
// each is delayed by noise.
func sendBursts(t *testing.T, estimator *rateEstimator, count int, linkRate float64, noise time.Duration) {
	const burstBytes, clockOffset = 1 << 20, time.Hour
	for index := range count {
		startedAt := time.Duration(1+index) * time.Second
		finishedAt := startedAt + estimator.computeDuration(burstBytes)
		drainedAt := max(finishedAt, startedAt+time.Duration(burstBytes/linkRate*float64(time.Second)))
		require.True(t, estimator.startSample(startedAt, burstBytes))
		estimator.recordSent(burstBytes)
		require.True(t, estimator.finishSample(finishedAt, 0))
		estimator.recordPong(pong{sentAt: startedAt, arrivedAt: clockOffset + startedAt + noise})
		estimator.recordPong(pong{sentAt: finishedAt, arrivedAt: clockOffset + drainedAt, answeredAt: drainedAt})
	}
}

func TestFollowUplinkRateDownAndUp(t *testing.T) {
	estimator := &rateEstimator{bytesPerSecond: initialBytesPerSecond}
	for _, linkRate := range []float64{3.75e6, 1.25e6, 12.5e6} {
		sendBursts(t, estimator, 12, linkRate, 0)
		require.InEpsilon(t, 1.2*linkRate, estimator.bytesPerSecond, 0.3)
	}
}

func TestKeepDefaultRateOnBusyProcessor(t *testing.T) {
	estimator := &rateEstimator{bytesPerSecond: initialBytesPerSecond}
	sendBursts(t, estimator, 20, 12.5e6, 50*time.Millisecond)
	require.Equal(t, initialBytesPerSecond, estimator.bytesPerSecond)
}
