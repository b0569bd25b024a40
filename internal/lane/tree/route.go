package tree

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/lane/batch"
	"github.com/haltsafe/haltsafe/internal/mesh"
)

const (
	// A route has one element for each hop: the Index of the previous node (2 bytes) and its routeLabel (2 bytes).
	routeHopBytes = 4
	// maxRouteHopCount ends the cycles that a faulty peer can form.
	maxRouteHopCount = 32
	// maxQueuedBytes bounds a peer's unacknowledged bytes, above which routed messages are dropped.
	maxQueuedBytes = 2 << 20
	// maxReplyBytes bounds what a peer can send along a route that it chooses.
	maxReplyBytes = 256
	// A submission of minDirectBytes takes a connection to the owner, if there is one. Parents are few, so a burst would
	// otherwise wait for the congestion windows of a few distant connections.
	minDirectBytes = 4 << 10
	// hopDelay is the estimated time that a node takes to forward a message.
	hopDelay = time.Millisecond
)

// path describes how a batch came from its owner, as far as the nodes on it tell the truth.
type path struct {
	// roundTripSum covers all hops, and longestRoundTrip those whose length is proven.
	roundTripSum, longestRoundTrip time.Duration
	hopCount                       byte
}

func (p path) addHop(peer *mesh.Peer) path {
	return path{
		p.roundTripSum + peer.RoundTrip, max(p.longestRoundTrip, peer.GetProvenRoundTrip()),
		min(p.hopCount, math.MaxUint8-1) + 1,
	}
}

// hasLeftSite reports whether a hop joined two sites. At least one of them is not this node's.
func (p path) hasLeftSite() bool { return mesh.SpansSites(p.longestRoundTrip) }

// isOwnerRemote applies the triangle inequality, with an eighth of the longest hop as a margin: the other hops cannot
// have led back to the owner's site.
func (p path) isOwnerRemote() bool {
	return mesh.SpansSites(p.longestRoundTrip*7/8 - (p.roundTripSum - p.longestRoundTrip))
}

// findNextHop returns the peer that delivered the last batch, or nil. Even a connection to the owner is no substitute:
// batches prove a link several times a second, and statuses take up to 2 s to show a cut.
func (t *Trees) findNextHop(followed *lane) *mesh.Peer {
	if followed == nil || followed.upstream == nil || !followed.upstream.peer.IsUsable() {
		return nil
	}
	return followed.upstream.peer.Peer
}

func (t *Trees) GetPath(id batch.LaneID) (roundTrip time.Duration, isOwnerRemote, hasRoute bool) {
	followed := t.lanesByID[id]
	if t.findNextHop(followed) == nil {
		return 0, false, false
	}
	if owner := t.mesh.FindPeer(id.Owner); owner != nil {
		isOwnerRemote = owner.IsProvenRemote()
	}
	roundTrip = followed.path.roundTripSum + 2*hopDelay*time.Duration(followed.path.hopCount)
	return roundTrip, isOwnerRemote || followed.path.isOwnerRemote(), true
}

func (t *Trees) SendSubmission(id batch.LaneID, payload []byte) bool {
	return t.forwardSubmission(t.lanesByID[id], true, nil, payload)
}

func (t *Trees) forwardSubmission(followed *lane, isStaked bool, route batch.Route, payload []byte) bool {
	nextHop := t.findNextHop(followed)
	if nextHop != nil && len(payload) >= minDirectBytes {
		if owner := t.mesh.FindPeer(followed.Lane.Owner); owner != nil && owner.IsUsable() && owner.HasBulkWindow() {
			nextHop = owner
		}
	}
	// Anyone can connect without power. Such submissions leave the rest of the queue to validators, and follow the
	// cursors that wait for the window.
	return nextHop != nil && len(payload) <= batch.MaxBodyBytes && (isStaked || nextHop.HasWindow()) &&
		t.sendRoutedMessage(nextHop, []byte{kindSubmission, followed.alias, encodeBool(isStaked)}, route, payload)
}

func (t *Trees) handleSubmission(source *edge, isStaked bool, message []byte) error {
	route, payload, err := cutRoute(message)
	if err != nil {
		return err
	}
	route = binary.BigEndian.AppendUint16(slices.Clip(route), uint16(source.peer.Index))
	route = binary.BigEndian.AppendUint16(route, source.peer.routeLabel)
	isStaked = isStaked && source.peer.Power > 0
	if len(route) < maxRouteHopCount*routeHopBytes && !t.forwardSubmission(source.lane, isStaked, route, payload) {
		t.listener.HandleSubmission(source.lane.Lane, isStaked, route, payload)
	}
	return nil
}

func (t *Trees) SendReply(id batch.LaneID, route batch.Route, payload []byte) {
	followed, offset := t.lanesByID[id], len(route)-routeHopBytes
	if followed == nil || offset < 0 {
		return
	}
	index, label := int(binary.BigEndian.Uint16(route[offset:])), binary.BigEndian.Uint16(route[offset+2:])
	if index < len(t.neighbors) && t.neighbors[index] != nil && t.neighbors[index].routeLabel == label {
		t.sendRoutedMessage(t.neighbors[index].Peer, []byte{kindReply, followed.alias}, route[:offset], payload)
	}
}

func (t *Trees) handleReply(source *edge, message []byte) error {
	route, payload, err := cutRoute(message)
	if err != nil {
		return err
	}
	if len(payload) > maxReplyBytes {
		return fmt.Errorf("reply has %d bytes, limit is %d", len(payload), maxReplyBytes)
	}
	if len(route) == 0 {
		t.listener.HandleReply(source.lane.Lane, payload)
	} else {
		t.SendReply(source.lane.Lane, route, payload)
	}
	return nil
}

func (t *Trees) sendRoutedMessage(to *mesh.Peer, header []byte, route batch.Route, payload []byte) bool {
	header = append(header, byte(len(route)))
	if to.GetUnacknowledgedBytes() > maxQueuedBytes || len(header)+len(route)+len(payload) > mesh.MaxMessageBytes {
		return false
	}
	t.sendMessage(to, 0, header, route, payload)
	return true
}

func cutRoute(message []byte) (route batch.Route, payload []byte, err error) {
	routeBytes := int(message[0])
	if routeBytes >= len(message) || routeBytes%routeHopBytes != 0 || routeBytes >= maxRouteHopCount*routeHopBytes {
		return nil, nil, fmt.Errorf("routed message of %d bytes has an invalid route of %d", len(message), routeBytes)
	}
	return message[1 : 1+routeBytes], message[1+routeBytes:], nil
}
