package tree

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/lane/batch"
	"github.com/haltsafe/haltsafe/internal/mesh"
)

// neighbor is the state for one peer.
type neighbor struct {
	*mesh.Peer
	// edges is indexed by the peer's aliases.
	edges [MaxLaneCount]*edge
	// routeLabel distinguishes the peer in a route from earlier peers with its Index.
	routeLabel uint16
	// cost is the delay that the peer asks children to add when they compare it with other parents.
	cost time.Duration
	// sourceCount is the number of this node's subscriptions at the peer.
	sourceCount int
	// hasSentStatus is set by the first status, which follows the peer's first announcements.
	hasSentStatus bool
	request       batchRequest
	reputation
}

// edge is the state for one lane that one peer has announced.
type edge struct {
	peer       *neighbor
	alias      byte
	descriptor batch.Descriptor
	// lane is nil unless this node follows the lane. While it is nil, reportAt is the time of the next HandleLane.
	lane                  *lane
	announcedAt, reportAt time.Duration
	offer
	// subscription is this node's at the peer, and cursor the peer's at this node.
	subscription
	cursor
	claim
	// receivedTip is the sequence number up to which a batch from the peer is no answer to a subscription.
	receivedTip uint64
}

func (n *neighbor) getEdge(alias byte) (*edge, error) {
	if alias >= MaxLaneCount || n.edges[alias] == nil {
		return nil, fmt.Errorf("lane alias %d is not announced", alias)
	}
	return n.edges[alias], nil
}

func (n *neighbor) findEdge(id batch.LaneID) *edge {
	for _, announced := range n.edges {
		if announced != nil && announced.descriptor.Lane == id {
			return announced
		}
	}
	return nil
}

func (t *Trees) sendAnnouncement(to *mesh.Peer, followed *lane) {
	header := append([]byte{kindAnnouncement, followed.alias}, followed.Lane.Owner[:]...)
	t.sendMessage(to, 0, binary.BigEndian.AppendUint64(header, followed.Lane.Epoch), followed.Credential)
}

func (t *Trees) handleAnnouncement(from *neighbor, alias byte, payload []byte) error {
	id := batch.LaneID{Owner: mesh.NodeID(payload), Epoch: binary.BigEndian.Uint64(payload[len(mesh.NodeID{}):])}
	credential := payload[laneIDBytes:]
	if from.edges[alias] != nil || from.findEdge(id) != nil {
		return fmt.Errorf("lane %v or its alias %d is announced twice", id, alias)
	}
	if len(credential) > MaxCredentialBytes {
		return fmt.Errorf("credential of lane %v has %d bytes, limit is %d", id, len(credential), MaxCredentialBytes)
	}
	announced := &edge{
		peer: from, alias: alias, descriptor: batch.Descriptor{Lane: id, Credential: bytes.Clone(credential)},
		announcedAt: t.mesh.Now(), reportAt: t.mesh.Now() + reportInterval,
		offer: offer{hasSlot: true, advancedAt: t.mesh.Now()},
	}
	from.edges[alias] = announced
	if followed := t.lanesByID[id]; followed != nil {
		followed.attachEdge(announced)
		return nil
	}
	if t.isObsolete(announced) || !from.IsUsable() {
		announced.reportAt = t.mesh.Now() // The next status can show a new batch, and tells the peer's height.
		return nil
	}
	return t.listener.HandleLane(announced.descriptor)
}

// isObsolete reports whether this node has dropped the lane, and the peer offers no later batch.
func (t *Trees) isObsolete(announced *edge) bool {
	dropped, isDropped := t.droppedLanes[announced.descriptor.Lane]
	return isDropped && announced.tip <= max(dropped.tip, announced.expiredTip)
}

// attachEdge estimates the lead from the announcement, which spreads as a batch would. So a new lane's tree consists
// of the fastest paths before its first batch.
func (l *lane) attachEdge(announced *edge) {
	announced.lane, l.edges = l, append(l.edges, announced)
	lead := min(0, max(-maxLead, l.followedAt-announced.announcedAt))
	announced.leads = [2]time.Duration{lead, lead}
	l.repairTimer.FireWithin(0)
}

func (t *Trees) removeEdge(removed *edge) {
	removed.peer.edges[removed.alias] = nil
	if followed := removed.lane; followed != nil {
		t.cancelSubscription(removed, lazyDelay)
		t.removeChild(removed)
		followed.edges = deleteElement(followed.edges, removed)
		followed.earlyArrivals = slices.DeleteFunc(followed.earlyArrivals, removed.hasDelivered)
		if followed.upstream == removed {
			followed.upstream = nil
		}
	}
}

// reportLanes reports each distinct descriptor once, so that a false credential cannot hide the true one.
func (t *Trees) reportLanes() {
	type descriptorKey struct {
		lane       batch.LaneID
		credential string
	}
	isReported := map[descriptorKey]bool{}
	for _, peer := range t.mesh.GetPeers() {
		for _, announced := range t.neighbors[peer.Index].edges {
			if announced == nil || announced.lane != nil || !peer.IsUsable() || announced.reportAt > t.mesh.Now() ||
				t.mesh.Now()-announced.advancedAt > stallTimeout || t.isObsolete(announced) {
				continue
			}
			announced.reportAt = t.mesh.Now() + reportInterval
			key := descriptorKey{announced.descriptor.Lane, string(announced.descriptor.Credential)}
			if isReported[key] {
				continue
			}
			isReported[key] = true
			if err := t.listener.HandleLane(announced.descriptor); err != nil {
				t.mesh.Disconnect(peer, err)
			}
		}
	}
}
