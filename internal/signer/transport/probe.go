package transport

import "time"

// minProbeInterval bounds the pings that RequestAnswer adds to the heartbeats.
const minProbeInterval = 100 * time.Millisecond

// RequestAnswer sends a ping ahead of the next heartbeat, unless one was sent within minProbeInterval.
func (c *Connection) RequestAnswer() {
	extension := c.getPingExtension()
	if time.Since(c.opened)-time.Duration(c.lastPingTime.Load()) >= minProbeInterval+extension {
		c.sendPing(extension)
	}
}

// GetAnswerAge returns the time since the latest pong would have arrived over an idle link. Its actual arrival proves
// nothing, since it may have waited in a buffer while this process was paused.
func (c *Connection) GetAnswerAge() time.Duration {
	return time.Since(c.opened) - time.Duration(c.answerTime.Load())
}

func (c *Connection) getPingExtension() time.Duration {
	return min(c.overload.Load().GetDelay()/2, maxPingExtension)
}
