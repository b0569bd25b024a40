package consensus

import (
	"maps"

	"github.com/haltsafe/haltsafe/internal/chain"
)

const (
	// A proposer is distrusted once maxFailedTurns of its turns in a row have timed out.
	maxFailedTurns = 2
	// Distrust applies only in the first maxDistrustRounds, so it cannot keep a height from ending.
	maxDistrustRounds = 8
	// A proposal counts as withheld only in the first maxWithheldRounds, since a large one can be slower than a vote.
	maxWithheldRounds = 4
)

// reputation counts, per validator, the turns in a row that ended in a timeout and a polka for nil. Such a validator
// votes, so it never counts as absent. It is no consensus rule: nodes that disagree about it lose a round at most.
type reputation map[chain.Address]failedTurns

type failedTurns struct {
	count int
	// lastTurn is the result of getTurn at the last failure.
	lastTurn int64
}

func (r reputation) recordFailure(proposer chain.Address, turn int64) {
	r[proposer] = failedTurns{r[proposer].count + 1, turn}
}

func (r reputation) recordSuccess(proposer chain.Address) { delete(r, proposer) }

func (r reputation) removeFormerValidators(validators *chain.ValidatorSet) {
	maps.DeleteFunc(r, func(address chain.Address, _ failedTurns) bool {
		_, isMember := validators.IndexOf(address)
		return !isMember
	})
}

// isProbationHeight selects one height in four at which all nodes wait for a distrusted proposer. Fibonacci hashing
// keeps that from coinciding with the period of the proposers' rotation.
func isProbationHeight(height int64) bool { return uint64(height)*0x9e3779b97f4a7c15>>62 == 0 }

func (m *Machine) getProposerAddress(round int32) chain.Address {
	return m.height.validators.At(m.height.validators.ProposerAt(round)).Address
}

// getTurn numbers the proposers' rotation. The proposer of round r has round r-1 of the next height too, so k faulty
// ones in a row would cause k(k+1)/2 timeouts.
func (m *Machine) getTurn() int64 { return m.height.number + int64(m.round.number) }

// isProposerDistrusted takes the index of the current round's proposer.
func (m *Machine) isProposerDistrusted(proposer int) bool {
	failed := m.reputation[m.height.validators.At(proposer).Address]
	hasFailed := failed.lastTurn == m.getTurn() || failed.count >= maxFailedTurns && !isProbationHeight(m.height.number)
	return m.round.number < maxDistrustRounds && hasFailed
}

// isProposalWithheld reports whether the proposer has prevoted for a block, and a quorum for nil, while this node has
// no proposal. Neither the proposer nor the network is then slow, so longer timeouts and smaller blocks would not help.
func (m *Machine) isProposalWithheld() bool {
	round, leader := &m.round, m.round.votes.prevotes.leader
	return round.proposal == nil && round.number < maxWithheldRounds && m.usesShortTimeouts() &&
		round.votes.hasNilPolka() && leader != nil && leader.members.Has(m.height.validators.ProposerAt(round.number))
}
