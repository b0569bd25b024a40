package chain

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/haltsafe/haltsafe/internal/chain/chainpb"
)

const (
	stateFormatVersion = 1
	// lastValidatorsField is the first of the three consecutive validator sets of chainpb.State.
	lastValidatorsField protowire.Number = 7
)

// State is the engine state after the block at Height. It is immutable and safe to share.
type State struct {
	ChainID     string
	GenesisHash Hash
	Params      Params
	// Height is that of the last committed block, and at genesis one below the initial height.
	Height int64
	// Rules apply to the block at Height+1.
	Rules RulesVersion
	// RulesHeight is the first block under Rules, or zero if they are those of the genesis file.
	RulesHeight int64
	// LastBlockID at genesis has the genesis time, and is nil without a Predecessor.
	LastBlockID BlockID
	// LastValidators signed Height, and is nil at genesis. Validators sign Height+1, NextValidators Height+2.
	LastValidators, Validators, NextValidators *ValidatorSet
	// Claims includes those of the block at Height, which are in force from Height+2.
	Claims *ClaimTable
	// EvidenceSubjects lists recent offenders and former validators, ordered by address.
	EvidenceSubjects []EvidenceSubject
	History          *History
	AppHash          []byte
	LastResultsHash  Hash
}

// IsGenesis reports whether the next block is the first, which has no last commit.
func (s *State) IsGenesis() bool { return s.LastValidators == nil }

// GetSigners returns the validators of the last block or of the one after it, and nil for any other height.
func (s *State) GetSigners(height int64) *ValidatorSet {
	switch height {
	case s.Height:
		return s.LastValidators
	case s.Height + 1:
		return s.Validators
	}
	return nil
}

// ToProto converts the state to its wire form.
func (s *State) ToProto() *chainpb.State {
	wire := &chainpb.State{
		LastValidators: s.LastValidators.ToProto(), Validators: s.Validators.ToProto(),
		NextValidators: s.NextValidators.ToProto(), Claims: s.Claims.ToProto(),
	}
	return s.setTrailingFields(s.setLeadingFields(wire))
}

// setLeadingFields sets the fields of wire that precede the validator sets, and returns it.
func (s *State) setLeadingFields(wire *chainpb.State) *chainpb.State {
	wire.Version, wire.ChainId, wire.GenesisHash, wire.Params = stateFormatVersion, s.ChainID, s.GenesisHash[:],
		s.Params.toProto()
	wire.Height, wire.LastBlockId = s.Height, s.LastBlockID.ToProto()
	return wire
}

// setTrailingFields sets the fields of wire that follow the claims, and returns it.
func (s *State) setTrailingFields(wire *chainpb.State) *chainpb.State {
	wire.AppHash, wire.LastResultsHash, wire.EvidenceSubjects = s.AppHash, s.LastResultsHash[:],
		evidenceSubjectsToProto(s.EvidenceSubjects)
	wire.RulesVersion = s.Rules.Encode()
	wire.RulesHeight = s.RulesHeight
	wire.History = s.History.toProto()
	return wire
}

// writeWithoutClaims writes the marshaled ToProto without its claims, from the cached encoding of each validator set.
func (s *State) writeWithoutClaims(writer io.Writer) {
	_, _ = writer.Write(MustMarshal(s.setLeadingFields(&chainpb.State{})))
	for offset, set := range []*ValidatorSet{s.LastValidators, s.Validators, s.NextValidators} {
		if set != nil {
			tag := protowire.AppendTag(nil, lastValidatorsField+protowire.Number(offset), protowire.BytesType)
			_, _ = writer.Write(protowire.AppendVarint(tag, uint64(len(set.getEncoding()))))
			_, _ = writer.Write(set.getEncoding())
		}
	}
	_, _ = writer.Write(MustMarshal(s.setTrailingFields(&chainpb.State{})))
}

// StateFromProto checks the structure of a wire state and converts it.
func StateFromProto(wire *chainpb.State) (*State, error) {
	if wire.GetVersion() != stateFormatVersion {
		return nil, fmt.Errorf("state has format version %d, expected %d", wire.GetVersion(), stateFormatVersion)
	}
	if wire.GetHeight() < 0 {
		return nil, fmt.Errorf("state has height %d, expected at least 0", wire.GetHeight())
	}
	state := &State{ChainID: wire.GetChainId(), Height: wire.GetHeight(), AppHash: bytes.Clone(wire.GetAppHash())}
	state.Rules = decodeRulesVersion(wire.GetRulesVersion())
	state.RulesHeight = wire.GetRulesHeight()
	if err := state.Rules.Validate(); err != nil {
		return nil, fmt.Errorf("state at height %d: %w", state.Height, err)
	}
	var errs [10]error
	errs[0] = CopyExact("genesis hash", state.GenesisHash[:], wire.GetGenesisHash())
	errs[1] = CopyExact("last results hash", state.LastResultsHash[:], wire.GetLastResultsHash())
	state.Params, errs[2] = paramsFromProto(wire.GetParams())
	state.LastBlockID, errs[3] = BlockIDFromProto(wire.GetLastBlockId())
	state.Validators, errs[4] = ValidatorSetFromProto(wire.GetValidators())
	state.NextValidators, errs[5] = ValidatorSetFromProto(wire.GetNextValidators())
	state.Claims, errs[6] = ClaimTableFromProto(wire.GetClaims())
	state.EvidenceSubjects, errs[8] = evidenceSubjectsFromProto(wire.GetEvidenceSubjects())
	state.History, errs[9] = historyFromProto(wire.GetHistory())
	// A genesis above height 0 needs rules version 5.
	if state.Height > 0 && (state.Rules < RulesV5 || wire.GetLastValidators() != nil) {
		state.LastValidators, errs[7] = ValidatorSetFromProto(wire.GetLastValidators())
	}
	if err := errors.Join(errs[:]...); err != nil {
		return nil, fmt.Errorf("invalid state at height %d: %w", state.Height, err)
	}
	return state, nil
}
