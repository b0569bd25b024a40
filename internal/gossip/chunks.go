package gossip

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/gossip/blockfetch"
	"github.com/haltsafe/haltsafe/internal/gossip/gossippb"
	"github.com/haltsafe/haltsafe/internal/p2p"
)

const (
	maxChunkMessageBytes = blockfetch.MaxChunkBytes + 4<<10
	minProgressInterval  = 100 * time.Millisecond
)

func (g *Gossip) getHeaderSignBytes(proposal chain.Message, header blockfetch.Header) []byte {
	signBytes := binary.BigEndian.AppendUint32(chain.NewSigningDomain("chunks/1", g.ChainID), uint32(header.BlockBytes))
	return slices.Concat(signBytes, header.Root[:], proposal.SignBytes(g.ChainID))
}

// signHeader returns a chunk's origin: this node's ID, its signature and its endorsement.
func (g *Gossip) signHeader(proposal chain.Message, header blockfetch.Header) []byte {
	id, signature := g.host.ID(), g.host.Sign(g.getHeaderSignBytes(proposal, header))
	return slices.Concat(id[:], signature[:], g.host.GetEndorsement())
}

func (g *Gossip) verifyOrigin(
	state *heightState, proposal chain.Message, header blockfetch.Header, origin []byte,
) error {
	const signatureEnd = len(p2p.ID{}) + len(chain.Signature{})
	if len(origin) > signatureEnd {
		validator, err := g.host.VerifyEndorsement(p2p.ID(origin), origin[signatureEnd:])
		signature := chain.Signature(origin[len(p2p.ID{}):])
		if err == nil && validator == state.GetProposer(proposal.Round).Address &&
			chain.PublicKey(origin).Verify(g.getHeaderSignBytes(proposal, header), signature) {
			return nil
		}
	}
	return fmt.Errorf("chunks of %v are not signed by a node of its proposer", proposal)
}

// chunkTarget is what a chunk belongs to.
type chunkTarget struct {
	state    *heightState
	block    *blockfetch.Block
	assembly *blockfetch.Assembly
}

// newMessage requires the mutex. It holds only verified fields, or the next node would blame this one for the rest.
func (t chunkTarget) newMessage(chunk blockfetch.Chunk, hop gossippb.Hop) *gossippb.Chunk {
	message := newChunkMessage(t.assembly.Header, chunk, hop)
	message.Origin = t.assembly.Origin
	if message.Origin != nil && !blockfetch.IsBodyID(t.block.ID) {
		message.Proposal = t.assembly.Proposal.ToProto()
	} else {
		message.Height = t.state.Height
		message.Id = t.block.ID.ToProto()
	}
	return message
}

func newChunkMessage(header blockfetch.Header, chunk blockfetch.Chunk, hop gossippb.Hop) *gossippb.Chunk {
	return &gossippb.Chunk{
		BlockBytes: uint32(header.BlockBytes), Root: header.Root[:], Hop: hop,
		Index: uint32(chunk.Index), Proof: chunk.Proof, Data: chunk.Data,
	}
}

// encodeChunk returns nil if a hook drops the message.
func (g *Gossip) encodeChunk(kind MessageKind, message *gossippb.Chunk) []byte {
	if kind == KindForwardedBlock && g.Hooks.EditChunk != nil {
		message.Data = g.Hooks.EditChunk(slices.Clone(message.Data))
	}
	return g.encodeMessage(kind, message)
}

func (g *Gossip) sendChunk(kind MessageKind, message *gossippb.Chunk, recipients ...p2p.ID) {
	g.sendEncoded(chunkChannel, g.encodeChunk(kind, message), recipients)
}

// sendToSubscribers passes a chunk to every peer that has asked for it.
func (g *Gossip) sendToSubscribers(kind MessageKind, target chunkTarget, chunk blockfetch.Chunk, isRoot bool) {
	height, hop := target.state.Height, gossippb.Hop_HOP_FORWARDED
	var recipients []p2p.ID
	if isRoot {
		hop = gossippb.Hop_HOP_FROM_ROOT
		recipients = g.grid.listSubscribers(g.now(), g.state.Load(), getColumn(height, chunk.Index))
		recipients = g.grid.excludeLagging(recipients, height)
	}
	target.assembly.Forwarded.Set(chunk.Index)
	if recipients = slices.AppendSeq(recipients, maps.Keys(g.guardedPeers)); len(recipients) > 0 {
		origin := p2p.ID(target.assembly.Origin)
		g.sendChunk(kind, target.newMessage(chunk, hop), excludeID(recipients, origin)...)
	}
	if g.grid.isForChildren(height, chunk.Index) {
		if payload := g.encodeChunk(kind, target.newMessage(chunk, gossippb.Hop_HOP_FORWARDED)); payload != nil {
			g.queueForChildren(payload, target, chunk.Index)
		}
	}
}

// distributeChunks is the first hop: each chunk goes to one root.
func (g *Gossip) distributeChunks(target chunkTarget, chunks []blockfetch.Chunk) {
	if roots := g.selectRoots(target.state, len(chunks)); len(roots) > 0 {
		for index, chunk := range chunks {
			g.sendChunk(KindOwnBlock, target.newMessage(chunk, gossippb.Hop_HOP_TO_ROOT), roots[index])
		}
	}
	// With no other relay, the subscribers depend on this one.
	isOnlyRelay := slices.Equal(g.host.Relays(), []p2p.ID{g.host.ID()})
	for _, chunk := range chunks {
		g.sendToSubscribers(KindOwnBlock, target, chunk, isOnlyRelay)
	}
}

// handleChunk runs outside the mutex, and holds it only between the hashing steps.
func (g *Gossip) handleChunk(peer *peerState, payload []byte) error {
	var message gossippb.Chunk
	if err := message.UnmarshalVTUnsafe(payload); err != nil {
		return err
	}
	// A surplus chunk counts for its sender unverified, so invented ones would make the other relays look silent.
	chunkCount := blockfetch.Header{BlockBytes: int(message.BlockBytes)}.CountChunks()
	if limit := g.state.Load().Params.MaxBlockBytes; int64(message.BlockBytes) > chain.MaxBlockBytesLimit ||
		int(message.Index) >= chunkCount {
		return fmt.Errorf("chunk %d of a block with %d bytes is out of range", message.Index, message.BlockBytes)
	} else if int64(message.BlockBytes) > limit {
		return nil // The peer may have applied a block that raises the limit.
	}
	target, err := g.locateChunk(peer, &message)
	if target.assembly == nil {
		return err
	}
	chunk := blockfetch.Chunk{Index: int(message.Index), Data: message.Data, Proof: message.Proof}
	var isUseful, isDecodable bool
	g.runLocked(func() {
		g.grid.observeChunk(peer, target.state.Height, message.Hop, !target.assembly.Seen.Has(chunk.Index))
		if message.Hop == gossippb.Hop_HOP_FROM_ROOT && g.peers[peer.ID] == peer {
			g.detector.observeMessage(peer.ID, g.current.Height-target.state.Height, g.now())
		}
		g.congestion.recordChunk(g.now(), len(payload))
		target.assembly.Seen.Set(chunk.Index)
		isUseful = target.block.NeedsChunk(target.assembly, chunk.Index) || message.Hop == gossippb.Hop_HOP_TO_ROOT ||
			len(g.guardedPeers) > 0 || g.grid.isForChildren(target.state.Height, chunk.Index)
	})
	if !isUseful {
		return nil
	}
	if err := target.assembly.VerifyChunk(chunk); err != nil {
		return err
	}
	g.runLocked(func() {
		g.forwardChunk(peer, target, chunk, message.Hop)
		if target.block.NeedsChunk(target.assembly, chunk.Index) {
			g.reportProgress(target)
		}
		needsTimer := g.current.GetNextRequestTime() == 0
		isDecodable = target.block.AddChunk(target.assembly, chunk, g.now(), g.getFetchDelay())
		if needsTimer {
			g.scheduleFetch()
		}
	})
	if isDecodable {
		g.decodeBlock(target)
	}
	return nil
}

// reportProgress ignores a header that no proposer has signed, since any peer can invent its chunks.
func (g *Gossip) reportProgress(target chunkTarget) {
	state, round := target.state, target.assembly.Proposal.Round
	if state == g.current && target.assembly.Origin != nil && g.now() >= state.nextProgressAt && g.OnBlockProgress != nil {
		state.nextProgressAt = g.now() + minProgressInterval
		g.events.push(func() { g.OnBlockProgress(state.Height, round) })
	}
}

// locateChunk verifies what a chunk says about its block. The result has no assembly if this node has no use for it.
func (g *Gossip) locateChunk(peer *peerState, message *gossippb.Chunk) (target chunkTarget, err error) {
	header := blockfetch.Header{BlockBytes: int(message.BlockBytes)}
	if err := chain.CopyExact("chunk root", header.Root[:], message.Root); err != nil {
		return target, err
	}
	var proposal chain.SignedMessage
	if message.Proposal != nil {
		target.state, proposal, err = g.receiveProposal(message.Proposal)
	} else {
		proposal.Block, err = chain.BlockIDFromProto(message.Id)
		proposal = newBodyAnnouncement(message.Height, proposal.Block)
	}
	isBody := blockfetch.IsBodyID(proposal.Block)
	if err == nil && isBody && (message.Proposal != nil || proposal.Block != header.GetBodyID()) {
		err = fmt.Errorf("chunk with root %v is no part of the body %v", header.Root, proposal.Block)
	}
	if err != nil {
		return chunkTarget{}, err
	}
	hasProposal, needsVerification := target.state != nil, false
	g.runLocked(func() {
		if target.state = g.getHeight(proposal.Height); target.state == nil {
			return
		}
		target.block = target.state.FindBlock(proposal.Block)
		if hasProposal || isBody && message.Origin != nil && target.state.admitsBody(proposal.Block) {
			target.assembly = target.block.FindAssembly(header)
			needsVerification = !target.assembly.IsSignedFor(proposal.Round)
		} else if target.block != nil {
			target.assembly = target.block.AddUnsignedHeader(header, peer.ID)
		}
	})
	if needsVerification {
		if err := g.verifyOrigin(target.state, proposal.Message, header, message.Origin); err != nil {
			return chunkTarget{}, err
		}
		g.runLocked(func() {
			target.block = target.state.trackSignedBlock(proposal.Block)
			target.assembly = target.block.AddSignedHeader(header, proposal, message.Origin)
			g.announceBody(target.state)
		})
	}
	return target, nil
}

// forwardChunk passes on a verified chunk of a proposal, once as a root and once as a subscriber.
func (g *Gossip) forwardChunk(peer *peerState, target chunkTarget, chunk blockfetch.Chunk, hop gossippb.Hop) {
	assembly := target.assembly
	if assembly.Origin == nil {
		return
	}
	proposer := target.state.GetProposer(assembly.Proposal.Round).Address
	isRoot := hop == gossippb.Hop_HOP_TO_ROOT && !assembly.Rooted.Has(chunk.Index) &&
		slices.Contains(g.host.GetValidatorPeers(proposer), peer.ID)
	if roots := g.selectSentryRoots(peer, target, isRoot); roots != nil {
		assembly.Rooted.Set(chunk.Index)
		g.sendChunk(KindForwardedBlock, target.newMessage(chunk, hop), roots[chunk.Index])
		isRoot = false
	}
	// A proposer must not make one relay upload its whole block to everyone.
	isRoot = isRoot && assembly.Rooted.Count() <= maxRootShare*assembly.CountChunks()/max(1, len(g.host.Relays()))+1
	if isRoot {
		assembly.Rooted.Set(chunk.Index)
	}
	if isRoot || !assembly.Forwarded.Has(chunk.Index) {
		g.sendToSubscribers(KindForwardedBlock, target, chunk, isRoot)
	}
}

// selectSentryRoots returns the root of each chunk if this node is the sentry of its proposer, and otherwise nil.
func (g *Gossip) selectSentryRoots(peer *peerState, target chunkTarget, isFromProposer bool) []p2p.ID {
	assembly := target.assembly
	if !isFromProposer || !peer.IsGuarded {
		return nil
	}
	if assembly.Rooted.Count() == 0 || len(peer.roots) != assembly.CountChunks() {
		peer.roots = g.selectRoots(target.state, assembly.CountChunks())
	}
	return peer.roots
}

func (g *Gossip) decodeBlock(target chunkTarget) {
	decoded := target.assembly.Decode()
	if head := blockfetch.DecodeHead(decoded); head != nil && !blockfetch.IsBodyID(target.block.ID) {
		g.runLocked(func() {
			target.state.AddHead(target.block, target.assembly, head, g.now(), g.getFetchDelay())
			g.scheduleFetch()
		})
	} else {
		g.finishBlock(target, decoded)
	}
	var joins []blockfetch.Join
	g.runLocked(func() { joins = target.state.TakeJoins() })
	for _, join := range joins {
		g.finishBlock(chunkTarget{target.state, join.Block, join.Assembly}, slices.Concat(join.Head, join.Body))
	}
}

// finishBlock does not check a body, since the ID of its block covers it.
func (g *Gossip) finishBlock(target chunkTarget, encoded []byte) {
	if !blockfetch.IsBodyID(target.block.ID) && !matchesParts(target.block.ID, encoded) {
		g.Logger.Warn("chunks are not the encoding of their block", "height", target.state.Height, "block", target.block.ID)
		encoded = nil
	}
	g.runLocked(func() {
		if !target.block.FinishAssembly(target.assembly, encoded, g.now()) {
			return
		}
		g.deliverBlock(target.state, target.block)
		g.scheduleFetch()
		if proposal, found := target.state.FindProposal(target.block.ID); found && encoded != nil {
			g.floodProposal(target.state, proposal, true)
		}
	})
}

func (g *Gossip) deliverBlock(state *heightState, block *blockfetch.Block) {
	switch encoded := block.Encoded; {
	case state != g.current || blockfetch.IsBodyID(block.ID):
	case encoded != nil:
		g.events.push(func() { g.Handler.OnBlock(state.Height, block.ID, encoded) })
	case block.HasInvalidProposal() && g.OnBadBlock != nil:
		g.events.push(func() { g.OnBadBlock(state.Height, block.ID) })
	}
}
