package app

import (
	"encoding/binary"
	"strconv"

	abcitypes "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/app/transaction"
)

// missedCountSize is the length of the count before a bitmap of absences.
const missedCountSize = 8

// slashOffenders burns a fraction of the stake behind each offender and
// tombstones it. Further evidence against a tombstoned key has no effect.
func (state *state) slashOffenders(misbehaviors []abcitypes.Misbehavior) (events []abcitypes.Event) {
	for _, misbehavior := range misbehaviors {
		address, offender, found := state.getValidator(misbehavior.Validator.Address)
		if !found || offender.Tombstoned {
			continue
		}
		burned := state.slashDelegations(address, &offender) + state.slashUnbondings(address, misbehavior.Height)
		state.Burned += burned
		offender.Jailed, offender.Tombstoned, state.isPowerStale = true, true, true
		state.validators.Put(address, offender)
		events = append(events, newValidatorEvent("slash", address, "burned", strconv.FormatUint(burned, 10)))
	}
	return events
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
		burned += penalty
	}
	return burned
}

// slashUnbondings penalizes the unbonding stake that still voted at offenseHeight.
func (state *state) slashUnbondings(address Address, offenseHeight int64) (burned uint64) {
	for sequence, entry := range state.unbondings.Select(func(_, value []byte) bool { return matchValidator(value, address) }) {
		if entry.StartHeight+validatorUpdateDelay > offenseHeight {
			penalty := state.computePenalty(entry.Amount)
			entry.Amount -= penalty
			state.unbondings.Put(sequence, entry)
			burned += penalty
		}
	}
	return burned
}

// trackDowntime records who is absent from the last commit, and jails the
// validators that exceed MaxMissedBlocks.
func (state *state) trackDowntime(votes []abcitypes.VoteInfo) (events []abcitypes.Event) {
	for index := range votes {
		vote := &votes[index]
		if len(vote.Validator.Address) != transaction.AddressSize {
			continue
		}
		missedCount := state.recordPresence(Address(vote.Validator.Address), isPresent(vote))
		if missedCount <= state.Params.MaxMissedBlocks {
			continue
		}
		if address, record, found := state.getValidator(vote.Validator.Address); found && !record.Jailed {
			record.Jailed, record.JailedUntilHeight, state.isPowerStale = true, state.Height+state.Params.JailBlocks, true
			state.validators.Put(address, record)
			state.missedBlocks.Delete(address[:])
			events = append(events, newValidatorEvent("jail", address, "missed_blocks", strconv.FormatInt(missedCount, 10)))
		}
	}
	return events
}

// recordPresence overwrites the oldest bit of a validator's window and returns
// the number of absences in it. A validator without absences has no record.
func (state *state) recordPresence(address Address, present bool) (missedCount int64) {
	missedCount = state.getMissedCount(address)
	if present && missedCount == 0 {
		return 0
	}
	position := state.missedBlocks.Insert(address[:])
	bit := state.Height % state.Params.DowntimeWindowBlocks
	offset, mask := missedCountSize+bit/8, byte(1)<<(bit%8)
	if wasPresent := state.missedBlocks.Value(position)[offset]&mask == 0; wasPresent == present {
		return missedCount
	}
	if present {
		missedCount--
	} else {
		missedCount++
	}
	window := state.missedBlocks.Modify(position)
	window[offset] ^= mask
	binary.BigEndian.PutUint64(window, uint64(missedCount))
	if missedCount == 0 {
		state.missedBlocks.Delete(address[:])
	}
	return missedCount
}

func (state *state) getMissedCount(address Address) int64 {
	position, found := state.missedBlocks.Find(address[:])
	if !found {
		return 0
	}
	return int64(binary.BigEndian.Uint64(state.missedBlocks.Value(position)))
}

func newValidatorEvent(eventType string, address Address, key, value string) abcitypes.Event {
	return abcitypes.Event{Type: eventType, Attributes: []abcitypes.EventAttribute{
		{Key: "validator", Value: address.String(), Index: true},
		{Key: key, Value: value},
	}}
}
