// Package mesh runs protocols over a bounded set of peers. It keeps the peer table and the timers, exchanges a periodic
// status with a section for each protocol, and joins all messages for one peer into one packet for each flush.
//
// The package and its protocols are pure: one event loop calls them, and they act only through a Driver. Package
// meshhost is the driver for sockets, and meshtest the one for seeded tests.
package mesh

import (
	"bytes"
	"encoding/hex"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// NodeID is a node's ed25519 public key.
type NodeID [32]byte

func (id NodeID) String() string { return hex.EncodeToString(id[:]) }

// Compare orders IDs by their bytes.
func (id NodeID) Compare(other NodeID) int { return bytes.Compare(id[:], other[:]) }

// ProtocolID names a protocol on the wire.
type ProtocolID uint8

// The protocols. The mesh's own carries the status.
const (
	protocolStatus ProtocolID = iota
	ProtocolTrees
	ProtocolLanes
	ProtocolFeeds
	ProtocolVotes
	ProtocolRecipes
	ProtocolStatements
	ProtocolRouting
	ProtocolPool
	ProtocolIdentities
	ProtocolExtensions
	protocolCount
)

// Protocol receives the events of a Mesh, which never calls it from within another call of a protocol. An error
// disconnects the peer.
type Protocol interface {
	// AddPeer precedes every other call with peer, and RemovePeer is the last one.
	AddPeer(peer *Peer)
	RemovePeer(peer *Peer)
	// HandleMessage gets each message once, in the order of sending. It may keep message, but not modify it.
	HandleMessage(from *Peer, message []byte) error
	// AppendStatus appends the protocol's section of a status, and must not send. The status follows every message
	// that was sent to the peer before.
	AppendStatus(buffer []byte, to *Peer) []byte
	// HandleStatus gets the section of every status, even an empty one.
	HandleStatus(from *Peer, section []byte) error
	// ResumeSending reports that to.HasWindow has become true again.
	ResumeSending(to *Peer)
}

// Driver performs the effects of a Mesh. No method may call the Mesh before it returns.
type Driver interface {
	// SendPacket takes over packet. Packets arrive in order unless the connection ends, except that an urgent one may
	// overtake those that are not.
	SendPacket(to NodeID, packet []byte, isUrgent bool)
	// ClosePeer ends a connection, and refuses the peer for a while. The driver then calls Mesh.RemovePeer.
	ClosePeer(id NodeID, reason error)
	Services
}

// Services is the part of a Driver that protocols call.
type Services interface {
	// StartJob runs work outside the event loop, and then finish within it. Jobs run one at a time, in order, and
	// their callers bound their number. work must not touch the loop's state.
	StartJob(work, finish func())
	// Sign signs with the node key. signBytes must start with a signing domain.
	Sign(signBytes []byte) chain.Signature
	// VerifySignature checks the result of Sign at the node signer.
	VerifySignature(signer NodeID, signBytes []byte, signature chain.Signature) bool
	// ResolveStakes returns the current validators that a node's Self.Credential proves, and none for an empty one.
	// It verifies signatures, so callers keep its result.
	ResolveStakes(node NodeID, credential []byte) ([]Stake, error)
}

// Stake is a validator's power. Any number of nodes can prove the same one.
type Stake struct {
	Validator chain.Address
	Power     int64
}

// Self describes the local node.
type Self struct {
	ID      NodeID
	ChainID string
	// Power is the sum over the node's keys, and TotalPower that over all validators.
	Power, TotalPower int64
	// Credential proves Power to any node, through ResolveStakes.
	Credential []byte
	// IsPublic is set if other nodes can dial this one.
	IsPublic bool
	// UplinkRate is the estimated number of bytes per second that the node can send.
	UplinkRate float64
	// Load is the recent utilization of the CPU or the uplink, whichever is higher, from 0 to 1.
	Load float64
	// Slowdown is zero unless the process waits for a processor. See ScaleBackgroundPeriod.
	Slowdown float64
}

// ScaleBackgroundPeriod multiplies period by 1 + Slowdown, so that less CPU means fewer packets and larger batches.
func (s *Self) ScaleBackgroundPeriod(period time.Duration) time.Duration {
	return period + time.Duration(s.Slowdown*float64(period))
}

// ScaleDuration is ScaleBackgroundPeriod for a period or timeout that a client or a vote waits for. It at most doubles
// duration, since clients that time out send their transactions again.
func (s *Self) ScaleDuration(duration time.Duration) time.Duration {
	return min(s.ScaleBackgroundPeriod(duration), 2*duration)
}

// Link is what the transport knows of a peer.
type Link struct {
	ID NodeID
	// Power is the sum over the peer's keys, and over those of the validators whose sentry it is.
	Power int64
	// RoundTrip is the lowest measured round-trip time.
	RoundTrip time.Duration
	// IsGuarded is set if this node is the peer's sentry. Such a peer has no other source, and always gets a feed.
	IsGuarded bool
	// HasReservedLanes is set for a guarded peer that gets every lane outside the uplink budget.
	HasReservedLanes bool
}
