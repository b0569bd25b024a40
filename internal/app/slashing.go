package app

import (
	abcitypes "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/app/transaction"
)

// slashOffenders burns a fraction of the stake behind each offender and
// tombstones it. Further evidence against a tombstoned key has no effect.
func (s *state) slashOffenders(misbehaviors []abcitypes.Misbehavior) {
	for _, misbehavior := range misbehaviors {
		address, offender, found := s.getValidator(misbehavior.Validator.Address)
		if !found || offender.Tombstoned {
			continue
		}
		burned := s.slashDelegations(address, &offender) + s.slashUnbondings(address, misbehavior.Height)
		s.Burned += burned
		offender.Jailed, offender.Tombstoned, s.isPowerStale = true, true, true
		s.validators.Put(address, offender)
		s.events.addEvent("slash",
			newAddressAttribute(AttributeValidator, address), newNumberAttribute("burned", burned))
	}
}

func (s *state) computePenalty(stake uint64) uint64 {
	return takeFraction(stake, s.Params.SlashBasisPoints, transaction.BasisPointsPerUnit)
}

func (s *state) slashDelegations(address Address, offender *validator) (burned uint64) {
	// Collected first: a 100% penalty deletes records, which reorders the table.
	var keys []delegationKey
	for key := range s.delegations.Select(func(key, _ []byte) bool { return matchValidator(key, address) }) {
		keys = append(keys, key)
	}
	for _, key := range keys {
		existing, _ := s.delegations.Get(key)
		penalty := s.computePenalty(existing.Stake)
		s.changeDelegation(key, offender, 0, penalty)
		s.events.addStakeMovement("slash_delegation", AttributeDelegator, key, penalty)
		burned += penalty
	}
	return burned
}

// slashUnbondings penalizes the unbonding stake that still voted at offenseHeight.
func (s *state) slashUnbondings(address Address, offenseHeight int64) (burned uint64) {
	for sequence, entry := range s.unbondings.Select(func(_, value []byte) bool {
		return matchValidator(value, address)
	}) {
		if s.getPowerRemovalHeight(entry)+validatorUpdateDelay > offenseHeight {
			penalty := s.computePenalty(entry.Amount)
			entry.Amount -= penalty
			s.sums.unbonding -= penalty
			s.unbondings.Put(sequence, entry)
			s.events.addStakeMovement("slash_unbonding", AttributeDelegator, entry.Key, penalty)
			burned += penalty
		}
	}
	return burned
}
