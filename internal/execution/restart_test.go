package execution_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cometbft/cometbft/abci/example/kvstore"
	abciserver "github.com/cometbft/cometbft/abci/server"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/internal/execution"
	"github.com/haltsafe/haltsafe/internal/execution/executiontest"
	"github.com/haltsafe/haltsafe/internal/store"
)

func loadNewestSnapshot(t *testing.T, source *executiontest.Node) execution.Snapshot {
	list, err := source.Application.ListSnapshots(t.Context(), &abci.RequestListSnapshots{})
	require.NoError(t, err)
	description := list.Snapshots[len(list.Snapshots)-1]
	state, err := source.Store.LoadState(int64(description.Height))
	require.NoError(t, err)
	commit, err := source.Store.LoadCommit(state.Height)
	require.NoError(t, err)
	return execution.Snapshot{
		Checkpoint: store.Checkpoint{State: state, Commit: commit}, Description: description,
		Source: &localSource{application: source.Application, description: description},
	}
}

// localSource names its nth sender n. The first corruptSenderCount senders alter each chunk.
type localSource struct {
	application        abci.Application
	description        *abci.Snapshot
	corruptSenderCount int
	rejected           []string
}

func (s *localSource) FetchChunk(ctx context.Context, index uint32) ([]byte, string, error) {
	if len(s.rejected) == 3 {
		return nil, "", errors.New("no sender is left")
	}
	response, err := s.application.LoadSnapshotChunk(ctx,
		&abci.RequestLoadSnapshotChunk{Height: s.description.Height, Format: s.description.Format, Chunk: index})
	if len(s.rejected) < s.corruptSenderCount {
		response.Chunk[0] ^= 1
	}
	return response.GetChunk(), strconv.Itoa(len(s.rejected)), err
}

func (s *localSource) RejectSender(sender string) { s.rejected = append(s.rejected, sender) }

// The run covers genesis, blocks with and without a sync, application checkpoints, pruning and a snapshot restore.
func TestKeepReportedBlocksAfterPowerLossAtEveryOperation(t *testing.T) {
	network := executiontest.NewNetwork(t, 0, 40, 30, 20, 10)
	source := network.StartNode(t, executiontest.Options{CheckpointInterval: 12})
	decisions := source.CommitTransferBlocks(t, 19, 2)
	var reportedHeight, crashCount atomic.Int64
	fs := executiontest.VisitCrashPoints(func(survivor *vfs.MemFS) {
		crashCount.Add(1)
		recovered, err := network.OpenNode(t, executiontest.Options{FS: survivor})
		if assert.NoError(t, err) {
			assert.GreaterOrEqual(t, recovered.State().Height, reportedHeight.Load())
			for _, decision := range decisions[recovered.State().Height:] {
				assert.NoError(t, recovered.ApplyBlock(t.Context(), decision))
			}
			assert.Equal(t, source.State().AppHash, recovered.State().AppHash)
		}
	})
	node := network.StartNode(t, executiontest.Options{
		FS: fs, CheckpointInterval: 2, RetainBlocks: 1, OnCommit: func(committed *execution.Committed) {
			if !committed.CatchingUp {
				reportedHeight.Store(committed.State.Height)
			}
		},
	})
	applyBlocks := func(decisions []execution.Decision) {
		for _, decision := range decisions {
			decision.CatchingUp = decision.Commit.Height >= 4 && decision.Commit.Height <= 7
			require.NoError(t, node.ApplyBlock(t.Context(), decision))
			node.WaitForCheckpoint(t)
		}
	}
	applyBlocks(decisions[:8])
	require.Greater(t, node.Store.Base(), int64(1))
	require.NoError(t, node.RestoreSnapshot(t.Context(), loadNewestSnapshot(t, source)))
	applyBlocks(decisions[12:16])
	require.NoError(t, node.Close())
	require.Greater(t, crashCount.Load(), int64(150))
}

// initializedApplication fails a repeated InitChain.
type initializedApplication struct{ *app.Application }

func (initializedApplication) InitChain(context.Context, *abci.RequestInitChain) (*abci.ResponseInitChain, error) {
	return nil, errors.New("unexpected call of InitChain")
}

func TestRestartFromGenesisCheckpoint(t *testing.T) {
	network, options := executiontest.NewNetwork(t, 0, 10), executiontest.Options{FS: vfs.NewMem()}
	node := network.StartNode(t, options)
	node.CommitTransferBlocks(t, 3, 2)
	require.NoError(t, node.Close())
	options.WrapApplication = func(application *app.Application) abci.Application {
		return initializedApplication{application}
	}
	require.Equal(t, node.State().AppHash, network.StartNode(t, options).State().AppHash)
}

func TestKeepStateAfterRejectedSnapshot(t *testing.T) {
	network := executiontest.NewNetwork(t, 0, 10)
	source, node := network.StartNode(t, executiontest.Options{CheckpointInterval: 2}), network.StartNode(t,
		executiontest.Options{})
	decisions := source.CommitTransferBlocks(t, 3, 2)
	snapshot := loadNewestSnapshot(t, source)
	snapshot.Source.(*localSource).corruptSenderCount = 3
	require.ErrorIs(t, node.RestoreSnapshot(t.Context(), snapshot), execution.ErrSnapshotRejected)
	for _, decision := range decisions {
		require.NoError(t, node.ApplyBlock(t.Context(), decision))
	}
	require.ErrorIs(t, node.RestoreSnapshot(t.Context(), loadNewestSnapshot(t, source)), execution.ErrStaleHeight)
}

func TestExplainMismatchBetweenStoreAndApplication(t *testing.T) {
	network := executiontest.NewNetwork(t, 0, 10)
	options := executiontest.Options{FS: vfs.NewMem(), CheckpointInterval: 2}
	node := network.StartNode(t, options)
	node.CommitTransferBlocks(t, 4, 0)
	require.NoError(t, node.Close())
	other := options
	other.WrapApplication = func(*app.Application) abci.Application { return kvstore.NewInMemoryApplication() }
	_, err := network.OpenNode(t, other)
	require.ErrorContains(t, err, "application hash at height 0")

	require.NoError(t, options.FS.RemoveAll("data/blocks"))
	node = network.StartNode(t, options)
	require.Contains(t, node.GetMismatch().String(), "above the block store")
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	_, err = node.BuildBlock(ctx, execution.BuildRequest{Height: 1})
	require.ErrorIs(t, err, context.DeadlineExceeded)

	options = executiontest.Options{FS: vfs.NewMem()}
	require.NoError(t, network.StartNode(t, options).Close())
	_, err = executiontest.NewNetwork(t, 0, 11).OpenNode(t, options)
	require.ErrorContains(t, err, "data directory belongs to chain")
}

func TestReplayIntoRestartedRemoteApplication(t *testing.T) {
	network := executiontest.NewNetwork(t, 0, 10, 20)
	options := executiontest.Options{FS: vfs.NewMem(), RetainBlocks: 1}
	for run := range 2 {
		address := "unix://" + filepath.Join(t.TempDir(), "s")
		server := abciserver.NewSocketServer(address, kvstore.NewInMemoryApplication())
		require.NoError(t, server.Start())
		remote, err := execution.DialApplication(t.Context(), address, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		options.WrapApplication = func(*app.Application) abci.Application { return remote }
		node := network.StartNode(t, options)
		if run == 0 {
			// kvstore's PrepareProposal rewrites a colon.
			require.Equal(t, [][]byte{[]byte("name=value")},
				node.CommitBlock(t, []byte("name:value")).Block.Transactions)
		}
		node.CommitTransferBlocks(t, 2, 0)
		response, err := remote.Query(t.Context(), &abci.RequestQuery{Data: []byte("name")})
		require.NoError(t, err)
		require.Equal(t, "value", string(response.Value))

		decision := node.DecideBlock(t, node.ProposeBlock(t))
		require.NoError(t, server.Stop())
		require.ErrorContains(t, node.ApplyBlock(t.Context(), decision), address)
		require.NoError(t, node.Close())
		require.NoError(t, remote.Close())
	}
}

func TestCancelCallToUnresponsiveApplication(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	logger := slog.New(slog.DiscardHandler)
	_, err = execution.DialApplication(t.Context(), listener.Addr().String(), logger)
	require.ErrorContains(t, err, "expected tcp://HOST:PORT")

	remote, err := execution.DialApplication(t.Context(), "tcp://"+listener.Addr().String(), logger)
	require.NoError(t, err)
	defer remote.Close()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = remote.Info(ctx, &abci.RequestInfo{})
	require.ErrorIs(t, err, context.Canceled)
}
