package chain

import (
	"errors"

	cmtbytes "github.com/cometbft/cometbft/libs/bytes"
)

// Predecessor describes the last block of a CometBFT chain. The application has executed it, and keeps its data.
type Predecessor struct {
	BlockHash Hash   `json:"block_hash"`
	PartsHash Hash   `json:"parts_hash"`
	PartCount uint32 `json:"part_count"`
	// The remaining fields are results of that block. ValidatorUpdates apply from the second new block.
	AppHash          cmtbytes.HexBytes  `json:"app_hash"`
	ResultsHash      Hash               `json:"results_hash"`
	ValidatorUpdates []GenesisValidator `json:"validator_updates,omitempty"`
}

// applyPredecessor makes the genesis state continue from any Predecessor.
func (g *Genesis) applyPredecessor(state *State) (err error) {
	last := g.Predecessor
	if last == nil {
		return nil
	}
	if state.Height == 0 || last.BlockHash.IsZero() || len(g.Validators) == 0 || len(g.AppState) > 0 {
		return errors.New("expected a block_hash, an initial_height above 1, validators, and no app_state")
	}
	state.LastBlockID = BlockID{
		Hash: last.BlockHash, PartsHash: last.PartsHash, PartCount: last.PartCount, Time: g.Time.UnixNano(),
	}
	state.AppHash, state.LastResultsHash = last.AppHash, last.ResultsHash
	var updates []Validator
	for _, update := range last.ValidatorUpdates {
		updates = append(updates, Validator{PublicKey: update.PublicKey, Power: update.Power})
	}
	state.NextValidators, err = state.Validators.Advance(updates)
	return errors.Join(err, state.LastBlockID.Validate())
}
