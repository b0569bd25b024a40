package execution

import (
	"bytes"
	"context"
	"fmt"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	cmtversion "github.com/cometbft/cometbft/version"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/store"
)

const resynchronizationAdvice = "check proxy_app, or empty the data of both the node and the application to catch up from peers"

func (executor *Executor) queryApplicationInfo(ctx context.Context) (*abci.ResponseInfo, error) {
	return executor.config.Application.Info(ctx, &abci.RequestInfo{
		Version: cmtversion.TMCoreSemVer, AbciVersion: cmtversion.ABCIVersion,
		BlockVersion: cmtversion.BlockProtocol, P2PVersion: cmtversion.P2PProtocol,
	})
}

// runHandshake brings the application to the store's height.
func (executor *Executor) runHandshake(ctx context.Context) error {
	blockStore := executor.config.Store
	info, err := executor.queryApplicationInfo(ctx)
	if err != nil {
		return err
	}
	if head := executor.State(); head != nil && head.GenesisHash != executor.config.GenesisHash {
		return fmt.Errorf("data directory belongs to chain %q with genesis hash %v, but the genesis file has hash %v",
			head.ChainID, head.GenesisHash, executor.config.GenesisHash)
	}
	height, appHash := info.LastBlockHeight, info.LastBlockAppHash
	if height > blockStore.Height() {
		target, err := blockStore.LoadRestoreTarget()
		if err != nil || target.State.Height != height {
			return fmt.Errorf("application is at height %d, above the block store at %d: %s", height, blockStore.Height(), resynchronizationAdvice)
		}
		if err := blockStore.Reset(target); err != nil {
			return err
		}
	}
	if height+1 < blockStore.Base() {
		return fmt.Errorf("application is at height %d, but blocks below %d are pruned: %s", height, blockStore.Base(), resynchronizationAdvice)
	}
	// ABCI repeats InitChain until the first commit. Only the built-in application has a checkpoint of height 0.
	if hasGenesisCheckpoint := executor.hasCheckpointBarrier && len(appHash) > 0 && executor.State() != nil; height == 0 && !hasGenesisCheckpoint {
		if appHash, err = executor.initializeChain(ctx); err != nil {
			return fmt.Errorf("InitChain: %w", err)
		}
	}
	return executor.replayBlocks(ctx, height, appHash)
}

// initializeChain runs InitChain, stores the result in an empty store, and returns the application hash.
func (executor *Executor) initializeChain(ctx context.Context) ([]byte, error) {
	genesis, err := executor.config.ReadGenesis()
	if err != nil {
		return nil, err
	}
	state, err := genesis.NewState()
	if err != nil {
		return nil, err
	}
	if state.GenesisHash != executor.config.GenesisHash {
		return nil, fmt.Errorf("genesis has hash %v, expected %v", state.GenesisHash, executor.config.GenesisHash)
	}
	executor.setApplicationRules(state.Rules)
	wireParams := state.Params.ToComet().ToProto()
	response, err := executor.config.Application.InitChain(ctx, &abci.RequestInitChain{
		Time: genesis.Time, ChainId: genesis.ChainID, InitialHeight: 1, ConsensusParams: &wireParams,
		Validators: cmttypes.TM2PB.ValidatorUpdates(state.Validators.ToComet()), AppStateBytes: genesis.AppState,
	})
	if err != nil {
		return nil, err
	}
	if executor.State() != nil {
		return response.AppHash, nil
	}
	state.AppHash = response.AppHash
	if len(response.Validators) > 0 {
		validators, err := chain.ValidatorsFromABCI(response.Validators)
		if err != nil {
			return nil, err
		}
		if state.Validators, err = chain.NewValidatorSet(validators); err != nil {
			return nil, err
		}
		if state.NextValidators, err = state.Validators.Advance(nil); err != nil {
			return nil, err
		}
	}
	return response.AppHash, executor.config.Store.Reset(store.Checkpoint{State: state})
}

// replayBlocks executes the stored blocks above appHeight, and compares the application hash at every height.
func (executor *Executor) replayBlocks(ctx context.Context, appHeight int64, appHash []byte) error {
	blockStore, startTime := executor.config.Store, time.Now()
	for height := appHeight; ; height++ {
		state, err := blockStore.LoadState(height)
		if err != nil {
			return err
		}
		if !bytes.Equal(appHash, state.AppHash) {
			return fmt.Errorf("application hash at height %d is %X, expected %X: %s", height, appHash, state.AppHash, resynchronizationAdvice)
		}
		if height == blockStore.Height() {
			executor.config.Logger.Info("application is at the stored height", "height", height, "replayed_blocks", height-appHeight, "duration", time.Since(startTime))
			return nil
		}
		if appHash, err = executor.replayBlock(ctx, state); err != nil {
			return fmt.Errorf("replay block %d: %w", height+1, err)
		}
	}
}

func (executor *Executor) replayBlock(ctx context.Context, state *chain.State) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	block, id, err := executor.config.Store.LoadBlock(state.Height + 1)
	if err != nil {
		return nil, err
	}
	results, err := executor.config.Store.LoadResults(state.Height + 1)
	if err != nil {
		return nil, err
	}
	response, err := executor.finalizeBlock(ctx, state, block, id, GetResultCodes(results))
	if err != nil {
		return nil, err
	}
	_, err = executor.config.Application.Commit(ctx, &abci.RequestCommit{})
	return response.AppHash, err
}
