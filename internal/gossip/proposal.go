package gossip

import (
	"fmt"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chainpb"
	"github.com/haltsafe/haltsafe/internal/gossip/gossippb"
)

// maxProposalsPerRound admits both sides of an equivocation. Any further block is fetched by its ID
// if it gathers a polka.
const maxProposalsPerRound = 2

type proposalState struct {
	chain.SignedMessage
	// forwarded has, per lane count and lane, bit i set once shard i has been forwarded.
	forwarded [maxLaneCount][maxLaneCount]uint32
}

// PublishProposal spreads this node's proposal and its block. parts is nil if it lacks the block.
// Neither is delivered to the Handler.
func (g *Gossip) PublishProposal(proposal chain.SignedMessage, parts *Parts) {
	g.runLocked(func() {
		state := g.getHeight(proposal.Height)
		if state == nil {
			return
		}
		round := state.getOrCreateRound(proposal.Round)
		if round.findProposal(proposal.Message) == nil && len(round.proposals) < maxProposalsPerRound {
			round.proposals = append(round.proposals, &proposalState{SignedMessage: proposal})
		}
		envelope := &gossippb.Envelope{}
		if lockRound := state.rounds[proposal.POLRound]; lockRound != nil && lockRound.findPolka() != nil {
			polka := lockRound.findPolka()
			appendVotes(envelope, state.validators.TrimToQuorum(polka.selectVerified(polka.verified)))
		}
		if parts == nil {
			envelope.Proposals = []*chainpb.SignedMessage{proposal.ToProto()}
		}
		if envelope.SizeVT() > 0 {
			g.sendEnvelope(envelope, g.host.Relays()...)
		}
		if parts != nil {
			block := state.getOrCreateBlock(proposal.Block)
			block.parts, block.isComplete = parts, true
			g.distributeShards(proposal, parts)
		}
	})
}

func (s *roundState) findProposal(message chain.Message) *proposalState {
	for _, proposal := range s.proposals {
		if proposal.Message == message {
			return proposal
		}
	}
	return nil
}

// acceptProposal verifies and stores a proposal. It returns nil if the proposal is not tracked.
func (g *Gossip) acceptProposal(wire *chainpb.SignedMessage) (*heightState, *proposalState, error) {
	proposal, err := chain.SignedMessageFromProto(wire)
	if err != nil {
		return nil, nil, err
	}
	if proposal.Step != chain.StepProposal {
		return nil, nil, fmt.Errorf("message %v is not a proposal", proposal.Position)
	}
	state := g.getHeight(proposal.Height)
	if state == nil || !state.admitsRound(proposal.Round) {
		return nil, nil, nil
	}
	round := state.getOrCreateRound(proposal.Round)
	if known := round.findProposal(proposal.Message); known != nil || len(round.proposals) >= maxProposalsPerRound {
		return state, known, nil
	}
	proposerIndex := state.validators.ProposerAt(proposal.Round)
	if !proposal.Verify(g.ChainID, state.validators.At(proposerIndex).PublicKey) {
		return nil, nil, newSignatureError(state, proposal.Message, proposerIndex)
	}
	stored := &proposalState{SignedMessage: proposal}
	round.proposals = append(round.proposals, stored)
	g.deliverProposal(state, proposal)
	if block := state.getOrCreateBlock(proposal.Block); !block.isComplete && block.fetchAt == 0 {
		block.fetchAt = g.now() + g.getRepairDelay()
		g.scheduleFetch()
	}
	return state, stored, nil
}

func (g *Gossip) deliverProposal(state *heightState, proposal chain.SignedMessage) {
	if state == g.current {
		g.events.push(func() { g.Handler.OnProposal(proposal) })
	}
}
