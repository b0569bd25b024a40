package execution_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	abciserver "github.com/cometbft/cometbft/abci/server"
	abci "github.com/cometbft/cometbft/abci/types"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/internal/execution"
	"github.com/haltsafe/haltsafe/internal/execution/executiontest"
)

// interruptBlock returns the options of a node that has stopped in the execution of the returned block, of height 2.
func interruptBlock(
	t *testing.T, network *executiontest.Network, application *executiontest.CounterApplication, transactions ...[]byte,
) (executiontest.Options, execution.Decision) {
	options := executiontest.Options{FS: vfs.NewMem(), WrapApplication: application.Replace}
	node := network.StartNode(t, options)
	node.CommitBlock(t)
	decision := node.DecideBlock(t, node.ProposeBlock(t, transactions...))
	application.InterruptBlock(t, node, decision)
	return options, decision
}

func TestRepeatUnfinishedBlockOnlyIfItsExecutionIsUnaffected(t *testing.T) {
	for name, test := range map[string]struct {
		application   executiontest.CounterApplication
		transactions  [][]byte
		expectedError string
	}{
		"application discards it":  {executiontest.CounterApplication{DiscardsUncommitted: true}, [][]byte{{0}}, ""},
		"transaction fails":        {executiontest.CounterApplication{}, [][]byte{{0}}, "a transaction has failed"},
		"empty block counts twice": {executiontest.CounterApplication{BlockReward: 1}, nil, "application hash is"},
	} {
		t.Run(name, func(t *testing.T) {
			network, application := executiontest.NewNetwork(t, 0, 10), &test.application
			options, decision := interruptBlock(t, network, application, test.transactions...)
			node := network.StartNode(t, options)
			require.ErrorIs(t, node.GetMismatch().Cause, execution.ErrUnfinishedBlock)
			require.NoError(t, node.RepeatUnfinishedBlock(t.Context()))
			if test.expectedError != "" {
				require.ErrorContains(t, node.ApplyBlock(t.Context(), decision), test.expectedError)
				require.EqualValues(t, 1, node.State().Height)
				require.NoError(t, node.Close())
				node = network.StartNode(t, options)
				require.NoError(t, node.RepeatUnfinishedBlock(t.Context()))
				require.NotNil(t, node.GetMismatch(), "a second attempt could spoil a restarted application")
				require.NoError(t, node.Close())
				application.Restart()
				node = network.StartNode(t, options)
			}
			require.Nil(t, node.GetMismatch())
			require.NoError(t, node.ApplyBlock(t.Context(), decision))
			results, err := node.Store.LoadResults(2)
			require.NoError(t, err)
			require.Equal(t, make([]uint32, len(test.transactions)), execution.GetResultCodes(results))
			require.Equal(t, []byte{byte(len(test.transactions)), 2 * application.BlockReward}, results.AppHash)
		})
	}
}

func TestCommitNoReplayOnUncommittedState(t *testing.T) {
	network, application := executiontest.NewNetwork(t, 0, 10), &executiontest.CounterApplication{}
	options := executiontest.Options{FS: vfs.NewMem(), WrapApplication: application.Replace}
	node := network.StartNode(t, options)
	node.CommitBlock(t)
	application.IgnoresCommit = true
	node.CommitBlock(t, []byte{0})
	require.NoError(t, node.Close())
	application.IgnoresCommit = false
	_, err := network.OpenNode(t, options)
	require.ErrorContains(t, err, "restart the application")
	require.EqualValues(t, 1, application.Height)
	application.Restart()
	require.Nil(t, network.StartNode(t, options).GetMismatch())
	require.EqualValues(t, 2, application.Height)
}

func TestCommitNoExecutionThatContradictsNextHeader(t *testing.T) {
	network, application := executiontest.NewNetwork(t, 0, 10), &executiontest.CounterApplication{BlockReward: 1}
	source := network.StartNode(t,
		executiontest.Options{WrapApplication: (&executiontest.CounterApplication{BlockReward: 1}).Replace})
	decisions := source.CommitTransferBlocks(t, 2, 0)
	node := network.StartNode(t, executiontest.Options{WrapApplication: application.Replace})
	_, err := application.FinalizeBlock(t.Context(), &abci.RequestFinalizeBlock{})
	require.NoError(t, err)
	decisions[0].NextHeader = &decisions[1].Block.Header
	require.ErrorContains(t, node.ApplyBlock(t.Context(), decisions[0]), "restart the application")
	require.Zero(t, application.Height)
}

func TestFinishReplayedBlockAfterCancellation(t *testing.T) {
	network := executiontest.NewNetwork(t, 0, 10)
	options := executiontest.Options{FS: vfs.NewMem(), WrapApplication: (&executiontest.CounterApplication{}).Replace}
	node := network.StartNode(t, options)
	node.CommitTransferBlocks(t, 3, 0)
	require.NoError(t, node.Close())
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	emptied := &executiontest.CounterApplication{AfterFinalize: func(ctx context.Context) error {
		cancel()
		return ctx.Err()
	}}
	options.WrapApplication, options.Context = emptied.Replace, ctx
	_, err := network.OpenNode(t, options)
	require.ErrorIs(t, err, context.Canceled)
	require.EqualValues(t, 1, emptied.Height)
}

func TestDetectRestartOfRemoteApplication(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialApplication := func(address string) *execution.RemoteApplication {
		remote, err := execution.DialApplication(t.Context(), address, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		t.Cleanup(func() { _ = remote.Close() })
		require.False(t, remote.HasStartedAfterNode())
		return remote
	}
	tcpAddress := "tcp://" + listener.Addr().String()
	require.NotEmpty(t, dialApplication(tcpAddress).GetListenerID())
	require.Equal(t, dialApplication(tcpAddress).GetListenerID(), dialApplication(tcpAddress).GetListenerID())

	address := "unix://" + filepath.Join(t.TempDir(), "s")
	server := abciserver.NewSocketServer(address, abci.NewBaseApplication())
	require.NoError(t, server.Start())
	remote := dialApplication(address)
	_, err = remote.ListSnapshots(t.Context(), &abci.RequestListSnapshots{})
	require.NoError(t, err)
	require.False(t, remote.HasExited(t.Context()))
	require.NoError(t, server.Stop())
	require.True(t, remote.HasExited(t.Context()))
}

func TestEraseStartedBlockOnlyAfterConfirmedRefusal(t *testing.T) {
	// The server closes only the connection of a request that panics.
	closeConnection := func(context.Context) error { panic("close the connection") }
	hasClosed := false
	for name, test := range map[string]struct {
		afterFinalize func(context.Context) error
		isRefusal     bool
	}{
		"exception":             {func(context.Context) error { return errors.New("upgrade needed") }, true},
		"every connection ends": {closeConnection, true},
		"one connection ends": {func(ctx context.Context) error {
			if hasClosed {
				return nil
			}
			hasClosed = true
			return closeConnection(ctx)
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			address := "unix://" + filepath.Join(t.TempDir(), "s")
			server := abciserver.NewSocketServer(address, &executiontest.CounterApplication{AfterFinalize: test.afterFinalize})
			server.SetLogger(cmtlog.NewNopLogger())
			require.NoError(t, server.Start())
			t.Cleanup(func() { _ = server.Stop() })
			remote, err := execution.DialApplication(t.Context(), address, slog.New(slog.DiscardHandler))
			require.NoError(t, err)
			defer remote.Close()
			node := executiontest.NewNetwork(t, 0, 10).StartNode(t,
				executiontest.Options{WrapApplication: func(*app.Application) abci.Application { return remote }})
			err = node.ApplyBlock(t.Context(), node.DecideBlock(t, node.ProposeBlock(t)))
			require.Error(t, err)
			require.Equal(t, test.isRefusal, errors.Is(err, execution.ErrBlockRefused))
			started, err := node.Store.LoadStartedBlock()
			require.NoError(t, err)
			require.Equal(t, test.isRefusal, started.Height == 0)
		})
	}
}
