package chain

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/haltsafe/haltsafe/internal/chain/chainpb"
)

const stateFormatVersion = 1

// State is the engine state after the block at Height. It is immutable and safe to share.
type State struct {
	ChainID     string
	GenesisHash Hash
	Params      Params
	// Height is that of the last committed block, and zero at genesis.
	Height int64
	// LastBlockID at genesis is nil, with the genesis time.
	LastBlockID BlockID
	// LastValidators signed Height, and is nil at genesis. Validators sign Height+1, NextValidators Height+2.
	LastValidators, Validators, NextValidators *ValidatorSet
	// Claims includes those of the block at Height, which are in force from Height+2.
	Claims *ClaimTable
	// EvidenceSubjects lists recent offenders and former validators, ordered by address.
	EvidenceSubjects []EvidenceSubject
	AppHash          []byte
	LastResultsHash  Hash
}

// ToProto converts the state to its wire form.
func (state *State) ToProto() *chainpb.State {
	wire := state.toProtoWithoutClaims()
	wire.Claims = state.Claims.ToProto()
	return wire
}

func (state *State) toProtoWithoutClaims() *chainpb.State {
	return &chainpb.State{
		Version: stateFormatVersion, ChainId: state.ChainID, GenesisHash: state.GenesisHash[:], Params: state.Params.toProto(),
		Height: state.Height, LastBlockId: state.LastBlockID.ToProto(),
		LastValidators: state.LastValidators.ToProto(), Validators: state.Validators.ToProto(), NextValidators: state.NextValidators.ToProto(),
		AppHash: state.AppHash, LastResultsHash: state.LastResultsHash[:],
		EvidenceSubjects: evidenceSubjectsToProto(state.EvidenceSubjects),
	}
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
	var errs [9]error
	errs[0] = CopyExact("genesis hash", state.GenesisHash[:], wire.GetGenesisHash())
	errs[1] = CopyExact("last results hash", state.LastResultsHash[:], wire.GetLastResultsHash())
	state.Params, errs[2] = paramsFromProto(wire.GetParams())
	state.LastBlockID, errs[3] = BlockIDFromProto(wire.GetLastBlockId())
	state.Validators, errs[4] = ValidatorSetFromProto(wire.GetValidators())
	state.NextValidators, errs[5] = ValidatorSetFromProto(wire.GetNextValidators())
	state.Claims, errs[6] = ClaimTableFromProto(wire.GetClaims())
	state.EvidenceSubjects, errs[8] = evidenceSubjectsFromProto(wire.GetEvidenceSubjects())
	if state.Height > 0 {
		state.LastValidators, errs[7] = ValidatorSetFromProto(wire.GetLastValidators())
	}
	if err := errors.Join(errs[:]...); err != nil {
		return nil, fmt.Errorf("invalid state at height %d: %w", state.Height, err)
	}
	return state, nil
}
