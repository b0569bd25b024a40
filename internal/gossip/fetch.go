package gossip

import (
	"context"
	"math/bits"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/gossip/gossippb"
	"github.com/haltsafe/haltsafe/internal/p2p"
)

const (
	// maxFetchFanout bounds the peers of one request. The first asks one, and each retry one more.
	maxFetchFanout = 4
	// maxQueuedLoads bounds the requests that wait for the block store. Further ones are dropped.
	maxQueuedLoads = 64
)

type blockLoad struct {
	peer       p2p.ID
	height     int64
	id         chain.BlockID
	heldShards uint32
}

// FetchBlock requests a block of the current height from peers until Handler.OnBlock delivers it.
func (g *Gossip) FetchBlock(height int64, id chain.BlockID) {
	g.runLocked(func() {
		if state := g.getHeight(height); state != nil {
			g.requireBlock(state, id)
			g.deliverBlock(state, state.findBlock(id))
		}
	})
}

func (g *Gossip) requireBlock(state *heightState, id chain.BlockID) {
	block := state.getOrCreateBlock(id)
	block.isRequested = true
	if !block.isComplete && !block.isInvalid && block.fetchAt == 0 {
		block.fetchAt = g.now()
		g.scheduleFetch()
	}
}

func (g *Gossip) scheduleFetch() {
	var earliest time.Duration
	for _, block := range g.current.blocks {
		if !block.isComplete && block.fetchAt > 0 && (earliest == 0 || block.fetchAt < earliest) {
			earliest = block.fetchAt
		}
	}
	if earliest == 0 {
		g.fetchTimer.Stop()
		return
	}
	g.fetchTimer.Reset(earliest - g.now())
}

func (g *Gossip) requestMissingBlocks() {
	state, now := g.current, g.now()
	for _, block := range state.blocks {
		if block.isComplete || block.fetchAt == 0 || block.fetchAt > now {
			continue
		}
		proposal, isProposed := state.FindProposal(block.id)
		isProposed = isProposed && proposal.Round >= state.GetRound()
		if block.isInvalid || !isProposed && !block.isRequested {
			block.fetchAt = 0
			continue
		}
		block.attemptCount++
		block.fetchAt = now + g.getRepairDelay()
		recipients := selectRandom(g.host.Relays(), 1)
		if block.attemptCount > 1 {
			recipients = g.router.selectRandomPeers(min(block.attemptCount, maxFetchFanout))
		}
		if isProposed && block.attemptCount%2 == 0 {
			recipients = mergeRecipients(recipients[min(1, len(recipients)):], g.host.GetValidatorPeers(state.GetProposer(proposal.Round).Address))
		}
		recipients = mergeRecipients(recipients, selectRandom(block.holders, 1))
		request := &gossippb.BlockRequest{Height: state.Height, Id: block.id.ToProto()}
		if block.parts != nil {
			request.HeldShards = block.parts.held
		}
		g.sendEnvelope(KindOther, &gossippb.Envelope{BlockRequest: request}, recipients...)
	}
	g.scheduleFetch()
}

// expectBlock fetches a proposed block unless its shards arrive.
func (g *Gossip) expectBlock(state *heightState, id chain.BlockID) {
	if block := state.getOrCreateBlock(id); !block.isComplete && block.fetchAt == 0 {
		block.fetchAt = g.now() + g.getRepairDelay()
		g.scheduleFetch()
	}
}

// addBlockHolder fetches at once from the first peer that has completed a block of which this node has nothing.
func (g *Gossip) addBlockHolder(state *heightState, id chain.BlockID, peer p2p.ID) {
	block := state.getOrCreateBlock(id)
	block.holders = mergeRecipients(block.holders, []p2p.ID{peer})
	if block.parts == nil && len(block.holders) == 1 {
		block.fetchAt = g.now()
		g.scheduleFetch()
	}
}

func (g *Gossip) answerBlockRequest(peer *peerState, request *gossippb.BlockRequest) error {
	id, err := chain.BlockIDFromProto(request.Id)
	if err != nil || id.IsNil() {
		return err
	}
	load := blockLoad{peer.ID, request.Height, id, request.HeldShards}
	if !g.sendCachedShards(load) {
		select {
		case g.loads <- load:
		default:
		}
	}
	return nil
}

// sendCachedShards answers from memory, and reports whether the block is complete there.
func (g *Gossip) sendCachedShards(load blockLoad) bool {
	state := g.getHeight(load.height)
	if state == nil {
		return false
	}
	block := state.findBlock(load.id)
	if block != nil && block.parts != nil {
		g.sendMissingShards(load, block.parts)
	}
	return block != nil && block.isComplete
}

// sendMissingShards sends as many shards as the peer needs to reach half of them.
func (g *Gossip) sendMissingShards(load blockLoad, parts *Parts) {
	neededCount := parts.getDataCount() - bits.OnesCount32(load.heldShards)
	for index := uint32(0); index < parts.Count && neededCount > 0; index++ {
		if parts.has(index) && load.heldShards&(1<<index) == 0 {
			shard := &gossippb.Shard{Height: load.height, Id: load.id.ToProto(), Manifest: parts.manifest, Index: index, Data: parts.shards[index]}
			g.sendShard(KindForwardedBlock, shard, load.peer)
			neededCount--
		}
	}
}

// serveStoredBlocks answers the requests that need the block store, outside the mutex.
func (g *Gossip) serveStoredBlocks(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case load := <-g.loads:
			var parts *Parts
			if encoded := g.Handler.LoadBlock(load.height, load.id); encoded != nil {
				parts = SplitBlock(encoded)
			}
			g.runLocked(func() { g.finishLoad(load, parts) })
		}
	}
}

func (g *Gossip) finishLoad(load blockLoad, parts *Parts) {
	state := g.getHeight(load.height)
	if parts == nil || parts.Hash != load.id.PartsHash {
		// Most nodes are connected to relays only, so a relay searches on their behalf.
		if state == g.current && state.HasQuorumFor(load.id) {
			g.requireBlock(state, load.id)
		}
		return
	}
	g.sendMissingShards(load, parts)
	if state == nil {
		return
	}
	if block := state.getOrCreateBlock(load.id); !block.isComplete {
		block.parts, block.isComplete = parts, true
		g.deliverBlock(state, block)
	}
}
