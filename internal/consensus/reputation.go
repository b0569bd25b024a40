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
)

// reputation counts, per validator, the turns in a row that ended in a timeout and a polka for nil. Such a validator
// votes, so it never counts as absent. It is no consensus rule: nodes that disagree about it lose a round at most.
type reputation map[chain.Address]int

func (r reputation) recordFailure(proposer chain.Address) { r[proposer]++ }

func (r reputation) recordSuccess(proposer chain.Address) { delete(r, proposer) }

func (r reputation) removeFormerValidators(validators *chain.ValidatorSet) {
	maps.DeleteFunc(r, func(address chain.Address, _ int) bool {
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

// isProposerDistrusted takes the index of the current round's proposer.
func (m *Machine) isProposerDistrusted(proposer int) bool {
	hasFailed := m.reputation[m.height.validators.At(proposer).Address] >= maxFailedTurns
	isUnusable := m.height.presence.congested.Has(proposer) || m.height.presence.withholders.Has(proposer)
	return m.round.number < maxDistrustRounds && (isUnusable || hasFailed && !isProbationHeight(m.height.number))
}
