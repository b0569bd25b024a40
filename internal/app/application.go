// Package app is the built-in ABCI application: accounts, transfers, staking,
// rewards and slashing. Its state is in memory, with an incremental hash and
// periodic checkpoints; after a restart the engine replays the later blocks.
package app

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	abcitypes "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/app/fastpath"
	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/chain"
)

// Name is reported as the data of the ABCI Info response.
const Name = "haltsafe"

// DefaultCheckpointInterval keeps the newest durable checkpoint within the last 100 blocks.
const DefaultCheckpointInterval = 50

// Options configure Open.
type Options struct {
	FS        vfs.FS
	Directory string
	// CheckpointInterval is the number of blocks between checkpoints, which are
	// also the snapshots served to peers. Zero selects the default.
	CheckpointInterval int64
	// Logger may be nil.
	Logger *slog.Logger
}

// Application implements ABCI and every interface of package fastpath. It is
// safe for concurrent use. A block's effects are visible from FinalizeBlock on.
type Application struct {
	abcitypes.BaseApplication
	preverifier preverifier
	checkpoints *checkpointStore

	mutex   sync.RWMutex
	state   *state
	appHash []byte
	// rules apply to the next block. Only the consensus connection uses them.
	rules chain.RulesVersion

	restoreMutex sync.Mutex
	restore      *stateBuilder
}

var _ interface {
	abcitypes.Application
	fastpath.BatchChecker
	fastpath.Preverifier
	fastpath.CertifiedExecutor
	fastpath.Checkpointer
	fastpath.SnapshotPinner
	fastpath.RulesFollower
	fastpath.EventDeriver
} = (*Application)(nil)

// Open loads the newest checkpoint that is not damaged. Without one, Info reports height 0. A read error or an
// unknown format version is an error. Open changes no file.
func Open(options Options) (*Application, error) {
	checkpoints, err := openCheckpointStore(options.FS, options.Directory,
		cmp.Or(options.CheckpointInterval, DefaultCheckpointInterval), cmp.Or(options.Logger, slog.New(slog.DiscardHandler)))
	if err != nil {
		return nil, fmt.Errorf("open application checkpoints in %s: %w", options.Directory, err)
	}
	application := &Application{checkpoints: checkpoints, state: newState(stateHeader{}), rules: chain.NewestRules}
	loaded, err := checkpoints.loadNewest()
	if err != nil {
		return nil, err
	}
	if loaded != nil {
		application.replaceState(loaded)
	}
	return application, nil
}

// Close waits for a checkpoint that is being synced.
func (application *Application) Close() error { return application.checkpoints.discardPending() }

// WaitForCheckpoint returns once no checkpoint is being made durable.
func (application *Application) WaitForCheckpoint() error {
	return application.checkpoints.waitForWrite()
}

func (application *Application) replaceState(replacement *state) (appHash []byte) {
	application.mutex.Lock()
	defer application.mutex.Unlock()
	application.state, application.appHash = replacement, replacement.computeHash()
	return application.appHash
}

func (application *Application) getDomain() transaction.Domain {
	application.mutex.RLock()
	defer application.mutex.RUnlock()
	return application.state.Domain
}

// Info reports the height and hash of the state.
func (application *Application) Info(context.Context, *abcitypes.RequestInfo) (*abcitypes.ResponseInfo, error) {
	application.mutex.RLock()
	defer application.mutex.RUnlock()
	return &abcitypes.ResponseInfo{Data: Name, LastBlockHeight: application.state.Height, LastBlockAppHash: application.appHash}, nil
}

// SetRulesVersion implements fastpath.RulesFollower.
func (application *Application) SetRulesVersion(rules chain.RulesVersion) { application.rules = rules }

// InitChain builds the state from the genesis validators and a GenesisState.
// It writes a checkpoint, which loads much faster than the genesis file.
func (application *Application) InitChain(_ context.Context, request *abcitypes.RequestInitChain) (*abcitypes.ResponseInitChain, error) {
	created, err := newGenesisState(request, application.rules)
	if err != nil {
		return nil, fmt.Errorf("genesis app_state: %w", err)
	}
	if err := application.checkpoints.replaceCheckpoints(created); err != nil {
		return nil, fmt.Errorf("store the genesis state: %w", err)
	}
	return &abcitypes.ResponseInitChain{AppHash: application.replaceState(created)}, nil
}

// CheckTx is CheckTransactions for one transaction.
func (application *Application) CheckTx(_ context.Context, request *abcitypes.RequestCheckTx) (*abcitypes.ResponseCheckTx, error) {
	admission := application.CheckTransactions([][]byte{request.Tx})[0]
	return &abcitypes.ResponseCheckTx{Code: admission.Code, Log: admission.Log}, nil
}

// CheckTransactions implements fastpath.BatchChecker. It verifies signatures
// last, so stale and unfunded transactions cost no curve operation.
func (application *Application) CheckTransactions(transactions [][]byte) []fastpath.Admission {
	admissions := make([]fastpath.Admission, len(transactions))
	unverified := make([][]byte, 0, len(transactions))
	application.mutex.RLock()
	domain := application.state.Domain
	for index, encoded := range transactions {
		if _, admissions[index].Code = checkEncoding(&domain, encoded); admissions[index].Code == transaction.CodeOK {
			admissions[index] = application.state.admitTransaction(encoded)
		}
		if admissions[index].Code == transaction.CodeOK {
			unverified = append(unverified, encoded)
		}
	}
	application.mutex.RUnlock()

	codes := computeStaticCodes(domain, unverified, unlimitedBadSignatures)
	for index := range admissions {
		if admissions[index].Code == transaction.CodeOK {
			admissions[index].Code, codes = codes[0], codes[1:]
		}
		admissions[index].Log = transaction.DescribeCode(admissions[index].Code)
	}
	return admissions
}

// GetNextNonces implements fastpath.BatchChecker.
func (application *Application) GetNextNonces(senders []fastpath.Sender) []uint64 {
	nonces := make([]uint64, len(senders))
	application.mutex.RLock()
	defer application.mutex.RUnlock()
	for index, sender := range senders {
		nonces[index] = application.state.getAccount(sender).nonce()
	}
	return nonces
}

// PreverifyBlock implements fastpath.Preverifier.
func (application *Application) PreverifyBlock(blockHash []byte, transactions [][]byte) {
	application.preverifier.startBlock(application.getDomain(), blockHash, transactions)
}

// FinalizeBlock executes a block. Its TxResults are shared and must not be modified.
func (application *Application) FinalizeBlock(_ context.Context, request *abcitypes.RequestFinalizeBlock) (*abcitypes.ResponseFinalizeBlock, error) {
	if application.rules == chain.RulesV1 {
		return application.executeBlock(request, computeStaticCodes(application.getDomain(), request.Txs, unlimitedBadSignatures))
	}
	return application.executeBlock(request, application.preverifier.takeCodes(application.getDomain(), request.Hash, request.Txs))
}

// FinalizeCertifiedBlock implements fastpath.CertifiedExecutor.
func (application *Application) FinalizeCertifiedBlock(_ context.Context, request *abcitypes.RequestFinalizeBlock, codes []uint32) (*abcitypes.ResponseFinalizeBlock, error) {
	return application.executeBlock(request, recoverStaticCodes(codes))
}

func (application *Application) executeBlock(request *abcitypes.RequestFinalizeBlock, staticCodes []uint32) (*abcitypes.ResponseFinalizeBlock, error) {
	application.mutex.Lock()
	defer application.mutex.Unlock()
	switch height := application.state.Height; {
	case application.appHash == nil:
		return nil, errors.New("FinalizeBlock called before InitChain")
	case request.Height <= 0 || height > 0 && request.Height != height+1:
		return nil, fmt.Errorf("block height is %d, expected %d", request.Height, height+1)
	case len(staticCodes) != len(request.Txs):
		return nil, fmt.Errorf("block %d has %d transactions and %d result codes", request.Height, len(request.Txs), len(staticCodes))
	}
	application.state.activateRules(application.rules)
	response := application.state.executeBlock(request, staticCodes)
	application.appHash = response.AppHash
	return response, nil
}

// SetCheckpointBarrier implements fastpath.Checkpointer.
func (application *Application) SetCheckpointBarrier(barrier func() error) {
	application.checkpoints.setBarrier(barrier)
}

// Commit starts a checkpoint when one is due, and does no I/O itself. It fails if an earlier
// checkpoint could not be written.
func (application *Application) Commit(context.Context, *abcitypes.RequestCommit) (*abcitypes.ResponseCommit, error) {
	application.mutex.Lock()
	defer application.mutex.Unlock()
	retainHeight, err := application.checkpoints.handleCommit(application.state)
	if err != nil {
		return nil, fmt.Errorf("write application checkpoint: %w", err)
	}
	return &abcitypes.ResponseCommit{RetainHeight: retainHeight}, nil
}
