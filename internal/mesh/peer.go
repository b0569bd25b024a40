package mesh

import (
	"math"
	"time"

	"golang.org/x/time/rate"
)

const (
	// WindowBytes bounds the bytes that a peer has not acknowledged, for senders that ask HasWindow. It allows 2 MB/s
	// over a round trip of 200 ms.
	WindowBytes = 512 << 10
	// MaxMessageBytes bounds a message.
	MaxMessageBytes = 2 << 20
	// MaxUnacknowledgedBytes bounds those bytes for all senders. A peer that falls further behind is disconnected.
	MaxUnacknowledgedBytes = 8 << 20
	// MaxFramesPerSecond and MaxFrameBurst bound the messages and statuses of a peer. One that sends more is
	// disconnected. The burst covers what a correct peer has queued during a cut that the connection survives.
	MaxFramesPerSecond = 2000
	MaxFrameBurst      = 20_000
	// The window of HasBulkWindow is minWindowBytes, plus what the peer has acknowledged in about two round trips and
	// maxQueueDelay.
	minWindowBytes = 32 << 10
	maxQueueDelay  = 750 * time.Millisecond
	// maxSiteRoundTrip separates the peers in this node's site from the others.
	maxSiteRoundTrip = 4 * time.Millisecond
	// For settlingTime, RoundTrip can be the duration of a handshake, with up to maxHandshakeNoise of computation.
	settlingTime      = 3 * time.Second
	maxHandshakeNoise = 75 * time.Millisecond
	// silenceMargin is how long a peer stays usable after its next status was due.
	silenceMargin = 750 * time.Millisecond
)

// Peer is one connection. A node that connects again is a new Peer. Protocols must not modify it.
type Peer struct {
	Link
	// Index is the lowest number that no other peer had at AddPeer. Protocols index their own tables by it.
	Index int
	// Load is the peer's Self.Load, and HasFullDownlink its IsDownlinkFull, as of its last status.
	Load            float64
	HasFullDownlink bool

	mesh         *Mesh
	isClosed     bool
	usableUntil  time.Duration
	frameLimiter *rate.Limiter
	connectedAt  time.Duration
	// statusInterval is the one that the peer has announced, or zero before its first status.
	statusInterval time.Duration
	transit        transitMeter

	// The outboxes leave at flushAt or statusAt, whichever is first.
	outbox, urgentOutbox outbox
	flushAt, statusAt    time.Duration
	// These count the bytes of framed messages other than statuses.
	unacknowledgedBytes, unreportedBytes int
	// recentBytes is the decaying sum of the acknowledged bytes, as of acknowledgedAt.
	recentBytes    float64
	acknowledgedAt time.Duration
}

// IsUsable reports whether the peer is connected, has sent a status, and has not been silent since.
func (p *Peer) IsUsable() bool { return !p.isClosed && p.mesh.now < p.usableUntil }

// SpansSites reports whether roundTrip is too long for one data center.
func SpansSites(roundTrip time.Duration) bool { return roundTrip > maxSiteRoundTrip }

// IsInOtherSite reports whether RoundTrip spans sites.
func (p *Peer) IsInOtherSite() bool { return SpansSites(p.RoundTrip) }

// GetProvenRoundTrip returns RoundTrip, or zero while the first samples of a new connection can explain its length.
func (p *Peer) GetProvenRoundTrip() time.Duration {
	if p.mesh.now < p.connectedAt+settlingTime && p.RoundTrip < maxHandshakeNoise {
		return 0
	}
	return p.RoundTrip
}

// IsProvenRemote is IsInOtherSite for a caller that relies on a true result.
func (p *Peer) IsProvenRemote() bool { return SpansSites(p.GetProvenRoundTrip()) }

// HasWindow reports whether a cursor may send another message, of any size. Otherwise it waits for ResumeSending.
func (p *Peer) HasWindow() bool { return !p.isClosed && p.unacknowledgedBytes < WindowBytes }

// HasBulkWindow is HasWindow for a continuous stream, with a window that follows the rate of the connection. Written
// bytes cannot be recalled, so full windows of all its peers would occupy a thin link for many seconds.
func (p *Peer) HasBulkWindow() bool {
	return !p.isClosed && p.unacknowledgedBytes < p.getBulkWindowBytes()
}

func (p *Peer) getBulkWindowBytes() int { return min(minWindowBytes+int(p.recentBytes), WindowBytes) }

func (p *Peer) acknowledgeBytes(byteCount int) {
	period := 2*p.RoundTrip + p.mesh.Self.ScaleDuration(maxQueueDelay)
	p.recentBytes = p.recentBytes*math.Exp(-float64(p.mesh.now-p.acknowledgedAt)/float64(period)) + float64(byteCount)
	p.unacknowledgedBytes, p.acknowledgedAt = p.unacknowledgedBytes-byteCount, p.mesh.now
}

// GetUnacknowledgedBytes returns the size of the messages that the peer is not known to have handled. Every packet of
// the peer acknowledges, so the result lags by up to a round trip and a status interval.
func (p *Peer) GetUnacknowledgedBytes() int { return p.unacknowledgedBytes }
