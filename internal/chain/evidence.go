package chain

import (
	"errors"
	"fmt"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
)

// Evidence proves that a validator signed votes for two different blocks in one slot.
type Evidence = cmttypes.DuplicateVoteEvidence

// NewEvidence builds the evidence against validator index of set. blockTime is the time of the
// block at the votes' height. Proposals, skips and votes that differ only in time are not evidence.
func NewEvidence(set *ValidatorSet, index int, first, second SignedMessage, blockTime time.Time) (*Evidence, error) {
	if first.Position != second.Position || (first.Step != StepPrevote && first.Step != StepPrecommit) {
		return nil, fmt.Errorf("messages %v and %v are not votes in one slot", first.Message, second.Message)
	}
	convertVote := func(signed SignedMessage) *cmttypes.Vote {
		vote := signed.toCometVote()
		vote.ValidatorAddress, vote.ValidatorIndex, vote.Signature = set.validators[index].Address[:], int32(index), signed.Signature[:]
		return vote
	}
	evidence, err := cmttypes.NewDuplicateVoteEvidence(convertVote(first), convertVote(second), blockTime, set.comet)
	if err != nil {
		return nil, fmt.Errorf("build evidence: %w", err)
	}
	return evidence, evidence.ValidateBasic()
}

// VerifyEvidence checks evidence against the validator set of its height. The caller checks its
// age and Timestamp.
func VerifyEvidence(chainID string, set *ValidatorSet, evidence *Evidence) error {
	if err := evidence.ValidateBasic(); err != nil {
		return fmt.Errorf("malformed evidence: %w", err)
	}
	first, second := evidence.VoteA, evidence.VoteB
	if first.Height != second.Height || first.Round != second.Round || first.Type != second.Type {
		return errors.New("evidence votes are in different slots")
	}
	index, found := set.IndexOf(Address(first.ValidatorAddress))
	if !found {
		return fmt.Errorf("evidence names %v, which is not a validator at height %d", first.ValidatorAddress, first.Height)
	}
	validator := set.At(index)
	if evidence.ValidatorPower != validator.Power || evidence.TotalVotingPower != set.TotalPower() {
		return fmt.Errorf("evidence states power %d of %d, expected %d of %d",
			evidence.ValidatorPower, evidence.TotalVotingPower, validator.Power, set.TotalPower())
	}
	for _, vote := range []*cmttypes.Vote{first, second} {
		if int(vote.ValidatorIndex) != index || len(vote.Extension)+len(vote.ExtensionSignature) > 0 {
			return fmt.Errorf("evidence vote has an extension or validator index %d, expected none and %d", vote.ValidatorIndex, index)
		}
		if err := vote.Verify(chainID, set.comet.Validators[index].PubKey); err != nil {
			return fmt.Errorf("verify evidence vote of %v: %w", validator.Address, err)
		}
	}
	return nil
}

// DecodeEvidence parses the result of Evidence.Bytes and checks its structure.
func DecodeEvidence(encoded []byte) (*Evidence, error) {
	var wire cmtproto.DuplicateVoteEvidence
	if err := wire.Unmarshal(encoded); err != nil {
		return nil, fmt.Errorf("decode evidence: %w", err)
	}
	return cmttypes.DuplicateVoteEvidenceFromProto(&wire)
}
