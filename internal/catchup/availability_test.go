package catchup

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/internal/catchup/catchuppb"
	"github.com/haltsafe/haltsafe/internal/execution/executiontest"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
)

// startFollower connects node to a server of each source, and returns their hosts. edit may be nil.
func startFollower(
	t testing.TB, node *executiontest.Node, edit func(*Config), sources ...*executiontest.Node,
) (*Syncer, []*p2p.Host) {
	hosts := p2ptest.NewHosts(t, 1+len(sources), p2ptest.ConnectAll)
	slices.Reverse(hosts) // The sources are persistent peers of node.
	config := newConfig(hosts[0], node)
	if edit != nil {
		edit(&config)
	}
	syncer := startSyncer(t, config)
	for index, source := range sources {
		startSyncer(t, newConfig(hosts[1+index], source))
	}
	p2ptest.Start(t, hosts...)
	return syncer, hosts[1:]
}

// syncNode runs a year after the last block, when only a quorum of a trusted set counts.
func syncNode(t testing.TB, node, source *executiontest.Node, otherSources ...*executiontest.Node) {
	t.Helper()
	syncer, peers := startFollower(t, node, func(config *Config) {
		config.Now = func() time.Time { return source.State().LastBlockID.Timestamp().AddDate(1, 0, 0) }
	}, append(otherSources, source)...)
	waitForState(t, syncer, source, peers...)
}

func commitWithBareQuorum(t testing.TB, source *executiontest.Node, blockCount int) {
	for range blockCount {
		decision := source.DecideBlock(t, source.ProposeBlock(t))
		decision.Commit = source.State().Validators.TrimToQuorum(decision.Commit)
		require.NoError(t, source.ApplyBlock(t.Context(), decision))
		source.WaitForCheckpoint(t)
	}
}

func TestSyncFromRestartedPeerAtEveryHaltHeight(t *testing.T) {
	for _, interval := range []int64{1, 3} {
		for haltHeight := 12; haltHeight < 15; haltHeight++ {
			t.Run(fmt.Sprintf("interval=%d/height=%d", interval, haltHeight), func(t *testing.T) {
				t.Parallel()
				network := executiontest.NewNetwork(t, 0, 10, 10, 10, 10)
				options := executiontest.Options{FS: vfs.NewMem(), CheckpointInterval: interval, RetainBlocks: 1}
				source := network.StartNode(t, options)
				for range haltHeight {
					source.CommitTransferBlocks(t, 1, 1)
					require.NoError(t, source.Close())
					source = network.StartNode(t, options)
				}
				require.Greater(t, source.Store.Base(), int64(1))
				first := network.StartNode(t, executiontest.Options{})
				syncNode(t, first, source)
				syncNode(t, network.StartNode(t, executiontest.Options{}), first)
			})
		}
	}
}

func TestSyncAfterValidatorsAreReplacedRepeatedly(t *testing.T) {
	t.Parallel()
	network := executiontest.NewNetwork(t, 0, 10, 10, 10)
	source, outdated := network.StartNode(t, pruningOptions), network.StartNode(t, pruningOptions)
	for index, power := range []uint64{1000, 100_000, 10_000_000} {
		decision := source.CommitBlock(t, network.NewValidatorCreation(fmt.Sprint("majority", index), power))
		if index == 0 {
			require.NoError(t, outdated.ApplyBlock(t.Context(), decision))
		}
		commitWithBareQuorum(t, source, 15)
	}
	syncNode(t, outdated, source)
	first := network.StartNode(t, pruningOptions)
	syncNode(t, first, source)
	syncNode(t, network.StartNode(t, pruningOptions), first)
}

// strictApplication has no fast path. Like a Cosmos SDK application, it restores no snapshot after
// InitChain or after an abandoned one.
type strictApplication struct {
	abci.Application
	isUsed atomic.Bool
}

func (a *strictApplication) wrap(builtIn *app.Application) abci.Application {
	a.Application = builtIn
	return a
}

func (a *strictApplication) InitChain(
	ctx context.Context, request *abci.RequestInitChain,
) (*abci.ResponseInitChain, error) {
	a.isUsed.Store(true)
	return a.Application.InitChain(ctx, request)
}

func (a *strictApplication) OfferSnapshot(
	ctx context.Context, request *abci.RequestOfferSnapshot,
) (*abci.ResponseOfferSnapshot, error) {
	if a.isUsed.Swap(true) {
		return &abci.ResponseOfferSnapshot{Result: abci.ResponseOfferSnapshot_ABORT}, nil
	}
	return a.Application.OfferSnapshot(ctx, request)
}

// pausingApplication counts restores, and calls onFirstChunk during the first.
type pausingApplication struct {
	*app.Application
	restoreCount atomic.Int64
	onFirstChunk func()
}

func (a *pausingApplication) wrap(builtIn *app.Application) abci.Application {
	a.Application = builtIn
	return a
}

func (a *pausingApplication) ApplySnapshotChunk(
	ctx context.Context, request *abci.RequestApplySnapshotChunk,
) (*abci.ResponseApplySnapshotChunk, error) {
	if request.Index == 0 && a.restoreCount.Add(1) == 1 {
		a.onFirstChunk()
	}
	return a.Application.ApplySnapshotChunk(ctx, request)
}

func TestKeepSnapshotAndLaterBlocksForSlowPeer(t *testing.T) {
	t.Parallel()
	network := executiontest.NewNetwork(t, 150_000, 10)
	source := network.StartNode(t, pruningOptions)
	source.CommitTransferBlocks(t, 23, 0)
	hasResumed := make(chan struct{})
	application := &pausingApplication{onFirstChunk: func() { <-hasResumed }}
	syncer, peers := startFollower(t, network.StartNode(t, executiontest.Options{WrapApplication: application.wrap}),
		nil, source)
	syncer.SetPeerHeight(peers[0].ID(), 23)
	require.Eventually(t, func() bool { return application.restoreCount.Load() == 1 }, p2ptest.Timeout,
		time.Millisecond)
	source.CommitTransferBlocks(t, 30, 0)
	close(hasResumed)
	waitForState(t, syncer, source, peers...)
	require.EqualValues(t, 1, application.restoreCount.Load())
}

func TestContinueRestoreAfterChunkFails(t *testing.T) {
	network := executiontest.NewNetwork(t, 40_000, 10)
	source := network.StartNode(t, pruningOptions)
	source.CommitTransferBlocks(t, 23, 0)
	for name, fail := range map[string]func(response *catchuppb.Response, send func()){
		"refusal": func(response *catchuppb.Response, send func()) {
			response.Refusal = "busy"
			send()
		},
		// A sleep in the handler would also hold the pongs, and so close the connection.
		"late response": func(_ *catchuppb.Response, send func()) { time.AfterFunc(4500*time.Millisecond, send) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			hosts, application := p2ptest.NewHosts(t, 2), &pausingApplication{onFirstChunk: func() {}}
			node := network.StartNode(t, executiontest.Options{WrapApplication: application.wrap})
			syncer := startSyncer(t, newConfig(hosts[0], node))
			var hasFailed atomic.Bool
			sender := newServer(newConfig(hosts[1], source))
			startEditingServer(t, hosts[1], source,
				func(request *catchuppb.Request, response *catchuppb.Response) bool {
					if request.ChunkIndex != 1 || hasFailed.Swap(true) {
						return true
					}
					fail(response, func() { sender.sendResponse(hosts[0].ID(), request, response) })
					return false
				})
			p2ptest.Start(t, hosts...)
			waitForState(t, syncer, source, hosts[1])
			require.True(t, hasFailed.Load())
			require.EqualValues(t, 1, application.restoreCount.Load())
		})
	}
}

func TestRunInitChainOnlyBeforeFirstBlock(t *testing.T) {
	for name, options := range map[string]executiontest.Options{"blocks": {}, "snapshot": pruningOptions} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, source := newSource(t, options)
			node := network.StartNode(t,
				executiontest.Options{WrapApplication: new(strictApplication).wrap, DeferInitChain: true})
			syncer, peers := startFollower(t, node, func(config *Config) {
				config.MayCommit = func(height int64) bool { return height > 1 }
			}, source)
			waitForState(t, syncer, source, peers...)
		})
	}
}
