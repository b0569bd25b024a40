package chain

import (
	"errors"
	"fmt"
	"slices"

	cmttypes "github.com/cometbft/cometbft/types"
)

// ErrNoQuorum means that a set of votes holds at most two thirds of the voting power.
var ErrNoQuorum = errors.New("no quorum")

// VerifyGroups verifies every signature of groups in one batch.
func (set *ValidatorSet) VerifyGroups(chainID string, groups ...*VoteGroup) error {
	var checks []SignatureCheck
	for _, group := range groups {
		signBytes := group.SignBytes(chainID)
		checks = slices.Grow(checks, group.Len())
		for index, signature := range group.All() {
			if index >= set.Len() {
				return fmt.Errorf("vote %v has validator index %d in a set of %d", group.Position, index, set.Len())
			}
			checks = append(checks, set.NewSignatureCheck(index, signBytes, signature))
		}
	}
	if valid, verdicts := VerifyBatch(checks); !valid {
		return fmt.Errorf("signature of validator %v is invalid on chain %q",
			checks[slices.Index(verdicts, false)].Key.Address(), chainID)
	}
	return nil
}

// VerifyQuorum checks that the distinct signers of groups hold more than two thirds of the power
// and that every signature is valid. The caller checks the positions of the groups.
func (set *ValidatorSet) VerifyQuorum(chainID string, groups ...*VoteGroup) error {
	var signers Bitmap
	for _, group := range groups {
		signers.Merge(group.Signers)
	}
	if power := set.SumPower(signers); !set.HasQuorum(power) {
		return fmt.Errorf("%w: votes hold power %d of %d", ErrNoQuorum, power, set.TotalPower())
	}
	return set.VerifyGroups(chainID, groups...)
}

// VerifyCommit checks that commit is a quorum of valid precommits for one block at height.
func (set *ValidatorSet) VerifyCommit(chainID string, height int64, commit *VoteGroup) error {
	if commit == nil {
		return fmt.Errorf("commit of height %d is missing", height)
	}
	if commit.Height != height || commit.Step != StepPrecommit || commit.Block.IsNil() {
		return fmt.Errorf("votes %v are not a commit of height %d", commit.Message, height)
	}
	return set.VerifyQuorum(chainID, commit)
}

// TrimToQuorum returns the fewest votes of group that hold a quorum, or all of them if they hold none.
func (set *ValidatorSet) TrimToQuorum(group *VoteGroup) *VoteGroup {
	var signers Bitmap
	var power int64
	for index := range group.Signers.All() {
		if index >= set.Len() || set.HasQuorum(power) {
			break
		}
		signers.Set(index)
		power += set.At(index).Power
	}
	return group.Select(signers)
}

// ToCometCommit converts a commit that set signed. A nil commit gives the empty one of the first block.
func (set *ValidatorSet) ToCometCommit(commit *VoteGroup) *cmttypes.Commit {
	if commit == nil {
		return &cmttypes.Commit{Signatures: []cmttypes.CommitSig{}}
	}
	signatures := make([]cmttypes.CommitSig, set.Len())
	offset := 0
	for index := range signatures {
		if !commit.Signers.Has(index) {
			signatures[index] = cmttypes.NewCommitSigAbsent()
			continue
		}
		signatures[index] = newCommitSignature(commit, &set.validators[index].Address, &commit.Signatures[offset])
		offset++
	}
	return &cmttypes.Commit{
		Height: commit.Height, Round: commit.Round, BlockID: commit.Block.ToComet(), Signatures: signatures,
	}
}
