// Package predecessor reads a stopped CometBFT chain that a Haltsafe chain continues: its final state, and the headers
// that relayers still need.
package predecessor

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	cmtclient "github.com/cometbft/cometbft/rpc/client"
	cmttypes "github.com/cometbft/cometbft/types"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// rulesVersion enters the genesis hash, so it stays when a release adds rules. The first block activates those.
const rulesVersion = chain.RulesV5

// FetchGenesis returns the genesis that continues a chain after the block at height, which must be the last that both
// the node and its application hold. Every such node gives the same result.
func FetchGenesis(ctx context.Context, client cmtclient.Client, height int64) (*chain.Genesis, error) {
	appHash, err := fetchAppHash(ctx, client, height)
	if err != nil {
		return nil, err
	}
	last, err := fetchHeader(ctx, client, height)
	if err != nil {
		return nil, err
	}
	// A node without peers answers nothing about the next height, so that follows from the results.
	params, paramsErr := client.ConsensusParams(ctx, &height)
	results, resultsErr := client.BlockResults(ctx, &height)
	validators, validatorsErr := fetchNextValidators(ctx, client, last)
	if err := errors.Join(paramsErr, resultsErr, validatorsErr); err != nil {
		return nil, err
	}
	header := &last.Meta.Header
	if params.ConsensusParams.ABCI.VoteExtensionsEnabled(height) {
		return nil, fmt.Errorf("chain %q has vote extensions at height %d, which the first Haltsafe block would lack",
			header.ChainID, height)
	}
	genesis := chain.NewGenesis(header.ChainID, header.Time.UTC())
	genesis.RulesVersion, genesis.InitialHeight = rulesVersion, height+1
	genesis.Validators = toGenesisValidators(validators)
	paramsErr = genesis.SetConsensusParams(params.ConsensusParams.Update(results.ConsensusParamUpdates))
	id, idErr := chain.BlockIDFromComet(last.Meta.BlockID, header.Time)
	updates, updatesErr := chain.ValidatorsFromABCI(results.ValidatorUpdates)
	genesis.Predecessor = &chain.Predecessor{
		BlockHash: id.Hash, PartsHash: id.PartsHash, PartCount: id.PartCount, AppHash: appHash,
		ResultsHash:      chain.Hash(cmttypes.NewResults(results.TxsResults).Hash()),
		ValidatorUpdates: toGenesisValidators(updates),
	}
	return genesis, errors.Join(paramsErr, idErr, updatesErr)
}

// fetchNextValidators returns the set that last names for the height after it.
func fetchNextValidators(ctx context.Context, client cmtclient.Client, last *Header) ([]chain.Validator, error) {
	header, set := &last.Meta.Header, cmttypes.NewValidatorSet(last.Validators)
	if !bytes.Equal(header.ValidatorsHash, header.NextValidatorsHash) {
		results, err := client.BlockResults(ctx, new(header.Height-1))
		if err != nil {
			return nil, err
		}
		updates, err := cmttypes.PB2TM.ValidatorUpdates(results.ValidatorUpdates)
		if err := errors.Join(err, set.UpdateWithChangeSet(updates)); err != nil {
			return nil, err
		}
	}
	if !bytes.Equal(set.Hash(), header.NextValidatorsHash) {
		return nil, fmt.Errorf("validators of height %d have hash %X, expected %v", header.Height+1, set.Hash(),
			header.NextValidatorsHash)
	}
	return ConvertValidators(set.Validators)
}

// fetchAppHash returns the application's hash after height, which no header holds.
func fetchAppHash(ctx context.Context, client cmtclient.Client, height int64) ([]byte, error) {
	info, infoErr := client.ABCIInfo(ctx)
	status, statusErr := client.Status(ctx)
	if err := errors.Join(infoErr, statusErr); err != nil {
		return nil, err
	}
	blockHeight, appHeight := status.SyncInfo.LatestBlockHeight, info.Response.LastBlockHeight
	if blockHeight != height || appHeight != height {
		return nil, fmt.Errorf("the node has block %d and its application has executed block %d, expected %d for both",
			blockHeight, appHeight, height)
	}
	return info.Response.LastBlockAppHash, nil
}

// FetchValidators returns the unverified validators that sign height.
func FetchValidators(ctx context.Context, client cmtclient.Client, height int64) ([]*cmttypes.Validator, error) {
	const pageSize = 100
	var validators []*cmttypes.Validator
	for page := 1; page <= chain.MaxValidators/pageSize; page++ {
		result, err := client.Validators(ctx, &height, &page, new(pageSize))
		if err != nil {
			return nil, err
		}
		if validators = append(validators, result.Validators...); page*pageSize >= result.Total {
			return validators, nil
		}
	}
	return nil, fmt.Errorf("height %d has over %d validators", height, chain.MaxValidators)
}

// ConvertValidators requires ed25519 keys.
func ConvertValidators(validators []*cmttypes.Validator) ([]chain.Validator, error) {
	converted := make([]chain.Validator, len(validators))
	for index, validator := range validators {
		key, _ := validator.PubKey.(cmted25519.PubKey)
		if err := chain.CopyExact("ed25519 key of a validator", converted[index].PublicKey[:], key); err != nil {
			return nil, err
		}
		converted[index].Power = validator.VotingPower
	}
	return converted, nil
}

func toGenesisValidators(validators []chain.Validator) (converted []chain.GenesisValidator) {
	for _, validator := range validators {
		converted = append(converted, chain.GenesisValidator{PublicKey: validator.PublicKey, Power: validator.Power})
	}
	return converted
}
