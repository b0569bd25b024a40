package consensus

import (
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// maxRefusedRounds is the number of refused proposals after which a proposer suspects that the quorum needs a
// validator whose clock is slow. Block time then lags until that ends, and the next block corrects it.
const maxRefusedRounds = 2

// standbyFirstHeightCount is how many heights a node that has caught up needs to receive and verify the pending
// transactions. Its blocks would be nearly empty until then.
const standbyFirstHeightCount = 5

// proposerState is the progress of the node's own proposal in one round.
type proposerState struct {
	// hasStarted means that the node has asked for a new block or for a signature.
	hasStarted bool
	// unpublished is a proposal of one of the node's keys that waits for its block.
	unpublished *chain.SignedMessage
}

// propose is lines 14-19, once the block is due. key is the round's proposer.
func (m *Machine) propose(key *ownKey) {
	height, round := &m.height, &m.round
	if round.proposer.hasStarted || round.proposal != nil || !round.votes.canReachPolka() {
		return
	}
	readyAt := max(m.getDueTime(), m.getLatePrecommitDeadline(true)) + m.getProposalHedge(key)
	if !m.hasReached(readyAt) {
		return
	}
	// A block with a polka can be lost everywhere if nobody has precommitted it, so the wait for it is bounded.
	block := height.blocks.findProposable(round.number)
	isMissingValidBlock := height.validPolka != nil && (block == nil || block.id != height.validPolka.Block)
	if isMissingValidBlock && !m.hasReached(min(readyAt, height.validPolkaAt)+m.getProposeTimeout()/2) {
		return
	}
	round.proposer.hasStarted = true
	if block != nil {
		m.requestProposal(key, block)
	} else {
		useEarliestTime := height.refusedRoundCount >= maxRefusedRounds
		m.emit(BuildBlock{
			Height: height.number, Round: round.number, Proposer: key.address, UseEarliestTime: useEarliestTime,
			TimedOutRoundCount:     max(height.timedOutRoundCount, height.failedProposalCount+1-freeProposalCount),
			ResumptionHalvingCount: m.resumption.countHalvings(height.number),
		})
	}
}

// observeCatchUp runs at the start of a height whose predecessor this node has not decided. If the commit has a
// precommit that the node has not requested, the key has another node.
func (m *Machine) observeCatchUp(key *ownKey) {
	commit := m.previous.commit
	if key.previousIndex != noValidator && commit.Signers.Has(key.previousIndex) &&
		key.highestRequest.Height < commit.Height {
		key.standbyFirstHeight = commit.Height + standbyFirstHeightCount
	}
}

// getProposalHedge is getHedge, except for a primary that has just caught up. It waits longer than its standby, but not
// as long as the voters' shortest timeout, since the standby may have stopped.
func (m *Machine) getProposalHedge(key *ownKey) time.Duration {
	if m.config.Role == RolePrimary && m.height.number <= key.standbyFirstHeight {
		return m.config.Timeouts.Hedge*3/2 + m.overloadDelay/2
	}
	return m.getHedge(key)
}

// isTimelyProposalRefused reports whether a block that this node's clock accepts got nil prevotes and no polka.
func (m *Machine) isTimelyProposalRefused() bool {
	if m.round.proposal == nil {
		return false
	}
	block := m.height.blocks.get(m.round.proposal.Block)
	return block.isValid && block.isTimely && block.polka == nil && m.round.votes.prevotes.nilPower > 0
}

func (m *Machine) proposeBuiltBlock(event BlockBuilt) {
	m.markBlockValidated(BlockValidated{Height: event.Height, Block: event.Block, Valid: true, Timely: true})
	round := &m.round
	if event.Height == m.height.number {
		m.observeArrival(event.Round, event.Duration)
	}
	if event.Height != m.height.number || event.Round != round.number || m.height.decision != nil ||
		round.proposal != nil {
		return
	}
	if key := m.findProposerKey(); key != nil && key.record != nil && key.round.step == chain.StepProposal {
		m.requestProposal(key, m.height.blocks.get(event.Block))
	}
}

// addOwnProposal takes a proposal from the signer. It may be that of the key's other node, or of an
// earlier run, whose block this node has to fetch.
func (m *Machine) addOwnProposal(proposal chain.SignedMessage) {
	m.addProposal(proposal)
	if proposal.Height == m.height.number && proposal.Round == m.round.number {
		m.round.proposer = proposerState{hasStarted: true, unpublished: &proposal}
		m.fetchBlock(proposal.Block)
	}
}

// publishOwnProposal spreads the key's proposal as soon as the node can spread its block too.
func (m *Machine) publishOwnProposal() {
	proposer := &m.round.proposer
	if proposer.unpublished == nil {
		return
	}
	if block := m.height.blocks.get(proposer.unpublished.Block); block.isValid {
		if block.polka != nil {
			m.emit(PublishVotes{Group: block.polka})
		}
		m.emit(PublishProposal{Proposal: *proposer.unpublished})
		proposer.unpublished = nil
	}
}
