package p2p

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain/protolimit"
	"github.com/haltsafe/haltsafe/internal/p2p/overlay"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ppb"
)

// tickInterval drives all link maintenance from one timer. Silence is counted in ticks and not in
// elapsed time, so a process that was paused does not blame its peers.
const tickInterval = 500 * time.Millisecond

// A quiet connection is pinged, and judged by how long the answer takes. The limits are in ticks.
const (
	// The protocols send a status at least every 2 s, so a working link needs no ping. The dialer gives up first.
	quietTicks, acceptorExtraTicks  = 5, 3
	unresponsiveTicks, timeoutTicks = 3, 7
	maxExtraTimeout                 = time.Minute
)

// The first measurement of a round-trip time competes with other handshakes, so a second follows soon.
const (
	firstPingTick   = 2
	secondPingTick  = 16
	pingPeriodTicks = 128
)

var errSilent = errors.New("peer is silent")

type liveness struct {
	// handshakeDuration stands in for the round-trip time until the first pong.
	handshakeDuration time.Duration
	// connectDuration is the round trip of the TCP handshake, which the load of the peer does not lengthen.
	connectDuration time.Duration
	awaitsPong      atomic.Bool
	// Both are reset by anything that the peer sends. unansweredTicks counts from 1, starting at a ping.
	silentTicks, unansweredTicks atomic.Int32
	// ageTicks belongs to the maintenance goroutine.
	ageTicks uint
}

// scaleLimit grows while pongs are slow. An overloaded network would otherwise add a reconnection of every link to its
// load. A cut sends no pongs, so it is still noticed in time.
func (c *connection) scaleLimit(ticks int32) int32 {
	delay := c.host.overload.ExtendTimeout(cmp.Or(time.Duration(c.roundTrip.Load()), 2*c.handshakeDuration))
	return ticks + int32(min(delay, maxExtraTimeout)/tickInterval)
}

func (c *connection) isResponsive() bool {
	return c.unansweredTicks.Load() <= c.scaleLimit(unresponsiveTicks)
}

func (c *connection) sendPing(now time.Duration) {
	c.unansweredTicks.CompareAndSwap(0, 1)
	c.awaitsPong.Store(true)
	c.sendControl(&p2ppb.Control{Ping: int64(now)})
}

// checkLiveness advances the connection by one tick.
func (c *connection) checkLiveness() {
	c.ageTicks++
	quietLimit, timeout := quietTicks+int32(2*c.host.overload.GetDelay()/tickInterval), c.scaleLimit(timeoutTicks)
	if !c.Outbound {
		quietLimit += acceptorExtraTicks
		timeout += acceptorExtraTicks
	}
	if unanswered := c.unansweredTicks.Load(); unanswered > 0 {
		c.unansweredTicks.CompareAndSwap(unanswered, unanswered+1)
	}
	silentTicks, unansweredTicks := c.silentTicks.Add(1), c.unansweredTicks.Load()
	switch {
	case unansweredTicks > timeout:
		c.close(fmt.Errorf("%w for %v", errSilent, time.Duration(silentTicks)*tickInterval))
	case silentTicks >= quietLimit && unansweredTicks == 0, c.ageTicks == firstPingTick, c.ageTicks == secondPingTick,
		(c.ageTicks+uint(c.ID[0]))%pingPeriodTicks == 0:
		c.sendPing(c.host.getUptime())
	}
}

func (c *connection) handleControl(payload []byte) error {
	var control p2ppb.Control
	if err := protolimit.CheckElementCount(&control, payload, 2*overlay.MaxSampleCount); err != nil {
		return err
	}
	if err := control.UnmarshalVT(payload); err != nil {
		return err
	}
	switch {
	case control.Refusal != "":
		c.host.logger.Warn("peer closed the connection", "peer", c.ID, "reason",
			fmt.Sprintf("%.*s", maxRefusalBytes, control.Refusal))
		c.close(errRefused)
	case control.IdentityConflict != nil:
		c.host.exchangeCloneProofs(c, control.IdentityConflict)
	case control.CloneProof != nil:
		c.cloneProof.Store(control.CloneProof)
	case control.Ping != 0:
		c.sendControl(&p2ppb.Control{Pong: control.Ping, PongClock: int64(c.host.getUptime())})
	case control.Pong != 0:
		now := c.host.getUptime()
		elapsed := max(1, int64(now)-control.Pong)
		c.recordRoundTrip(time.Duration(elapsed))
		if c.awaitsPong.Swap(false) && c.Outbound {
			c.host.queueDelays.addSample(c.ID, time.Duration(elapsed)-min(c.getDistance(), c.connectDuration))
		}
		c.host.pacer.recordPong(pong{
			peer: c.ID, sentAt: time.Duration(control.Pong), arrivedAt: time.Duration(control.PongClock), answeredAt: now,
			minRoundTrip: c.getDistance(),
		})
	default:
		return c.host.topology.handleControl(c, &control)
	}
	return nil
}

// getDistance puts a connection without a measurement last.
func (c *connection) getDistance() time.Duration {
	return time.Duration(cmp.Or(c.roundTrip.Load(), math.MaxInt64))
}

// EstimateRoundTrip returns the lowest round-trip time to a peer, that of its handshake included, or else zero.
func (h *Host) EstimateRoundTrip(id ID) time.Duration {
	conn := h.getConnection(id)
	if conn == nil {
		return 0
	}
	return min(conn.getDistance(), cmp.Or(conn.connectDuration, conn.handshakeDuration))
}
