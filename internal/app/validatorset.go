package app

import (
	"cmp"
	"slices"

	abcitypes "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// validatorUpdateDelay is the number of blocks until an update is in force.
const validatorUpdateDelay = 2

// updateValidatorSet gives power to the MaxValidators unjailed validators with
// the most stake, and returns the changes.
func (state *state) updateValidatorSet() []abcitypes.ValidatorUpdate {
	if !state.isPowerStale {
		return nil
	}
	state.isPowerStale = false
	type candidate struct {
		address Address
		record  validator
		power   int64
	}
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
	// An empty set would stop the chain for good, so the last one stays in force.
	if len(candidates) == 0 || candidates[0].power == 0 {
		if state.Rules >= chain.RulesV2 && state.FrozenHeight == 0 {
			state.FrozenHeight = state.Height
		}
		return nil
	}
	state.unfreezeValidatorSet()
	var updates []abcitypes.ValidatorUpdate
	for rank, entry := range candidates {
		if int64(rank) >= state.Params.MaxValidators {
			entry.power = 0
		}
		if entry.power == entry.record.Power {
			continue
		}
		if state.Rules == chain.RulesV1 && entry.record.Power == 0 {
			state.missedBlocks.Delete(entry.address[:])
		}
		entry.record.Power = entry.power
		state.validators.Put(entry.address, entry.record)
		updates = append(updates, abcitypes.Ed25519ValidatorUpdate(entry.record.ConsensusKey[:], entry.power))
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
