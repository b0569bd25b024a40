package app

import (
	"slices"

	abcitypes "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/chain"
)

// trialPower is what a validator's next key gets of its power until it has signed a block.
const trialPower = 1

// rotation is a pending change of consensus key. The old key keeps voting until the new one has
// appeared in a commit, so a key that cannot sign costs no block.
type rotation struct {
	NextKey [32]byte
	// TrialKey has trialPower in the engine's set, or is zero. It lags NextKey until the end of a block.
	TrialKey    [32]byte
	IsConfirmed bool
}

// resolveValidator returns the address of the validator that has or had the key with keyAddress.
func (s *state) resolveValidator(keyAddress Address) Address {
	if position, found := s.rotatedKeys.Find(keyAddress[:]); found {
		return Address(s.rotatedKeys.Value(position))
	}
	return keyAddress
}

// startRotation replaces any pending rotation. The caller stores target.
func (s *state) startRotation(address Address, target *validator, nextKey [32]byte) {
	s.rotatedKeys.Put(transaction.DeriveAddress(nextKey), address)
	if target.Power == 0 {
		if s.Rules < chain.RulesV3 {
			target.ConsensusKey = nextKey
			return
		}
		s.exclusiveTrials.Put(address, true)
	}
	pending, _ := s.rotations.Get(address)
	s.rotations.Put(address, rotation{NextKey: nextKey, TrialKey: pending.TrialKey})
	s.isPowerStale = true
}

// mergeVotes returns one vote per validator, which is present if any of its keys is. It confirms
// the rotations whose next key has signed.
func (s *state) mergeVotes(votes []abcitypes.VoteInfo) []abcitypes.VoteInfo {
	if s.rotatedKeys.Len() == 0 {
		return votes
	}
	merged, indexes := make([]abcitypes.VoteInfo, 0, len(votes)), make(map[Address]int, len(votes))
	for _, vote := range votes {
		keyAddress := Address(vote.Validator.Address)
		address := s.resolveValidator(keyAddress)
		if address != keyAddress && isPresent(&vote) {
			s.confirmRotation(address, keyAddress)
		}
		index, found := indexes[address]
		if !found {
			indexes[address] = len(merged)
			vote.Validator.Address = address[:]
			merged = append(merged, vote)
			continue
		}
		switch {
		case s.Rules < chain.RulesV3 || isPresent(&vote) == isPresent(&merged[index]):
			merged[index].Validator.Power += vote.Validator.Power
		case isPresent(&vote):
			// An absent key earns nothing, since a trial can add power that no stake backs.
			merged[index].Validator.Power = vote.Validator.Power
		}
		if isPresent(&vote) {
			merged[index].BlockIdFlag = vote.BlockIdFlag
		}
	}
	return merged
}

func (s *state) confirmRotation(address, keyAddress Address) {
	if pending, found := s.rotations.Get(address); found && transaction.DeriveAddress(pending.NextKey) == keyAddress {
		pending.IsConfirmed = true
		s.rotations.Put(address, pending)
		s.isPowerStale = true
	}
}

func (s *state) needsTrial(address Address) bool {
	pending, isRotating := s.rotations.Get(address)
	return isRotating && !pending.IsConfirmed
}

func (s *state) isNextKeyOnTrial(address Address) bool {
	pending, isRotating := s.rotations.Get(address)
	return isRotating && pending.TrialKey == pending.NextKey
}

func (s *state) isTrialExclusive(address Address) bool {
	isExclusive, _ := s.exclusiveTrials.Get(address)
	return isExclusive && s.needsTrial(address)
}

// keepsQuorum reports whether the validators that are present in votes keep a quorum beside exclusiveCount more keys
// that do not vote. If all are present and no other key is on trial, waiting would gain nothing.
func (s *state) keepsQuorum(votes []abcitypes.VoteInfo, exclusiveCount int64) bool {
	var totalPower, absentPower int64
	for index := range votes {
		if address, _, _ := s.getValidator(votes[index].Validator.Address); s.isTrialExclusive(address) {
			continue // exclusiveCount has it, unless it leaves the set.
		}
		totalPower += votes[index].Validator.Power
		if !isPresent(&votes[index]) {
			absentPower += votes[index].Validator.Power
		}
	}
	addedPower := exclusiveCount * trialPower
	isKept := len(votes) > 0 &&
		(absentPower == 0 && exclusiveCount == 1 || 3*(absentPower+addedPower) < totalPower+addedPower)
	s.IsSetProvisional = s.IsSetProvisional || !isKept
	return isKept
}

// planTrials gives next keys a trial, the strongest validator's first, as long as the other keys that are present in
// votes keep a quorum. A validator with only trialPower gets that much more, up to a thousandth of the total or one
// unit.
func (s *state) planTrials(candidates []candidate, votes []abcitypes.VoteInfo) {
	isAbsent := map[string]bool{}
	for index := range votes {
		isAbsent[string(votes[index].Validator.Address)] = !isPresent(&votes[index])
	}
	// unprovenPower is that of absent validators and of keys on trial.
	var unprovenPower, extraPower int64
	for _, entry := range candidates {
		if isAbsent[string(entry.address[:])] || s.isTrialExclusive(entry.address) {
			unprovenPower += entry.power
		}
	}
	totalPower := sumPower(candidates)
	extraPowerLimit := max(trialPower, totalPower/1000)
	for index := range candidates {
		entry := &candidates[index]
		if !entry.hasTrial || s.isTrialExclusive(entry.address) {
			continue
		}
		addedPower, riskedPower := max(entry.power, 2*trialPower)-entry.power, int64(trialPower)
		if isAbsent[string(entry.address[:])] {
			riskedPower = addedPower
		}
		// Block 1 has no votes, which leaves every validator unproven.
		keepsQuorum := len(votes) > 0 && 3*(unprovenPower+riskedPower) < totalPower+addedPower
		// Absent validators can return without any transaction.
		s.IsSetProvisional = s.IsSetProvisional || !keepsQuorum
		entry.hasTrial = keepsQuorum && extraPower+addedPower <= extraPowerLimit &&
			(s.isNextKeyOnTrial(entry.address) || s.chargeEntry(entry, totalPower))
		if entry.hasTrial {
			entry.power += addedPower
			unprovenPower, totalPower, extraPower = unprovenPower+riskedPower, totalPower+addedPower, extraPower+addedPower
		}
	}
}

// assignPower gives a validator its power, advances its rotation, and returns the changes by key.
func (s *state) assignPower(entry candidate) []abcitypes.ValidatorUpdate {
	address, record, power := entry.address, entry.record, entry.power
	pending, isRotating := s.rotations.Get(address)
	if !isRotating && power == record.Power {
		return nil
	}
	keys := slices.Compact([][32]byte{record.ConsensusKey, pending.TrialKey, pending.NextKey})
	previousPowers := splitPower(record, pending)
	record.Power = power
	switch {
	case !isRotating:
	case !pending.IsConfirmed && entry.hasTrial:
		pending.TrialKey = pending.NextKey
		s.rotations.Put(address, pending)
	case !pending.IsConfirmed && s.Rules >= chain.RulesV3:
		pending.TrialKey = [32]byte{}
		s.rotations.Put(address, pending)
	default:
		record.ConsensusKey = pending.NextKey
		pending = rotation{}
		s.rotations.Remove(address)
		s.exclusiveTrials.Remove(address)
	}
	s.validators.Put(address, record)
	var updates []abcitypes.ValidatorUpdate
	powers := splitPower(record, pending)
	for _, key := range keys {
		if powers[key] != previousPowers[key] {
			updates = append(updates, abcitypes.Ed25519ValidatorUpdate(key[:], powers[key]))
		}
	}
	return updates
}

func splitPower(record validator, pending rotation) map[[32]byte]int64 {
	if pending.TrialKey == [32]byte{} {
		return map[[32]byte]int64{record.ConsensusKey: record.Power}
	}
	return map[[32]byte]int64{record.ConsensusKey: record.Power - trialPower, pending.TrialKey: trialPower}
}
