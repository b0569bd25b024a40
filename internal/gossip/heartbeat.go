package gossip

import (
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/gossip/gossippb"
	"github.com/haltsafe/haltsafe/internal/p2p"
)

const (
	heartbeatInterval = 500 * time.Millisecond
	// relayInventoryCount peers get the inventory of a stalled relay at each heartbeat, and one that of another node.
	relayInventoryCount = 6
)

func (g *Gossip) sendHeartbeats() {
	g.heartbeatCount++
	g.heartbeatTimer.Reset(heartbeatInterval)
	added := g.updateUpstreamRelays()
	due := mergeRecipients(added, selectConsecutive(g.router.listUpstreamRelays(), g.heartbeatCount, 1))
	if g.isStalled() {
		// A random peer makes every link carry repair in the end, whatever the topology has become.
		candidates, count := slices.Concat(due, g.router.selectRandomPeers(2)), 1
		if g.router.isRelay() {
			count = relayInventoryCount
			candidates = append(candidates, selectRandom(g.host.Relays(), count)...)
		}
		g.sendInventory(candidates, count)
	}
	g.sendHeartbeat(due, true)
	g.requestLastCommit()
	g.updateReachability(false)
}

func (g *Gossip) updateUpstreamRelays() (added []p2p.ID) {
	now, repairDelay := g.now(), g.getRepairDelay()
	return g.router.updateUpstreamRelays(func(id p2p.ID) peerHealth { return g.detector.getHealth(id, now, repairDelay) })
}

func (g *Gossip) sendHeartbeat(recipients []p2p.ID, subscribe bool) {
	for _, recipient := range recipients {
		if g.peers[recipient] != nil {
			g.detector.observeHeartbeat(recipient, g.now())
		}
	}
	g.sendEnvelope(KindOther, &gossippb.Envelope{Heartbeat: &gossippb.Heartbeat{Subscribe: subscribe}}, recipients...)
}

// exchangeHeights runs for a new outbound connection, so that catch-up and repair need not wait for a timer.
func (g *Gossip) exchangeHeights(peer p2p.ID) {
	if len(g.router.listUpstreamRelays()) == upstreamCount {
		g.sendHeartbeat([]p2p.ID{peer}, false)
		return
	}
	added := g.updateUpstreamRelays()
	if g.isStalled() {
		g.sendInventory(added, 1)
	}
	// A late precommit is sent only once, and this node may have had no relay then.
	if g.previous != nil && g.previous.latePrecommit != nil {
		g.sendOwnVotes(g.previous.latePrecommit, added)
	}
	g.sendHeartbeat(added, true)
}
