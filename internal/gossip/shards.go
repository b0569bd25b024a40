package gossip

import (
	"fmt"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/gossip/gossippb"
	"github.com/haltsafe/haltsafe/internal/p2p"
)

const (
	// maxBlocksPerHeight bounds the blocks in memory. The store keeps those that a lock refers to.
	maxBlocksPerHeight = 8
	// minShardCopies keeps a block with few shards from depending on few relays.
	minShardCopies = 6
	// With more relays than shards, several relays share one shard and each serves one lane of the
	// nodes. That pays only for shards of at least minLaneShardBytes.
	maxLaneCount      = 4
	minLaneShardBytes = 8 << 10
)

// blockAssembly is a block that a proposal or consensus has named.
type blockAssembly struct {
	id chain.BlockID
	// parts is nil until the first shard arrives.
	parts *Parts
	// isComplete is set when parts holds the block. isInvalid is set when it never will.
	isComplete, isInvalid bool
	// isRequested is set when consensus needs the block, whatever the round.
	isRequested bool
	// fetchAt is when to ask peers for the missing shards, or zero.
	fetchAt      time.Duration
	attemptCount int
	// holders have said that they hold the block.
	holders []p2p.ID
	// forwarded has, per round, lane count and lane, bit i set once shard i has been forwarded.
	forwarded map[[3]uint32]uint32
}

func (s *heightState) findBlock(id chain.BlockID) *blockAssembly {
	for _, block := range s.blocks {
		if block.id == id {
			return block
		}
	}
	return nil
}

// getBlockBytes returns zero if the size is unknown. s may be nil.
func (s *heightState) getBlockBytes(id chain.BlockID) int {
	if s == nil || s.findBlock(id) == nil || s.findBlock(id).parts == nil {
		return 0
	}
	return s.findBlock(id).parts.manifest.getBlockBytes()
}

func (s *heightState) getOrCreateBlock(id chain.BlockID) *blockAssembly {
	if block := s.findBlock(id); block != nil {
		return block
	}
	if len(s.blocks) >= maxBlocksPerHeight {
		oldest := max(0, slices.IndexFunc(s.blocks, func(block *blockAssembly) bool { return block.isComplete || !block.isRequested }))
		s.blocks = slices.Delete(s.blocks, oldest, oldest+1)
	}
	block := &blockAssembly{id: id, forwarded: map[[3]uint32]uint32{}}
	s.blocks = append(s.blocks, block)
	return block
}

func newShard(proposal chain.SignedMessage, parts *Parts, index uint32) *gossippb.Shard {
	return &gossippb.Shard{Proposal: proposal.ToProto(), Manifest: parts.manifest, Index: index, Data: parts.shards[index]}
}

func (g *Gossip) sendShard(kind MessageKind, shard *gossippb.Shard, recipients ...p2p.ID) {
	if kind == KindForwardedBlock && g.Hooks.EditChunk != nil {
		shard.Data = g.Hooks.EditChunk(slices.Clone(shard.Data))
	}
	g.sendMessage(kind, shardChannel, shard, recipients...)
}

// distributeShards is the first hop: each shard goes to one relay per lane.
func (g *Gossip) distributeShards(proposal chain.SignedMessage, parts *Parts) {
	relays := g.host.Relays()
	if g.host.IsGuarded() || len(relays) == 0 {
		for _, sentry := range relays {
			g.SendProposalTo(sentry, proposal, parts)
		}
		return
	}
	copyCount, laneCount := max(int(parts.Count), min(minShardCopies, len(relays))), 1
	if len(parts.shards[0]) >= minLaneShardBytes {
		laneCount = min(maxLaneCount, max(1, len(relays)/copyCount))
	}
	offset := int(uint64(proposal.Height) * minShardCopies % uint64(len(relays)))
	for assignment := range copyCount * laneCount {
		index := assignment / laneCount % int(parts.Count)
		shard := newShard(proposal, parts, uint32(index))
		shard.Lane = uint32(assignment % laneCount)
		shard.LaneCount = uint32(laneCount)
		if relay := relays[(offset+assignment)%len(relays)]; relay != g.host.ID() {
			g.sendShard(KindOwnBlock, shard, relay)
		} else {
			g.forwardShard(shard, parts.Count, relay)
		}
	}
}

// forwardShard is the second hop: to the peers in the shard's lane, except its source.
func (g *Gossip) forwardShard(shard *gossippb.Shard, shardCount uint32, source p2p.ID) {
	recipients := orderRecipients(g.host.Peers(), len(g.host.Relays()), shard, shardCount)
	shard.Lane, shard.LaneCount = 0, 0
	g.sendShard(KindForwardedBlock, shard, excludeID(recipients, source)...)
}

// orderRecipients returns the peers that get shard, in the order of sending. The first relayCount
// peers, which the votes depend on, come first. The others take turns that are shifted by the
// shard's index, so each of them has half of the shards when the relays are halfway through. Where
// there are lanes, the relays' uplinks are the bottleneck, and the last quarter of the turns is left out.
func orderRecipients(peers []p2p.Peer, relayCount int, shard *gossippb.Shard, shardCount uint32) []p2p.ID {
	turns := make([][]p2p.ID, shardCount)
	for rank := range peers {
		id := peers[rank].ID
		if hashID(id)%uint64(shard.LaneCount) != uint64(shard.Lane) {
			continue
		}
		turn := (mixBits(hashID(id)) + uint64(shard.Index)) % uint64(shardCount)
		if rank < relayCount {
			turn = 0
		}
		turns[turn] = append(turns[turn], id)
	}
	if shard.LaneCount > 1 && shardCount == maxShardCount {
		turns = turns[:shardCount*3/4]
	}
	return slices.Concat(turns...)
}

func (g *Gossip) handleShard(peer *peerState, payload []byte) error {
	var shard gossippb.Shard
	if err := shard.UnmarshalVTUnsafe(payload); err != nil {
		return err
	}
	if shard.Index >= maxShardCount || shard.LaneCount > maxLaneCount || shard.Lane >= max(1, shard.LaneCount) {
		return fmt.Errorf("shard %d in lane %d of %d is out of range", shard.Index, shard.Lane, shard.LaneCount)
	}
	if shard.Proposal == nil {
		id, err := chain.BlockIDFromProto(shard.Id)
		g.runLocked(func() {
			if state := g.getHeight(shard.Height); err == nil && state != nil {
				err = g.acceptShard(peer, state, nil, state.findBlock(id), &shard)
			}
		})
		return err
	}
	state, proposal, err := g.receiveProposal(shard.Proposal)
	if state != nil {
		g.runLocked(func() { err = g.acceptShard(peer, state, &proposal, state.getOrCreateBlock(proposal.Block), &shard) })
	}
	return err
}

func (g *Gossip) acceptShard(
	peer *peerState, state *heightState, proposal *chain.SignedMessage, block *blockAssembly, shard *gossippb.Shard,
) (err error) {
	if block == nil || block.isInvalid {
		return nil
	}
	if block.parts == nil {
		if block.parts, err = newEmptyParts(block.id, shard.Manifest, g.params.MaxBlockBytes); err != nil {
			return err
		}
	}
	isMissing := !block.isComplete && !block.parts.has(shard.Index)
	lane := [3]uint32{0, shard.LaneCount, shard.Lane}
	if proposal != nil {
		lane[0] = uint32(proposal.Round)
	}
	mustForward := proposal != nil && shard.LaneCount > 0 && block.forwarded[lane]&(1<<shard.Index) == 0
	if !isMissing && !mustForward {
		return nil
	}
	if err := block.parts.checkShard(shard.Index, shard.Data); err != nil {
		return err
	}
	if mustForward {
		block.forwarded[lane] |= 1 << shard.Index
		// Only verified fields are passed on, or the next node would blame this one for the rest.
		g.forwardShard(&gossippb.Shard{
			Proposal: proposal.ToProto(), Manifest: block.parts.manifest, Index: shard.Index, Data: shard.Data, Lane: shard.Lane, LaneCount: shard.LaneCount,
		}, block.parts.Count, peer.ID)
	}
	if isMissing {
		g.storeShard(state, block, shard)
		if latest, found := state.FindProposal(block.id); found && block.isComplete {
			g.floodProposal(state, latest, true)
			if peer.IsGuarded {
				g.publishProposal(state, latest, SplitBlock(block.parts.getEncoded()))
			}
			for guarded := range g.guardedPeers {
				if guarded != peer.ID {
					g.SendProposalTo(guarded, latest, block.parts)
				}
			}
		}
	}
	return nil
}

func (g *Gossip) storeShard(state *heightState, block *blockAssembly, shard *gossippb.Shard) {
	if !block.parts.addShard(shard.Index, shard.Data) {
		// While shards keep arriving, a request would only compete with them for bandwidth.
		block.fetchAt = g.now() + g.getRepairDelay()
		return
	}
	block.fetchAt = 0
	if err := block.parts.restore(); err != nil {
		g.Logger.Warn("discarding proposed block", "height", state.Height, "block", block.id, "reason", err)
		block.parts, block.isInvalid = nil, true
	} else {
		block.isComplete = true
	}
	g.deliverBlock(state, block)
	g.scheduleFetch()
}

func (g *Gossip) deliverBlock(state *heightState, block *blockAssembly) {
	if state == g.current && block.isInvalid && g.OnBadBlock != nil {
		g.events.push(func() { g.OnBadBlock(state.Height, block.id) })
	}
	if state == g.current && block.isComplete {
		encoded := block.parts.getEncoded()
		g.events.push(func() { g.Handler.OnBlock(state.Height, block.id, encoded) })
	}
}
