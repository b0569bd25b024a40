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

func TestSchedulingDelayLowersNoUplinkRate(t *testing.T) {
	for schedulingDelay, isLowered := range map[time.Duration]bool{0: true, 100 * time.Millisecond: false} {
		steady := rateEstimator{bytesPerSecond: initialBytesPerSecond, schedulingDelay: schedulingDelay}
		bursty := steady
		steady.recordSamples([]linkSample{{queueDelay: 100 * time.Millisecond, bytesPerSecond: 1e6}})
		sendBursts(t, &bursty, 1, 6e6, 0)
		require.Equal(t, isLowered, steady.bytesPerSecond < initialBytesPerSecond)
		require.Equal(t, isLowered, bursty.bytesPerSecond < initialBytesPerSecond)
	}
}

// TestFollowUplinkUnderSteadyLoad sends to eight peers whose clocks differ, through a queue of at most 100 ms. The
// first peer is always slow.
func TestFollowUplinkUnderSteadyLoad(t *testing.T) {
	const roundTrip, peerCount = 20 * time.Millisecond, 8
	estimator := &rateEstimator{bytesPerSecond: initialBytesPerSecond}
	var own, peers [peerCount]linkMeter
	var now, queueDelay time.Duration
	runTicks := func(tickCount int, offeredRate, linkRate float64) float64 {
		for range tickCount {
			now += tickInterval
			rate, previousDelay := min(offeredRate, estimator.bytesPerSecond), queueDelay
			queueDelay += time.Duration((rate/linkRate - 1) * float64(tickInterval))
			queueDelay = min(max(queueDelay, 0), 100*time.Millisecond)
			rate = min(rate, linkRate*(1+(queueDelay-previousDelay).Seconds()/tickInterval.Seconds()))
			var samples []linkSample
			for index := range peerCount {
				clockOffset, arrivedAt := time.Duration(index)*time.Hour, now+queueDelay+roundTrip/2
				if index == 0 && offeredRate > 0 {
					arrivedAt += 200 * time.Millisecond
				}
				own[index].writtenBytes += int64(rate * tickInterval.Seconds() / peerCount)
				peers[index].recordReport(arrivedAt+clockOffset, own[index].takeReport(now))
				measured := own[index].recordReport(arrivedAt+roundTrip/2, peers[index].takeReport(arrivedAt+clockOffset))
				require.Equal(t, arrivedAt+roundTrip/2-now, measured)
				sample, isFresh := own[index].getSample(now + tickInterval)
				require.True(t, isFresh)
				samples = append(samples, sample)
			}
			estimator.recordSamples(samples)
		}
		return estimator.bytesPerSecond
	}
	runTicks(2, 0, 12.5e6)
	require.Equal(t, initialBytesPerSecond, runTicks(20, 3e6, 12.5e6))
	require.InEpsilon(t, 3.75e6, runTicks(4, 5e6, 3.75e6), 0.1)
	require.InEpsilon(t, 1.25e6, runTicks(8, 5e6, 1.25e6), 0.1)
	require.InEpsilon(t, 1.25e6, runTicks(60, 5e6, 1.25e6), 0.1)
	require.Greater(t, runTicks(180, 5e6, 12.5e6), 5e6)
}

// The sender takes 60% of the estimate, so it never forms a backlog.
func TestDemandRaisesUplinkRateUntilLinkIsFull(t *testing.T) {
	runTicks := func(hasDemand bool, linkRate float64) (servedRate float64) {
		estimator := rateEstimator{bytesPerSecond: initialBytesPerSecond, hasDemand: hasDemand}
		for range 10 {
			sample := linkSample{bytesPerSecond: 0.6 * estimator.bytesPerSecond}
			if sample.bytesPerSecond > linkRate {
				sample = linkSample{2 * saturationDelay, linkRate}
			}
			estimator.recordSamples([]linkSample{sample})
		}
		return 0.6 * estimator.bytesPerSecond
	}
	require.Equal(t, 0.6*initialBytesPerSecond, runTicks(false, 125e6))
	require.Equal(t, 0.6*maxBytesPerSecond, runTicks(true, 125e6))
	require.Less(t, runTicks(true, 11.5e6), 11.5e6)
}
