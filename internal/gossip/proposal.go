package gossip

import (
	"fmt"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chainpb"
	"github.com/haltsafe/haltsafe/internal/gossip/blockfetch"
	"github.com/haltsafe/haltsafe/internal/gossip/gossippb"
)

// proposalFanout random peers get a proposal that is flooded.
const proposalFanout = 3

// PublishProposal spreads this node's proposal and its block. parts is nil if it lacks the block.
// Neither is delivered to the Handler.
func (g *Gossip) PublishProposal(proposal chain.SignedMessage, parts *Parts) {
	g.runLocked(func() {
		if state := g.getHeight(proposal.Height); state != nil {
			state.AddProposal(proposal)
			g.publishProposal(state, proposal, parts)
		}
	})
}

func (g *Gossip) publishProposal(state *heightState, proposal chain.SignedMessage, parts *Parts) {
	envelope := &gossippb.Envelope{}
	if polka := state.GetPolka(proposal.POLRound); polka != nil {
		appendVotes(envelope, polka)
	}
	if parts == nil {
		envelope.Proposals = []*chainpb.SignedMessage{proposal.ToProto()}
	}
	if envelope.SizeVT() > 0 {
		g.sendEnvelope(KindOwnBlock, envelope, g.host.Relays()...)
	}
	if parts != nil {
		g.publishChunks(state, proposal, parts.encoded, parts.header, parts.chunks)
		g.floodProposal(state, proposal, true)
	}
}

func (g *Gossip) publishChunks(
	state *heightState, proposal chain.SignedMessage, encoded []byte, header blockfetch.Header, chunks []blockfetch.Chunk,
) {
	block := state.TrackBlock(proposal.Block)
	// The key's other node may have spread this very proposal already.
	if !block.AddLocalCopy(encoded, header, chunks).IsSignedFor(proposal.Round) {
		assembly := block.AddSignedHeader(header, proposal, g.signHeader(proposal.Message, header))
		g.distributeChunks(chunkTarget{state, block, assembly}, chunks)
	}
}

// receiveProposals runs outside the mutex.
func (g *Gossip) receiveProposals(peer *peerState, envelope *gossippb.Envelope) error {
	for _, wire := range envelope.Proposals {
		state, proposal, err := g.receiveProposal(wire)
		if err != nil {
			return err
		}
		if state != nil && envelope.HasBlocks {
			g.runLocked(func() {
				state.TrackBlock(proposal.Block).AddHolder(peer.ID, g.now())
				g.scheduleFetch()
			})
		}
	}
	return nil
}

// receiveProposal verifies and stores a proposal, and returns the stored copy. The state is nil if the proposal is
// not tracked. It runs outside the mutex.
func (g *Gossip) receiveProposal(wire *chainpb.SignedMessage) (state *heightState, _ chain.SignedMessage, _ error) {
	proposal, err := chain.SignedMessageFromProto(wire)
	if err != nil {
		return nil, proposal, err
	}
	if proposal.Step != chain.StepProposal {
		return nil, proposal, fmt.Errorf("message %v is not a proposal", proposal.Position)
	}
	var isNew, isStored bool
	g.runLocked(func() {
		state = g.getHeight(proposal.Height)
		isNew = state != nil && state.AdmitsProposal(proposal.Message)
	})
	if state == nil {
		return nil, proposal, nil
	}
	if isNew && !proposal.Verify(g.ChainID, state.GetProposer(proposal.Round).PublicKey) {
		proposer := state.GetProposer(proposal.Round).Address
		return nil, proposal, fmt.Errorf("signature of validator %v on %v is invalid", proposer, proposal.Message)
	}
	g.runLocked(func() {
		if isNew && state.AddProposal(proposal) {
			g.deliverProposal(state, proposal)
			g.statements.anticipateDemand() // The commit that may follow should not have to wait for statements.
			state.TrackBlock(proposal.Block).Expect(g.now() + g.getFetchDelay())
			g.scheduleFetch()
			g.floodProposal(state, proposal, false)
		}
		if stored, found := state.GetProposal(proposal.Message); found {
			proposal = stored
			isStored = true
		}
	})
	if !isStored {
		return nil, proposal, nil
	}
	return state, proposal, nil
}

// floodProposal passes on the proposal of an overdue height, so that it crosses any path before its round ends.
func (g *Gossip) floodProposal(state *heightState, proposal chain.SignedMessage, hasBlock bool) {
	if state == g.current && g.isOverdue() {
		envelope := &gossippb.Envelope{Proposals: []*chainpb.SignedMessage{proposal.ToProto()}, HasBlocks: hasBlock}
		g.sendEnvelope(KindForwardedBlock, envelope, g.router.listFloodRecipients(proposalFanout)...)
	}
}

func (g *Gossip) deliverProposal(state *heightState, proposal chain.SignedMessage) {
	if state == g.current {
		g.events.push(func() { g.Handler.OnProposal(proposal) })
	}
}
