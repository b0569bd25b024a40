package execution

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	cmtversion "github.com/cometbft/cometbft/version"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/store"
)

const resynchronizationAdvice = "check proxy_app, or empty the data of both the node and the application to catch " +
	"up from peers"

func (e *Executor) queryApplicationInfo(ctx context.Context) (*abci.ResponseInfo, error) {
	return e.config.Application.Info(ctx, &abci.RequestInfo{
		Version: cmtversion.TMCoreSemVer, AbciVersion: cmtversion.ABCIVersion,
		BlockVersion: cmtversion.BlockProtocol, P2PVersion: cmtversion.P2PProtocol,
	})
}

// runHandshake brings the application to the store's height, or records why it cannot.
func (e *Executor) runHandshake(ctx context.Context, mayInitialize bool) error {
	var err error
	info := &abci.ResponseInfo{}
	// A deferred InitChain continues the handshake that reported height 0.
	if mismatch := e.GetMismatch(); mismatch == nil || !errors.Is(mismatch.Cause, ErrUninitialized) {
		info, err = e.queryApplicationInfo(ctx)
		e.versionChecksum = crc32.ChecksumIEEE([]byte(info.GetVersion()))
	}
	if err == nil {
		err = e.alignApplication(ctx, info.LastBlockHeight, info.LastBlockAppHash, mayInitialize)
	}
	switch {
	case err == nil:
		e.markReady()
	case errors.Is(err, ErrUninitialized) || errors.Is(err, ErrRestorePending) || errors.Is(err, ErrApplicationAhead) ||
		errors.Is(err, ErrReplayDeferred) || errors.Is(err, ErrUnfinishedBlock) ||
		errors.Is(err, store.ErrPruned) || errors.Is(err, store.ErrDamaged):
		e.mismatch.Store(&Mismatch{ApplicationHeight: info.LastBlockHeight, Cause: err})
	default:
		e.failure = fmt.Errorf("handshake with the application: %w", err)
	}
	return e.failure
}

func (e *Executor) alignApplication(ctx context.Context, height int64, appHash []byte, mayInitialize bool) error {
	blockStore, head := e.config.Store, e.State()
	if head != nil && head.GenesisHash != e.config.GenesisHash {
		return fmt.Errorf("data directory belongs to chain %q with genesis hash %v, but the genesis file has hash %v",
			head.ChainID, head.GenesisHash, e.config.GenesisHash)
	}
	if height < 0 {
		return fmt.Errorf("application reports last_block_height %d, expected at least 0", height)
	}
	needsInitChain := height == 0 && !e.config.HasPredecessor
	if needsInitChain {
		height = e.config.GenesisHeight
	}
	if head == nil && (!needsInitChain || !mayInitialize) {
		// Until InitChain or a peer supplies a state, the genesis file's validators are the root of trust.
		_, state, err := e.readGenesis()
		if err != nil {
			return err
		}
		if err := blockStore.Reset(store.Checkpoint{State: state}); err != nil {
			return err
		}
	}
	if height > blockStore.Height() {
		if err := e.finishInterruptedRestore(height); err != nil {
			return err
		}
	}
	if err := e.checkUnfinishedBlock(height); err != nil {
		return err
	}
	if height+1 < blockStore.Base() {
		return fmt.Errorf("blocks below %d: %w", blockStore.Base(), store.ErrPruned)
	}
	// Below a gap, the stored state of height 0 may be the one from before InitChain, and a snapshot may follow.
	if height < blockStore.Height() {
		if _, err := blockStore.LoadCommit(height + 1); err != nil {
			return err
		}
	}
	// ABCI repeats InitChain until the first commit. Only the built-in application has a checkpoint of height 0.
	hasGenesisCheckpoint := e.hasCheckpointBarrier && len(appHash) > 0 && head != nil && len(head.AppHash) > 0
	if needsInitChain && !hasGenesisCheckpoint {
		err := e.checkInitChainDeferral(mayInitialize)
		if err != nil {
			return err
		}
		if appHash, err = e.initializeChain(ctx); err != nil {
			return fmt.Errorf("InitChain: %w", err)
		}
	}
	return e.replayBlocks(ctx, height, appHash)
}

// checkInitChainDeferral returns why an external application must stay empty: it may need a snapshot, and may be
// unable to replace a state.
func (e *Executor) checkInitChainDeferral(mayInitialize bool) error {
	blockStore := e.config.Store
	if !mayInitialize && !e.hasBlocks() {
		return ErrUninitialized
	}
	if e.hasCheckpointBarrier {
		return nil
	}
	for _, damage := range blockStore.ListDamage() {
		if _, _, err := blockStore.LoadBlock(damage.FirstHeight); err != nil {
			return err
		}
	}
	target, err := blockStore.LoadRestoreTarget()
	if !mayInitialize && err == nil && target.State.Height > blockStore.Height() {
		return ErrRestorePending
	}
	if !mayInitialize && e.config.ExpectsPeers && e.GetMismatch() == nil {
		return ErrReplayDeferred
	}
	return nil
}

// finishInterruptedRestore moves the store to a snapshot that the application restored before a crash.
func (e *Executor) finishInterruptedRestore(height int64) error {
	target, err := e.config.Store.LoadRestoreTarget()
	switch {
	case errors.Is(err, store.ErrNotFound) || err == nil && target.State.Height != height:
		return fmt.Errorf("%w, which is at height %d", ErrApplicationAhead, e.config.Store.Height())
	case err != nil:
		return err
	}
	return e.moveStore(target, false)
}

func (e *Executor) readGenesis() (*chain.Genesis, *chain.State, error) {
	genesis, err := e.config.ReadGenesis()
	if err != nil {
		return nil, nil, err
	}
	state, err := genesis.NewState()
	if err == nil && state.GenesisHash != e.config.GenesisHash {
		err = fmt.Errorf("genesis has hash %v, expected %v", state.GenesisHash, e.config.GenesisHash)
	}
	return genesis, state, err
}

// initializeChain runs InitChain, stores the result unless blocks follow it, and returns the application hash.
func (e *Executor) initializeChain(ctx context.Context) ([]byte, error) {
	genesis, state, err := e.readGenesis()
	if err != nil {
		return nil, err
	}
	e.setApplicationRules(state.Rules)
	if err := RunInitChain(ctx, e.config.Application, genesis, state); err != nil || e.hasBlocks() {
		return state.AppHash, err
	}
	stored := e.State()
	// A second Reset would drop the proposed blocks of height 1, on which keys may be locked.
	if stored != nil && IsSameState(stored, state) {
		return state.AppHash, nil
	}
	if err := e.config.Store.Reset(store.Checkpoint{State: state}); err != nil {
		return nil, err
	}
	if isNodeRunning := e.GetMismatch() != nil; isNodeRunning {
		assumed := *stored
		assumed.AppHash = state.AppHash
		if !IsSameState(&assumed, state) {
			return nil, ErrGenesisReplaced
		}
	}
	return state.AppHash, nil
}

// RunInitChain initializes application, and applies its response to state, the result of genesis.NewState.
func RunInitChain(ctx context.Context, application abci.Application, genesis *chain.Genesis, state *chain.State) error {
	wireParams := state.Params.ToComet().ToProto()
	requested := cmttypes.TM2PB.ValidatorUpdates(state.Validators.ToComet())[:len(genesis.Validators)]
	response, err := application.InitChain(ctx, &abci.RequestInitChain{
		Time: genesis.Time, ChainId: genesis.ChainID, InitialHeight: state.Height + 1, ConsensusParams: &wireParams,
		Validators: requested, AppStateBytes: genesis.AppState,
	})
	if err != nil {
		return err
	}
	if len(requested)+len(response.Validators) == 0 {
		return errors.New("neither the genesis file nor the application names a validator")
	}
	state.AppHash = response.AppHash
	if state.Rules >= chain.RulesV2 {
		state.Params, err = state.Params.ApplyUpdate(response.ConsensusParams, state.Rules, state.Height)
	}
	if err != nil || len(response.Validators) == 0 {
		return err
	}
	validators, err := chain.ValidatorsFromABCI(response.Validators)
	if err == nil {
		state.Validators, err = chain.NewValidatorSet(validators)
	}
	if err == nil {
		state.NextValidators, err = state.Validators.Advance(nil)
	}
	return err
}

// IsSameState reports whether both states have the same encoding.
func IsSameState(first, second *chain.State) bool {
	return bytes.Equal(chain.MustMarshal(first.ToProto()), chain.MustMarshal(second.ToProto()))
}

// replayBlocks executes the stored blocks above appHeight, and compares the application hash at every height.
func (e *Executor) replayBlocks(ctx context.Context, appHeight int64, appHash []byte) error {
	blockStore, startTime := e.config.Store, time.Now()
	ownEvents := blockStore.NewEventBatch()
	for height := appHeight; ; height++ {
		state, err := blockStore.LoadState(height)
		if err != nil {
			return err
		}
		if !bytes.Equal(appHash, state.AppHash) {
			return fmt.Errorf("application hash at height %d is %X, expected %X: %s", height, appHash, state.AppHash,
				resynchronizationAdvice)
		}
		if height == blockStore.Height() {
			e.config.Logger.Info("application is at the stored height",
				"height", height, "replayed_blocks", height-appHeight, "duration", time.Since(startTime))
			return ownEvents.Flush()
		}
		if appHash, err = e.replayBlock(ctx, state, ownEvents); err != nil {
			return fmt.Errorf("replay block %d: %w", height+1, err)
		}
	}
}

// replayBlock executes the block after state. If its stored events are unconfirmed, the application's go to ownEvents.
func (e *Executor) replayBlock(ctx context.Context, state *chain.State, ownEvents *store.EventBatch) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	// Cancellation between FinalizeBlock and Commit would leave the application in mid-block.
	ctx = context.WithoutCancel(ctx)
	block, id, err := e.config.Store.LoadBlock(state.Height + 1)
	if err != nil {
		return nil, err
	}
	results, lacksEvents, err := e.config.Store.LoadConfirmedResults(state.Height + 1)
	if err != nil {
		return nil, err
	}
	response, err := e.finalizeBlock(ctx, state, block, id, GetResultCodes(results))
	if err == nil {
		err = checkReplay(response, results)
	}
	if err != nil {
		return nil, err
	}
	if lacksEvents && computeResultsHash(response.TxResults) == computeResultsHash(results.TxResults) {
		results.Events, results.TxResults = response.Events, response.TxResults
		if err := ownEvents.AddResults(state.Height+1, results); err != nil {
			return nil, err
		}
	}
	_, err = e.config.Application.Commit(ctx, &abci.RequestCommit{})
	return response.AppHash, err
}
