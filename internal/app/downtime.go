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
func (s *state) trackDowntime(votes []abcitypes.VoteInfo) {
	for index := range votes {
		vote := &votes[index]
		if len(vote.Validator.Address) != transaction.AddressSize {
			continue
		}
		missedCount := s.recordPresence(Address(vote.Validator.Address), isPresent(vote))
		if missedCount <= s.Params.MaxMissedBlocks {
			continue
		}
		if address, record, found := s.getValidator(vote.Validator.Address); found && !record.Jailed {
			record.Jailed, record.JailedUntilHeight, s.isPowerStale = true, s.Height+s.Params.JailBlocks, true
			s.validators.Put(address, record)
			s.missedBlocks.Delete(address[:])
			s.events.addEvent("jail",
				newAddressAttribute(AttributeValidator, address), newNumberAttribute("missed_blocks", uint64(missedCount)))
		}
	}
}

// recordPresence overwrites the oldest bit of a validator's window and returns
// the number of absences in it. A validator without absences has no record.
func (s *state) recordPresence(address Address, present bool) (missedCount int64) {
	missedCount = s.getMissedCount(address)
	if present && missedCount == 0 {
		return 0
	}
	position := s.missedBlocks.Insert(address[:])
	bit := s.advanceWindow(position)
	offset, mask := missedCountSize+bit/8, byte(1)<<(bit%8)
	if wasPresent := s.missedBlocks.Value(position)[offset]&mask == 0; wasPresent == present {
		return missedCount
	}
	if present {
		missedCount--
	} else {
		missedCount++
	}
	window := s.missedBlocks.Modify(position)
	window[offset] ^= mask
	binary.BigEndian.PutUint32(window[missedCountOffset:], uint32(missedCount))
	if missedCount == 0 {
		s.missedBlocks.Delete(address[:])
	}
	return missedCount
}

func (s *state) getMissedCount(address Address) int64 {
	position, found := s.missedBlocks.Find(address[:])
	if !found {
		return 0
	}
	return int64(binary.BigEndian.Uint32(s.missedBlocks.Value(position)[missedCountOffset:]))
}

// initializeWindowIndexes converts the windows of rules version 1, which the height indexes.
func (s *state) initializeWindowIndexes() {
	for position := range s.missedBlocks.Len() {
		s.setWindowIndex(position, s.Height+1)
	}
}

func (s *state) setWindowIndex(position int, index int64) {
	binary.BigEndian.PutUint32(s.missedBlocks.Modify(position), uint32(index%s.Params.DowntimeWindowBlocks))
}

// advanceWindow returns the index of the oldest bit. A window covers only the blocks for which its
// validator had power, so that leaving the set neither clears nor dilutes it.
func (s *state) advanceWindow(position int) int64 {
	if s.Rules == chain.RulesV1 {
		return s.Height % s.Params.DowntimeWindowBlocks
	}
	index := int64(binary.BigEndian.Uint32(s.missedBlocks.Value(position)))
	s.setWindowIndex(position, index+1)
	return index
}
