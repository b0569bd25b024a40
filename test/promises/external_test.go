//go:build integration

package promises_test

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	abciserver "github.com/cometbft/cometbft/abci/server"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/libs/service"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/node"
	"github.com/haltsafe/haltsafe/internal/testnet/layout"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
	"github.com/haltsafe/haltsafe/internal/testnet/supervisor"
	"github.com/haltsafe/haltsafe/test/shell"
)

// sequenceApplication executes consecutive numbers, ten to a block. It takes any other transaction, as often as it
// is given. The socket server serializes its calls.
type sequenceApplication struct {
	abci.BaseApplication
	height, nextSequence, checkedSequence  int64
	offeredHeight                          int64
	otherCount                             atomic.Int64
	finalizedSequence, finalizedOtherCount int64
	// isRefusing is shared by all applications but the first, as if only that one had seen a predecessor.
	isRefusing *atomic.Bool
}

func advanceSequence(nextSequence *int64, transaction []byte) (code uint32, isNumber bool) {
	sequence, err := strconv.ParseInt(string(transaction), 10, 64)
	switch {
	case err != nil:
		return abci.CodeTypeOK, false
	case sequence != *nextSequence:
		return 1, true
	}
	*nextSequence++
	return abci.CodeTypeOK, true
}

func (a *sequenceApplication) Info(context.Context, *abci.RequestInfo) (*abci.ResponseInfo, error) {
	return &abci.ResponseInfo{LastBlockHeight: a.height}, nil
}

func (a *sequenceApplication) CheckTx(_ context.Context, request *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	if a.isRefusing != nil && a.isRefusing.Load() {
		return &abci.ResponseCheckTx{Code: 1}, nil
	}
	code, _ := advanceSequence(&a.checkedSequence, request.Tx)
	return &abci.ResponseCheckTx{Code: code}, nil
}

func (*sequenceApplication) PrepareProposal(
	_ context.Context, request *abci.RequestPrepareProposal,
) (*abci.ResponsePrepareProposal, error) {
	return &abci.ResponsePrepareProposal{Txs: request.Txs[:min(10, len(request.Txs))]}, nil
}

// FinalizeBlock outlasts the block interval, so that the next proposal races with the recheck.
func (a *sequenceApplication) FinalizeBlock(
	_ context.Context, request *abci.RequestFinalizeBlock,
) (*abci.ResponseFinalizeBlock, error) {
	time.Sleep(150 * time.Millisecond)
	response := &abci.ResponseFinalizeBlock{}
	a.finalizedSequence, a.finalizedOtherCount = a.nextSequence, 0
	for _, transaction := range request.Txs {
		code, isNumber := advanceSequence(&a.finalizedSequence, transaction)
		if !isNumber {
			a.finalizedOtherCount++
		}
		response.TxResults = append(response.TxResults, &abci.ExecTxResult{Code: code})
	}
	return response, nil
}

func (a *sequenceApplication) Commit(context.Context, *abci.RequestCommit) (*abci.ResponseCommit, error) {
	a.height++
	a.nextSequence, a.checkedSequence = a.finalizedSequence, a.finalizedSequence
	a.otherCount.Add(a.finalizedOtherCount)
	return &abci.ResponseCommit{RetainHeight: a.height}, nil
}

// ListSnapshots offers a recent height, which is the whole state until a transaction has executed.
func (a *sequenceApplication) ListSnapshots(
	context.Context, *abci.RequestListSnapshots,
) (*abci.ResponseListSnapshots, error) {
	snapshot := &abci.Snapshot{Height: uint64(max(0, a.height-2)), Chunks: 1}
	return &abci.ResponseListSnapshots{Snapshots: []*abci.Snapshot{snapshot}}, nil
}

func (*sequenceApplication) LoadSnapshotChunk(
	context.Context, *abci.RequestLoadSnapshotChunk,
) (*abci.ResponseLoadSnapshotChunk, error) {
	return &abci.ResponseLoadSnapshotChunk{Chunk: []byte{0}}, nil
}

func (a *sequenceApplication) OfferSnapshot(
	_ context.Context, request *abci.RequestOfferSnapshot,
) (*abci.ResponseOfferSnapshot, error) {
	a.offeredHeight = int64(request.Snapshot.Height)
	return &abci.ResponseOfferSnapshot{Result: abci.ResponseOfferSnapshot_ACCEPT}, nil
}

func (a *sequenceApplication) ApplySnapshotChunk(
	context.Context, *abci.RequestApplySnapshotChunk,
) (*abci.ResponseApplySnapshotChunk, error) {
	a.height = a.offeredHeight
	return &abci.ResponseApplySnapshotChunk{Result: abci.ResponseApplySnapshotChunk_ACCEPT}, nil
}

func listSequences(count int) (transactions [][]byte) {
	for sequence := range count {
		transactions = append(transactions, fmt.Append(nil, sequence))
	}
	return transactions
}

func startExternalRun(t *testing.T) (*run, *sequenceApplication) {
	return startPruningExternalRun(t, [4]int64{3600, 3600, 3600, 3600})
}

func startPruningExternalRun(t *testing.T, retainBlocks [4]int64) (*run, *sequenceApplication) {
	var applications [4]abci.Application
	var isRefusing atomic.Bool
	applications[0] = &sequenceApplication{}
	for index := 1; index < len(applications); index++ {
		applications[index] = &sequenceApplication{isRefusing: &isRefusing}
	}
	return startRunWithApplications(t, applications, retainBlocks), applications[1].(*sequenceApplication)
}

func startRunWithApplications(t *testing.T, applications [4]abci.Application, retainBlocks [4]int64) *run {
	// The path of a socket must be short.
	directory, err := os.MkdirTemp("", "abci")
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	getAddress := func(validator int) string { return fmt.Sprintf("unix://%s/%d", directory, validator) }
	var servers []service.Service
	for index := range applications {
		servers = append(servers, startApplicationServer(t, getAddress(index+1), applications[index]))
	}
	run := startIdleRun(t, len(applications), 100, func(process *layout.Process, config *node.Config) {
		config.ProxyApp = getAddress(process.Validator)
		config.Storage.RetainBlocks = retainBlocks[process.Validator-1]
	})
	run.applicationServers = servers
	return run
}

func startApplicationServer(t *testing.T, address string, application abci.Application) service.Service {
	server := abciserver.NewSocketServer(address, application)
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Stop() })
	return server
}

func TestExternalApplicationExecutesRepeatedBytesOnce(t *testing.T) {
	t.Parallel()
	run, application := startExternalRun(t)
	payment := []byte("payment")
	for range 2 {
		run.submitUntilAccepted(run.nodes[0], payment)
		run.requireCommitted(run.nodes[0], payment)
		run.waitForBlocks(run.nodes[1], 6)
		run.applyFault(scenario.Kill, "node")()
	}
	require.EqualValues(t, 1, application.otherCount.Load())
}

func TestExternalApplicationCommitsBacklogOfCrashedNodeInOrder(t *testing.T) {
	t.Parallel()
	run, _ := startExternalRun(t)
	backlog := listSequences(300)
	run.submitUntilAccepted(run.nodes[0], backlog...)
	run.applyFault(scenario.Kill, "node:1")
	run.requireCommitted(run.nodes[1], backlog...)
}

func TestRefusedTransactionOfCrashedOriginCommitsLater(t *testing.T) {
	t.Parallel()
	run, application := startExternalRun(t)
	application.isRefusing.Store(true)
	run.submitUntilAccepted(run.nodes[0], []byte("0"))
	run.applyFault(scenario.Kill, "node:1")
	run.waitForBlocks(run.nodes[1], 3)
	application.isRefusing.Store(false)
	run.requireCommitted(run.nodes[1], []byte("0"))
}

func TestCheckTxDropsNoAcceptedTransaction(t *testing.T) {
	t.Parallel()
	run, _ := startExternalRun(t)
	backlog := listSequences(300)
	run.submitUntilAccepted(run.nodes[0], backlog...)
	startTask, _ := newTaskGroup(t)
	startTask(func(ctx context.Context) error {
		for ctx.Err() == nil {
			_, _ = run.nodes[0].comet.CheckTx(ctx, backlog[290])
		}
		return nil
	})
	run.requireCommitted(run.nodes[0], backlog...)
}

func TestBacklogWithoutNoncesCommitsInOrder(t *testing.T) {
	t.Parallel()
	run, _ := startExternalRun(t)
	var writes [][]byte
	// The later ones arrive while the first 150 are pending.
	for _, count := range []int{150, 5, 5, 5} {
		for range count {
			writes = append(writes, fmt.Append(nil, "write", len(writes)))
		}
		run.submitUntilAccepted(run.nodes[0], writes[len(writes)-count:]...)
		run.waitForBlocks(run.nodes[0], 2)
	}
	var heights []int64
	for _, write := range writes {
		heights = append(heights, run.requireCommitted(run.nodes[1], write))
	}
	require.IsNonDecreasing(t, heights)
}

// withholdingApplication proposes nothing until hasRestarted is set.
type withholdingApplication struct {
	sequenceApplication
	hasRestarted *atomic.Bool
}

func (a *withholdingApplication) PrepareProposal(
	ctx context.Context, request *abci.RequestPrepareProposal,
) (*abci.ResponsePrepareProposal, error) {
	if !a.hasRestarted.Load() {
		request.Txs = nil
	}
	return a.sequenceApplication.PrepareProposal(ctx, request)
}

func TestNodeThatLosesItsApplicationSavesItsTransactions(t *testing.T) {
	t.Parallel()
	var hasRestarted atomic.Bool
	var applications [4]abci.Application
	for index := range applications {
		applications[index] = &withholdingApplication{hasRestarted: &hasRestarted}
	}
	run := startRunWithApplications(t, applications, [4]int64{})
	origins, err := run.network.SelectMembers([]string{"node:1"})
	require.NoError(t, err)
	origin, pending := origins[0].Supervised, []byte("pending")
	run.submitUntilAccepted(run.nodes[0], pending)
	origin.SuspendRestarts()
	require.NoError(t, run.applicationServers[0].Stop())
	shell.WaitUntil(t, "the origin exits", func() bool { return origin.GetStatus().State == supervisor.StateStopped })
	restartPeers := run.killPeersAndRemoveTheirPools()
	config, err := node.LoadConfig(origins[0].Home)
	require.NoError(t, err)
	startApplicationServer(t, config.ProxyApp, applications[0])
	hasRestarted.Store(true)
	restartPeers()
	require.NoError(t, origin.ResumeRestarts())
	run.requireCommitted(run.nodes[1], pending)
}
