package p2p

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/haltsafe/haltsafe/internal/p2p/p2ppb"
)

// tickInterval drives all link maintenance from one timer. Silence is counted in ticks and not in
// elapsed time, so a process that was paused does not blame its peers.
const tickInterval = 500 * time.Millisecond

// livenessLimits are tick counts.
type livenessLimits struct {
	// keepalive is how long this side may send nothing.
	keepalive int32
	// unresponsive is the silence after which the peer is no longer used as a relay.
	unresponsive int32
	// timeout is the silence after which the connection is closed.
	timeout int32
}

// The dialer depends on the acceptor, which is its relay, so it notices silence sooner. While the
// chain is live, shards and votes arrive more often than this and no keepalive is sent.
var (
	outboundLimits = livenessLimits{keepalive: 8, unresponsive: 5, timeout: 9}
	inboundLimits  = livenessLimits{keepalive: 3, unresponsive: 10, timeout: 16}
)

// The first measurement of a round-trip time competes with other handshakes, so two more follow soon.
const (
	firstPingTick   = 2
	secondPingTick  = 12
	thirdPingTick   = 40
	pingPeriodTicks = 128
)

var errSilent = errors.New("peer is silent")

type liveness struct {
	// intervalScale grows with the network, which bounds a relay's rate of keepalives.
	intervalScale          int32
	idleTicks, silentTicks atomic.Int32
	// ageTicks and surplusTicks belong to the maintenance goroutine.
	ageTicks, surplusTicks uint
}

func (c *connection) getLivenessLimits() livenessLimits {
	limits := inboundLimits
	if c.Outbound {
		limits = outboundLimits
	}
	return livenessLimits{limits.keepalive * c.intervalScale, limits.unresponsive * c.intervalScale, limits.timeout * c.intervalScale}
}

func (c *connection) isResponsive() bool {
	return c.silentTicks.Load() < c.getLivenessLimits().unresponsive
}

// checkLiveness advances the connection by one tick.
func (c *connection) checkLiveness() {
	limits := c.getLivenessLimits()
	c.ageTicks++
	isIdle := c.idleTicks.Add(1) >= limits.keepalive
	isPingDue := c.ageTicks%(pingPeriodTicks*uint(c.intervalScale)) == firstPingTick ||
		c.ageTicks == secondPingTick || c.ageTicks == thirdPingTick
	switch {
	case c.silentTicks.Add(1) >= limits.timeout:
		c.close(fmt.Errorf("%w for %v", errSilent, time.Duration(limits.timeout)*tickInterval))
	case isPingDue:
		c.sendControl(&p2ppb.Control{Ping: int64(c.host.getUptime())})
	case isIdle:
		c.sendControl(&p2ppb.Control{})
	}
}

func (c *connection) handleControl(payload []byte) error {
	var control p2ppb.Control
	if err := control.UnmarshalVT(payload); err != nil {
		return err
	}
	switch {
	case control.Refusal != "":
		c.host.logger.Warn("peer closed the connection", "peer", c.ID, "reason", fmt.Sprintf("%.*s", maxRefusalBytes, control.Refusal))
		c.close(errRefused)
	case control.HasIdentityConflict:
		c.host.reportIdentityConflict(c)
	case control.Appointments != nil:
		return c.host.acceptAppointments(c, control.Appointments.Appointments)
	case control.Ping != 0:
		c.sendControl(&p2ppb.Control{Pong: control.Ping, PongClock: int64(c.host.getUptime())})
	case control.Pong != 0:
		now := c.host.getUptime()
		elapsed := max(1, int64(now)-control.Pong)
		if lowest := c.roundTrip.Load(); lowest == 0 || elapsed < lowest {
			c.roundTrip.Store(elapsed)
		}
		c.host.pacer.recordPong(pong{
			peer: c.ID, sentAt: time.Duration(control.Pong), arrivedAt: time.Duration(control.PongClock), answeredAt: now,
			minRoundTrip: c.getDistance(),
		})
	case control.NeighborRequest != 0:
		c.host.answerNeighborRequest(c, control.NeighborRequest)
	case len(control.Neighbors) > 0:
		return c.host.acceptNeighbors(c, control.Neighbors)
	case control.ExchangeRequest != nil:
		c.host.answerExchange(c, control.ExchangeRequest)
	case control.ExchangeResponse != nil:
		return c.host.acceptExchange(c, control.ExchangeResponse)
	}
	return nil
}

// GetRoundTrip returns the lowest round-trip time measured to a peer, or zero if there is none.
func (h *Host) GetRoundTrip(id ID) time.Duration {
	if conn := h.getConnection(id); conn != nil {
		return time.Duration(conn.roundTrip.Load())
	}
	return 0
}
