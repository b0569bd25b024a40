package gossip

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/gossip/gossippb"
	"github.com/haltsafe/haltsafe/internal/p2p"
)

// Chunks travel from the proposer to a root, which is any relay, and from there to the subscribers of the chunk's
// column. Relays subscribe to most columns. Another node subscribes to the column of its ID, passes that on to its
// children, and takes further columns from parents among its neighbors. Each node chooses for itself, so none has to
// agree with another. See journal/chunk-dissemination.md.
const (
	// Half of the columns restore a block. The others cover roots and parents that fail.
	subscribedColumnCount = 11
	congestedColumnCount  = 9
	relayColumnCount      = 13
	// maxChildren bounds what one node uploads for its neighbors. A further child finds this parent silent.
	maxChildren     = 24
	childBatchDelay = 60 * time.Millisecond
	// maxFollowersPerChunk bounds the nodes without a validator that one root serves.
	maxFollowersPerChunk = 32
	// A root gets at most maxRootShare times an even share of a block's chunks.
	maxRootShare = 4
	// A parent that has sent nothing of a block with minJudgedChunks is avoided for parentSuspicionDuration.
	minJudgedChunks         = 3 * p2p.ColumnCount
	parentSuspicionDuration = 15 * time.Second
	// A relay is withholding if the others have delivered withholdingTurns chunks each since its last.
	withholdingTurns = 5
)

// subscription says which chunks one node asks of another.
type subscription struct {
	// rootColumns has a bit for each column of which it asks for the chunks whose root the other is.
	rootColumns uint32
	// isChild asks for every chunk of the other's own column.
	isChild, isCongested, hasHealthySibling bool
}

// gridPeer is a peer's part in the grid. It requires the mutex.
type gridPeer struct {
	received, sent subscription
	// deliveredHeight is the latest of which the peer has sent a chunk as a parent, or need not have.
	deliveredHeight int64
	suspectedUntil  time.Duration
	// lastRootChunk is Gossip.rootChunkCount at the peer's last chunk as a root.
	lastRootChunk uint64
	// roots has the root of each chunk of a guarded peer's latest proposal.
	roots []p2p.ID
}

// getColumn shifts with the height, so that the few chunks of small blocks use every column in turn.
func getColumn(height int64, chunkIndex int) int {
	return int((uint64(height)*7 + uint64(chunkIndex)) % p2p.ColumnCount)
}

// listChunkRecipients returns the next hops of a chunk other than children. Relays come first, since the votes
// depend on them, and in random order, so that the roots do not all load the same downlink at once.
func (g *Gossip) listChunkRecipients(height int64, chunkIndex int, isRoot bool) (recipients []p2p.ID) {
	column := getColumn(height, chunkIndex)
	if isRoot {
		var validators, followers []p2p.ID
		for id, peer := range g.peers {
			switch {
			case peer.received.rootColumns&(1<<column) == 0:
			case g.host.IsRelay(id) && !g.isWithholding(peer):
				recipients = append(recipients, id)
			case isMember(g.state.Load(), peer.Validator):
				validators = append(validators, id)
			case len(followers) < maxFollowersPerChunk:
				followers = append(followers, id)
			}
		}
		recipients = slices.Concat(shuffleIDs(recipients), validators, followers)
	}
	for id := range g.guardedPeers {
		recipients = append(recipients, id)
	}
	return recipients
}

func (g *Gossip) isForChildren(height int64, chunkIndex int) bool {
	return len(g.children) > 0 && getColumn(height, chunkIndex) == g.host.ID().GetColumn()
}

// queueForChildren takes an encoded chunk of a block with chunkCount. A column's chunks come from different roots, and
// each write wakes the child, so they leave in about two batches.
func (g *Gossip) queueForChildren(payload []byte, chunkCount int) {
	g.childBatch = append(g.childBatch, payload)
	if 2*p2p.ColumnCount*len(g.childBatch) >= chunkCount {
		g.flushChildBatch()
	} else if len(g.childBatch) == 1 {
		g.childTimer.Reset(childBatchDelay)
	}
}

func (g *Gossip) flushChildBatch() {
	g.childTimer.Stop()
	for _, child := range selectRandom(g.children, maxChildren) {
		for _, payload := range g.childBatch {
			g.host.Send(child, chunkChannel, payload)
		}
	}
	g.childBatch = nil
}

func (g *Gossip) acceptSubscription(peer *peerState, wire *gossippb.Subscription) {
	peer.received = subscription{wire.RootColumns, wire.IsChild, wire.IsCongested, wire.HasHealthySibling}
	g.children = excludeID(g.children, peer.ID)
	if wire.IsChild && len(g.children) < maxChildren && g.peers[peer.ID] == peer {
		g.children = append(g.children, peer.ID)
	}
}

func (g *Gossip) observeChunk(peer *peerState, height int64, hop gossippb.Hop, isNew bool) {
	switch hop {
	case gossippb.Hop_HOP_FROM_ROOT:
		if isNew { // Repeated chunks must not make the other relays look silent.
			g.rootChunkCount++
		}
		peer.lastRootChunk = g.rootChunkCount
		if g.peers[peer.ID] == peer {
			g.detector.observeMessage(peer.ID, g.current.Height-height, g.now())
		}
	case gossippb.Hop_HOP_FORWARDED:
		peer.deliveredHeight = max(peer.deliveredHeight, height)
	}
}

func (g *Gossip) isWithholding(peer *peerState) bool {
	return g.rootChunkCount-peer.lastRootChunk > withholdingTurns*uint64(max(len(g.host.Relays()), 2*minJudgedChunks))
}

// judgeParents runs once a block of chunkCount chunks at height has come from peers and been executed.
func (g *Gossip) judgeParents(height int64, chunkCount int) {
	for _, peer := range g.peers {
		if peer.sent.isChild && peer.deliveredHeight < height && chunkCount >= minJudgedChunks {
			peer.suspectedUntil = g.now() + parentSuspicionDuration
		}
	}
}

// selectParents returns, per column, the neighbor to take it from, or nil.
func (g *Gossip) selectParents() (parents [p2p.ColumnCount]*peerState) {
	now, seed := g.now(), hashID(g.host.ID())
	for id, peer := range g.peers {
		if peer.received.isCongested || peer.suspectedUntil > now || !g.host.IsNeighbor(id) {
			continue
		}
		if best := parents[id.GetColumn()]; best == nil || mixBits(seed^hashID(id)) < mixBits(seed^hashID(best.ID)) {
			parents[id.GetColumn()] = peer
		}
	}
	return parents
}

// planSubscriptions returns the columns to take from the roots, and the parents to take the others from.
func (g *Gossip) planSubscriptions() (rootColumns uint32, parents []*peerState) {
	columnCount, ownColumn, isRelay := subscribedColumnCount, g.host.ID().GetColumn(), g.router.isRelay()
	switch {
	case g.host.IsGuarded(): // A sentry sends all that it gets.
		return 0, nil
	case g.getUpstreamLead() > 2: // The chunks would be of untracked heights, and compete with catch-up.
		return 0, nil
	case g.congestion.isCongested:
		columnCount = congestedColumnCount
	case isRelay:
		columnCount = relayColumnCount
	}
	var covered uint32
	if !isRelay {
		candidates := g.selectParents()
		for offset := 1; offset < p2p.ColumnCount && len(parents) < columnCount-1; offset++ {
			if column := (ownColumn + offset) % p2p.ColumnCount; candidates[column] != nil {
				parents = append(parents, candidates[column])
				covered |= 1 << column
			}
		}
	}
	for offset := 0; len(parents)+bits.OnesCount32(rootColumns) < columnCount; offset++ {
		rootColumns |= 1 << ((ownColumn + offset) % p2p.ColumnCount) &^ covered
	}
	return rootColumns, parents
}

// updateRoutes applies what this node has learned about its peers, and tells those whose subscription has changed.
func (g *Gossip) updateRoutes() {
	g.router.setUsableRelays(g.listUsableRelays())
	g.updateCongestedValidators()
	rootColumns, parents := g.planSubscriptions()
	isRelay := g.router.isRelay()
	for id, peer := range g.peers {
		planned := subscription{
			isChild: slices.Contains(parents, peer), isCongested: g.congestion.isCongested,
			hasHealthySibling: g.siblings.preference == PreferOtherNode,
		}
		// A proposer's view of the relays may differ, so a relay subscribes at every peer.
		if isRelay || g.host.IsRelay(id) {
			planned.rootColumns = rootColumns
		}
		if planned == peer.sent {
			continue
		}
		if !peer.sent.isChild {
			peer.deliveredHeight = g.current.Height
		}
		peer.sent = planned
		g.sendEnvelope(KindOther, &gossippb.Envelope{Subscription: &gossippb.Subscription{
			RootColumns: planned.rootColumns, IsChild: planned.isChild, IsCongested: planned.isCongested,
			HasHealthySibling: planned.hasHealthySibling,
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
		return peer.received.isCongested || g.isWithholding(peer) || g.detector.getHealth(id, now, repairDelay) != peerHealthy
	})
	if maxRootShare*(len(usable)-1) < len(relays) {
		return relays
	}
	return usable
}

// selectRoots returns the root of each of chunkCount chunks, or nil if there is no other relay. The proposer's own
// uplink is busy, so it is none. A few chunks go to relays that seem to withhold, which lets them prove otherwise.
func (g *Gossip) selectRoots(chunkCount int) (roots []p2p.ID) {
	usable := shuffleIDs(excludeID(g.listUsableRelays(), g.host.ID()))
	if !g.router.hasFewPeers() { // The next proposers are busy receiving transactions.
		proposers := g.selectProposers(g.next.Validators, 0, commitCollectorCount)
		others := slices.DeleteFunc(slices.Clone(usable), func(id p2p.ID) bool {
			return g.peers[id] != nil && slices.Contains(proposers, g.peers[id].Validator)
		})
		if maxRootShare*len(others) >= len(g.host.Relays()) {
			usable = others
		}
	}
	if len(usable) == 0 {
		return nil
	}
	suspects := slices.DeleteFunc(slices.Clone(g.host.Relays()), func(id p2p.ID) bool {
		return g.peers[id] == nil || g.peers[id].received.isCongested || !g.isWithholding(g.peers[id])
	})
	suspects = selectRandom(suspects, 1+chunkCount/p2p.ColumnCount)
	for index := range chunkCount - len(suspects) {
		roots = append(roots, usable[index%len(usable)])
	}
	return append(roots, suspects...)
}

func shuffleIDs(ids []p2p.ID) []p2p.ID {
	rand.Shuffle(len(ids), func(first, second int) { ids[first], ids[second] = ids[second], ids[first] })
	return ids
}
