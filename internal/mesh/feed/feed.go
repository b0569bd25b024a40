// Package feed floods small items over a mesh. A node subscribes to a few peers, its feeds, and serves a bounded number
// of subscribers. All topics share the subscriptions, and so their packets.
//
// A topic sends the items that it has verified to GetSubscribers, and its own also to DrawOthers. Its section of
// a status is its inventory. If a peer's inventory shows an item that the feeds do not deliver, the node requests it
// there, and a peer that then delivers replaces the least useful feed. So an item crosses any path that exists.
package feed

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/mesh"
)

// Topic is a protocol whose items are flooded. Its AppendStatus writes its inventory, also for requests.
type Topic interface {
	mesh.Protocol
	// IsMissing reports whether an inventory of a peer, which HandleStatus has accepted, lists an item that this node
	// lacks and needs. It is called at each status, and again after repairDelay. It must not send.
	IsMissing(from *mesh.Peer, inventory []byte) bool
	// SendMissing sends a new subscriber or a requester the items that its inventory lacks, while it HasWindow. Each
	// peer causes a few calls per second at most. An error disconnects the peer.
	SendMissing(to *mesh.Peer, inventory []byte) error
}

// A message is its kind (1 byte) and a body. A status is a slotOffer.
const (
	// kindRequest asks for the missing items of one topic. Its body is a mesh.ProtocolID and an inventory.
	kindRequest byte = iota
	kindSubscribe
	kindSubscribeInReserve
	kindUnsubscribe
	// kindRefuse answers a subscription, or ends it later.
	kindRefuse
)

// Feeds is one node's state.
type Feeds struct {
	mesh   *mesh.Mesh
	topics []*registration
	// peers is indexed by mesh.Peer.Index.
	peers                     []*peerState
	sources, subscribers      []*mesh.Peer
	replacedAt                time.Duration
	repairTimer, sourcesTimer *mesh.Timer
}

type peerState struct {
	// offer is from the peer's last status.
	offer slotOffer
	// score counts the items that the peer delivered first, and decays.
	score float64
	// gaps and answerableAt are indexed like Feeds.topics.
	gaps         []gap
	answerableAt []time.Duration
}

// New registers the feeds with m.
func New(m *mesh.Mesh) *Feeds {
	f := &Feeds{mesh: m}
	f.repairTimer, f.sourcesTimer = m.NewTimer(f.repairGaps), m.NewTimer(f.reviewSources)
	m.Register(mesh.ProtocolFeeds, protocol{f})
	return f
}

// Register installs a topic, in place of mesh.Mesh.Register.
func (f *Feeds) Register(id mesh.ProtocolID, topic Topic) {
	entry := &registration{Topic: topic, feeds: f, id: id, index: len(f.topics)}
	f.topics = append(f.topics, entry)
	f.mesh.Register(id, entry)
}

// GetSubscribers returns the peers that get every new item. Do not modify or keep the slice.
func (f *Feeds) GetSubscribers() []*mesh.Peer { return f.subscribers }

// DrawOthers returns random usable peers that are no subscribers, so that both together are at most totalCount.
func (f *Feeds) DrawOthers(totalCount int) []*mesh.Peer {
	others := slices.DeleteFunc(slices.Clone(f.mesh.GetPeers()), func(peer *mesh.Peer) bool {
		return !peer.IsUsable() || slices.Contains(f.subscribers, peer)
	})
	f.mesh.Random.Shuffle(len(others), func(first, second int) {
		others[first], others[second] = others[second], others[first]
	})
	return others[:min(len(others), max(totalCount-len(f.subscribers), 0))]
}

// MarkUseful records that a peer was the first to deliver itemCount valid items of a topic. The peer may have left.
func (f *Feeds) MarkUseful(from *mesh.Peer, id mesh.ProtocolID, itemCount int) {
	if f.mesh.FindPeer(from.ID) != from {
		return
	}
	state := f.peers[from.Index]
	state.score += float64(itemCount)
	if gap := &state.gaps[f.findTopic(id)]; f.mesh.Now() < gap.answeredBy {
		gap.failureCount, gap.retryAt, gap.answeredBy = 0, 0, 0
		f.replaceSource(from)
	}
}

// findTopic returns -1 for an unknown id.
func (f *Feeds) findTopic(id mesh.ProtocolID) int {
	return slices.IndexFunc(f.topics, func(topic *registration) bool { return topic.id == id })
}

func (f *Feeds) sendControl(to *mesh.Peer, kind byte) {
	f.mesh.SendUrgent(to, mesh.ProtocolFeeds, 0, []byte{kind})
}

// protocol implements mesh.Protocol.
type protocol struct{ *Feeds }

func (p protocol) AddPeer(peer *mesh.Peer) {
	for len(p.peers) <= peer.Index {
		p.peers = append(p.peers, nil)
	}
	p.peers[peer.Index] = &peerState{
		gaps: make([]gap, len(p.topics)), answerableAt: make([]time.Duration, len(p.topics)),
	}
}

func (p protocol) RemovePeer(peer *mesh.Peer) {
	p.peers[peer.Index] = nil
	p.sources, p.subscribers = removePeer(p.sources, peer), removePeer(p.subscribers, peer)
	p.fillSources()
}

func (p protocol) HandleMessage(from *mesh.Peer, message []byte) error {
	switch {
	case len(message) >= 2 && message[0] == kindRequest:
		return p.answerRequest(from, mesh.ProtocolID(message[1]), message[2:])
	case len(message) != 1:
		return fmt.Errorf("feed message has %d bytes, expected 1", len(message))
	case message[0] == kindSubscribe:
		p.addSubscriber(from, SlotCount)
	case message[0] == kindSubscribeInReserve:
		p.addSubscriber(from, MaxSubscribers)
	case message[0] == kindUnsubscribe:
		p.subscribers = removePeer(p.subscribers, from)
	case message[0] == kindRefuse:
		p.peers[from.Index].offer = offerNone
		p.removeSource(from)
		p.fillSources()
	default:
		return fmt.Errorf("feed message has unknown kind %d", message[0])
	}
	return nil
}

func (p protocol) AppendStatus(buffer []byte, to *mesh.Peer) []byte {
	return append(buffer, byte(p.computeOffer(to)))
}

func (p protocol) HandleStatus(from *mesh.Peer, section []byte) error {
	if len(section) != 1 || slotOffer(section[0]) > offerRegular {
		return errors.New("feed status is not a single slot offer")
	}
	p.peers[from.Index].offer = slotOffer(section[0])
	p.fillSources()
	return nil
}

func (protocol) ResumeSending(*mesh.Peer) {}

func removePeer(peers []*mesh.Peer, peer *mesh.Peer) []*mesh.Peer {
	return slices.DeleteFunc(peers, func(other *mesh.Peer) bool { return other == peer })
}
