package app

import (
	"cmp"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// maxCompletedUnbondings bounds a block's events. More than a block can start are due only after a genesis or a
// frozen set.
const maxCompletedUnbondings = 100_000

// unbonding is undelegated stake that can still be slashed.
type unbonding struct {
	Key         delegationKey
	Amount      uint64
	StartHeight int64
}

func (s *state) enqueueUnbonding(entry unbonding) {
	s.unbondings.Put(s.NextUnbonding, entry)
	s.NextUnbonding++
	s.sums.unbonding += entry.Amount
}

// completeUnbondings returns the stake whose unbonding period has ended. The
// period is constant, so the queue is ordered by completion height. slashEventCount is the number of events
// that this block's slashes have had.
func (s *state) completeUnbondings(slashEventCount int) {
	maxEventCount := maxCompletedUnbondings
	if s.Rules >= chain.RulesV5 {
		maxEventCount -= slashEventCount
	}
	for ; s.FirstUnbonding < s.NextUnbonding; s.FirstUnbonding++ {
		entry, found := s.unbondings.Get(s.FirstUnbonding)
		switch {
		case !found:
			continue
		case s.Height < entry.StartHeight+s.getUnbondingDelay(), s.Rules < chain.RulesV3 && s.isFrozen(entry),
			s.Rules < chain.RulesV5 && s.isUnbondingAwaitingSlash(s.FirstUnbonding, entry.Key.Validator),
			s.Rules >= chain.RulesV3 && len(s.events) >= maxEventCount:
			return
		case s.isFrozen(entry):
			s.restartUnbonding(s.FirstUnbonding, entry)
			continue
		}
		if s.Rules >= chain.RulesV5 && s.pendingSlashes.Len() > 0 {
			entry = s.settleUnbonding(s.FirstUnbonding, entry.Key.Validator, true)
		}
		s.credit(entry.Key.Delegator, entry.Amount)
		s.events.addStakeMovement("complete_unbonding", AttributeRecipient, entry.Key, entry.Amount)
		s.unbondings.Remove(s.FirstUnbonding)
		s.deposits.removeQueue(newUnbondingID(s.FirstUnbonding))
		s.sums.unbonding -= entry.Amount
	}
}

// getUnbondingDelay counts the unbonding period from the last height at which the stake still votes.
func (s *state) getUnbondingDelay() int64 { return validatorUpdateDelay - 1 + s.Params.UnbondingBlocks }

func (s *state) getCompletionHeight(entry unbonding) int64 {
	return s.getPowerRemovalHeight(entry) + s.getUnbondingDelay()
}

// getPowerRemovalHeight returns the block whose validator updates removed the power of entry. While
// the set is frozen that has not happened, and the result advances with the chain.
func (s *state) getPowerRemovalHeight(entry unbonding) int64 {
	if s.isFrozen(entry) {
		return s.Height
	}
	return entry.StartHeight
}

// isFrozen reports whether the stake of entry still has power, because the validator set has no successor.
func (s *state) isFrozen(entry unbonding) bool {
	if s.FrozenHeight == 0 || entry.StartHeight < s.FrozenHeight {
		return false
	}
	record, _ := s.validators.Get(entry.Key.Validator)
	return record.Power > 0 || s.Rules < chain.RulesV3
}

// restartUnbonding counts the period of an entry from this block.
func (s *state) restartUnbonding(sequence uint64, entry unbonding) {
	if s.Rules >= chain.RulesV5 {
		entry = s.settleUnbonding(sequence, entry.Key.Validator, false)
	}
	entry.StartHeight = s.Height
	// Earlier rules restart all later entries too, so the queue stays ordered without a move.
	if s.Rules >= chain.RulesV3 {
		s.unbondings.Remove(sequence)
		s.deposits.moveNewest(newUnbondingID(sequence), newUnbondingID(s.NextUnbonding), entry.Amount)
		sequence = s.NextUnbonding
		s.NextUnbonding++
	}
	s.unbondings.Put(sequence, entry)
}

// unfreezeValidatorSet starts the unbonding period of the stake that kept its power while the set was frozen.
func (s *state) unfreezeValidatorSet() {
	if s.FrozenHeight == 0 {
		return
	}
	for sequence, end := s.FirstUnbonding, s.NextUnbonding; sequence < end; sequence++ {
		if entry, found := s.unbondings.Get(sequence); found && s.isFrozen(entry) {
			s.restartUnbonding(sequence, entry)
		}
	}
	s.FrozenHeight = 0
}

// backdateFrozenHeight finds the start of a freeze under rules version 1, which did not record it: the entries
// since then are the newest ones that a validator's stake lacks for its power.
func (s *state) backdateFrozenHeight() {
	missingStakes := map[Address]uint64{}
	for address, record := range s.validators.Select(nil) {
		if expected := uint64(record.Power) * s.Params.StakePerPower; record.Stake < expected {
			missingStakes[address] = expected - record.Stake
		}
	}
	for sequence := s.NextUnbonding; sequence > s.FirstUnbonding && len(missingStakes) > 0; sequence-- {
		entry, _ := s.unbondings.Get(sequence - 1)
		if missing := missingStakes[entry.Key.Validator]; missing > 0 && entry.StartHeight > 0 {
			missingStakes[entry.Key.Validator] -= min(missing, entry.Amount)
			s.FrozenHeight = min(entry.StartHeight, cmp.Or(s.FrozenHeight, entry.StartHeight))
		}
	}
}
