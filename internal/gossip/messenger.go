package gossip

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/gossip/gossippb"
	"github.com/haltsafe/haltsafe/internal/p2p"
)

// MaxRoutedPayloadBytes bounds a payload of SendToValidator and SendRecovery.
const MaxRoutedPayloadBytes = 512 << 10

const (
	// routeCount relays carry each message that has a destination.
	routeCount = 2
	// maxRouteHops covers a sentry at each end and a detour, when a relay has no link to the destination.
	maxRouteHops = 4
	// maxRememberedMessages bounds the set that suppresses copies.
	maxRememberedMessages = 1 << 14
)

// Topic names the receiver of a routed payload. Topic 0 is recovery.
type Topic uint8

const recoveryTopic Topic = 0

// messenger carries opaque payloads to one validator or to all nodes. Each is signed by its origin and charged to the
// origin's budget at every hop, so a flood displaces only the flooder's own messages.
type messenger struct {
	*links
	deliver     func(topic Topic, origin chain.Address, payload []byte)
	incarnation uint64
	sequence    atomic.Uint64
	// seen holds the signatures of verified messages.
	seen *lru.Cache[chain.Signature, struct{}]

	mutex   sync.Mutex
	budgets budgetTable
}

func newMessenger(links *links, deliver func(Topic, chain.Address, []byte)) *messenger {
	seen, _ := lru.New[chain.Signature, struct{}](maxRememberedMessages) // It fails only for a size below 1.
	return &messenger{links: links, deliver: deliver, incarnation: rand.Uint64(), seen: seen, budgets: newBudgetTable()}
}

// RegisterTopic installs the receiver of a topic, which must be safe for concurrent use. Relays do not inspect
// payloads, so an error is logged and blames no peer. It must precede the start of the host.
func (g *Gossip) RegisterTopic(topic Topic, receive func(origin chain.Address, payload []byte) error) {
	if topic == recoveryTopic || g.topics[topic] != nil {
		panic(fmt.Sprintf("gossip topic %d is already registered", topic))
	}
	g.topics[topic] = receive
}

func (g *Gossip) deliverRouted(topic Topic, origin chain.Address, payload []byte) {
	queue := &g.outsiderPayloads
	if isMember(g.state.Load(), origin) {
		queue = &g.memberPayloads
	}
	queue.pushOptional(len(payload), func() {
		if topic == recoveryTopic && g.OnRecoveryFrom != nil {
			g.OnRecoveryFrom(origin, payload)
		} else if receive := g.topics[topic]; receive != nil {
			if err := receive(origin, payload); err != nil {
				g.Logger.Debug("refused a routed payload", "topic", topic, "reason", err)
			}
		}
	})
}

// SendRecovery is SendToValidator for the payloads that Options.OnRecoveryFrom receives.
func (g *Gossip) SendRecovery(to chain.Address, payload []byte) {
	g.SendToValidator(recoveryTopic, to, payload)
}

// SendToValidator sends payload to every node of a validator, or to every node if to is zero. That
// includes this node if it matches. Delivery is best effort, so the caller repeats as needed.
func (g *Gossip) SendToValidator(topic Topic, to chain.Address, payload []byte) {
	if len(payload) > MaxRoutedPayloadBytes {
		g.Logger.Error("routed payload is too large", "topic", topic, "bytes", len(payload), "limit", MaxRoutedPayloadBytes)
		return
	}
	if g.state.Load() != nil {
		g.messenger.sendPayload(topic, to, payload)
	}
}

func copySignedFields(message *gossippb.Routed) *gossippb.Routed {
	return &gossippb.Routed{
		Incarnation: message.Incarnation, Sequence: message.Sequence, Height: message.Height, Topic: message.Topic,
		Destination: message.Destination, Payload: message.Payload, Endorsement: message.Endorsement,
	}
}

func (m *messenger) getSignBytes(message *gossippb.Routed) []byte {
	digest := sha256.Sum256(chain.MustMarshal(copySignedFields(message)))
	return append(chain.NewSigningDomain("routed/1", m.chainID), digest[:]...)
}

func (m *messenger) signPayload(topic Topic, to chain.Address, payload []byte) *gossippb.Routed {
	id := m.host.ID()
	message := &gossippb.Routed{
		Incarnation: m.incarnation, Sequence: m.sequence.Add(1), Height: m.state.Load().Height + 1, Topic: uint32(topic),
		Destination: to[:], RemainingHops: maxRouteHops, Payload: payload, Origin: id[:],
		Endorsement: m.host.GetEndorsement(),
	}
	signature := m.host.Sign(m.getSignBytes(message))
	message.Signature = signature[:]
	m.seen.Add(signature, struct{}{})
	return message
}

func (m *messenger) sendPayload(topic Topic, to chain.Address, payload []byte) {
	recipients := mergeRecipients(m.host.Relays(), m.router.listSubscribers())
	if to != (chain.Address{}) {
		relays := selectRandom(excludeID(m.host.Relays(), m.host.ID()), routeCount)
		recipients = mergeRecipients(relays, m.host.GetValidatorPeers(to))
	}
	if to == (chain.Address{}) || to == m.host.GetValidator() {
		m.deliver(topic, m.host.GetValidator(), bytes.Clone(payload))
	}
	m.sendMessage(KindOther, routingChannel, m.signPayload(topic, to, payload), recipients...)
}

func (m *messenger) handleMessage(peer *peerState, payload []byte) error {
	var message gossippb.Routed
	if err := message.UnmarshalVTUnsafe(payload); err != nil {
		return err
	}
	topic := Topic(message.Topic)
	if message.RemainingHops > maxRouteHops || len(message.Payload) > MaxRoutedPayloadBytes ||
		uint32(topic) != message.Topic {
		return fmt.Errorf("routed message with topic %d, %d hops and %d bytes is out of range",
			message.Topic, message.RemainingHops, len(message.Payload))
	}
	var destination chain.Address
	if err := chain.CopyExact("destination", destination[:], message.Destination); err != nil {
		return err
	}
	isBroadcast := destination == chain.Address{}
	origin, isAdmitted, err := m.admitMessage(peer.ID, &message, isBroadcast)
	if !isAdmitted {
		return err
	}
	if isBroadcast || destination == m.host.GetValidator() {
		m.deliver(topic, origin, bytes.Clone(message.Payload))
	}
	var recipients []p2p.ID
	switch {
	case isBroadcast:
		recipients = m.router.listFloodRecipients(1)
		if peer.IsGuarded {
			recipients = mergeRecipients(recipients, m.host.Relays())
		}
	case message.RemainingHops > 0 && destination != m.host.GetValidator():
		message.RemainingHops--
		recipients = m.host.GetForwardingPeers(destination, peer.ID)
		if len(recipients) == 0 {
			recipients = m.router.listDetours(peer.ID)
		}
	}
	// Unknown fields would travel free of the origin's budget.
	forwarded := copySignedFields(&message)
	forwarded.RemainingHops = message.RemainingHops
	forwarded.Origin = message.Origin
	forwarded.Signature = message.Signature
	m.sendMessage(KindForwardedRouted, routingChannel, forwarded, excludeID(recipients, peer.ID)...)
	return nil
}

// admitMessage reports whether message is new, authentic and within its origin's budget. It checks the budget before
// the signature, so that a flood costs no verification.
func (m *messenger) admitMessage(
	from p2p.ID, message *gossippb.Routed, isBroadcast bool,
) (origin chain.Address, isAdmitted bool, err error) {
	var node chain.PublicKey
	var signature chain.Signature
	err = errors.Join(chain.CopyExact("origin", node[:], message.Origin),
		chain.CopyExact("signature", signature[:], message.Signature))
	if err != nil || m.seen.Contains(signature) {
		return origin, false, err
	}
	if endorsement, err := chain.DecodeEndorsement(message.Endorsement); err == nil {
		origin = endorsement.Validator.Address()
	}
	state := m.state.Load()
	expense := expense{
		from: from, isBroadcast: isBroadcast, payloadBytes: len(message.Payload),
		incarnation: message.Incarnation, sequence: message.Sequence, isRecent: message.Height >= state.Height,
	}
	if isMember(state, origin) {
		expense.validator = origin
	}
	m.mutex.Lock()
	isAffordable := m.budgets.canAfford(time.Now(), expense)
	m.mutex.Unlock()
	if !isAffordable {
		return origin, false, nil
	}
	if _, err := m.host.VerifyEndorsement(p2p.ID(node), message.Endorsement); err != nil {
		return origin, false, err
	}
	if !node.Verify(m.getSignBytes(message), signature) {
		return origin, false, fmt.Errorf("routed message has an invalid signature of node %v", p2p.ID(node))
	}
	if isCopy, _ := m.seen.ContainsOrAdd(signature, struct{}{}); isCopy {
		return origin, false, nil
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.budgets.charge(time.Now(), expense)
	return origin, true, nil
}
