package consensus

import "github.com/haltsafe/haltsafe/internal/chain"

// proposerState is the progress of the node's own proposal in one round.
type proposerState struct {
	// hasStarted means that the node has asked for a new block or for a signature.
	hasStarted bool
	// unpublished is a proposal of the node's key that waits for its block.
	unpublished *chain.SignedMessage
}

func (machine *Machine) isProposer() bool {
	height := &machine.height
	return height.ownIndex != noValidator && height.validators.ProposerAt(machine.round.number) == height.ownIndex
}

// propose is lines 14-19, once the block is due.
func (machine *Machine) propose() {
	height, round := &machine.height, &machine.round
	if round.proposer.hasStarted || round.proposal != nil || !machine.isProposer() || !round.votes.canReachPolka() {
		return
	}
	readyAt := max(round.startedAt, height.schedule.dueAt, machine.getLatePrecommitDeadline()) + machine.getHedge()
	if !machine.hasReached(readyAt) {
		return
	}
	// A block with a polka can be lost everywhere if nobody has precommitted it, so the wait for it is bounded.
	block := height.blocks.findProposable(round.number)
	isMissingValidBlock := height.validPolka != nil && (block == nil || block.id != height.validPolka.Block)
	if isMissingValidBlock && !machine.hasReached(readyAt+machine.scaleTimeout(machine.config.Timeouts.Propose)/2) {
		return
	}
	round.proposer.hasStarted = true
	if block != nil {
		machine.requestProposal(block)
	} else {
		machine.emit(BuildBlock{Height: height.number, Round: round.number})
	}
}

func (machine *Machine) proposeBuiltBlock(event BlockBuilt) {
	machine.markBlockValidated(BlockValidated{Height: event.Height, Block: event.Block, Valid: true, Timely: true})
	round := &machine.round
	if event.Height == machine.height.number && event.Round == round.number && machine.height.decision == nil &&
		round.step == chain.StepProposal && round.proposal == nil {
		machine.requestProposal(machine.height.blocks.get(event.Block))
	}
}

// addOwnProposal takes a proposal from the signer. It may be that of the key's other node, or of an
// earlier run, whose block this node has to fetch.
func (machine *Machine) addOwnProposal(proposal chain.SignedMessage) {
	machine.addProposal(proposal)
	if proposal.Height == machine.height.number && proposal.Round == machine.round.number {
		machine.round.proposer = proposerState{hasStarted: true, unpublished: &proposal}
		machine.fetchBlock(proposal.Block)
	}
}

// publishOwnProposal spreads the key's proposal as soon as the node can spread its block too.
func (machine *Machine) publishOwnProposal() {
	proposer := &machine.round.proposer
	if proposer.unpublished == nil {
		return
	}
	if block := machine.height.blocks.get(proposer.unpublished.Block); block.isValid {
		if block.polka != nil {
			machine.emit(PublishVotes{Group: block.polka})
		}
		machine.emit(PublishProposal{Proposal: *proposer.unpublished})
		proposer.unpublished = nil
	}
}
