package mesh

import (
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
	// Data that waits for maxQueueDelay on its way to a peer, beyond the round trip and the peer's status interval,
	// lowers the window of HasBulkWindow to minWindowBytes.
	maxQueueDelay  = 500 * time.Millisecond
	minWindowBytes = 16 << 10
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
	// probeBytes are those that had been sent at probedAt, and are still unacknowledged. wasProbeLate is of the last
	// probe that has ended.
	probeBytes   int
	probedAt     time.Duration
	wasProbeLate bool
}

// IsUsable reports whether the peer is connected, has sent a status, and has not been silent since.
func (p *Peer) IsUsable() bool { return !p.isClosed && p.mesh.now < p.usableUntil }

// IsInOtherSite reports whether the round trip is too long for one data center.
func (p *Peer) IsInOtherSite() bool { return p.RoundTrip > maxSiteRoundTrip }

// GetProvenRoundTrip returns RoundTrip, or zero while the first samples of a new connection can explain its length.
func (p *Peer) GetProvenRoundTrip() time.Duration {
	if p.mesh.now < p.connectedAt+settlingTime && p.RoundTrip < maxHandshakeNoise {
		return 0
	}
	return p.RoundTrip
}

// IsProvenRemote is IsInOtherSite for a caller that relies on a true result.
func (p *Peer) IsProvenRemote() bool { return p.GetProvenRoundTrip() > maxSiteRoundTrip }

// HasWindow reports whether a cursor may send another message, of any size. Otherwise it waits for ResumeSending.
func (p *Peer) HasWindow() bool { return !p.isClosed && p.unacknowledgedBytes < WindowBytes }

// HasBulkWindow is HasWindow for a continuous stream. It is also false while data queues at the peer's link or core.
// Full windows of all its peers would delay their statuses by many seconds, and hide from it that it is behind.
func (p *Peer) HasBulkWindow() bool {
	return p.HasWindow() && (p.unacknowledgedBytes < minWindowBytes || !p.wasProbeLate && !p.isProbeLate())
}

func (p *Peer) isProbeLate() bool {
	return p.probeBytes > 0 && p.mesh.now-p.probedAt > p.RoundTrip+p.statusInterval+maxQueueDelay
}

func (p *Peer) acknowledgeBytes(byteCount int) {
	if p.probeBytes > 0 && byteCount >= p.probeBytes {
		p.wasProbeLate = p.isProbeLate()
	}
	p.unacknowledgedBytes, p.probeBytes = p.unacknowledgedBytes-byteCount, max(p.probeBytes-byteCount, 0)
}

// GetUnacknowledgedBytes returns the size of the messages that the peer is not known to have handled. Every packet of
// the peer acknowledges, so the result lags by up to a round trip and a status interval.
func (p *Peer) GetUnacknowledgedBytes() int { return p.unacknowledgedBytes }
