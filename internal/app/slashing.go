package app

import (
	abcitypes "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/app/transaction"
)

// slashOffenders burns a fraction of the stake behind each offender and
// tombstones it. Further evidence against a tombstoned key has no effect.
func (state *state) slashOffenders(misbehaviors []abcitypes.Misbehavior) {
	for _, misbehavior := range misbehaviors {
		address, offender, found := state.getValidator(misbehavior.Validator.Address)
		if !found || offender.Tombstoned {
			continue
		}
		burned := state.slashDelegations(address, &offender) + state.slashUnbondings(address, misbehavior.Height)
		state.Burned += burned
		offender.Jailed, offender.Tombstoned, state.isPowerStale = true, true, true
		state.validators.Put(address, offender)
		state.events.addEvent("slash",
			newAddressAttribute(AttributeValidator, address), newNumberAttribute("burned", burned))
	}
}

func (state *state) computePenalty(stake uint64) uint64 {
	return takeFraction(stake, state.Params.SlashBasisPoints, transaction.BasisPointsPerUnit)
}

func (state *state) slashDelegations(address Address, offender *validator) (burned uint64) {
	// Collected first: a 100% penalty deletes records, which reorders the table.
	var keys []delegationKey
	for key := range state.delegations.Select(func(key, _ []byte) bool { return matchValidator(key, address) }) {
		keys = append(keys, key)
	}
	for _, key := range keys {
		existing, _ := state.delegations.Get(key)
		penalty := state.computePenalty(existing.Stake)
		state.changeDelegation(key, offender, 0, penalty)
		state.events.addStakeMovement("slash_delegation", AttributeDelegator, key, penalty)
		burned += penalty
	}
	return burned
}

// slashUnbondings penalizes the unbonding stake that still voted at offenseHeight.
func (state *state) slashUnbondings(address Address, offenseHeight int64) (burned uint64) {
	for sequence, entry := range state.unbondings.Select(func(_, value []byte) bool { return matchValidator(value, address) }) {
		if state.getPowerRemovalHeight(entry)+validatorUpdateDelay > offenseHeight {
			penalty := state.computePenalty(entry.Amount)
			entry.Amount -= penalty
			state.sums.unbonding -= penalty
			state.unbondings.Put(sequence, entry)
			state.events.addStakeMovement("slash_unbonding", AttributeDelegator, entry.Key, penalty)
			burned += penalty
		}
	}
	return burned
}
