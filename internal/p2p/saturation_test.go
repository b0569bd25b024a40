package p2p

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// simulatedUplink is a first-in, first-out queue in front of two peers whose clocks differ from the sender's.
type simulatedUplink struct {
	meter       saturationMeter
	now, freeAt time.Duration
	// peerDelays and returnDelay postpone each peer's reading of a ping, and every pong.
	peerDelays  [2]time.Duration
	returnDelay time.Duration
}

func (u *simulatedUplink) runTicks(tickCount int, sendRate, linkRate float64) {
	for range tickCount {
		u.freeAt = max(u.freeAt, u.now) + time.Duration(float64(tickInterval)*sendRate/linkRate)
		u.now += tickInterval
		u.meter.sentBytes += int(sendRate * tickInterval.Seconds())
		if !u.meter.advanceTick(u.now, []ID{{0}, {1}}) {
			continue
		}
		for index, delay := range u.peerDelays {
			arrivedAt := max(u.freeAt, u.now) + time.Millisecond + delay
			u.meter.recordPong(pong{
				peer: ID{byte(index)}, sentAt: u.now, arrivedAt: arrivedAt + time.Duration(index+1)*time.Hour,
				answeredAt: arrivedAt + time.Millisecond + u.returnDelay, minRoundTrip: 2 * time.Millisecond,
			})
		}
	}
}

func newSimulatedUplink() *simulatedUplink {
	uplink := &simulatedUplink{meter: saturationMeter{limit: maxBytesPerSecond}}
	uplink.runTicks(4, 4e6, 12e6)
	return uplink
}

func TestMeasureSaturatedUplinkAndRecover(t *testing.T) {
	uplink := newSimulatedUplink()
	uplink.runTicks(2, 4e6, 3e6)
	require.InEpsilon(t, 3e6, uplink.meter.limit, 0.01)
	uplink.runTicks(80, 2e6, 12e6)
	require.Greater(t, uplink.meter.limit, initialBytesPerSecond)
}

func TestIgnoreSlowPeerAndSaturatedDownlink(t *testing.T) {
	uplink := newSimulatedUplink()
	uplink.peerDelays[0], uplink.returnDelay = 300*time.Millisecond, 300*time.Millisecond
	uplink.runTicks(10, 4e6, 12e6)
	require.InEpsilon(t, maxBytesPerSecond, uplink.meter.limit, 0.01)
}
