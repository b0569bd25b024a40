package app

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	abcitypes "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/chain"
)

const (
	// maxSlashedRecords bounds the delegations and unbondings that one block slashes. Each has events, and a
	// block's results must fit one stored record and one message.
	maxSlashedRecords = 50_000
	// notPunished is the PunishedHeight of a validator's first slash, which alone reaches its delegations.
	notPunished = math.MaxInt64
)

// slashKey names a slash of the stake that no longer voted at PunishedHeight.
type slashKey struct {
	Validator      Address
	PunishedHeight int64
}

// pendingSlash is what remains of a slash: the unbondings from NextSequence up to EndSequence, and with
// HasDelegations the delegators from NextDelegator on.
type pendingSlash struct {
	OffenseHeight             int64
	NextSequence, EndSequence uint64
	HasDelegations            bool
	NextDelegator             Address
}

// slashOffenders burns a fraction of the stake behind each offender and tombstones it. Further evidence reaches only
// unbonding stake that voted at no offense punished so far.
func (s *state) slashOffenders(misbehaviors []abcitypes.Misbehavior) {
	for _, misbehavior := range misbehaviors {
		address, offender, found := s.getValidator(misbehavior.Validator.Address)
		key := slashKey{address, notPunished}
		if offender.Tombstoned {
			key.PunishedHeight, _ = s.offenseHeights.Get(address)
		}
		if !found || misbehavior.Height >= key.PunishedHeight || key.PunishedHeight == 0 {
			continue
		}
		slash := pendingSlash{
			OffenseHeight: misbehavior.Height, NextSequence: s.FirstUnbonding, EndSequence: s.NextUnbonding,
			HasDelegations: !offender.Tombstoned,
		}
		offender.Jailed, offender.Tombstoned, s.isPowerStale = true, true, true
		s.validators.Put(address, offender)
		if s.Rules < chain.RulesV3 {
			s.continueSlash(key, slash, math.MaxInt)
			continue
		}
		s.offenseHeights.Put(address, misbehavior.Height)
		s.pendingSlashes.Put(key, slash)
	}
	s.continueSlashes(maxSlashedRecords)
}

func (s *state) continueSlashes(budget int) {
	for budget > 0 && s.pendingSlashes.Len() > 0 {
		for key, slash := range s.pendingSlashes.Select(nil) {
			budget = s.continueSlash(key, slash, budget)
			break // It may have been removed.
		}
	}
}

// continueSlash slashes at most budget records, and returns the rest of the budget.
func (s *state) continueSlash(key slashKey, slash pendingSlash, budget int) int {
	initialBurned := s.Burned
	if slash.HasDelegations {
		budget -= s.slashDelegations(key.Validator, &slash, budget)
	}
	budget -= s.slashUnbondings(key, &slash, budget)
	if slash.HasDelegations || slash.NextSequence < slash.EndSequence {
		s.pendingSlashes.Put(key, slash)
	} else {
		s.pendingSlashes.Remove(key)
	}
	s.events.addEvent("slash",
		newAddressAttribute(AttributeValidator, key.Validator), newNumberAttribute("burned", s.Burned-initialBurned))
	return budget
}

func (s *state) computePenalty(stake uint64) uint64 {
	return takeFraction(stake, s.Params.SlashBasisPoints, transaction.BasisPointsPerUnit)
}

func (s *state) slashDelegations(address Address, slash *pendingSlash, limit int) (recordCount int) {
	// Collected first: a 100% penalty deletes records, which reorders the table.
	var keys []delegationKey
	for position := range s.delegations.Len() {
		if key := s.delegations.Key(position); matchValidator(key, address) && slash.hasDelegator(Address(key)) {
			keys = append(keys, delegationKey{Address(key), address})
		}
	}
	if slash.HasDelegations = len(keys) > limit; slash.HasDelegations {
		slices.SortFunc(keys, func(a, b delegationKey) int { return bytes.Compare(a.Delegator[:], b.Delegator[:]) })
		keys, slash.NextDelegator = keys[:limit], keys[limit].Delegator
	}
	offender, _ := s.validators.Get(address)
	for _, key := range keys {
		existing, _ := s.delegations.Get(key)
		penalty := s.computePenalty(existing.Stake)
		s.changeDelegation(key, &offender, 0, penalty)
		s.events.addStakeMovement("slash_delegation", AttributeDelegator, key, penalty)
		s.Burned += penalty
	}
	s.validators.Put(address, offender)
	return len(keys)
}

func (p *pendingSlash) hasDelegator(delegator Address) bool {
	return p.HasDelegations && bytes.Compare(delegator[:], p.NextDelegator[:]) >= 0
}

// slashUnbondings penalizes the unbonding stake that still voted at the offense, but not at key.PunishedHeight.
func (s *state) slashUnbondings(key slashKey, slash *pendingSlash, limit int) (recordCount int) {
	for ; slash.NextSequence < slash.EndSequence && recordCount < limit; slash.NextSequence++ {
		position, found := s.unbondings.Find(binary.BigEndian.AppendUint64(nil, slash.NextSequence))
		if !found || !matchValidator(s.unbondings.Value(position), key.Validator) {
			continue
		}
		recordCount++
		entry, _ := s.unbondings.Get(slash.NextSequence)
		exitHeight := s.getPowerRemovalHeight(entry) + validatorUpdateDelay
		if slash.OffenseHeight < exitHeight && exitHeight <= key.PunishedHeight {
			s.slashUnbonding(slash.NextSequence)
		}
	}
	return recordCount
}

func (s *state) slashUnbonding(sequence uint64) {
	entry, _ := s.unbondings.Get(sequence)
	penalty := s.computePenalty(entry.Amount)
	entry.Amount -= penalty
	s.sums.unbonding -= penalty
	s.Burned += penalty
	s.unbondings.Put(sequence, entry)
	s.events.addStakeMovement("slash_unbonding", AttributeDelegator, entry.Key, penalty)
}

func (s *state) isDelegationAwaitingSlash(key delegationKey) bool {
	slash, _ := s.pendingSlashes.Get(slashKey{key.Validator, notPunished})
	return slash.hasDelegator(key.Delegator)
}

func (s *state) isUnbondingAwaitingSlash(sequence uint64, address Address) bool {
	for _, slash := range s.pendingSlashes.Select(func(key, _ []byte) bool { return Address(key) == address }) {
		if slash.NextSequence <= sequence && sequence < slash.EndSequence {
			return true
		}
	}
	return false
}
