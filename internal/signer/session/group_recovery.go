package session

import (
	"cmp"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/session/recovery"
)

// To the network, a group is one participant in a recovery: it has one collector, and the requests or answers of all
// its keys share a payload.

// queuedMessage is an element of a session's Output.Recovery.
type queuedMessage struct {
	recovery.Message
	Recovery
}

// HandleRecovery handles a payload from a node that the network has authenticated for each validator of origins. They
// must be all of that node's validators: the messages of any other are dropped, vetoes included.
func (g *Group) HandleRecovery(now time.Duration, origins []chain.Address, payload []byte) {
	if g.view.State == nil || len(g.members) == 0 {
		return
	}
	for _, message := range recovery.DecodeMessages(origins, payload) {
		if message.ConcernsOnlyAuthor() {
			if author := g.membersByAddress[message.Author]; author != nil {
				g.touchMember(now, author).recovery.RelayVetoes(message)
			}
		} else if collector := g.findCollector(now); collector.recovery.AdmitMessage(message) {
			g.routeMessage(now, message, collector, nil)
		}
	}
}

// findCollector returns the member that ranks best as a collector. It takes the requests for all of the node's keys.
func (g *Group) findCollector(now time.Duration) *member {
	for _, candidate := range g.touchMember(now, g.members[0]).recovery.ListCandidates() {
		if m := g.membersByAddress[candidate]; m != nil {
			g.touchMember(now, m)
			return m
		}
	}
	index := slices.IndexFunc(g.members, func(m *member) bool {
		_, isValidator := g.view.State.Validators.IndexOf(m.context.Address)
		return isValidator
	})
	m := g.members[max(index, 0)]
	g.touchMember(now, m)
	return m
}

// routeMessage passes an admitted message to the members that it concerns, except skipped.
func (g *Group) routeMessage(now time.Duration, message recovery.Message, collector, skipped *member) {
	author := g.membersByAddress[message.Author]
	isCollected := message.GetRequest() != nil && (author != nil || !message.IsForAuthor)
	concerned := g.members
	// A node with many keys gets a request for each of them, so none may cost a pass over all.
	if message.GetRequest() != nil {
		concerned = slices.Compact([]*member{cmp.Or(author, collector), collector})
	}
	for _, m := range concerned {
		relaysVetoes := message.GetChallenge() != nil || m == author
		hasRole := message.IsBroadcast() || m == collector && isCollected || m.recovery.AwaitsAnswer(message)
		if relaysVetoes && m != skipped {
			g.touchMember(now, m).recovery.RelayVetoes(message)
		}
		if hasRole && m != skipped {
			g.touchMember(now, m).recovery.RunRoles(message)
		}
	}
}

// deliverLocally passes a message to the node's other keys. Its author has handled it already, if it had to.
func (g *Group) deliverLocally(queued queuedMessage) {
	isAddressed := queued.To != queued.Author && g.membersByAddress[queued.To] != nil
	if !isAddressed && !queued.IsBroadcast() {
		return
	}
	author, collector := g.membersByAddress[queued.Author], g.findCollector(g.now)
	switch {
	case queued.IsBroadcast():
		g.routeMessage(g.now, queued.Message, collector, author)
	case queued.GetRequest() != nil:
		collector.recovery.RunRoles(queued.Message)
	default:
		g.touchMember(g.now, g.membersByAddress[queued.To]).recovery.RunRoles(queued.Message)
	}
}

// isLocalAnswer reports whether message answers a challenge of this node, and so concerns no other.
func (g *Group) isLocalAnswer(message queuedMessage) bool {
	collector := g.membersByAddress[message.To]
	return collector != nil && collector.recovery.AwaitsAnswer(message.Message)
}

// packMessages returns a payload for each broadcast, and one for all messages to the same validator. The vetoes of
// several keys go to all nodes in one payload, since the network limits the rate of payloads and must delay no veto.
func packMessages(messages []queuedMessage) (packed []GroupRecovery) {
	var order []chain.Address
	parts := map[chain.Address][]recovery.Message{}
	for _, message := range messages {
		to := message.To
		if message.IsBroadcast() {
			packed = append(packed, GroupRecovery{message.Author, to, message.Recovery.Payload, false})
			continue
		}
		if message.IsForAuthor {
			to = chain.Address{}
		}
		if parts[to] == nil {
			order = append(order, to)
		}
		parts[to] = append(parts[to], message.Message)
	}
	for _, to := range order {
		messages := parts[to]
		from := messages[0].Author
		hasOtherAuthor := slices.ContainsFunc(messages, func(m recovery.Message) bool { return m.Author != from })
		if to == (chain.Address{}) && !hasOtherAuthor {
			to = from
		}
		for _, payload := range recovery.EncodeEnvelopes(messages) {
			packed = append(packed, GroupRecovery{from, to, payload, messages[0].IsForAuthor})
		}
	}
	return packed
}
