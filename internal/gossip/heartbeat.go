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

func (gossip *Gossip) sendHeartbeats() {
	now := gossip.now()
	gossip.detectPause()
	gossip.heartbeatCount++
	gossip.lastHeartbeatAt = now
	isRelay, isStalled := gossip.isRelay(), gossip.isStalled()
	feeders := gossip.updateFeeders()
	if due := gossip.feeders[gossip.heartbeatCount%feederCount]; !slices.Contains(feeders, due) {
		feeders = append(feeders, due)
	}
	var others []p2p.ID
	if isRelay {
		others = selectConsecutive(gossip.host.Relays(), hashID(gossip.host.ID())+gossip.heartbeatCount*relayFanout, relayFanout)
	}
	if isStalled {
		// A random peer makes every link carry repair in the end, whatever the topology has become.
		candidates := slices.Concat(feeders, gossip.selectRandomPeers(2))
		if isRelay {
			gossip.sendInventory(slices.Concat(others, candidates), relayFanout)
		} else {
			gossip.sendInventory(candidates, 1)
		}
	}
	gossip.sendHeartbeat(feeders, true)
	gossip.sendHeartbeat(others, false)
	gossip.exchangeSightings()
	gossip.requestLastCommit()
	gossip.updateReachability(false)
	if isRelay {
		gossip.heartbeatTimer.Reset(relayHeartbeatInterval)
	} else {
		gossip.heartbeatTimer.Reset(heartbeatInterval)
	}
}

func (gossip *Gossip) sendHeartbeat(recipients []p2p.ID, subscribe bool) {
	now := gossip.now()
	for _, recipient := range recipients {
		if peer := gossip.peers[recipient]; peer != nil && (peer.unansweredSince == 0 || now-peer.unansweredSince > suspicionDuration) {
			peer.unansweredSince = now
		}
	}
	gossip.sendEnvelope(&gossippb.Envelope{Heartbeat: &gossippb.Heartbeat{Clock: int64(now), Subscribe: subscribe}}, recipients...)
}

// exchangeHeights runs for a new relay, so that catch-up and repair need not wait for a timer.
func (gossip *Gossip) exchangeHeights(peer *peerState) {
	if !slices.Contains(gossip.feeders[:], p2p.ID{}) {
		gossip.sendHeartbeat([]p2p.ID{peer.ID}, false)
		return
	}
	feeders := gossip.updateFeeders()
	if gossip.isStalled() {
		gossip.sendInventory(feeders, 1)
	}
	// A late precommit is sent only once, and this node may have had no relay then.
	if state := gossip.previous; state != nil && state.commit != nil && len(state.commit.published) > 0 {
		gossip.sendOwnVotes(state.commit.selectVerified(state.commit.published), feeders)
	}
	gossip.sendHeartbeat(feeders, true)
}

func (gossip *Gossip) answerHeartbeat(peer *peerState, heartbeat *gossippb.Heartbeat, reply *gossippb.Envelope) {
	if heartbeat.Subscribe {
		gossip.subscribers[peer.ID] = gossip.now() + subscriptionDuration
	}
	if heartbeat.IsMutual {
		reply.Heartbeat = &gossippb.Heartbeat{Clock: int64(gossip.now())}
	}
	reply.Presence = gossip.buildPresence(heartbeat.Clock)
}

func (gossip *Gossip) listSubscribers() []p2p.ID {
	now, subscribers := gossip.now(), make([]p2p.ID, 0, len(gossip.subscribers))
	for id, expiry := range gossip.subscribers {
		if expiry > now {
			subscribers = append(subscribers, id)
		} else {
			delete(gossip.subscribers, id)
		}
	}
	return subscribers
}

func (gossip *Gossip) replaceFeeder(disconnected p2p.ID) {
	if gossip.current != nil && slices.Contains(gossip.feeders[:], disconnected) {
		gossip.sendHeartbeat(gossip.updateFeeders(), true)
	}
}

// updateFeeders chooses the feeders and returns the new ones. The first is among the nearest relays,
// for latency. The second ignores distance, so that the two rarely fail together. A hash of both IDs
// spreads the nodes evenly, and keeps each choice stable when other relays come and go.
func (gossip *Gossip) updateFeeders() (added []p2p.ID) {
	type candidate struct {
		id                p2p.ID
		penalty, distance int
		weight            uint64
	}
	var candidates []candidate
	for _, id := range gossip.host.Relays() {
		if peer := gossip.peers[id]; peer != nil {
			distance := int(gossip.host.GetRoundTrip(id) / proximityResolution)
			candidates = append(candidates, candidate{id, gossip.getFeederPenalty(peer), distance, mixBits(hashID(id) ^ hashID(gossip.host.ID()))})
		}
	}
	previous := gossip.feeders
	gossip.feeders = [feederCount]p2p.ID{}
	for index := range min(feederCount, len(candidates)) {
		best := slices.MinFunc(candidates, func(first, second candidate) int {
			if index > 0 {
				first.distance, second.distance = 0, 0
			}
			return cmp.Or(cmp.Compare(first.penalty, second.penalty), cmp.Compare(first.distance, second.distance), cmp.Compare(first.weight, second.weight))
		})
		candidates = slices.DeleteFunc(candidates, func(other candidate) bool { return other == best })
		if gossip.feeders[index] = best.id; !slices.Contains(previous[:], best.id) {
			added = append(added, best.id)
		}
	}
	return added
}

// getFeederPenalty is zero for a relay that answers and follows the chain.
func (gossip *Gossip) getFeederPenalty(peer *peerState) int {
	silence := gossip.now() - peer.unansweredSince
	switch {
	case peer.unansweredSince > 0 && silence > max(answerTimeout, gossip.getRepairDelay()) && silence <= suspicionDuration:
		return 2
	case peer.lag > 1 && gossip.now()-peer.heardAt <= suspicionDuration:
		return 1
	}
	return 0
}
