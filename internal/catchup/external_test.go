package catchup

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/catchup/catchuppb"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/execution"
	"github.com/haltsafe/haltsafe/internal/execution/executiontest"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
)

// startWithApplicationAhead returns a node without blocks whose external application has the state of source.
func startWithApplicationAhead(
	t *testing.T, network *executiontest.Network, source *executiontest.Node,
) *executiontest.Node {
	options := executiontest.Options{FS: vfs.NewMem(), CheckpointInterval: 1, WrapApplication: hideFastPaths}
	node := network.StartNode(t, options)
	copyBlocks(t, source, node)
	require.NoError(t, node.Close())
	require.NoError(t, options.FS.RemoveAll("data/blocks"))
	node = network.StartNode(t, options)
	require.Equal(t, source.State().Height, node.GetMismatch().ApplicationHeight)
	return node
}

// newValidatorHosts endorses one host by each of the genesis validators with validatorIndexes.
func newValidatorHosts(t *testing.T, network *executiontest.Network, validatorIndexes ...int) []*p2p.Host {
	return p2ptest.NewHosts(t, len(validatorIndexes), func(index int, options *p2p.Options) {
		p2ptest.Endorse(options, network.Keys[network.State.Validators.At(validatorIndexes[index]).PublicKey])
	})
}

func TestFollowApplicationToHaltHeightOnlyWithOverOneThird(t *testing.T) {
	t.Parallel()
	network, source := newSource(t, executiontest.Options{})
	node := startWithApplicationAhead(t, network, source)
	// Of a total power of 125, the two nodes of one validator with 40 forge, and 30 and 20 are honest.
	hosts := newValidatorHosts(t, network, 3, 0, 0, 1, 2)
	syncer := New(newConfig(hosts[0], node))
	var isLastReady atomic.Bool
	forgeCode := func(results *abci.ResponseFinalizeBlock) bool {
		results.TxResults[0].Code++
		return true
	}
	answerIfReady := func(*abci.ResponseFinalizeBlock) bool { return isLastReady.Load() }
	for index, edit := range []resultsEdit{forgeCode, forgeCode, keepEvents, answerIfReady} {
		startResultsServer(t, hosts[1+index], source, edit)
	}
	p2ptest.Start(t, hosts...)
	syncer.SetPeerHeight(hosts[1].ID(), 30)
	require.NoError(t, syncer.followApplication(t.Context(), 30))
	require.Contains(t, syncer.GetProblem(), "over a third of the power")

	isLastReady.Store(true)
	p2ptest.RunInBackground(t, syncer.Run)
	waitForState(t, syncer, source)
	require.NoError(t, source.ApplyBlock(t.Context(), node.CommitBlock(t, network.NewTransfers(1)...)))
}

func TestCheckUnfinishedBlockAgainstResultsOfPeers(t *testing.T) {
	t.Parallel()
	network, application := executiontest.NewNetwork(t, 0, 10), &executiontest.CounterApplication{}
	source := network.StartNode(t, executiontest.Options{WrapApplication: (&executiontest.CounterApplication{}).Replace})
	options := executiontest.Options{FS: vfs.NewMem(), WrapApplication: application.Replace}
	node := network.StartNode(t, options)
	require.NoError(t, node.ApplyBlock(t.Context(), source.CommitBlock(t)))
	application.InterruptBlock(t, node, source.CommitBlock(t, []byte{0}))
	source.CommitBlock(t)

	application.RestartProxy()
	node = network.StartNode(t, options)
	syncer, _ := connectEditingPeers(t, node, source, keepEvents)
	require.ErrorContains(t, syncer.resolveMismatch(t.Context()), "restart the application")
	require.EqualValues(t, 1, application.Height)
	require.NoError(t, node.Close())

	application.Restart()
	node = network.StartNode(t, options)
	results, err := node.Store.LoadResults(2)
	require.NoError(t, err)
	require.Equal(t, []uint32{abci.CodeTypeOK}, execution.GetResultCodes(results))
	require.Equal(t, "start2", results.Events[0].Type, "the events are the node's own")
	require.EqualValues(t, 2, application.Height)
}

func TestCheckLastBlockOfHaltAfterLossOfStore(t *testing.T) {
	t.Parallel()
	for _, hasRestarted := range []bool{false, true} {
		network, application := executiontest.NewNetwork(t, 0, 10), &executiontest.CounterApplication{}
		source := network.StartNode(t, executiontest.Options{WrapApplication: (&executiontest.CounterApplication{}).Replace})
		node := network.StartNode(t, executiontest.Options{WrapApplication: application.Replace})
		require.NoError(t, node.ApplyBlock(t.Context(), source.CommitBlock(t)))
		application.InterruptBlock(t, node, source.CommitBlock(t, []byte{0}))
		if hasRestarted {
			application.Restart()
		}

		node = network.StartNode(t, executiontest.Options{WrapApplication: application.Replace})
		hosts := newValidatorHosts(t, network, 0, 0)
		syncer := New(newConfig(hosts[0], node))
		startResultsServer(t, hosts[1], source, keepEvents)
		p2ptest.Start(t, hosts...)
		syncer.SetPeerHeight(hosts[1].ID(), 2)
		if err := syncer.resolveMismatch(t.Context()); hasRestarted {
			require.NoError(t, err)
			require.EqualValues(t, 2, application.Height)
		} else {
			require.ErrorContains(t, err, "restart the application")
			require.EqualValues(t, 1, application.Height)
		}
		executiontest.RequireSameState(t, source.State(), node.State())
	}
}

func TestCompareUnfinishedBlockWithResultsOfSmallValidator(t *testing.T) {
	t.Parallel()
	type application = executiontest.CounterApplication
	for name, test := range map[string]struct {
		restart       func(*application)
		transactions  [][]byte
		expectedError error
	}{
		"second reward":      {(*application).RestartProxy, nil, execution.ErrRepetitionRejected},
		"failed transaction": {(*application).Restart, [][]byte{{7}}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			network, interrupted := executiontest.NewNetwork(t, 0, 90, 10), &application{BlockReward: 1}
			source := network.StartNode(t, executiontest.Options{WrapApplication: new(*interrupted).Replace})
			options := executiontest.Options{FS: vfs.NewMem(), WrapApplication: interrupted.Replace}
			node := network.StartNode(t, options)
			require.NoError(t, node.ApplyBlock(t.Context(), source.CommitBlock(t)))
			decision := source.CommitBlock(t, test.transactions...)
			interrupted.InterruptBlock(t, node, decision)
			test.restart(interrupted)

			node = network.StartNode(t, options)
			syncer, _ := startEditingPeers(t, newValidatorHosts(t, network, 1, 0), node, source, []resultsEdit{keepEvents})
			syncer.client.refreshPeers(t.Context())
			require.NoError(t, syncer.finishBlock(t.Context(), 2, true))
			require.ErrorIs(t, node.ApplyBlock(t.Context(), decision), test.expectedError)
		})
	}
}

func TestCheckUnprovenLastBlockAfterLossOfStore(t *testing.T) {
	t.Parallel()
	network, application := executiontest.NewNetwork(t, 0, 10), &executiontest.CounterApplication{}
	source := network.StartNode(t, executiontest.Options{WrapApplication: (&executiontest.CounterApplication{}).Replace})
	options := executiontest.Options{WrapApplication: application.Replace}
	node := network.StartNode(t, options)
	require.NoError(t, node.ApplyBlock(t.Context(), source.CommitBlock(t)))
	decision := source.CommitBlock(t, []byte{0})
	application.InterruptBlock(t, node, decision)

	node = network.StartNode(t, options)
	syncer, _ := connectEditingPeers(t, node, source, keepEvents)
	syncer.client.refreshPeers(t.Context())
	require.NoError(t, syncer.followApplication(t.Context(), 1))
	require.NoError(t, node.RepeatUnfinishedBlock(t.Context(), execution.KnownOutcome{}))
	require.ErrorIs(t, node.ApplyBlock(t.Context(), decision), execution.ErrRepetitionRejected)
}

func TestOfferSnapshotToApplicationBelowPrunedBlocks(t *testing.T) {
	t.Parallel()
	network := executiontest.NewNetwork(t, 0, 10)
	source := network.StartNode(t, pruningOptions)
	source.CommitTransferBlocks(t, 3, 1)
	node := startWithApplicationAhead(t, network, source)
	source.CommitTransferBlocks(t, 20, 1)
	syncNode(t, node, source)
}

func TestAskPeersBeforeReplayToEmptyApplication(t *testing.T) {
	t.Parallel()
	for _, sourceOptions := range []executiontest.Options{pruningOptions, {}} {
		network := executiontest.NewNetwork(t, 0, 10)
		source := network.StartNode(t, sourceOptions)
		options := executiontest.Options{FS: vfs.NewMem(), WrapApplication: new(strictApplication).wrap}
		node := network.StartNode(t, options)
		require.NoError(t, node.ApplyBlock(t.Context(), source.CommitBlock(t)))
		require.NoError(t, errors.Join(node.Close(), options.FS.RemoveAll("data/app")))
		source.CommitTransferBlocks(t, 22, 1)
		options.WrapApplication, options.ExpectsPeers, options.DeferInitChain = new(strictApplication).wrap, true, true
		node = network.StartNode(t, options)
		require.ErrorIs(t, node.GetMismatch().Cause, execution.ErrReplayDeferred)
		syncNode(t, node, source)
	}
}

func TestDeferInitChainWhileNoConfiguredPeerAnswers(t *testing.T) {
	t.Parallel()
	for _, expectsPeers := range []bool{false, true} {
		node := executiontest.NewNetwork(t, 0, 10).StartNode(t,
			executiontest.Options{WrapApplication: hideFastPaths, DeferInitChain: true})
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		config, attemptCount := newConfig(p2ptest.NewHosts(t, 1)[0], node), 0
		config.ExpectsPeers = expectsPeers
		config.Now = func() time.Time { return time.Time{}.Add(time.Duration(attemptCount) * time.Hour) }
		config.MayCommit = func(int64) bool {
			if attemptCount++; attemptCount == 3 {
				cancel()
			}
			return false
		}
		if err := New(config).resolveMismatch(ctx); expectsPeers {
			require.ErrorIs(t, err, context.Canceled)
			require.ErrorIs(t, node.GetMismatch().Cause, execution.ErrUninitialized)
		} else {
			require.NoError(t, err)
		}
	}
}

func TestValidatorOfHaltedChainReplacesStalledSnapshot(t *testing.T) {
	t.Parallel()
	network := executiontest.NewNetwork(t, 0, 10)
	source, hosts := network.StartNode(t, pruningOptions), newValidatorHosts(t, network, 0, 0, 0)
	other := network.StartNode(t, executiontest.Options{CheckpointInterval: 8, RetainBlocks: 4})
	for _, decision := range source.CommitTransferBlocks(t, 23, 1) {
		require.NoError(t, other.ApplyBlock(t.Context(), decision))
		other.WaitForCheckpoint(t)
	}
	node := network.StartNode(t, executiontest.Options{WrapApplication: hideFastPaths, DeferInitChain: true})
	config := newConfig(hosts[0], node)
	config.MayCommit = func(height int64) bool { return height > 1 }
	syncer := startSyncer(t, config)
	var hasRefused atomic.Bool
	// The first poll may reach only this peer, whose snapshot works.
	startEditingServer(t, hosts[2], other, func(_ *catchuppb.Request, response *catchuppb.Response) bool {
		if !hasRefused.Load() {
			response.Snapshots = nil
		}
		return true
	})
	startEditingServer(t, hosts[1], source, func(request *catchuppb.Request, response *catchuppb.Response) bool {
		if request.Kind == catchuppb.Request_SNAPSHOT_CHUNK && request.Height == 18 {
			response.Refusal = "no such data"
			hasRefused.Store(true)
		}
		return true
	})
	p2ptest.Start(t, hosts...)
	waitForState(t, syncer, source, hosts[1:]...)
	require.True(t, hasRefused.Load())
}

func TestFollowApplicationWithReportsOfDistantValidators(t *testing.T) {
	t.Parallel()
	network, source := newSource(t, executiontest.Options{})
	node := startWithApplicationAhead(t, network, source)
	// Of a total power of 125, the only peer has 20.
	hosts := newValidatorHosts(t, network, 3, 2, 1)
	syncer := New(newConfig(hosts[0], node))
	startResultsServer(t, hosts[1], source, keepEvents)
	p2ptest.Start(t, hosts[:2]...)
	syncer.SetPeerHeight(hosts[1].ID(), 30)
	require.NoError(t, syncer.followApplication(t.Context(), 30))

	request := binary.BigEndian.AppendUint64(nil, 30)
	var report []byte
	distant := newConfig(hosts[2], source)
	distant.SendToValidator = func(_ chain.Address, payload []byte) { report = payload }
	require.NoError(t, New(distant).HandleRoutedMessage(hosts[0].GetValidator(), request))
	for origin, payload := range map[chain.Address][]byte{
		{1}: report, hosts[1].GetValidator(): report,
		network.State.Validators.At(0).Address: slices.Concat(request, make([]byte, sha256.Size)),
		hosts[2].GetValidator():                slices.Concat(binary.BigEndian.AppendUint64(nil, 29), report[len(request):]),
	} {
		require.NoError(t, syncer.HandleRoutedMessage(origin, payload))
	}
	require.NoError(t, syncer.followApplication(t.Context(), 30))
	require.NotNil(t, node.GetMismatch())

	require.NoError(t, syncer.HandleRoutedMessage(hosts[2].GetValidator(), report))
	require.NoError(t, syncer.followApplication(t.Context(), 30))
	executiontest.RequireSameState(t, source.State(), node.State())
}

func TestNodeWithoutKeyDefersInitChainUntilAPeerHasRunIt(t *testing.T) {
	t.Parallel()
	network, hosts := executiontest.NewNetwork(t, 0, 10), p2ptest.NewHosts(t, 2)
	var syncers []*Syncer
	for _, host := range hosts {
		config := newConfig(host,
			network.StartNode(t, executiontest.Options{WrapApplication: hideFastPaths, DeferInitChain: true}))
		config.ExpectsPeers, config.MayCommit = true, func(int64) bool { return false }
		syncers = append(syncers, New(config))
	}
	go func() { _ = syncers[1].server.serveRequests(t.Context()) }() // It returns only the context's error.
	p2ptest.Start(t, hosts...)
	isStartedAfterTimeout := func() bool {
		_, err := syncers[0].client.sendRequest(t.Context(), hosts[1].ID(),
			&catchuppb.Request{Kind: catchuppb.Request_STATUS})
		require.NoError(t, errors.Join(err, syncers[0].startChain(t.Context(), true)))
		return syncers[0].config.Executor.GetMismatch() == nil
	}
	require.False(t, isStartedAfterTimeout())
	require.NoError(t, syncers[1].config.Executor.RepeatHandshake(t.Context()))
	require.True(t, isStartedAfterTimeout())
}

func TestFollowApplicationToHeightOneStoresTheStateOfInitChain(t *testing.T) {
	t.Parallel()
	network := executiontest.NewNetwork(t, 0, 10, 10)
	source := network.StartNode(t, executiontest.Options{})
	source.CommitTransferBlocks(t, 1, 1)
	node, hosts := startWithApplicationAhead(t, network, source), newValidatorHosts(t, network, 0, 1)
	syncer := startSyncer(t, newConfig(hosts[0], node))
	startSyncer(t, newConfig(hosts[1], source))
	p2ptest.Start(t, hosts...)
	waitForState(t, syncer, source, hosts[1])
	expected, expectedErr := source.Store.LoadState(0)
	actual, actualErr := node.Store.LoadState(0)
	require.NoError(t, errors.Join(expectedErr, actualErr))
	executiontest.RequireSameState(t, expected, actual)
}

func TestRestoreSnapshotOfPeerWithGapFromBlockOne(t *testing.T) {
	t.Parallel()
	network := executiontest.NewNetwork(t, 0, 10)
	source := network.StartNode(t, pruningOptions)
	source.CommitTransferBlocks(t, 23, 1)
	archive := network.StartNode(t, executiontest.Options{CheckpointInterval: pruningOptions.CheckpointInterval})
	syncNode(t, archive, source)
	require.EqualValues(t, 1, archive.Store.ListDamage()[0].FirstHeight)

	// The node is new at first, and then has such a gap itself.
	options := executiontest.Options{FS: vfs.NewMem(), WrapApplication: hideFastPaths, DeferInitChain: true}
	for _, name := range []string{"new node", "emptied application"} {
		t.Run(name, func(t *testing.T) {
			syncer, peers := startFollower(t, network.StartNode(t, options), func(config *Config) {
				config.MayCommit = func(height int64) bool { return height > 1 }
			}, archive)
			waitForState(t, syncer, archive, peers...)
		})
		require.NoError(t, options.FS.RemoveAll("data/app"))
	}
}

func TestNodeWithTrustedBlockNeverAssumesALaunch(t *testing.T) {
	t.Parallel()
	node := executiontest.NewNetwork(t, 0, 10).StartNode(t,
		executiontest.Options{WrapApplication: hideFastPaths, DeferInitChain: true})
	config := newConfig(p2ptest.NewHosts(t, 1)[0], node)
	config.Trusted.Height = 5
	require.NoError(t, New(config).startChain(t.Context(), true))
	require.NotNil(t, node.GetMismatch())
}

func TestRestoreSnapshotIfOnlyThePeersLastBlockIsMissing(t *testing.T) {
	t.Parallel()
	network := executiontest.NewNetwork(t, 0, 10)
	source := network.StartNode(t, pruningOptions)
	decisions := source.CommitTransferBlocks(t, 23, 1)
	startWithGapAfter := func(height int, options executiontest.Options) *executiontest.Node {
		node := network.StartNode(t, options)
		for _, decision := range decisions[:height] {
			require.NoError(t, node.ApplyBlock(t.Context(), decision))
		}
		t.Run("sync", func(t *testing.T) { syncNode(t, node, source) })
		return node
	}
	peer := startWithGapAfter(4, executiontest.Options{CheckpointInterval: pruningOptions.CheckpointInterval})
	options := executiontest.Options{FS: vfs.NewMem()}
	require.NoError(t, errors.Join(startWithGapAfter(3, options).Close(), options.FS.RemoveAll("data/app")))
	syncNode(t, network.StartNode(t, options), peer)
}
