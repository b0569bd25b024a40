package gossip

import (
	"math/bits"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/gossip/gossippb"
	"github.com/haltsafe/haltsafe/internal/p2p"
)

const (
	// Half of the columns restore a block. The others cover roots and parents that are slow or fail. A node takes
	// extraColumnsPerRepair more after each block that needed repair, and one fewer after each that did not.
	subscribedColumnCount = 11
	congestedColumnCount  = 9
	relayColumnCount      = 12
	extraColumnsPerRepair = 3
	// maxChildren bounds what one node uploads for its neighbors. It refuses further children.
	maxChildren = 24
	// maxFollowersPerChunk bounds the nodes without a validator that one root serves.
	maxFollowersPerChunk = 32
	// A root gets at most maxRootShare times an even share of a block's chunks.
	maxRootShare = 4
)

// grid routes chunks. They travel from the proposer to a root, which is any relay, and from there to the subscribers
// of the chunk's column. Relays of heavy validators subscribe to most columns. Another node subscribes to the column
// of its ID, passes that on to its children, and takes further columns from parents among its neighbors. Each node
// chooses for itself, so none has to agree with another (journal/chunk-dissemination.md). It has no clock, lock or I/O.
type grid struct {
	host   *p2p.Host
	router *router
	peers  map[p2p.ID]*peerState
	// children get this node's column. rootChunkCount counts the chunks that came from roots.
	children         []p2p.ID
	rootChunkCount   uint64
	extraColumnCount int
}

// subscription says which chunks one node asks of another.
type subscription struct {
	// rootColumns has a bit for each column of which it asks for the chunks whose root the other is.
	rootColumns uint32
	// isChild asks for every chunk of the other's own column.
	isChild, isCongested, hasHealthySibling bool
	// refusesChild tells the other to take this node's column from another parent, or from the roots.
	refusesChild bool
	// maxHeight, if not zero, is the last height that it tracks. That is flow control for a slow link, on which
	// the news that would end the subscription queues behind the chunks.
	maxHeight int64
}

func (s subscription) coversHeight(height int64) bool {
	return s.maxHeight == 0 || height <= s.maxHeight
}

// gridPeer is a peer's part in the grid.
type gridPeer struct {
	received, sent subscription
	deliveryRecord
	// roots has the root of each chunk of a guarded peer's latest proposal.
	roots []p2p.ID
}

// getColumn shifts with the height, so that the few chunks of small blocks use every column in turn.
func getColumn(height int64, chunkIndex int) int {
	return int((uint64(height)*7 + uint64(chunkIndex)) % p2p.ColumnCount)
}

// listSubscribers returns those who get a chunk from its root. Relays come first, since the votes depend on them, and
// in random order, so that the roots do not all load the same downlink at once.
func (g *grid) listSubscribers(now time.Duration, state *chain.State, column int) []p2p.ID {
	var relays, validators, followers []p2p.ID
	for id, peer := range g.peers {
		switch {
		case peer.received.rootColumns&(1<<column) == 0:
		case g.host.IsRelay(id) && !g.isWithholding(now, peer):
			relays = append(relays, id)
		case isMember(state, peer.Validator):
			validators = append(validators, id)
		case len(followers) < maxFollowersPerChunk:
			followers = append(followers, id)
		}
	}
	return slices.Concat(shuffleIDs(relays), validators, followers)
}

// excludeLagging removes from subscribers those that would discard a chunk of height.
func (g *grid) excludeLagging(subscribers []p2p.ID, height int64) []p2p.ID {
	return slices.DeleteFunc(subscribers, func(id p2p.ID) bool {
		return g.peers[id] == nil || !g.peers[id].received.coversHeight(height)
	})
}

func (g *grid) isForChildren(height int64, chunkIndex int) bool {
	return len(g.children) > 0 && getColumn(height, chunkIndex) == g.host.ID().GetColumn()
}

func (g *grid) acceptSubscription(peer *peerState, wire *gossippb.Subscription) {
	peer.received = subscription{
		wire.RootColumns, wire.IsChild, wire.IsCongested, wire.HasHealthySibling, wire.RefusesChild, wire.MaxHeight,
	}
	g.children = excludeID(g.children, peer.ID)
	if wire.IsChild && len(g.children) < maxChildren && g.peers[peer.ID] == peer {
		g.children = append(g.children, peer.ID)
	}
}

// refusesChild stays true until a refused peer has unsubscribed, so that it learns of the refusal.
func (g *grid) refusesChild(peer *peerState) bool {
	return (len(g.children) >= maxChildren || peer.received.isChild) && !slices.Contains(g.children, peer.ID)
}

func (g *grid) adjustRedundancy(neededRepair bool) {
	if neededRepair {
		g.extraColumnCount = min(g.extraColumnCount+extraColumnsPerRepair, p2p.ColumnCount-subscribedColumnCount)
	} else {
		g.extraColumnCount = max(g.extraColumnCount-1, 0)
	}
}

// selectParents returns, per column, the neighbor to take it from, or nil.
func (g *grid) selectParents(now time.Duration) (parents [p2p.ColumnCount]*peerState) {
	seed := hashID(g.host.ID())
	for id, peer := range g.peers {
		if peer.received.isCongested || peer.received.refusesChild || peer.suspectedUntil > now || !g.host.IsNeighbor(id) {
			continue
		}
		if best := parents[id.GetColumn()]; best == nil || mixBits(seed^hashID(id)) < mixBits(seed^hashID(best.ID)) {
			parents[id.GetColumn()] = peer
		}
	}
	return parents
}

// planSubscriptions returns the columns to take from the roots, and the parents to take the others from.
func (g *grid) planSubscriptions(
	now time.Duration, validators *chain.ValidatorSet, isCongested bool,
) (rootColumns uint32, parents []*peerState) {
	columnCount, ownColumn := subscribedColumnCount+g.extraColumnCount, g.host.ID().GetColumn()
	if isCongested {
		columnCount = congestedColumnCount
	} else if g.router.isRelay() {
		columnCount = max(columnCount, relayColumnCount)
	}
	var covered uint32
	if !g.isHeavyRelay(validators) {
		candidates := g.selectParents(now)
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

// isHeavyRelay reports whether this node's vote is worth what the roots upload to save it a hop.
func (g *grid) isHeavyRelay(validators *chain.ValidatorSet) bool {
	index, isMember := validators.IndexOf(g.host.GetValidator())
	return isMember && g.router.isRelay() && validators.At(index).Power > validators.TotalPower()/int64(validators.Len())
}

// selectRoots returns the root of each of chunkCount chunks, or nil if there is no other relay. It spares this node and
// the busy validators. A few chunks go to relays that seem to withhold, which lets them prove otherwise.
func (g *grid) selectRoots(now time.Duration, usable []p2p.ID, busy []chain.Address, chunkCount int) (roots []p2p.ID) {
	usable = shuffleIDs(excludeID(usable, g.host.ID()))
	idle := slices.DeleteFunc(slices.Clone(usable), func(id p2p.ID) bool {
		return g.peers[id] != nil && slices.Contains(busy, g.peers[id].Validator)
	})
	if maxRootShare*len(idle) >= len(g.host.Relays()) && !g.router.hasFewPeers() {
		usable = idle
	}
	if len(usable) == 0 {
		return nil
	}
	suspects := slices.DeleteFunc(slices.Clone(g.host.Relays()), func(id p2p.ID) bool {
		return g.peers[id] == nil || g.peers[id].received.isCongested || !g.isWithholding(now, g.peers[id])
	})
	suspects = selectRandom(suspects, 1+chunkCount/p2p.ColumnCount)
	for index := range chunkCount - len(suspects) {
		roots = append(roots, usable[index%len(usable)])
	}
	// In order, a multiple of ColumnCount relays would each get chunks of one column, which some nodes do not receive.
	return append(shuffleIDs(roots), suspects...)
}
