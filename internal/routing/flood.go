package routing

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/platform/virtual"
)

const (
	// An inventory lists the messageID of each flood that the sender got in the last repairPeriod, up to
	// maxListedFloods. Beyond that, those of the origin with the most make room.
	repairPeriod    = 3 * time.Second
	maxListedFloods = 64
	// minLargeFloodRecipients get a message of over maxUrgentBytes from its origin.
	minLargeFloodRecipients = 4
	// A peer that starts broadcasts far beyond any budget is disconnected. On a live chain, each costs liveCostFactor
	// times its tokens.
	maxPeerBroadcastRate  = 60
	maxPeerBroadcastBurst = 256
	liveCostFactor        = 2
	// A node drops its own broadcasts between that limit and its budget, since a disconnection would also stop its vetoes.
	maxOwnBroadcastRate  = 20
	maxOwnBroadcastBurst = 100
)

// floods holds the messages that travel over the feeds.
type floods struct {
	isChainLive bool
	flooded     *simplelru.LRU[messageID, floodRecord]
	// retained is oldest first.
	retained []retainedFlood
	// peerLimiters is indexed by mesh.Peer.Index.
	peerLimiters []*rate.Limiter
	ownLimiter   *rate.Limiter
}

// floodRecord remembers a flood. Nothing of a refused one is verified, so it can postpone a repair and no more.
type floodRecord struct {
	isAdmitted bool
	// wasChainLive is set if the message was refused under classLiveBroadcast.
	wasChainLive bool
	refusedAt    time.Duration
}

type retainedFlood struct {
	*signedMessage
	retainedAt time.Duration
}

// SetChainLive reports that no halt proof can complete, in which case this node passes on few broadcasts.
func (r *Router) SetChainLive(isLive bool) { r.isChainLive = isLive }

func (r *Router) classifyFlood(message *signedMessage) (_ class, isFlooded bool) {
	switch {
	case message.IsVeto:
		return classVeto, true
	case message.To != chain.Address{}:
		return classDirected, false
	case r.isChainLive:
		return classLiveBroadcast, true
	}
	return classBroadcast, true
}

// startFlood leaves a large message to the subscribers, since a copy for each peer would occupy the uplink. A busy
// collector loses its subscribers, so random peers replace them.
func (r *Router) startFlood(message *signedMessage) {
	recipients := r.mesh.GetPeers()
	if len(message.encoded) > maxUrgentBytes {
		recipients = slices.Concat(r.feeds.GetSubscribers(), r.feeds.DrawOthers(minLargeFloodRecipients))
	}
	r.passFlood(nil, message, recipients)
}

func (r *Router) handleFlooded(from *mesh.Peer, message *signedMessage) error {
	class, isFlooded := r.classifyFlood(message)
	if !isFlooded {
		return fmt.Errorf("flooded message of topic %d is addressed to validator %v", message.Topic, message.To)
	}
	if class != classVeto && from.ID == message.origin.Node {
		cost := computeCost(message)
		if class == classLiveBroadcast {
			cost *= liveCostFactor
		}
		if !r.peerLimiters[from.Index].AllowN(r.mesh.GetClock(), cost) {
			return fmt.Errorf("peer starts broadcasts for over %d tokens a second", maxPeerBroadcastRate)
		}
	}
	if record, _ := r.flooded.Peek(message.getID()); record.isAdmitted {
		return nil
	}
	budget := r.selectBudget(class, from, message)
	if isAdmitted, err := r.admitMessage(budget, from, message); !isAdmitted {
		r.flooded.Add(message.getID(), floodRecord{wasChainLive: class == classLiveBroadcast, refusedAt: r.mesh.Now()})
		return err
	}
	if !budget.mayBeReplayed {
		for _, validator := range message.origin.Validators {
			r.table.setReversePeer(validator, message.origin.Node, from)
		}
	}
	r.feeds.MarkUseful(from, mesh.ProtocolRouting, 1)
	message.encoded = virtual.CloneReadOnly(message.encoded) // It outlives its packet.
	r.passFlood(from, message, r.feeds.GetSubscribers())
	return nil
}

func (r *Router) passFlood(from *mesh.Peer, message *signedMessage, recipients []*mesh.Peer) {
	r.flooded.Add(message.getID(), floodRecord{isAdmitted: true})
	var remainingHops byte
	if from == nil {
		remainingHops = maxDistance
	}
	for _, to := range recipients {
		if to != from && message.mayBeNewTo(to) {
			r.sendMessage(to, kindFlooded, 0, remainingHops, message)
		}
	}
	if r.expireFloods(); len(r.retained) == maxListedFloods {
		counts, evicted := map[mesh.NodeID]int{}, 0
		for index, retained := range slices.Backward(r.retained) {
			if counts[retained.origin.Node]++; counts[retained.origin.Node] >= counts[r.retained[evicted].origin.Node] {
				evicted = index
			}
		}
		r.retained = slices.Delete(r.retained, evicted, evicted+1)
	}
	r.retained = append(r.retained, retainedFlood{message, r.mesh.Now()})
}

// mayBeNewTo is true for a veto even at its origin's node ID, which the image of a whole machine shares.
func (m *signedMessage) mayBeNewTo(peer *mesh.Peer) bool { return m.IsVeto || peer.ID != m.origin.Node }

func (r *Router) expireFloods() {
	r.retained = slices.DeleteFunc(r.retained, func(retained retainedFlood) bool {
		return r.mesh.Now()-retained.retainedAt > repairPeriod
	})
}

func (t topic) AppendStatus(buffer []byte, _ *mesh.Peer) []byte {
	t.expireFloods()
	for _, retained := range t.retained {
		buffer = append(buffer, retained.Signature[:len(messageID{})]...)
	}
	return buffer
}

func (topic) HandleStatus(_ *mesh.Peer, section []byte) error {
	if len(section)%len(messageID{}) != 0 || len(section) > maxListedFloods*len(messageID{}) {
		return fmt.Errorf("inventory of routed messages has %d bytes, expected %d for each of at most %d", len(section),
			len(messageID{}), maxListedFloods)
	}
	return nil
}

// IsMissing includes a message that was refused for a live chain, once that has stalled.
func (t topic) IsMissing(_ *mesh.Peer, inventory []byte) bool {
	for id := range slices.Chunk(inventory, len(messageID{})) {
		record, isKnown := t.flooded.Peek(messageID(id))
		if !isKnown || !record.isAdmitted &&
			(record.wasChainLive && !t.isChainLive || t.mesh.Now()-record.refusedAt > repairPeriod/2) {
			return true
		}
	}
	return false
}

func (t topic) SendMissing(to *mesh.Peer, inventory []byte) error {
	if err := t.HandleStatus(to, inventory); err != nil {
		return err
	}
	for _, retained := range t.retained {
		if id := retained.getID(); to.HasWindow() && retained.mayBeNewTo(to) && !bytes.Contains(inventory, id[:]) {
			t.sendMessage(to, kindFlooded, 0, 0, retained.signedMessage)
		}
	}
	return nil
}
