package app

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math"
	"slices"

	abcitypes "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/chain"
)

const (
	// notPunished is the PunishedHeight of a validator's first slash, and of each slash of an offenseRecord. Only
	// those reach delegations.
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
// stake that has not been slashed.
func (s *state) slashOffenders(misbehaviors []abcitypes.Misbehavior) {
	for _, misbehavior := range misbehaviors {
		address, offender, found := s.getValidator(misbehavior.Validator.Address)
		if !found {
			continue
		}
		isFirstOffense := !offender.Tombstoned
		if isFirstOffense {
			offender.Jailed, offender.Tombstoned, s.isPowerStale = true, true, true
			s.validators.Put(address, offender)
		}
		if _, hasRecord := s.offenses.Get(address); hasRecord || isFirstOffense && s.Rules >= chain.RulesV4 {
			s.reportOffense(address, misbehavior.Height)
		} else {
			s.reportOffenseV3(address, misbehavior.Height, isFirstOffense)
		}
	}
	s.advanceSlashes()
}

// reportOffenseV3 serves a validator whose first slash precedes rules version 4, and so has reached all later stake.
func (s *state) reportOffenseV3(address Address, height int64, isFirstOffense bool) {
	key := slashKey{address, notPunished}
	if !isFirstOffense {
		key.PunishedHeight, _ = s.offenseHeights.Get(address)
	}
	if height >= key.PunishedHeight || key.PunishedHeight == 0 {
		return
	}
	s.isPowerStale = true
	slash := s.newPendingSlash(height, isFirstOffense)
	if s.Rules < chain.RulesV3 {
		s.continueSlash(key, slash, math.MaxInt)
		return
	}
	s.offenseHeights.Put(address, height)
	s.pendingSlashes.Put(key, slash)
}

func (s *state) newPendingSlash(offenseHeight int64, hasDelegations bool) pendingSlash {
	return pendingSlash{
		OffenseHeight: offenseHeight, NextSequence: s.FirstUnbonding, EndSequence: s.NextUnbonding,
		HasDelegations: hasDelegations,
	}
}

// continueSlash slashes at most budget records, and returns the rest of the budget, which can be negative.
func (s *state) continueSlash(key slashKey, slash pendingSlash, budget int) int {
	initialBurned, scope := s.Burned, s.getSlashScope(key, slash)
	if slash.HasDelegations {
		budget -= s.slashDelegations(key.Validator, scope, &slash, budget)
	}
	budget -= s.slashUnbondings(key.Validator, scope, &slash, budget)
	if slash.HasDelegations || slash.NextSequence < slash.EndSequence {
		s.pendingSlashes.Put(key, slash)
	} else {
		s.completeSlash(key)
	}
	s.addSlashEvent(key.Validator, s.Burned-initialBurned)
	return budget
}

func (s *state) addSlashEvent(address Address, burned uint64) {
	s.events.addEvent("slash", newAddressAttribute(AttributeValidator, address), newNumberAttribute("burned", burned))
}

func (s *state) computePenalty(stake uint64) uint64 {
	return takeFraction(stake, s.Params.SlashBasisPoints, transaction.BasisPointsPerUnit)
}

func (s *state) slashDelegations(address Address, scope slashScope, slash *pendingSlash, limit int) (cost int) {
	// Collected first: a 100% penalty deletes records, which reorders the table.
	var keys []delegationKey
	readCount := s.delegations.Len()
	for position := range readCount {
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
		penalty := s.computePenalty(s.takeLiableStake(scope, newDelegationID(key), existing.Stake, math.MaxInt64))
		s.changeDelegation(key, &offender, 0, penalty)
		s.events.addStakeMovement("slash_delegation", AttributeDelegator, key, penalty)
		s.Burned += penalty
	}
	s.validators.Put(address, offender)
	return s.computeSlashCost(len(keys), readCount)
}

func (p *pendingSlash) hasDelegator(delegator Address) bool {
	return p.HasDelegations && bytes.Compare(delegator[:], p.NextDelegator[:]) >= 0
}

func (s *state) slashUnbondings(address Address, scope slashScope, slash *pendingSlash, limit int) (cost int) {
	recordCount, readCount := 0, 0
	getCost := func() int { return s.computeSlashCost(recordCount, readCount) }
	for ; slash.NextSequence < slash.EndSequence && getCost() < limit; slash.NextSequence++ {
		readCount++
		position, found := s.unbondings.Find(binary.BigEndian.AppendUint64(nil, slash.NextSequence))
		if !found || !matchValidator(s.unbondings.Value(position), address) {
			continue
		}
		recordCount++
		s.slashUnbonding(scope, slash.NextSequence)
	}
	return getCost()
}

func (s *state) slashUnbonding(scope slashScope, sequence uint64) {
	entry, _ := s.unbondings.Get(sequence)
	exitHeight := s.getPowerRemovalHeight(entry) + validatorUpdateDelay
	penalty := s.computePenalty(s.takeLiableStake(scope, newUnbondingID(sequence), entry.Amount, exitHeight))
	if penalty == 0 {
		return
	}
	entry.Amount -= penalty
	s.sums.unbonding -= penalty
	s.Burned += penalty
	s.unbondings.Put(sequence, entry)
	s.events.addStakeMovement("slash_unbonding", AttributeDelegator, entry.Key, penalty)
}

// applyPendingSlash slashes the new unbonding with sequence if a pending slash has yet to reach its delegation, source.
func (s *state) applyPendingSlash(source delegationKey, sequence uint64) {
	key := slashKey{source.Validator, notPunished}
	if slash, _ := s.pendingSlashes.Get(key); slash.hasDelegator(source.Delegator) {
		s.slashUnbonding(s.getSlashScope(key, slash), sequence)
	}
}

func (p *pendingSlash) hasUnbonding(sequence uint64) bool {
	return p.NextSequence <= sequence && sequence < p.EndSequence
}

// settleUnbonding precedes the removal of an unbonding of the validator with address from sequence. It applies the
// slashes that have yet to reach that entry, and if isFinal also those that have not begun. It returns the entry.
func (s *state) settleUnbonding(sequence uint64, address Address, isFinal bool) unbonding {
	initialBurned := s.Burned
	for key, slash := range s.selectPendingSlashes(address) {
		if slash.hasUnbonding(sequence) {
			s.slashUnbonding(s.getSlashScope(key, slash), sequence)
		}
	}
	if record, found := s.offenses.Get(address); isFinal && found {
		s.slashUnbonding(s.newSlashScope(address, record.Reported, record.Pending.EarliestHeight), sequence)
	}
	if s.Burned > initialBurned {
		s.addSlashEvent(address, s.Burned-initialBurned)
	}
	entry, _ := s.unbondings.Get(sequence)
	return entry
}

func (s *state) selectPendingSlashes(address Address) iter.Seq2[slashKey, pendingSlash] {
	return s.pendingSlashes.Select(func(key, _ []byte) bool { return Address(key) == address })
}

func (s *state) isUnbondingAwaitingSlash(sequence uint64, address Address) bool {
	if record, _ := s.offenses.Get(address); record.Pending != record.Reported {
		return true
	}
	for _, slash := range s.selectPendingSlashes(address) {
		if slash.hasUnbonding(sequence) {
			return true
		}
	}
	return false
}
