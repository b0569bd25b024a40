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
	// maxQueuedBytes bounds a peer's unacknowledged bytes, above which routed messages and fetched batches are dropped.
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
		p.delay + peer.RoundTrip/2 + hopDelay, min(p.hopCount, math.MaxUint8-1) + 1, p.hasLeftSite || peer.IsInOtherSite(),
	}
}

// findNextHop returns the owner if that is a peer, and otherwise the peer that delivered the last batch, or nil.
func (t *Trees) findNextHop(followed *lane) (*mesh.Peer, time.Duration) {
	if followed == nil || followed.Lane.Owner == t.mesh.Self.ID {
		return nil, 0
	}
	if owner := t.mesh.FindPeer(followed.Lane.Owner); owner != nil && owner.IsUsable() {
		if t.neighbors[owner.Index].findEdge(followed.Lane) == nil {
			return nil, 0
		}
		return owner, path{}.addHop(owner).delay
	}
	if followed.upstream == nil || !followed.upstream.peer.IsUsable() {
		return nil, 0
	}
	return followed.upstream.peer.Peer, followed.path.delay
}

func (t *Trees) GetPathDelay(id batch.LaneID) (delay time.Duration, hasRoute bool) {
	nextHop, delay := t.findNextHop(t.lanesByID[id])
	return delay, nextHop != nil
}

func (t *Trees) SendSubmission(id batch.LaneID, payload []byte) bool {
	return t.forwardSubmission(t.lanesByID[id], nil, payload)
}

func (t *Trees) forwardSubmission(followed *lane, route batch.Route, payload []byte) bool {
	nextHop, _ := t.findNextHop(followed)
	return nextHop != nil && t.sendRoutedMessage(nextHop, kindSubmission, followed, route, payload)
}

func (t *Trees) SendReply(id batch.LaneID, route batch.Route, payload []byte) {
	followed, offset := t.lanesByID[id], len(route)-routeHopBytes
	if followed == nil || offset < 0 {
		return
	}
	index, label := int(binary.BigEndian.Uint16(route[offset:])), binary.BigEndian.Uint16(route[offset+2:])
	if index < len(t.neighbors) && t.neighbors[index] != nil && t.neighbors[index].routeLabel == label {
		t.sendRoutedMessage(t.neighbors[index].Peer, kindReply, followed, route[:offset], payload)
	}
}

func (t *Trees) sendRoutedMessage(to *mesh.Peer, kind byte, followed *lane, route batch.Route, payload []byte) bool {
	header := []byte{kind, followed.alias, byte(len(route))}
	if to.GetUnacknowledgedBytes() > maxQueuedBytes || len(header)+len(route)+len(payload) > mesh.MaxMessageBytes {
		return false
	}
	t.sendMessage(to, 0, header, route, payload)
	return true
}

func (t *Trees) handleRoutedMessage(source *edge, kind byte, message []byte) error {
	routeBytes := int(message[0])
	if routeBytes >= len(message) || routeBytes%routeHopBytes != 0 || routeBytes >= maxRouteHopCount*routeHopBytes {
		return fmt.Errorf("routed message of %d bytes has an invalid route of %d bytes", len(message), routeBytes)
	}
	followed, route, payload := source.lane, batch.Route(message[1:1+routeBytes]), message[1+routeBytes:]
	if kind == kindReply {
		if len(route) == 0 {
			t.listener.HandleReply(followed.Lane, payload)
		} else {
			t.SendReply(followed.Lane, route, payload)
		}
		return nil
	}
	route = binary.BigEndian.AppendUint16(slices.Clip(route), uint16(source.peer.Index))
	route = binary.BigEndian.AppendUint16(route, source.peer.routeLabel)
	if followed.isOwn {
		t.listener.HandleSubmission(followed.Lane, source.peer.Peer, route, payload)
	} else if len(route) < maxRouteHopCount*routeHopBytes {
		t.forwardSubmission(followed, route, payload)
	}
	return nil
}
