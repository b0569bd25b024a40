package execution_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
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

// attemptRepetition starts a node, and reports whether it commits decision without proven results.
func attemptRepetition(
	t *testing.T, network *executiontest.Network, options executiontest.Options, decision execution.Decision,
) (isCommitted bool) {
	node := network.StartNode(t, options)
	require.ErrorIs(t, node.GetMismatch().Cause, execution.ErrUnfinishedBlock)
	require.NoError(t, node.RepeatUnfinishedBlock(t.Context(), execution.KnownOutcome{}))
	require.Nil(t, node.GetMismatch())
	err := node.ApplyBlock(t.Context(), decision)
	require.NoError(t, node.Close())
	if err == nil {
		return true
	}
	require.ErrorIs(t, err, execution.ErrRepetitionRejected)
	options.HasRejectedRepetition = true
	node = network.StartNode(t, options)
	require.EqualValues(t, 1, node.State().Height)
	require.NoError(t, node.RepeatUnfinishedBlock(t.Context(), execution.KnownOutcome{}))
	require.NotNil(t, node.GetMismatch(), "the start after a rejection waits")
	require.NoError(t, node.Close())
	return false
}

func TestCommitOnlyFirstExecutionOfUnfinishedBlock(t *testing.T) {
	type application = executiontest.CounterApplication
	// Each letter precedes a start of the node: a restart of the Application, the same Unseen, of the Proxy, or Nothing.
	// With F, a Firewall refuses its connections. Only the last start must commit.
	restartByLetter := map[rune]func(*application){
		'A': (*application).Restart, 'U': (*application).RestartBehindProxy, 'P': (*application).RestartProxy,
		'N': func(*application) {}, 'F': func(a *application) { a.HasRefusedConnection = true },
	}
	for name, test := range map[string]struct {
		application application
		sequences   []byte
		schedules   []string
	}{
		"discards":              {application{DiscardsUncommitted: true}, []byte{0}, []string{"N", "A"}},
		"discards with failure": {application{DiscardsUncommitted: true}, []byte{0, 7}, []string{"NNA", "AA"}},
		"keeps":                 {application{}, []byte{0}, []string{"A", "NNA", "PA", "PNA", "UU", "NUU", "UNUU"}},
		"keeps with failure":    {application{BlockReward: 1}, []byte{0, 7}, []string{"AA", "AU", "PPPAA", "UU"}},
		"succeeds only later":   {application{}, []byte{1, 0}, []string{"PAA", "NUU"}},
		"rewards empty block":   {application{BlockReward: 1}, nil, []string{"A", "NNNA", "UU", "NUU", "FA"}},
		"hash lags":             {application{BlockReward: 1, HasLaggingHash: true}, []byte{0}, []string{"NNA", "UU"}},
		"alternates":            {application{BlockReward: 128}, nil, []string{"NNNNA"}},
	} {
		for _, schedule := range test.schedules {
			t.Run(name+"/"+schedule, func(t *testing.T) {
				network, interrupted := executiontest.NewNetwork(t, 0, 10), test.application
				options, decision := interruptBlock(t, network, &interrupted, slices.Collect(slices.Chunk(test.sequences, 1))...)
				for index, letter := range schedule {
					restartByLetter[letter](&interrupted)
					require.Equal(t, index == len(schedule)-1, attemptRepetition(t, network, options, decision), "start %d", index)
				}
				reference := network.StartNode(t, executiontest.Options{WrapApplication: new(test.application).Replace})
				reference.CommitBlock(t)
				require.NoError(t, reference.ApplyBlock(t.Context(), decision))
				executiontest.RequireSameState(t, reference.State(), network.StartNode(t, options).State())
			})
		}
	}
}

func TestRepeatedBlockMustLeadToProvenState(t *testing.T) {
	network, application := executiontest.NewNetwork(t, 0, 10), &executiontest.CounterApplication{BlockReward: 1}
	source := network.StartNode(t, executiontest.Options{WrapApplication: new(*application).Replace})
	source.CommitBlock(t)
	options, decision := interruptBlock(t, network, application)
	require.NoError(t, source.ApplyBlock(t.Context(), decision))
	repeatBlock := func() error {
		node := network.StartNode(t, options)
		require.NoError(t, node.RepeatUnfinishedBlock(t.Context(), execution.KnownOutcome{ProvenState: source.State()}))
		return errors.Join(node.ApplyBlock(t.Context(), decision), node.Close())
	}
	application.RestartProxy()
	require.ErrorContains(t, repeatBlock(), "restart the application")
	application.RestartBehindProxy()
	require.NoError(t, repeatBlock())
}

func TestCommitNoReplayOnUncommittedState(t *testing.T) {
	for _, application := range []*executiontest.CounterApplication{{}, {BlockReward: 1, HasLaggingHash: true}} {
		network := executiontest.NewNetwork(t, 0, 10)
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
}

func TestCommitNoExecutionThatContradictsNextHeader(t *testing.T) {
	for _, hasLaggingHash := range []bool{false, true} {
		network := executiontest.NewNetwork(t, 0, 10)
		application := &executiontest.CounterApplication{BlockReward: 1, HasLaggingHash: hasLaggingHash}
		source := network.StartNode(t, executiontest.Options{WrapApplication: new(*application).Replace})
		first, second := source.CommitBlock(t, []byte{0}), source.CommitBlock(t)
		node := network.StartNode(t, executiontest.Options{WrapApplication: application.Replace})
		_, err := application.FinalizeBlock(t.Context(), &abci.RequestFinalizeBlock{})
		require.NoError(t, err)
		first.NextHeader = &second.Block.Header
		require.ErrorContains(t, node.ApplyBlock(t.Context(), first), "restart the application")
		require.Zero(t, application.Height)
	}
}

func TestCommitRefusedBlockOnlyOnCleanState(t *testing.T) {
	type application = executiontest.CounterApplication
	upgradeUnseen := func(a *application) { a.RestartBehindProxy(); a.Version = "2" }
	for _, restart := range []func(*application){nil, (*application).Restart, upgradeUnseen} {
		network, application := executiontest.NewNetwork(t, 0, 10), &executiontest.CounterApplication{}
		options := executiontest.Options{FS: vfs.NewMem(), WrapApplication: application.Replace}
		node := network.StartNode(t, options)
		node.CommitBlock(t)
		decision := node.DecideBlock(t, node.ProposeBlock(t, []byte{0}, []byte{7}))
		application.AfterFinalize = func(context.Context) error { return execution.ErrBlockRefused }
		for range 2 {
			require.ErrorIs(t, node.ApplyBlock(t.Context(), decision), execution.ErrBlockRefused)
			require.NoError(t, node.Close())
			node = network.StartNode(t, options)
			require.Nil(t, node.GetMismatch(), "a restarted node gets the refusal again")
		}
		require.NoError(t, node.Close())
		if application.AfterFinalize = nil; restart != nil {
			restart(application)
			require.NoError(t, network.StartNode(t, options).ApplyBlock(t.Context(), decision))
		} else {
			err := network.StartNode(t, options).ApplyBlock(t.Context(), decision)
			require.ErrorIs(t, err, execution.ErrRepetitionRejected)
		}
	}
}

func TestApplicationThatExitsAtProbeCommitsAfterItsRestart(t *testing.T) {
	network, application := executiontest.NewNetwork(t, 0, 10), &executiontest.CounterApplication{}
	options, decision := interruptBlock(t, network, application, []byte{7})
	application.Restart()
	errExit, callCount := errors.New("FinalizeBlock has repeated without Commit"), 0
	application.AfterFinalize = func(context.Context) error {
		if callCount++; callCount%2 == 0 {
			return errExit
		}
		return nil
	}
	node := network.StartNode(t, options)
	require.NoError(t, node.RepeatUnfinishedBlock(t.Context(), execution.KnownOutcome{}))
	require.ErrorIs(t, node.ApplyBlock(t.Context(), decision), errExit)
	require.NoError(t, node.Close())
	application.Restart()
	require.True(t, attemptRepetition(t, network, options, decision))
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

func TestRecordOnlyConfirmedRefusal(t *testing.T) {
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
			require.Equal(t, test.isRefusal, started.IsRefused)
		})
	}
}
