package mesh

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"
)

const (
	maxSchedulingDelay = time.Second
	schedulingHalfLife = time.Second
)

// Mesh is one node's state. Its driver calls SetTime, then any number of events, and then Flush.
type Mesh struct {
	Services
	// Self is kept current by the driver. Protocols must not modify it.
	Self Self
	// Random is the only source of randomness of the protocols.
	Random *rand.Rand
	// IsWithheld is nil, except at a misbehaving node of a test network. Send gives it the first part of each message.
	IsWithheld func(protocol ProtocolID, header []byte) bool
	// HasUplinkDemand is set by a protocol whose data waits for its share of Self.UplinkRate. The driver clears it.
	HasUplinkDemand bool
	// BeforeFlush is nil, or adds messages to a packet that is about to leave.
	BeforeFlush func(to *Peer)

	driver    Driver
	now       time.Duration
	protocols [protocolCount]Protocol
	peers     []*Peer
	peersByID map[NodeID]*Peer
	// timers are those that are set, by ascending deadline.
	timers         []*Timer
	statusInterval time.Duration
	// uplinkFreeAt is when all packets will have left at Self.UplinkRate. downlinkFullUntil ends IsDownlinkFull.
	uplinkFreeAt, downlinkFullUntil time.Duration
	// deadline is the last result of Flush. The driver was late for one by schedulingDelay at delayedAt.
	deadline, schedulingDelay, delayedAt time.Duration
	// statusBuffer and sectionBuffer are reused by each status.
	statusBuffer, sectionBuffer []byte
}

// New returns a mesh without peers or protocols, at time zero.
func New(self Self, driver Driver, random *rand.Rand) *Mesh {
	return &Mesh{
		Services: driver, Self: self, Random: random, driver: driver,
		peersByID: map[NodeID]*Peer{}, statusInterval: DefaultStatusInterval, deadline: Never,
	}
}

// Register installs a protocol. It must precede the first peer.
func (m *Mesh) Register(id ProtocolID, protocol Protocol) {
	if id == protocolStatus || m.protocols[id] != nil || len(m.peers) > 0 {
		panic(fmt.Sprintf("protocol %d is taken, or is registered after %d peers", id, len(m.peers)))
	}
	m.protocols[id] = protocol
}

func (m *Mesh) notifyProtocols(notify func(Protocol, *Peer), peer *Peer) {
	for _, protocol := range m.protocols {
		if protocol != nil {
			notify(protocol, peer)
		}
	}
}

// Now returns the time of the current event, since the start of this node. Nodes share no clock.
func (m *Mesh) Now() time.Duration { return m.now }

// GetClock returns Now in the form that a rate.Limiter takes.
func (m *Mesh) GetClock() time.Time { return time.Unix(0, int64(m.now)) }

// GetPeers returns the peers in the order of their connection. Do not modify or keep the slice.
func (m *Mesh) GetPeers() []*Peer { return m.peers }

// FindPeer returns nil unless id is connected.
func (m *Mesh) FindPeer(id NodeID) *Peer { return m.peersByID[id] }

// ErrUnresponsive marks a reason for Disconnect that proves no fault, since a slow link has the same effect.
var ErrUnresponsive = errors.New("peer is unresponsive")

// Disconnect makes peer unusable at once, and has it refused for a while unless reason is ErrUnresponsive. RemovePeer
// follows in a later event.
func (m *Mesh) Disconnect(peer *Peer, reason error) {
	if !peer.isClosed {
		peer.isClosed = true
		m.driver.ClosePeer(peer.ID, reason)
	}
}

// SetTime is the driver's call before events. now must not decrease.
func (m *Mesh) SetTime(now time.Duration) {
	if now < m.now {
		panic(fmt.Sprintf("time %v precedes %v", now, m.now))
	}
	if m.now = now; now-m.deadline > m.GetSchedulingDelay() {
		m.schedulingDelay, m.delayedAt = min(now-m.deadline, maxSchedulingDelay), now
	}
}

// GetSchedulingDelay returns the decaying maximum by which timers have fired late. Packets wait for the processor as
// long, and on a shared host at their senders too, so such a delay shows no queue of a link.
func (m *Mesh) GetSchedulingDelay() time.Duration {
	return m.schedulingDelay >> ((m.now - m.delayedAt) / schedulingHalfLife)
}

// AddPeer is the driver's event for a new connection. It replaces an earlier one with the same ID.
func (m *Mesh) AddPeer(link Link) {
	m.RemovePeer(link.ID)
	peer := &Peer{Link: link, mesh: m, flushAt: Never, statusAt: m.now, connectedAt: m.now}
	peer.frameLimiter = rate.NewLimiter(MaxFramesPerSecond, MaxFrameBurst)
	for slices.ContainsFunc(m.peers, func(other *Peer) bool { return other.Index == peer.Index }) {
		peer.Index++
	}
	m.peers, m.peersByID[link.ID] = append(m.peers, peer), peer
	m.notifyProtocols(Protocol.AddPeer, peer)
}

// RemovePeer is the driver's event for the end of a connection. It ignores an unknown id.
func (m *Mesh) RemovePeer(id NodeID) {
	if peer := m.peersByID[id]; peer != nil {
		peer.isClosed = true
		delete(m.peersByID, id)
		m.peers = slices.DeleteFunc(m.peers, func(other *Peer) bool { return other == peer })
		m.notifyProtocols(Protocol.RemovePeer, peer)
	}
}

// Flush fires the timers and sends the packets that are due. It returns the time at which the driver must call it
// again, or Never.
func (m *Mesh) Flush() time.Duration {
	m.fireTimers()
	deadline := Never
	for _, peer := range m.peers {
		if peer.isClosed {
			continue
		}
		if min(peer.flushAt, peer.statusAt) <= m.now {
			m.flushPeer(peer)
		}
		deadline = min(deadline, peer.flushAt, peer.statusAt)
	}
	if len(m.timers) > 0 {
		deadline = min(deadline, m.timers[0].deadline)
	}
	m.deadline = deadline
	return deadline
}
