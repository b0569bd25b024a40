package chain

import (
	"fmt"

	abci "github.com/cometbft/cometbft/abci/types"
)

// Advance returns the state after the valid block with ID id, for which the application returned
// response. It reads only the block's rules version, claims and evidence.
func (s *State) Advance(
	block *Block, id BlockID, response *abci.ResponseFinalizeBlock, resultsHash Hash,
) (*State, error) {
	next := *s
	next.Height, next.LastBlockID = s.Height+1, id
	next.LastValidators, next.Validators = s.Validators, s.NextValidators
	next.AppHash, next.LastResultsHash = response.AppHash, resultsHash
	next.EvidenceSubjects = s.advanceEvidenceSubjects(block.Evidence)
	if rules := GetNextRules(&block.Header); rules > s.Rules {
		next.Rules = rules
		next.RulesHeight = next.Height + 1
	}
	updates, err := ValidatorsFromABCI(response.ValidatorUpdates)
	if err == nil {
		next.NextValidators, err = s.NextValidators.Advance(updates)
	}
	if limit := max(s.Rules.GetMaxValidators(), s.NextValidators.Len()); err == nil && next.NextValidators.Len() > limit {
		err = fmt.Errorf("validator updates give %d validators, limit is %d", next.NextValidators.Len(), limit)
	}
	if err == nil {
		next.Claims, err = s.Claims.Apply(next.Height, block.Claims)
	}
	if err == nil && s.Rules >= RulesV2 {
		next.History = s.advanceHistory(id.Time)
		next.Params, err = s.Params.ApplyUpdate(response.ConsensusParamUpdates, s.Rules, next.Height)
	}
	if err != nil {
		return nil, fmt.Errorf("advance state to height %d: %w", next.Height, err)
	}
	next.Claims = next.Claims.Prune(GetNextRules(&block.Header), s.Validators, s.NextValidators)
	return &next, nil
}

// ValidatorsFromABCI converts an application's validator updates, which must have ed25519 keys.
func ValidatorsFromABCI(updates []abci.ValidatorUpdate) ([]Validator, error) {
	validators := make([]Validator, len(updates))
	for index, update := range updates {
		validator := &validators[index]
		if err := CopyExact("ed25519 key of a validator update", validator.PublicKey[:],
			update.PubKey.GetEd25519()); err != nil {
			return nil, err
		}
		validator.Address, validator.Power = validator.PublicKey.Address(), update.Power
	}
	return validators, nil
}
