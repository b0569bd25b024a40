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
	// hopDelay is the estimated time that a node takes to forward a message.
	hopDelay = time.Millisecond
)

// path describes how a batch came from its owner, as far as the nodes on it tell the truth.
type path struct {
	delay    time.Duration
	hopCount byte
	// hasLeftSite is set if a hop joined two sites. At least one of them is not this node's.
	hasLeftSite bool
}

func (p path) addHop(peer *mesh.Peer) path {
	return path{
		p.delay + peer.RoundTrip/2 + hopDelay, min(p.hopCount, math.MaxUint8-1) + 1, p.hasLeftSite || peer.IsProvenRemote(),
	}
}

// findNextHop returns the peer that delivered the last batch, or nil. Even a connection to the owner is no substitute:
// batches prove a link several times a second, and statuses take up to 2 s to show a cut.
func (t *Trees) findNextHop(followed *lane) (*mesh.Peer, time.Duration) {
	if followed == nil || followed.upstream == nil || !followed.upstream.peer.IsUsable() {
		return nil, 0
	}
	return followed.upstream.peer.Peer, followed.path.delay
}

func (t *Trees) GetPathDelay(id batch.LaneID) (delay time.Duration, hasRoute bool) {
	nextHop, delay := t.findNextHop(t.lanesByID[id])
	return delay, nextHop != nil
}

func (t *Trees) SendSubmission(id batch.LaneID, payload []byte) bool {
	return t.forwardSubmission(t.lanesByID[id], true, nil, payload)
}

func (t *Trees) forwardSubmission(followed *lane, isStaked bool, route batch.Route, payload []byte) bool {
	nextHop, _ := t.findNextHop(followed)
	return nextHop != nil &&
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
	if source.lane.isOwn {
		t.listener.HandleSubmission(source.lane.Lane, isStaked, route, payload)
	} else if len(route) < maxRouteHopCount*routeHopBytes {
		t.forwardSubmission(source.lane, isStaked, route, payload)
	}
	return nil
}

// roundTrips summarizes the hops of a reply.
type roundTrips struct{ sum, longest time.Duration }

// hasLeftSite applies the triangle inequality, with an eighth of the longest hop as a margin: the other hops cannot
// have led back to the owner's site.
func (r roundTrips) hasLeftSite() bool {
	owner := mesh.Peer{Link: mesh.Link{RoundTrip: r.longest*7/8 - (r.sum - r.longest)}}
	return owner.IsInOtherSite()
}

func (t *Trees) SendReply(id batch.LaneID, route batch.Route, payload []byte) {
	if own := t.lanesByID[id]; own != nil && len(route) > 0 {
		t.forwardReply(own, roundTrips{}, route, payload)
	}
}

func (t *Trees) forwardReply(followed *lane, hops roundTrips, route batch.Route, payload []byte) {
	offset := len(route) - routeHopBytes
	index, label := int(binary.BigEndian.Uint16(route[offset:])), binary.BigEndian.Uint16(route[offset+2:])
	if index < len(t.neighbors) && t.neighbors[index] != nil && t.neighbors[index].routeLabel == label {
		header := appendDuration(appendDuration([]byte{kindReply, followed.alias}, hops.sum), hops.longest)
		t.sendRoutedMessage(t.neighbors[index].Peer, header, route[:offset], payload)
	}
}

func (t *Trees) handleReply(source *edge, hops roundTrips, message []byte) error {
	route, payload, err := cutRoute(message)
	if err != nil {
		return err
	}
	hops = roundTrips{hops.sum + source.peer.RoundTrip, max(hops.longest, source.peer.GetProvenRoundTrip())}
	if len(route) == 0 {
		t.listener.HandleReply(source.lane.Lane, hops.hasLeftSite(), payload)
	} else {
		t.forwardReply(source.lane, hops, route, payload)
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
