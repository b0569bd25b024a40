// Package routing carries opaque payloads over the mesh, to all nodes of one validator or to all nodes. Each is signed
// by its origin, and charged to the origin's budget at every hop. Delivery is best effort, so senders repeat.
//
// The feeds flood a broadcast. Any other message takes two paths to each node of its validator: by a distance-vector
// table, and back along that node's last flood if there was one. A veto is flooded as well, since it must reach a
// clone whatever the tables say. The package is pure. See
// docs/design/statements.md.
package routing

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/mesh/feed"
	"github.com/haltsafe/haltsafe/internal/mesh/identity"
)

// A message is its kind (1 byte) and a body.
const (
	// kindRoutes has an announcement of the table.
	kindRoutes byte = iota
	// The others have a hop, the origin and a signedMessage.
	kindFlooded
	kindDirected
	kindReversed
)

const (
	// A hop is a target, the number of remaining hops (1 byte), and the size of an encoded origin (4 bytes), which is
	// zero for an alias. A flood has no target and no limit of hops.
	hopBytes = 13
	// A message of up to maxUrgentBytes overtakes bulk data, and waits for batchDelay for others to share its packet.
	maxUrgentBytes = 8 << 10
	batchDelay     = 5 * time.Millisecond
	// maxBacklogBytes of unacknowledged data keep further messages from a peer, and twice as many a small veto.
	maxBacklogBytes = mesh.MaxUnacknowledgedBytes / 4
	// maxRememberedMessages bounds each of the sets that suppress copies.
	maxRememberedMessages = 1 << 14
)

// IsForwarded tells a misbehaving node of a test network whether header is that of another node's message.
func IsForwarded(header []byte) bool { return header[0] != kindRoutes && header[9] < maxDistance }

// Router is one node's state.
type Router struct {
	mesh      *mesh.Mesh
	feeds     *feed.Feeds
	directory *identity.Directory
	deliver   func(Message)
	table     *table
	// own is the identity whose keys the table has.
	own                   *identity.Identity
	incarnation, sequence uint64
	// verified holds the signatures of verified messages, and forwarded those that were passed on toward a target.
	verified  *simplelru.LRU[chain.Signature, struct{}]
	forwarded *simplelru.LRU[forwardingKey, struct{}]
	budgets
	floods
}

type forwardingKey struct {
	signature chain.Signature
	target    target
	kind      byte
}

// New registers a router with feeds. deliver is called within the event loop, once for each message to this node.
func New(m *mesh.Mesh, feeds *feed.Feeds, directory *identity.Directory, deliver func(Message)) *Router {
	r := &Router{
		mesh: m, feeds: feeds, directory: directory, deliver: deliver, table: newTable(m), incarnation: m.Random.Uint64(),
		verified:  newLRU[chain.Signature, struct{}](maxRememberedMessages),
		forwarded: newLRU[forwardingKey, struct{}](maxRememberedMessages),
		budgets: budgets{
			limiters: newLRU[budgetKey, *rate.Limiter](maxBudgets), processes: newLRU[chain.Address, []process](maxBudgets),
			unstakedLimiter: rate.NewLimiter(unstakedRate, unstakedBurst),
		},
		floods: floods{
			flooded:    newLRU[messageID, floodRecord](maxRememberedMessages),
			ownLimiter: rate.NewLimiter(maxOwnBroadcastRate, maxOwnBroadcastBurst),
		},
	}
	r.ReadDirectory()
	feeds.Register(mesh.ProtocolRouting, topic{r})
	return r
}

// ReadDirectory must follow each change of the directory's state or own keys.
func (r *Router) ReadDirectory() {
	r.table.setState(r.directory.State)
	if r.own != r.directory.Own {
		r.own = r.directory.Own
		r.table.setOwnValidators(r.own.Validators)
	}
}

// Send passes message to its recipients, which may include this node. A zero From stands for the node's first key.
func (r *Router) Send(message Message) error {
	if message.From == (chain.Address{}) && len(r.own.Validators) > 0 {
		if message.From, _ = r.own.FindMember(r.directory.State); message.From == (chain.Address{}) {
			message.From = r.own.Validators[0]
		}
	}
	r.sequence++
	signed := signMessage(r.mesh, r.own, header{
		Topic: message.Topic, IsVeto: message.IsVeto, From: message.From, To: message.To,
		Incarnation: r.incarnation, Sequence: r.sequence, Height: r.directory.State.Height,
	}, message.Payload)
	if _, err := decodeMessage(r.own, signed.encoded); err != nil { // Peers would disconnect this node.
		return err
	}
	r.acceptMessage(signed)
	for _, to := range r.table.listRemoteNodes(message.To) {
		if message.To == (chain.Address{}) {
			continue
		}
		first, kind := r.table.findReversePeer(message.To, to), kindReversed
		if first == nil {
			first, kind = r.table.drawNextHop(to, nil), kindDirected
		}
		r.sendMessage(first, kind, to, maxDistance, signed)
		if first != nil && newTarget(message.To, first.ID) != to {
			r.sendMessage(r.table.drawNextHop(to, first), kindDirected, to, maxDistance, signed)
		}
	}
	if class, isFlooded := r.classifyFlood(signed); isFlooded &&
		(class == classVeto || message.IgnoresLimit || r.ownLimiter.AllowN(r.mesh.GetClock(), computeCost(signed))) {
		r.startFlood(signed)
	}
	return nil
}

// acceptMessage delivers a verified message once, if it is for this node.
func (r *Router) acceptMessage(message *signedMessage) {
	if r.verified.Contains(message.Signature) {
		return
	}
	r.verified.Add(message.Signature, struct{}{})
	if message.To == (chain.Address{}) || slices.Contains(r.own.Validators, message.To) {
		r.deliver(message.toMessage())
	}
}

// sendMessage ignores a nil peer.
func (r *Router) sendMessage(peer *mesh.Peer, kind byte, to target, remainingHops byte, message *signedMessage) {
	backlogLimit := maxBacklogBytes
	if message.IsVeto && len(message.encoded) <= maxUrgentBytes {
		backlogLimit *= 2
	}
	if peer == nil || peer.GetUnacknowledgedBytes() > backlogLimit {
		return
	}
	hop := append(binary.BigEndian.AppendUint64([]byte{kind}, uint64(to)), remainingHops)
	if len(message.encoded) <= maxUrgentBytes {
		alias := r.directory.EncodeAlias(peer, message.origin)
		r.mesh.SendUrgent(peer, mesh.ProtocolRouting, batchDelay, binary.BigEndian.AppendUint32(hop, 0), alias,
			message.encoded)
		return
	}
	origin := message.origin.Encode()
	r.mesh.Send(peer, mesh.ProtocolRouting, 0, binary.BigEndian.AppendUint32(hop, uint32(len(origin))), origin,
		message.encoded)
}

// admitMessage reports whether message is authentic and within its origin's budget. It checks the budget before the
// signature, so that a flood costs no verification.
func (r *Router) admitMessage(budget budgetKey, from *mesh.Peer, message *signedMessage) (bool, error) {
	charge := computeCharge(budget, message)
	if !message.origin.IsAffordable(r.directory.State) || !r.canAfford(budget, from, charge) {
		return false, nil
	}
	if !r.directory.VerifySignature(message.origin, message.getSignBytes(r.mesh.Self.ChainID), message.Signature) {
		return false, fmt.Errorf("routed message has an invalid signature or endorsement of node %v", message.origin.Node)
	}
	r.chargeBudget(budget, message, charge)
	r.acceptMessage(message)
	return true, nil
}

func (r *Router) handleDirected(from *mesh.Peer, key forwardingKey, remainingHops byte, message *signedMessage) error {
	if key.target.getPrefix() != getPrefix(message.To) || message.To == (chain.Address{}) || remainingHops > maxDistance {
		return fmt.Errorf("routed message to %v has target %x and %d remaining hops", message.To, key.target, remainingHops)
	}
	isArrived := key.target == newTarget(message.To, r.mesh.Self.ID)
	if r.forwarded.Contains(key) || isArrived && r.verified.Contains(message.Signature) {
		return nil
	}
	isAdmitted, err := r.admitMessage(r.selectBudget(classDirected, from, message), from, message)
	if !isAdmitted || isArrived || remainingHops == 0 {
		return err
	}
	r.forwarded.Add(key, struct{}{})
	next := r.table.findReversePeer(message.To, key.target)
	if key.kind != kindReversed || next == nil || next == from {
		next = r.table.drawNextHop(key.target, from)
	}
	r.sendMessage(next, key.kind, key.target, remainingHops-1, message)
	return nil
}

// topic implements feed.Topic.
type topic struct{ *Router }

func (t topic) AddPeer(peer *mesh.Peer) {
	t.table.addPeer(peer)
	for len(t.peerLimiters) <= peer.Index {
		t.peerLimiters = append(t.peerLimiters, nil)
	}
	t.peerLimiters[peer.Index] = rate.NewLimiter(maxPeerBroadcastRate, maxPeerBroadcastBurst)
}

func (t topic) RemovePeer(peer *mesh.Peer) { t.table.removePeer(peer) }
func (topic) ResumeSending(*mesh.Peer)     {}

func (t topic) HandleMessage(from *mesh.Peer, message []byte) (err error) {
	if len(message) > 0 && message[0] == kindRoutes {
		return t.table.handleAnnouncement(from, message[1:])
	}
	if len(message) < 1+hopBytes || message[0] > kindReversed ||
		int64(binary.BigEndian.Uint32(message[10:])) > int64(len(message)-1-hopBytes) {
		return fmt.Errorf("routed message %.14x of %d bytes is truncated, or of an unknown kind", message, len(message))
	}
	var origin *identity.Identity
	body := message[1+hopBytes:]
	if size := binary.BigEndian.Uint32(message[10:]); size == 0 {
		origin, body, err = t.directory.DecodeAlias(from, body)
	} else {
		origin, err = t.directory.Decode(body[:size])
		body = body[size:]
	}
	if err != nil {
		return err
	}
	decoded, err := decodeMessage(origin, body)
	if err != nil {
		return err
	}
	if message[0] == kindFlooded {
		return t.handleFlooded(from, decoded)
	}
	key := forwardingKey{decoded.Signature, target(binary.BigEndian.Uint64(message[1:])), message[0]}
	return t.handleDirected(from, key, message[9], decoded)
}
