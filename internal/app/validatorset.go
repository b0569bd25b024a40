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

func (state *state) getMaxValidators() int {
	return min(int(state.Params.MaxValidators), state.Rules.GetMaxValidators())
}

// rankCandidates gives power to the MaxValidators unjailed validators with the most stake. The result
// also lists those that lose theirs.
func (state *state) rankCandidates() []candidate {
	var candidates []candidate
	for address, record := range state.validators.Select(nil) {
		power := int64(record.Stake / state.Params.StakePerPower)
		if record.Jailed {
			power = 0
		}
		if power > 0 || record.Power > 0 {
			candidates = append(candidates, candidate{address, record, power})
		}
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.power, a.power) })
	for rank := state.getMaxValidators(); rank < len(candidates); rank++ {
		candidates[rank].power = 0
	}
	return candidates
}

// updateValidatorSet applies rankCandidates, and returns the changes.
func (state *state) updateValidatorSet() []abcitypes.ValidatorUpdate {
	if !state.isPowerStale {
		return nil
	}
	state.isPowerStale = false
	candidates := state.rankCandidates()
	// An empty set would stop the chain for good, so the last one stays in force.
	if len(candidates) == 0 || candidates[0].power == 0 {
		if state.Rules >= chain.RulesV2 && state.FrozenHeight == 0 {
			state.FrozenHeight = state.Height
		}
		return nil
	}
	state.unfreezeValidatorSet()
	isTrialAllowed := min(len(candidates), state.getMaxValidators())+state.rotations.Len() <= chain.MaxActiveValidators
	var updates []abcitypes.ValidatorUpdate
	for _, entry := range candidates {
		if state.Rules == chain.RulesV1 && entry.record.Power == 0 && entry.power > 0 {
			state.missedBlocks.Delete(entry.address[:])
		}
		updates = append(updates, state.assignPower(entry.address, entry.record, entry.power, isTrialAllowed)...)
	}
	return updates
}

// unfreezeValidatorSet starts the unbonding period of the stake that kept its power while the set was frozen.
func (state *state) unfreezeValidatorSet() {
	if state.FrozenHeight == 0 {
		return
	}
	for sequence, entry := range state.unbondings.Select(nil) {
		entry.StartHeight = state.getPowerRemovalHeight(entry)
		state.unbondings.Put(sequence, entry)
	}
	state.FrozenHeight = 0
}
