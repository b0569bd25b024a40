//go:build integration

package abci_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
)

// The script of the recorder. The offender has power 5 at heights 4 to 6, and 9 from then on.
const (
	parameterHeight = 3
	offenseHeight   = 5
	snapshotHeight  = 10
	updatedMaxBytes = 1_500_000
	updatedMaxGas   = 10
	transactionGas  = 6
)

var (
	offenderKey          = ed25519.GenPrivKeyFromSecret([]byte("offender"))
	offenderPowerUpdates = map[int64]int64{2: 5, 5: 9}
)

// recorder is an application that follows a fixed script, and records what any engine must do alike.
type recorder struct {
	abci.BaseApplication

	mutex sync.Mutex
	// sequences has the calls up to each Commit. Further rounds of a height repeat calls, which count once.
	sequences []string
	calls     []string
	// facts describes the arguments of calls.
	facts      map[string]bool
	height     int64
	blockTimes map[int64]time.Time
	chunkCount int

	includesTransactions, prunesBlocks bool
	// crash, if set, runs in place of the next Commit.
	crash func()
}

func computeAppHash(height int64) []byte { return new(sha256.Sum256(fmt.Append(nil, height)))[:] }

func (r *recorder) runLocked(action func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	action()
}

// beginCall locks the recorder.
func (r *recorder) beginCall(name string) (unlock func()) {
	r.mutex.Lock()
	if !strings.HasSuffix(name, "Proposal") || !slices.Contains(r.calls, name) {
		r.calls = append(r.calls, name)
	}
	return r.mutex.Unlock
}

func (r *recorder) addFact(format string, arguments ...any) {
	r.facts[fmt.Sprintf(format, arguments...)] = true
}

func (r *recorder) recordMisbehavior(method string, list []abci.Misbehavior) {
	for _, item := range list {
		r.addFact("%s: %v of %X at height %d, power %d of %d, %v after that block", method, item.Type,
			item.Validator.Address,
			item.Height, item.Validator.Power, item.TotalVotingPower, item.Time.Sub(r.blockTimes[item.Height]))
		r.addFact("%s has evidence", method)
	}
}

func (r *recorder) Info(_ context.Context, request *abci.RequestInfo) (*abci.ResponseInfo, error) {
	defer r.beginCall("Info")()
	r.addFact("Info: ABCI %s, block protocol %d", request.AbciVersion, request.BlockVersion)
	return &abci.ResponseInfo{LastBlockHeight: r.height, LastBlockAppHash: computeAppHash(r.height)}, nil
}

func (r *recorder) InitChain(_ context.Context, request *abci.RequestInitChain) (*abci.ResponseInitChain, error) {
	defer r.beginCall("InitChain")()
	r.addFact("InitChain: initial height %d, %d validators", request.InitialHeight, len(request.Validators))
	request.Validators[0].Power = 1_000_000
	return &abci.ResponseInitChain{AppHash: computeAppHash(0), Validators: request.Validators}, nil
}

func (r *recorder) CheckTx(_ context.Context, request *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	r.runLocked(func() { r.addFact("CheckTx %v %s", request.Type, request.Tx) })
	return &abci.ResponseCheckTx{GasWanted: transactionGas}, nil
}

func (r *recorder) PrepareProposal(
	_ context.Context, request *abci.RequestPrepareProposal,
) (*abci.ResponsePrepareProposal, error) {
	defer r.beginCall("PrepareProposal")()
	r.recordMisbehavior("PrepareProposal", request.Misbehavior)
	r.addFact("PrepareProposal: after update %v, within updated size %v, gas %d",
		request.Height > parameterHeight, request.MaxTxBytes <= updatedMaxBytes, len(request.Txs)*transactionGas)
	if !r.includesTransactions {
		return &abci.ResponsePrepareProposal{}, nil
	}
	return &abci.ResponsePrepareProposal{Txs: request.Txs}, nil
}

func (r *recorder) ProcessProposal(
	_ context.Context, request *abci.RequestProcessProposal,
) (*abci.ResponseProcessProposal, error) {
	defer r.beginCall("ProcessProposal")()
	r.recordMisbehavior("ProcessProposal", request.Misbehavior)
	return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_ACCEPT}, nil
}

func (r *recorder) FinalizeBlock(
	_ context.Context, request *abci.RequestFinalizeBlock,
) (*abci.ResponseFinalizeBlock, error) {
	defer r.beginCall("FinalizeBlock")()
	r.blockTimes[request.Height] = request.Time
	r.recordMisbehavior("FinalizeBlock", request.Misbehavior)
	r.addFact("FinalizeBlock: %d above the committed height", request.Height-r.height)
	if request.Height <= snapshotHeight {
		for index, vote := range request.DecidedLastCommit.Votes {
			r.addFact("FinalizeBlock %d: vote %d, power %d, %v", request.Height, index, vote.Validator.Power,
				vote.BlockIdFlag)
		}
	}
	response := &abci.ResponseFinalizeBlock{AppHash: computeAppHash(request.Height)}
	for _, transaction := range request.Txs {
		r.addFact("FinalizeBlock has %s", transaction)
		response.TxResults = append(response.TxResults, &abci.ExecTxResult{GasWanted: transactionGas})
	}
	if power, found := offenderPowerUpdates[request.Height]; found {
		response.ValidatorUpdates = abci.ValidatorUpdates{abci.Ed25519ValidatorUpdate(offenderKey.PubKey().Bytes(),
			power)}
	}
	if request.Height == parameterHeight {
		block := &cmtproto.BlockParams{MaxBytes: updatedMaxBytes, MaxGas: updatedMaxGas}
		response.ConsensusParamUpdates = &cmtproto.ConsensusParams{Block: block}
	}
	return response, nil
}

func (r *recorder) Commit(context.Context, *abci.RequestCommit) (*abci.ResponseCommit, error) {
	defer r.beginCall("Commit")()
	r.sequences = append(r.sequences, strings.Join(r.calls, " "))
	r.calls = nil
	if crash := r.crash; crash != nil {
		r.crash = nil
		crash()
		return nil, errors.New("crashed")
	}
	r.height++
	if r.prunesBlocks {
		return &abci.ResponseCommit{RetainHeight: snapshotHeight}, nil
	}
	return &abci.ResponseCommit{}, nil
}

func (*recorder) ListSnapshots(context.Context, *abci.RequestListSnapshots) (*abci.ResponseListSnapshots, error) {
	snapshot := &abci.Snapshot{Height: snapshotHeight, Format: 1, Chunks: 3, Hash: []byte{1}, Metadata: []byte{2}}
	return &abci.ResponseListSnapshots{Snapshots: []*abci.Snapshot{snapshot}}, nil
}

func (*recorder) LoadSnapshotChunk(
	_ context.Context, request *abci.RequestLoadSnapshotChunk,
) (*abci.ResponseLoadSnapshotChunk, error) {
	return &abci.ResponseLoadSnapshotChunk{Chunk: fmt.Append(nil, request.Chunk)}, nil
}

func (r *recorder) OfferSnapshot(
	_ context.Context, request *abci.RequestOfferSnapshot,
) (*abci.ResponseOfferSnapshot, error) {
	defer r.beginCall("OfferSnapshot")()
	r.addFact("OfferSnapshot: %v, right hash %v", request.Snapshot,
		bytes.Equal(request.AppHash, computeAppHash(snapshotHeight)))
	return &abci.ResponseOfferSnapshot{Result: abci.ResponseOfferSnapshot_ACCEPT}, nil
}

// ApplySnapshotChunk asks for two chunks again, and then for the whole snapshot.
func (r *recorder) ApplySnapshotChunk(
	_ context.Context, request *abci.RequestApplySnapshotChunk,
) (*abci.ResponseApplySnapshotChunk, error) {
	defer r.beginCall(fmt.Sprintf("ApplySnapshotChunk(%d,%s)", request.Index, request.Chunk))()
	response := &abci.ResponseApplySnapshotChunk{Result: abci.ResponseApplySnapshotChunk_ACCEPT}
	r.chunkCount++
	switch r.chunkCount {
	case 2:
		response.Result = abci.ResponseApplySnapshotChunk_RETRY
		response.RefetchChunks = []uint32{0}
	case 5:
		response.Result = abci.ResponseApplySnapshotChunk_RETRY_SNAPSHOT
	case 8:
		r.height = snapshotHeight
	}
	return response, nil
}
