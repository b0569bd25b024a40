package gossip

import (
	"cmp"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/gossip/gossippb"
	"github.com/haltsafe/haltsafe/internal/p2p"
)

const (
	// heartbeatInterval applies to ordinary nodes, whose wake-ups add up over hundreds of them.
	heartbeatInterval      = 500 * time.Millisecond
	relayHeartbeatInterval = 250 * time.Millisecond
	// relayFanout other relays receive each heartbeat of a relay.
	relayFanout = 3
	// feederCount relays send their bundles to each node.
	feederCount          = 2
	subscriptionDuration = 4 * time.Second
	// A feeder that leaves a heartbeat unanswered for answerTimeout is avoided for suspicionDuration.
	answerTimeout     = 900 * time.Millisecond
	suspicionDuration = 5 * time.Second
	// Relays whose round-trip times differ by less than proximityResolution count as equally near.
	proximityResolution = 25 * time.Millisecond
)

type heartbeats struct {
	// feeders are the relays that this node subscribes to. An unused entry is the zero ID.
	feeders [feederCount]p2p.ID
	// subscribers holds the expiry of each peer's subscription.
	subscribers     map[p2p.ID]time.Duration
	heartbeatCount  uint64
	lastHeartbeatAt time.Duration
}

type peerHeartbeats struct {
	// unansweredSince is the time of the oldest heartbeat without an answer, or zero.
	unansweredSince time.Duration
	// inventorySentAt is the time of an inventory without an answer, or zero.
	inventorySentAt time.Duration
	// lag is how many heights the peer was behind this node when it was last heard, at heardAt.
	lag     int64
	heardAt time.Duration
}

func (g *Gossip) sendHeartbeats() {
	now := g.now()
	g.detectPause()
	g.heartbeatCount++
	g.lastHeartbeatAt = now
	isRelay, isStalled := g.isRelay(), g.isStalled()
	feeders := g.updateFeeders()
	if due := g.feeders[g.heartbeatCount%feederCount]; !slices.Contains(feeders, due) {
		feeders = append(feeders, due)
	}
	var others []p2p.ID
	if isRelay {
		others = selectConsecutive(g.host.Relays(), hashID(g.host.ID())+g.heartbeatCount*relayFanout, relayFanout)
	}
	if isStalled {
		// A random peer makes every link carry repair in the end, whatever the topology has become.
		candidates := slices.Concat(feeders, g.selectRandomPeers(2))
		if isRelay {
			g.sendInventory(slices.Concat(others, candidates), relayFanout)
		} else {
			g.sendInventory(candidates, 1)
		}
	}
	g.sendHeartbeat(feeders, true)
	g.sendHeartbeat(others, false)
	g.exchangeSightings()
	g.requestLastCommit()
	g.updateReachability(false)
	if isRelay {
		g.heartbeatTimer.Reset(relayHeartbeatInterval)
	} else {
		g.heartbeatTimer.Reset(heartbeatInterval)
	}
}

func (g *Gossip) sendHeartbeat(recipients []p2p.ID, subscribe bool) {
	now := g.now()
	for _, recipient := range recipients {
		if peer := g.peers[recipient]; peer != nil && (peer.unansweredSince == 0 || now-peer.unansweredSince > suspicionDuration) {
			peer.unansweredSince = now
		}
	}
	g.sendEnvelope(&gossippb.Envelope{Heartbeat: &gossippb.Heartbeat{Clock: int64(now), Subscribe: subscribe}}, recipients...)
}

// exchangeHeights runs for a new relay, so that catch-up and repair need not wait for a timer.
func (g *Gossip) exchangeHeights(peer *peerState) {
	if !slices.Contains(g.feeders[:], p2p.ID{}) {
		g.sendHeartbeat([]p2p.ID{peer.ID}, false)
		return
	}
	feeders := g.updateFeeders()
	if g.isStalled() {
		g.sendInventory(feeders, 1)
	}
	// A late precommit is sent only once, and this node may have had no relay then.
	if state := g.previous; state != nil && state.commit != nil && len(state.commit.published) > 0 {
		g.sendOwnVotes(state.commit.selectVerified(state.commit.published), feeders)
	}
	g.sendHeartbeat(feeders, true)
}

func (g *Gossip) answerHeartbeat(peer *peerState, heartbeat *gossippb.Heartbeat, reply *gossippb.Envelope) {
	if heartbeat.Subscribe {
		g.subscribers[peer.ID] = g.now() + subscriptionDuration
	}
	if heartbeat.IsMutual {
		reply.Heartbeat = &gossippb.Heartbeat{Clock: int64(g.now())}
	}
	reply.Presence = g.buildPresence(heartbeat.Clock)
}

func (g *Gossip) listSubscribers() []p2p.ID {
	now, subscribers := g.now(), make([]p2p.ID, 0, len(g.subscribers))
	for id, expiry := range g.subscribers {
		if expiry > now {
			subscribers = append(subscribers, id)
		} else {
			delete(g.subscribers, id)
		}
	}
	return subscribers
}

func (g *Gossip) replaceFeeder(disconnected p2p.ID) {
	if g.current != nil && slices.Contains(g.feeders[:], disconnected) {
		g.sendHeartbeat(g.updateFeeders(), true)
	}
}

// updateFeeders chooses the feeders and returns the new ones. The first is among the nearest relays,
// for latency. The second ignores distance, so that the two rarely fail together. A hash of both IDs
// spreads the nodes evenly, and keeps each choice stable when other relays come and go.
func (g *Gossip) updateFeeders() (added []p2p.ID) {
	type candidate struct {
		id                p2p.ID
		penalty, distance int
		weight            uint64
	}
	var candidates []candidate
	for _, id := range g.host.Relays() {
		if peer := g.peers[id]; peer != nil {
			distance := int(g.host.GetRoundTrip(id) / proximityResolution)
			candidates = append(candidates, candidate{id, g.getFeederPenalty(peer), distance, mixBits(hashID(id) ^ hashID(g.host.ID()))})
		}
	}
	previous := g.feeders
	g.feeders = [feederCount]p2p.ID{}
	for index := range min(feederCount, len(candidates)) {
		best := slices.MinFunc(candidates, func(first, second candidate) int {
			if index > 0 {
				first.distance, second.distance = 0, 0
			}
			return cmp.Or(cmp.Compare(first.penalty, second.penalty), cmp.Compare(first.distance, second.distance), cmp.Compare(first.weight, second.weight))
		})
		candidates = slices.DeleteFunc(candidates, func(other candidate) bool { return other == best })
		if g.feeders[index] = best.id; !slices.Contains(previous[:], best.id) {
			added = append(added, best.id)
		}
	}
	return added
}

// getFeederPenalty is zero for a relay that answers and follows the chain.
func (g *Gossip) getFeederPenalty(peer *peerState) int {
	silence := g.now() - peer.unansweredSince
	switch {
	case peer.unansweredSince > 0 && silence > max(answerTimeout, g.getRepairDelay()) && silence <= suspicionDuration:
		return 2
	case peer.lag > 1 && g.now()-peer.heardAt <= suspicionDuration:
		return 1
	}
	return 0
}
