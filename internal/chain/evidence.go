package chain

import (
	"bytes"
	"cmp"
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
	evidence, err := cmttypes.NewDuplicateVoteEvidence(set.ToCometVote(index, first), set.ToCometVote(index, second),
		blockTime, set.ToComet())
	if err != nil {
		return nil, fmt.Errorf("build evidence: %w", err)
	}
	return evidence, evidence.ValidateBasic()
}

// ErrStaleEvidence means that an offence is too old or was already punished.
var ErrStaleEvidence = errors.New("stale evidence")

// VerifyEvidence checks that evidence proves a double vote that is still punishable. It ignores the
// fields that StampEvidence sets, and accepts offences of the undecided height, which only a later
// block may include. It reads no block, so a node restored from a snapshot agrees with all others.
func (s *State) VerifyEvidence(evidence *Evidence) error {
	if err := evidence.ValidateBasic(); err != nil {
		return fmt.Errorf("malformed evidence: %w", err)
	}
	first, second := evidence.VoteA, evidence.VoteB
	if first.Height != second.Height || first.Round != second.Round || first.Type != second.Type ||
		!bytes.Equal(first.ValidatorAddress, second.ValidatorAddress) {
		return errors.New("evidence votes are in different slots")
	}
	subject, err := s.CheckEvidenceSubject(evidence)
	if err != nil {
		return err
	}
	for _, vote := range []*cmttypes.Vote{first, second} {
		if len(vote.Extension)+len(vote.ExtensionSignature) > 0 || len(vote.Signature) != len(Signature{}) {
			return fmt.Errorf("evidence vote of %v has an extension or a signature of %d bytes", subject.Address,
				len(vote.Signature))
		}
		if !subject.PublicKey.Verify(cmttypes.VoteSignBytes(s.ChainID, vote.ToProto()), Signature(vote.Signature)) {
			return fmt.Errorf("evidence vote of %v has an invalid signature on chain %q", subject.Address, s.ChainID)
		}
	}
	return nil
}

// CheckEvidenceSubject returns the offender of well-formed evidence if the offence is punishable.
// It is the part of VerifyEvidence that depends on the height, and verifies no signature.
func (s *State) CheckEvidenceSubject(evidence *Evidence) (EvidenceSubject, error) {
	address, height := GetOffender(evidence), evidence.Height()
	subject, found := s.findOffender(address, height)
	switch {
	case height > s.Height+1:
		return subject, fmt.Errorf("evidence has height %d, expected at most %d", height, s.Height+1)
	case s.isEvidenceExpired(height):
		return subject, fmt.Errorf("%w: height %d is more than %d blocks old, or below initial_height",
			ErrStaleEvidence, height, s.Params.MaxEvidenceAgeBlocks)
	case !found:
		return subject, fmt.Errorf("evidence names %v, which was not a validator at height %d", address, height)
	case subject.isPunished(height):
		return subject, fmt.Errorf("%w: %v was punished for height %d", ErrStaleEvidence, address, height)
	}
	return subject, nil
}

// findOffender returns the subject with address, and with its power at height.
func (s *State) findOffender(address Address, height int64) (subject EvidenceSubject, hadPower bool) {
	subject, found := s.findEvidenceSubject(address)
	if power, hasChanged := s.History.findPower(address, height); hasChanged {
		subject.Power = power
	} else if s.History != nil && s.Validators.GetPower(address) == 0 && height > subject.LastActiveHeight {
		subject.Power = 0
	}
	return subject, found && subject.Power > 0
}

// StampEvidence returns a copy of verified evidence with the powers and the time that the block after
// state must state: those of the offense, or under RulesV1 the latest ones.
func (s *State) StampEvidence(evidence *Evidence) *Evidence {
	height, stamped := evidence.Height(), *evidence
	subject, _ := s.findOffender(GetOffender(evidence), height)
	totalPower, _ := s.History.findPower(Address{}, height)
	stamped.ValidatorPower = subject.Power
	stamped.TotalVotingPower = cmp.Or(totalPower, s.Validators.TotalPower())
	stamped.Timestamp = time.Unix(0, cmp.Or(s.History.findTime(height), s.LastBlockID.Time)).UTC()
	return &stamped
}

// GetOffender returns the address of the validator that well-formed evidence accuses.
func GetOffender(evidence *Evidence) Address { return Address(evidence.VoteA.ValidatorAddress) }

// DecodeEvidence parses the result of Evidence.Bytes and checks its structure.
func DecodeEvidence(encoded []byte) (*Evidence, error) {
	var wire cmtproto.DuplicateVoteEvidence
	if err := wire.Unmarshal(encoded); err != nil {
		return nil, fmt.Errorf("decode evidence: %w", err)
	}
	return cmttypes.DuplicateVoteEvidenceFromProto(&wire)
}
