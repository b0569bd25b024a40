package app

import (
	"math"

	abcitypes "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/chain"
)

// slashOffenders burns a fraction of the stake behind each offender and
// tombstones it. Further evidence reaches only unbonding stake that voted at no offense punished so far.
func (s *state) slashOffenders(misbehaviors []abcitypes.Misbehavior) {
	for _, misbehavior := range misbehaviors {
		address, offender, found := s.getValidator(misbehavior.Validator.Address)
		punishedHeight, _ := s.offenseHeights.Get(address)
		if !found || offender.Tombstoned && misbehavior.Height >= punishedHeight {
			continue
		}
		var burned uint64
		if !offender.Tombstoned {
			burned, punishedHeight = s.slashDelegations(address, &offender), math.MaxInt64
		}
		burned += s.slashUnbondings(address, misbehavior.Height, punishedHeight)
		if s.Rules >= chain.RulesV3 {
			s.offenseHeights.Put(address, misbehavior.Height)
		}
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

// slashUnbondings penalizes the unbonding stake that still voted at offenseHeight, but not at punishedHeight.
func (s *state) slashUnbondings(address Address, offenseHeight, punishedHeight int64) (burned uint64) {
	for sequence, entry := range s.unbondings.Select(func(_, value []byte) bool {
		return matchValidator(value, address)
	}) {
		exitHeight := s.getPowerRemovalHeight(entry) + validatorUpdateDelay
		if offenseHeight < exitHeight && exitHeight <= punishedHeight {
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
