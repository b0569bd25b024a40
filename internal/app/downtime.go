package app

import (
	"encoding/binary"

	abcitypes "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/chain"
)

// A record of missedBlocks holds the index of the window's oldest bit and the number of absences, of
// four bytes each, and then the bitmap of absences.
const (
	missedCountOffset = 4
	missedCountSize   = 8
)

// trackDowntime records who is absent from the last commit, and jails the
// validators that exceed MaxMissedBlocks.
func (state *state) trackDowntime(votes []abcitypes.VoteInfo) {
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
			state.events.addEvent("jail",
				newAddressAttribute(AttributeValidator, address), newNumberAttribute("missed_blocks", uint64(missedCount)))
		}
	}
}

// recordPresence overwrites the oldest bit of a validator's window and returns
// the number of absences in it. A validator without absences has no record.
func (state *state) recordPresence(address Address, present bool) (missedCount int64) {
	missedCount = state.getMissedCount(address)
	if present && missedCount == 0 {
		return 0
	}
	position := state.missedBlocks.Insert(address[:])
	bit := state.advanceWindow(position)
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
	binary.BigEndian.PutUint32(window[missedCountOffset:], uint32(missedCount))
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
	return int64(binary.BigEndian.Uint32(state.missedBlocks.Value(position)[missedCountOffset:]))
}

// initializeWindowIndexes converts the windows of rules version 1, which the height indexes.
func (state *state) initializeWindowIndexes() {
	for position := range state.missedBlocks.Len() {
		state.setWindowIndex(position, state.Height+1)
	}
}

func (state *state) setWindowIndex(position int, index int64) {
	binary.BigEndian.PutUint32(state.missedBlocks.Modify(position), uint32(index%state.Params.DowntimeWindowBlocks))
}

// advanceWindow returns the index of the oldest bit. A window covers only the blocks for which its
// validator had power, so that leaving the set neither clears nor dilutes it.
func (state *state) advanceWindow(position int) int64 {
	if state.Rules == chain.RulesV1 {
		return state.Height % state.Params.DowntimeWindowBlocks
	}
	index := int64(binary.BigEndian.Uint32(state.missedBlocks.Value(position)))
	state.setWindowIndex(position, index+1)
	return index
}
