package execution

import (
	abci "github.com/cometbft/cometbft/abci/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/haltsafe/haltsafe/internal/chain"
)

func newFinalizeRequest(state *chain.State, block *chain.Block, id chain.BlockID) *abci.RequestFinalizeBlock {
	return &abci.RequestFinalizeBlock{
		Txs: block.Transactions, DecidedLastCommit: newCommitInfo(state, block.LastCommit),
		Misbehavior: newMisbehavior(block), Hash: id.Hash[:], Height: block.Header.Height, Time: block.Header.Time,
		NextValidatorsHash: block.Header.NextValidatorsHash, ProposerAddress: block.Header.ProposerAddress,
	}
}

// newCommitInfo lists every validator of state.Height. A commit records no nil votes, so those count as absent.
func newCommitInfo(state *chain.State, commit *chain.VoteGroup) abci.CommitInfo {
	if commit == nil {
		return abci.CommitInfo{}
	}
	votes := make([]abci.VoteInfo, state.LastValidators.Len())
	addresses := make([]chain.Address, len(votes))
	for index := range votes {
		validator := state.LastValidators.At(index)
		addresses[index] = validator.Address
		votes[index] = abci.VoteInfo{
			Validator:   abci.Validator{Address: addresses[index][:], Power: validator.Power},
			BlockIdFlag: cmtproto.BlockIDFlagAbsent,
		}
		if commit.Signers.Has(index) {
			votes[index].BlockIdFlag = cmtproto.BlockIDFlagCommit
		}
	}
	return abci.CommitInfo{Round: commit.Round, Votes: votes}
}

// newExtendedCommitInfo counts exactly the validators in extensions as present, unless that is nil.
func newExtendedCommitInfo(
	state *chain.State, commit *chain.VoteGroup, extensions *chain.ExtensionGroup,
) abci.ExtendedCommitInfo {
	info := newCommitInfo(state, commit)
	extended := abci.ExtendedCommitInfo{Round: info.Round}
	for index, vote := range info.Votes {
		entry := abci.ExtendedVoteInfo{Validator: vote.Validator, BlockIdFlag: vote.BlockIdFlag}
		if extensions != nil {
			entry.BlockIdFlag = cmtproto.BlockIDFlagAbsent
			if extension, found := extensions.Extensions[index]; found {
				entry.BlockIdFlag = cmtproto.BlockIDFlagCommit
				entry.VoteExtension, entry.ExtensionSignature = extension.Data, extension.Signature[:]
			}
		}
		extended.Votes = append(extended.Votes, entry)
	}
	return extended
}

func newMisbehavior(block *chain.Block) []abci.Misbehavior { return block.ToCometEvidence().ToABCI() }
