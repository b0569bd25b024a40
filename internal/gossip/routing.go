package gossip

import (
	"bytes"
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/gossip/gossippb"
)

// MaxRoutedPayloadBytes bounds a payload of SendToValidator and SendRecovery.
const MaxRoutedPayloadBytes = 256 << 10

const (
	// routeCount relays carry each message that has a destination.
	routeCount = 2
	// maxRouteHops leaves room for detours, when a relay has no link to the destination.
	maxRouteHops = 4
	// maxRememberedMessages bounds the set that suppresses copies.
	maxRememberedMessages = 1 << 14
	// A broadcast is multiplied by the number of nodes, so each peer's share is limited.
	broadcastBytesPerSecond = 4 << 20
	broadcastBurstBytes     = 16 << 20
	broadcastOverheadBytes  = 1 << 10
)

// Topic names the receiver of a routed payload. Topic 0 is recovery.
type Topic uint8

const recoveryTopic Topic = 0

type routing struct {
	topics map[Topic]func([]byte) error
	seed   maphash.Seed
	seen   *simplelru.LRU[uint64, struct{}]
}

type peerRouting struct{ broadcastLimiter *rate.Limiter }

func newRouting(handler Handler) routing {
	seen, _ := simplelru.NewLRU[uint64, struct{}](maxRememberedMessages, nil) // It fails only for a size below 1.
	deliverRecovery := func(payload []byte) error {
		handler.OnRecovery(payload)
		return nil
	}
	return routing{topics: map[Topic]func([]byte) error{recoveryTopic: deliverRecovery}, seed: maphash.MakeSeed(), seen: seen}
}

// RegisterTopic installs the receiver of a topic, which runs on the Handler's goroutine. Relays do
// not inspect payloads, so an error is logged and blames no peer.
func (g *Gossip) RegisterTopic(topic Topic, receive func(payload []byte) error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.topics[topic] != nil {
		panic(fmt.Sprintf("gossip topic %d is already registered", topic))
	}
	g.topics[topic] = receive
}

// SendRecovery is SendToValidator for the payloads that Handler.OnRecovery receives.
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
	g.runLocked(func() {
		message := &gossippb.Routed{Nonce: rand.Uint64(), Topic: uint32(topic), RemainingHops: maxRouteHops, Payload: payload}
		recipients := mergeRecipients(g.host.Relays(), g.listSubscribers())
		if to != (chain.Address{}) {
			message.Destination = to[:]
			recipients = mergeRecipients(selectRandom(g.host.Relays(), routeCount), g.host.GetValidatorPeers(to))
		}
		g.markSeen(message)
		g.deliverRouted(message, to)
		encoded := chain.MustMarshal(message)
		for _, recipient := range recipients {
			g.host.Send(recipient, routingChannel, encoded)
		}
	})
}

// markSeen reports whether message is new.
func (g *Gossip) markSeen(message *gossippb.Routed) bool {
	key := maphash.Bytes(g.seed, message.Payload) ^
		maphash.Comparable(g.seed, [...]uint64{message.Nonce, uint64(message.Topic), maphash.Bytes(g.seed, message.Destination)})
	isNew := !g.seen.Contains(key)
	g.seen.Add(key, struct{}{})
	return isNew
}

func (g *Gossip) deliverRouted(message *gossippb.Routed, destination chain.Address) {
	topic := Topic(message.Topic)
	if receive := g.topics[topic]; receive != nil && (len(message.Destination) == 0 || destination == g.Validator) {
		payload := bytes.Clone(message.Payload)
		g.events.pushOptional(len(payload), func() {
			if err := receive(payload); err != nil {
				g.Logger.Debug("refused a routed payload", "topic", topic, "reason", err)
			}
		})
	}
}

func (g *Gossip) handleRouted(peer *peerState, payload []byte) error {
	var message gossippb.Routed
	if err := message.UnmarshalVTUnsafe(payload); err != nil {
		return err
	}
	if message.RemainingHops > maxRouteHops || len(message.Payload) > MaxRoutedPayloadBytes || uint32(Topic(message.Topic)) != message.Topic {
		return fmt.Errorf("routed message with topic %d, %d hops and %d bytes is out of range", message.Topic, message.RemainingHops, len(message.Payload))
	}
	var destination chain.Address
	isBroadcast := len(message.Destination) == 0
	if !isBroadcast {
		if err := chain.CopyExact("destination", destination[:], message.Destination); err != nil {
			return err
		}
	}
	if isBroadcast && !peer.allowBroadcast(len(payload)) || !g.markSeen(&message) {
		return nil
	}
	g.deliverRouted(&message, destination)
	recipients := g.host.GetValidatorPeers(destination)
	switch {
	case isBroadcast:
		recipients = g.listSubscribers()
	case message.RemainingHops == 0 || destination == g.Validator && !g.isRelay():
		return nil
	case len(recipients) == 0 && destination != g.Validator && g.isReachable(destination):
		recipients = selectRandom(g.host.Relays(), routeCount)
	}
	if len(recipients) == 0 {
		return nil
	}
	message.RemainingHops = max(message.RemainingHops, 1) - 1
	encoded := chain.MustMarshal(&message)
	for _, recipient := range recipients {
		if recipient != peer.ID {
			g.host.Send(recipient, routingChannel, encoded)
		}
	}
	return nil
}

func (r *peerRouting) allowBroadcast(payloadBytes int) bool {
	if r.broadcastLimiter == nil {
		r.broadcastLimiter = rate.NewLimiter(broadcastBytesPerSecond, broadcastBurstBytes)
	}
	return r.broadcastLimiter.AllowN(time.Now(), payloadBytes+broadcastOverheadBytes)
}
