package app

import (
	"slices"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/chain"
)

// unlimitedGas is the block.max_gas of every chain of this application.
const unlimitedGas = -1

func (s *state) recordBlockSizeVote(address Address, maxBlockBytes int64) {
	if s.hasBlockSizeVote = true; maxBlockBytes == 0 {
		s.blockSizeVotes.Remove(address)
	} else {
		s.blockSizeVotes.Put(address, maxBlockBytes)
	}
}

// tallyBlockSizeVotes returns the size that over two thirds of the power have voted for, or nil. It counts only in a
// block with a vote, so a change of power alone never changes the size.
func (s *state) tallyBlockSizeVotes() *cmtproto.ConsensusParams {
	if !s.hasBlockSizeVote {
		return nil
	}
	s.hasBlockSizeVote = false
	var totalPower, leadingSize int64
	powerBySize := map[int64]int64{}
	for address, record := range s.validators.Select(nil) {
		totalPower += record.Power
		if size, hasVote := s.blockSizeVotes.Get(address); hasVote {
			if powerBySize[size] += record.Power; powerBySize[size] > powerBySize[leadingSize] {
				leadingSize = size
			}
		}
	}
	if 3*powerBySize[leadingSize] <= 2*totalPower {
		return nil
	}
	return &cmtproto.ConsensusParams{Block: &cmtproto.BlockParams{MaxBytes: leadingSize, MaxGas: unlimitedGas}}
}

// hideBlockSizeVotes makes the votes among transactions malformed for the static checks of the rules that lack them.
// A bad signature on one must not count towards maxBadSignatures there.
func hideBlockSizeVotes(rules chain.RulesVersion, transactions [][]byte) [][]byte {
	if rules >= chain.RulesV4 {
		return transactions
	}
	hidden := slices.Clone(transactions)
	for index, encoded := range hidden {
		if len(encoded) > 1 && transaction.Kind(encoded[1]) == transaction.KindVoteBlockSize {
			hidden[index] = nil
		}
	}
	return hidden
}
