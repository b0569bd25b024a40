package app

import (
	"cmp"
	"slices"

	abcitypes "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// validatorUpdateDelay is the number of blocks until an update is in force.
const validatorUpdateDelay = 2

// candidate is a validator with the power that its stake gives it.
type candidate struct {
	address Address
	record  validator
	power   int64
	// hasTrial means that the next key of a pending rotation gets trialPower of power.
	hasTrial bool
}

func sumPower(candidates []candidate) (totalPower int64) {
	for _, entry := range candidates {
		totalPower += entry.power
	}
	return totalPower
}

func (s *state) getMaxValidators() int {
	return min(int(s.Params.MaxValidators), s.Rules.GetMaxValidators())
}

// listCandidates returns the validators that have power or could have it, the strongest first.
func (s *state) listCandidates() []candidate {
	var candidates []candidate
	for address, record := range s.validators.Select(nil) {
		power := int64(record.Stake / s.Params.StakePerPower)
		if record.Jailed {
			power = 0
		}
		if power > 0 || record.Power > 0 {
			candidates = append(candidates, candidate{address: address, record: record, power: power})
		}
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.power, a.power) })
	return candidates
}

// rankCandidates gives power to the MaxValidators unjailed validators with the most stake. The result
// also lists those that lose theirs.
func (s *state) rankCandidates() []candidate {
	candidates := s.listCandidates()
	for rank := s.getMaxValidators(); rank < len(candidates); rank++ {
		candidates[rank].power = 0
	}
	return candidates
}

// planValidatorSet is rankCandidates within the rate limit on new keys, and with room for the keys on trial.
func (s *state) planValidatorSet(votes []abcitypes.VoteInfo) []candidate {
	candidates := s.listCandidates()
	totalPower := sumPower(candidates[:min(len(candidates), s.getMaxValidators())])
	var memberCount, keyCount int
	var exclusiveCount int64
	for _, entry := range candidates {
		if s.isTrialExclusive(entry.address) && s.isNextKeyOnTrial(entry.address) {
			exclusiveCount++
		}
	}
	for index := range candidates {
		entry := &candidates[index]
		isExclusive := s.isTrialExclusive(entry.address)
		hasNewKey := entry.record.Power == 0 || isExclusive && !s.isNextKeyOnTrial(entry.address)
		if entry.power == 0 || memberCount == s.getMaxValidators() || keyCount == chain.MaxActiveValidators ||
			hasNewKey && isExclusive && !s.keepsQuorum(votes, exclusiveCount+1) ||
			hasNewKey && !s.chargeEntry(entry, totalPower) {
			entry.power = 0
			continue
		}
		memberCount, keyCount = memberCount+1, keyCount+1
		if isExclusive {
			entry.hasTrial, entry.power = true, trialPower
			if hasNewKey {
				exclusiveCount++
			}
		} else if keyCount < chain.MaxActiveValidators && s.needsTrial(entry.address) {
			entry.hasTrial, keyCount = true, keyCount+1
		}
	}
	s.planTrials(candidates, votes)
	return candidates
}

// planValidatorSetV2 serves the rules before version 3, under which a rotation without a trial completes at once.
func (s *state) planValidatorSetV2() []candidate {
	candidates := s.rankCandidates()
	hasRoom := min(len(candidates), s.getMaxValidators())+s.rotations.Len() <= chain.MaxActiveValidators
	for index := range candidates {
		candidates[index].hasTrial = hasRoom && candidates[index].power > trialPower
	}
	return candidates
}

// updateValidatorSet gives each validator the power that it should have, and returns the changes. votes has the
// last commit, by validator.
func (s *state) updateValidatorSet(votes []abcitypes.VoteInfo) []abcitypes.ValidatorUpdate {
	if !s.isPowerStale && !s.IsSetProvisional {
		return nil
	}
	// The end of a freeze moves unbondings, which a pending slash finds by their sequence numbers.
	s.isPowerStale, s.IsSetProvisional = false, s.FrozenHeight > 0 && s.pendingSlashes.Len() > 0
	if s.IsSetProvisional {
		return nil
	}
	var candidates []candidate
	if s.Rules < chain.RulesV3 {
		candidates = s.planValidatorSetV2()
	} else {
		candidates = s.planValidatorSet(votes)
	}
	// An empty set would stop the chain for good, so the last one stays in force.
	if sumPower(candidates) == 0 {
		if s.Rules >= chain.RulesV2 && s.FrozenHeight == 0 {
			s.FrozenHeight = s.Height
		}
		return nil
	}
	s.unfreezeValidatorSet()
	var updates []abcitypes.ValidatorUpdate
	for _, entry := range candidates {
		if s.Rules == chain.RulesV1 && entry.record.Power == 0 && entry.power > 0 {
			s.missedBlocks.Delete(entry.address[:])
		}
		updates = append(updates, s.assignPower(entry)...)
	}
	return updates
}
