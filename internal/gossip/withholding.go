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
	// A parent that has sent nothing of a block with minJudgedChunks is avoided for parentSuspicionDuration.
	minJudgedChunks         = 3 * p2p.ColumnCount
	parentSuspicionDuration = 15 * time.Second
	// A relay is withholding if the others have delivered withholdingTurns chunks each since its last.
	withholdingTurns = 3
	// So is, for relaySuspicionDuration, an upstream relay that has sent no vote of a height.
	relaySuspicionDuration = time.Minute
	// A relay subscribes to three chunks in four, so it misses maxWithheldChunks of an honest root once in 256 times.
	maxWithheldChunks = 4
	// suspicionDecay is the share of withheldChunks that is left after a block that proves nothing.
	suspicionDecay = 0.9
)

// deliveryRecord holds what a peer has delivered lately.
type deliveryRecord struct {
	// These are the latest heights at which the peer has delivered, or need not have: as a parent, as a root, and as
	// an upstream relay.
	parentHeight, rootHeight, bundleHeight int64
	// lastRootChunk is grid.rootChunkCount at the peer's last chunk as a root.
	lastRootChunk uint64
	// withheldChunks estimates the chunks since rootHeight whose root the peer was.
	withheldChunks float64
	suspectedUntil time.Duration
}

func (g *grid) observeChunk(peer *peerState, height int64, hop gossippb.Hop, isNew bool) {
	switch hop {
	case gossippb.Hop_HOP_FROM_ROOT:
		if isNew { // Repeated chunks must not make the other relays look silent.
			g.rootChunkCount++
		}
		peer.lastRootChunk = g.rootChunkCount
		peer.rootHeight = max(peer.rootHeight, height)
		peer.withheldChunks = 0
	case gossippb.Hop_HOP_FORWARDED:
		peer.parentHeight = max(peer.parentHeight, height)
	}
}

func (g *grid) isWithholding(now time.Duration, peer *peerState) bool {
	return peer.suspectedUntil > now ||
		g.rootChunkCount-peer.lastRootChunk > withholdingTurns*uint64(max(len(g.host.Relays()), 2*minJudgedChunks))
}

// judgeParents runs once a block of chunkCount chunks at height has come from peers and been executed.
func (g *grid) judgeParents(now time.Duration, height int64, chunkCount int) {
	for _, peer := range g.peers {
		if peer.sent.isChild && peer.parentHeight < height && chunkCount >= minJudgedChunks {
			peer.suspectedUntil = now + parentSuspicionDuration
		}
	}
}

// judgeRoots is judgeParents for a node that takes most chunks from the roots. The proposers were no roots. A small
// block proves nothing, so it lets a suspicion fade.
func (g *grid) judgeRoots(height int64, chunkCount int, proposers []chain.Address) {
	for id, peer := range g.peers {
		switch {
		case bits.OnesCount32(peer.sent.rootColumns) < relayColumnCount || !g.host.IsRelay(id) ||
			chunkCount < max(minJudgedChunks, len(g.host.Relays())):
			peer.withheldChunks *= suspicionDecay
		case peer.rootHeight < height && !slices.Contains(proposers, peer.Validator):
			peer.withheldChunks += float64(chunkCount) / float64(len(g.host.Relays()))
			peer.withheldChunks = min(peer.withheldChunks, 2*maxWithheldChunks)
		}
	}
}

// judgeUpstreamRelays is judgeParents for the votes of commit.
func (g *grid) judgeUpstreamRelays(now time.Duration, commit *chain.VoteGroup) {
	for index, id := range g.router.listUpstreamRelays() {
		isBundleDue := !g.router.isRelay() && (index == 0 || commit.Len() < maxBackupVotes)
		if peer := g.peers[id]; peer != nil && peer.bundleHeight < commit.Height && isBundleDue {
			peer.suspectedUntil = now + relaySuspicionDuration
		}
	}
}

// listFaultyValidators returns the other validators whose nodes are all faulty. A node that is no relay knows all
// nodes only of the relays' validators. If the chain needs any of them, it lists none.
func (g *grid) listFaultyValidators(validators *chain.ValidatorSet, isFaulty func(*peerState) bool) chain.Bitmap {
	var faulty chain.Bitmap
	isHealthy := func(id p2p.ID) bool { return g.peers[id] == nil || !isFaulty(g.peers[id]) }
	for id, peer := range g.peers {
		if !isFaulty(peer) || !g.router.isRelay() && !g.host.IsRelay(id) || peer.Validator == g.host.GetValidator() ||
			slices.ContainsFunc(g.host.GetValidatorPeers(peer.Validator), isHealthy) {
			continue
		}
		if index, isMember := validators.IndexOf(peer.Validator); isMember {
			faulty.Set(index)
		}
	}
	if !validators.HasQuorum(validators.TotalPower() - validators.SumPower(faulty)) {
		return nil
	}
	return faulty
}
