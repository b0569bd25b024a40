package gossip

import (
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/gossip/gossippb"
	"github.com/haltsafe/haltsafe/internal/p2p"
)

const childBatchDelay = 60 * time.Millisecond

// updateRoutes applies what this node has learned about its peers, and tells those whose subscription has changed.
func (g *Gossip) updateRoutes() {
	g.router.setUsableRelays(g.listUsableRelays())
	g.updateFaultyValidators()
	if g.isLeftToCatchUp = g.isProvablyBehind(); g.isLeftToCatchUp && g.congestion.hasLateBlock() {
		g.catchUpUntil = g.now() + catchUpFetchDelay
	}
	var rootColumns uint32
	var parents []*peerState
	// A sentry sends all that it gets. Far behind, the chunks would be of untracked heights, and compete with catch-up.
	if !g.host.IsGuarded() && !g.isFarBehind() {
		rootColumns, parents = g.grid.planSubscriptions(g.now(), g.current.Validators, g.congestion.isCongested)
	}
	// A proposer's view of the relays may differ, so a relay that depends on the roots subscribes at every peer.
	subscribesEverywhere := g.router.isRelay() && len(parents) == 0
	for id, peer := range g.peers {
		planned := subscription{
			isChild: slices.Contains(parents, peer), isCongested: g.congestion.isCongested,
			hasHealthySibling: g.siblings.preference == PreferOtherNode, refusesChild: g.grid.refusesChild(peer),
		}
		switch {
		case g.host.IsRelay(id), subscribesEverywhere && (peer.sent.rootColumns == 0 || rootColumns == 0):
			planned.rootColumns = rootColumns
		case subscribesEverywhere: // An unlikely root need not hear of every change.
			planned.rootColumns = peer.sent.rootColumns
		}
		if g.congestion.hasLateBlock() && (planned.isChild || planned.rootColumns != 0 && g.host.IsRelay(id)) {
			planned.maxHeight = g.next.Height
		}
		if planned == peer.sent {
			continue
		}
		if !peer.sent.isChild {
			peer.parentHeight = g.current.Height
		}
		peer.sent = planned
		g.sendEnvelope(KindOther, &gossippb.Envelope{Subscription: &gossippb.Subscription{
			RootColumns: planned.rootColumns, IsChild: planned.isChild, IsCongested: planned.isCongested,
			HasHealthySibling: planned.hasHealthySibling, RefusesChild: planned.refusesChild, MaxHeight: planned.maxHeight,
		}}, id)
	}
}

// listUsableRelays leaves out the relays that are silent, behind, congested or withholding. If that is nearly all of
// them, the fault is probably this node's.
func (g *Gossip) listUsableRelays() []p2p.ID {
	now, repairDelay, relays := g.now(), g.getRepairDelay(), g.host.Relays()
	usable := slices.DeleteFunc(slices.Clone(relays), func(id p2p.ID) bool {
		peer := g.peers[id]
		if peer == nil {
			return id != g.host.ID() || g.congestion.isCongested
		}
		return peer.received.isCongested || g.grid.isWithholding(now, peer) ||
			g.detector.getHealth(id, now, repairDelay) != peerHealthy
	})
	if maxRootShare*(len(usable)-1) < len(relays) {
		return relays
	}
	return usable
}

// selectRoots spares the next proposers, which are busy receiving transactions.
func (g *Gossip) selectRoots(state *heightState, chunkCount int) []p2p.ID {
	return g.grid.selectRoots(g.now(), g.listUsableRelays(), g.listCommitCollectors(state), chunkCount)
}

// queueForChildren takes an encoded chunk of target. A column's chunks come from different roots, and each write wakes
// the child, so they leave in about two batches.
func (g *Gossip) queueForChildren(payload []byte, target chunkTarget, chunkIndex int) {
	if len(g.childBatch) == 0 || target.state.Height < g.childBatchHeight {
		g.childBatchHeight = target.state.Height
	}
	g.childBatch = append(g.childBatch, payload)
	chunkCount, isColumnComplete := target.assembly.CountChunks(), true
	for index := chunkIndex % p2p.ColumnCount; index < chunkCount; index += p2p.ColumnCount {
		isColumnComplete = isColumnComplete && target.assembly.Forwarded.Has(index)
	}
	if isColumnComplete || 2*p2p.ColumnCount*len(g.childBatch) >= chunkCount {
		g.flushChildBatch()
	} else if len(g.childBatch) == 1 {
		g.childTimer.Reset(childBatchDelay)
	}
}

func (g *Gossip) flushChildBatch() {
	g.childTimer.Stop()
	for _, child := range g.grid.excludeLagging(selectRandom(g.grid.children, maxChildren), g.childBatchHeight) {
		for _, payload := range g.childBatch {
			g.host.Send(child, chunkChannel, payload)
		}
	}
	g.childBatch = nil
}
