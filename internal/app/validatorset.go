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
}

func (s *state) getMaxValidators() int {
	return min(int(s.Params.MaxValidators), s.Rules.GetMaxValidators())
}

// rankCandidates gives power to the MaxValidators unjailed validators with the most stake. The result
// also lists those that lose theirs.
func (s *state) rankCandidates() []candidate {
	var candidates []candidate
	for address, record := range s.validators.Select(nil) {
		power := int64(record.Stake / s.Params.StakePerPower)
		if record.Jailed {
			power = 0
		}
		if power > 0 || record.Power > 0 {
			candidates = append(candidates, candidate{address, record, power})
		}
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.power, a.power) })
	for rank := s.getMaxValidators(); rank < len(candidates); rank++ {
		candidates[rank].power = 0
	}
	return candidates
}

// updateValidatorSet applies rankCandidates, and returns the changes.
func (s *state) updateValidatorSet() []abcitypes.ValidatorUpdate {
	if !s.isPowerStale {
		return nil
	}
	s.isPowerStale = false
	candidates := s.rankCandidates()
	// An empty set would stop the chain for good, so the last one stays in force.
	if len(candidates) == 0 || candidates[0].power == 0 {
		if s.Rules >= chain.RulesV2 && s.FrozenHeight == 0 {
			s.FrozenHeight = s.Height
		}
		return nil
	}
	s.unfreezeValidatorSet()
	isTrialAllowed := min(len(candidates), s.getMaxValidators())+s.rotations.Len() <= chain.MaxActiveValidators
	var updates []abcitypes.ValidatorUpdate
	for _, entry := range candidates {
		if s.Rules == chain.RulesV1 && entry.record.Power == 0 && entry.power > 0 {
			s.missedBlocks.Delete(entry.address[:])
		}
		updates = append(updates, s.assignPower(entry.address, entry.record, entry.power, isTrialAllowed)...)
	}
	return updates
}

// unfreezeValidatorSet starts the unbonding period of the stake that kept its power while the set was frozen.
func (s *state) unfreezeValidatorSet() {
	if s.FrozenHeight == 0 {
		return
	}
	for sequence, entry := range s.unbondings.Select(nil) {
		entry.StartHeight = s.getPowerRemovalHeight(entry)
		s.unbondings.Put(sequence, entry)
	}
	s.FrozenHeight = 0
}
