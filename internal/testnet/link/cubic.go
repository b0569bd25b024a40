package link

import (
	"math"
	"time"
)

// The constants of RFC 9438, and Linux's initial window.
const (
	initialWindow = 10
	cubicBeta     = 0.7
	cubicC        = 0.4
	renoAlpha     = 3 * (1 - cubicBeta) / (1 + cubicBeta)
)

// cubic is the congestion window of one stream, in packets.
type cubic struct {
	window, slowStartThreshold float64
	// maxWindow is the window before the last loss, and renoWindow the one that Reno would have now.
	maxWindow, renoWindow float64
	// The cubic curve starts at epochStart, and reaches maxWindow plateauSeconds later.
	hasEpoch       bool
	epochStart     time.Duration
	plateauSeconds float64
}

func newCubic() cubic { return cubic{window: initialWindow, slowStartThreshold: math.Inf(1)} }

func (c *cubic) isInSlowStart() bool { return c.window < c.slowStartThreshold }

// growWindow accounts for packetCount acknowledged packets.
func (c *cubic) growWindow(now, roundTrip time.Duration, packetCount int) {
	count := float64(packetCount)
	if c.isInSlowStart() {
		c.window = min(c.window+count, c.slowStartThreshold)
		return
	}
	if !c.hasEpoch {
		c.hasEpoch = true
		c.epochStart = now
		c.renoWindow = c.window
		c.maxWindow = max(c.maxWindow, c.window)
		c.plateauSeconds = math.Cbrt((c.maxWindow - c.window) / cubicC)
	}
	offset := (now + roundTrip - c.epochStart).Seconds() - c.plateauSeconds
	c.renoWindow += renoAlpha * count / c.window
	target := min(max(cubicC*offset*offset*offset+c.maxWindow, c.window), 1.5*c.window)
	c.window = max(c.window+(target-c.window)*count/c.window, c.renoWindow)
}

// reduceWindow responds to a loss, with fast convergence.
func (c *cubic) reduceWindow() {
	if c.window < c.maxWindow {
		c.maxWindow = c.window * (1 + cubicBeta) / 2
	} else {
		c.maxWindow = c.window
	}
	c.hasEpoch = false
	c.slowStartThreshold = max(math.Floor(c.window*cubicBeta), 2)
	c.window = c.slowStartThreshold
}

// restartAfterIdle halves the window for each timeout in idleTime, down to the initial window (RFC 2861).
func (c *cubic) restartAfterIdle(now, idleTime, timeout time.Duration) {
	c.epochStart = min(c.epochStart+idleTime, now)
	if idleTime > timeout {
		c.slowStartThreshold = max(c.slowStartThreshold, 0.75*c.window)
		halved := math.Ldexp(c.window, -int(idleTime/timeout))
		c.window = max(halved, min(c.window, initialWindow))
	}
}
