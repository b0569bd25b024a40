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
	massFailureCount    = 6
	minProbeInterval    = 10 * time.Second
)

func (g *Gossip) sendHeartbeats() {
	g.heartbeatCount++
	g.heartbeatTimer.Reset(heartbeatInterval + g.host.GetOverloadDelay()/8)
	hasSilentRelay := slices.ContainsFunc(g.router.listUpstreamRelays(), func(id p2p.ID) bool {
		return g.detector.getHealth(id, g.now(), g.getRepairDelay()+g.host.GetOverloadDelay()/2) == peerSilent
	})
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
	g.subscribeTo(due)
	// Relays that fail together, as with a data center, are all found once one of them is.
	if hasSilentRelay {
		g.probeRelaysRarely()
	}
	g.detectBacklog()
	// Only the heights of a third of the power end a slow node's requests for the blocks that catch-up fetches.
	if g.congestion.hasLateBlock() && !g.isLeftToCatchUp && g.findUpstreamAhead() != nil {
		g.sendHeartbeat(&gossippb.Heartbeat{}, excludeID(g.host.Relays(), g.host.ID())...)
	}
	g.detectRelayCongestion()
	g.updateRoutes()
	g.reportCongestion()
	g.requestLastCommit()
	g.updateReachability(false)
}

func (g *Gossip) updateUpstreamRelays() (added []p2p.ID) {
	now, repairDelay := g.now(), g.getRepairDelay()+g.host.GetOverloadDelay()/2
	added = g.router.updateUpstreamRelays(func(id p2p.ID) peerHealth {
		health := g.detector.getHealth(id, now, repairDelay)
		if peer := g.peers[id]; peer != nil && (peer.received.isCongested || g.grid.isWithholding(now, peer)) {
			return max(health, peerLagging)
		}
		return health
	})
	for _, id := range added {
		if peer := g.peers[id]; peer != nil {
			peer.bundleHeight = g.current.Height
		}
	}
	return added
}

// probeRelays finds out which relays are alive. Those that were heard lately, or are being probed, need no heartbeat.
func (g *Gossip) probeRelays() {
	since := g.now() - heartbeatInterval
	g.sendHeartbeat(&gossippb.Heartbeat{}, slices.DeleteFunc(slices.Clone(g.host.Relays()), func(id p2p.ID) bool {
		return !g.detector.isQuiet(id, since)
	})...)
}

// probeRelaysRarely keeps an overloaded network, in which relays seem to come and go, from probing all the time.
func (g *Gossip) probeRelaysRarely() {
	if g.probeLimiter.Allow() {
		g.probeRelays()
	}
}

// observeUnusableRelays takes an upstream relay's count as a hint that many relays have failed. It hears from all of
// them at each block, and this node from few.
func (g *Gossip) observeUnusableRelays(peer *peerState, count int) {
	if count >= g.router.countUnusableRelays()+massFailureCount && count > peer.unusableRelayCount {
		g.probeRelaysRarely()
	}
	peer.unusableRelayCount = count
}

func (g *Gossip) subscribeTo(relays []p2p.ID) {
	for _, relay := range relays {
		isBackup := relay != g.router.listUpstreamRelays()[0] || g.router.isRelay()
		g.sendHeartbeat(&gossippb.Heartbeat{Subscribe: true, IsBackup: isBackup}, relay)
	}
}

func (g *Gossip) sendHeartbeat(heartbeat *gossippb.Heartbeat, recipients ...p2p.ID) {
	for _, recipient := range recipients {
		if g.peers[recipient] != nil {
			g.detector.observeHeartbeat(recipient, g.now())
		}
	}
	g.sendEnvelope(KindOther, &gossippb.Envelope{Heartbeat: heartbeat}, recipients...)
}

// exchangeHeights runs for a new outbound connection, so that catch-up and repair need not wait for a timer.
func (g *Gossip) exchangeHeights(peer p2p.ID) {
	if len(g.router.listUpstreamRelays()) == upstreamCount {
		g.sendHeartbeat(&gossippb.Heartbeat{}, peer)
		return
	}
	added := g.updateUpstreamRelays()
	if g.isStalled() {
		g.sendInventory(added, 1)
	}
	// A late precommit is sent only once, and this node may have had no relay then.
	if g.previous != nil && g.previous.ownPrecommit != nil {
		g.sendOwnVotes(g.previous.ownPrecommit, added)
	}
	g.subscribeTo(added)
}
