package catchup

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/internal/catchup/catchuppb"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/execution/executiontest"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
)

// emptyOnlyApplication rejects every snapshot after InitChain.
type emptyOnlyApplication struct {
	abci.Application
	hasState bool
}

func (a *emptyOnlyApplication) InitChain(
	ctx context.Context, request *abci.RequestInitChain,
) (*abci.ResponseInitChain, error) {
	a.hasState = true
	return a.Application.InitChain(ctx, request)
}

func (a *emptyOnlyApplication) OfferSnapshot(
	ctx context.Context, request *abci.RequestOfferSnapshot,
) (*abci.ResponseOfferSnapshot, error) {
	if a.hasState {
		return &abci.ResponseOfferSnapshot{Result: abci.ResponseOfferSnapshot_REJECT}, nil
	}
	return a.Application.OfferSnapshot(ctx, request)
}

func newEmptyOnlyOptions() executiontest.Options {
	return executiontest.Options{FS: vfs.NewMem(), DeferInitChain: true,
		WrapApplication: func(builtIn *app.Application) abci.Application {
			return &emptyOnlyApplication{Application: builtIn}
		}}
}

func forbidLaunch(config *Config) { config.MayCommit = func(height int64) bool { return height > 1 } }

func TestKeepApplicationEmptyBeforeAGap(t *testing.T) {
	t.Parallel()
	network := executiontest.NewNetwork(t, 0, 10)
	source := network.StartNode(t, pruningOptions)
	decisions := source.CommitTransferBlocks(t, 23, 1)
	startAtHeight := func(t *testing.T, height int, options executiontest.Options) *executiontest.Node {
		options.DeferInitChain = false
		node := network.StartNode(t, options)
		for _, decision := range decisions[:height] {
			require.NoError(t, node.ApplyBlock(t.Context(), decision))
		}
		return node
	}
	archive := startAtHeight(t, 4, executiontest.Options{CheckpointInterval: pruningOptions.CheckpointInterval})
	t.Run("archive skips blocks", func(t *testing.T) { syncNode(t, archive, source) })
	syncEmptyApplication := func(t *testing.T, options executiontest.Options, peer *executiontest.Node) *Syncer {
		syncer, peers := startFollower(t, network.StartNode(t, options), forbidLaunch, peer, source)
		waitForState(t, syncer, source, peers[1])
		return syncer
	}

	t.Run("new node", func(t *testing.T) { syncEmptyApplication(t, newEmptyOnlyOptions(), archive) })
	t.Run("own gap", func(t *testing.T) {
		options := newEmptyOnlyOptions()
		node := startAtHeight(t, 4, executiontest.Options{FS: options.FS})
		t.Run("skip blocks", func(t *testing.T) { syncNode(t, node, source) })
		require.NoError(t, errors.Join(node.Close(), options.FS.RemoveAll("data/app")))
		syncEmptyApplication(t, options, archive)
	})
	t.Run("emptied after a rejection", func(t *testing.T) {
		options := newEmptyOnlyOptions()
		node := startAtHeight(t, 4, options)
		t.Run("reject", func(t *testing.T) {
			syncer, peers := startFollower(t, node, forbidLaunch, source)
			require.Eventually(t, func() bool {
				syncer.SetPeerHeight(peers[0].ID(), source.State().Height)
				return strings.Contains(syncer.GetProblem(), "REJECT")
			}, p2ptest.Timeout, 10*time.Millisecond)
			require.Contains(t, syncer.GetProblem(), "restart it with empty data")
		})
		require.NoError(t, errors.Join(node.Close(), options.FS.RemoveAll("data/app")))
		_, _, err := syncEmptyApplication(t, options, source).config.Store.LoadBlock(4)
		require.NoError(t, err)
	})
}

func TestFindNoGapBetweenAdjacentRangesOrBelowUnprovenHeight(t *testing.T) {
	t.Parallel()
	network, hosts := executiontest.NewNetwork(t, 0, 10), p2ptest.NewHosts(t, 4)
	source, stale := network.StartNode(t, pruningOptions), network.StartNode(t, executiontest.Options{})
	decisions := source.CommitTransferBlocks(t, 23, 1)
	for _, decision := range decisions[:source.Store.Base()-1] {
		require.NoError(t, stale.ApplyBlock(t.Context(), decision))
	}
	syncer := New(newConfig(hosts[0], network.StartNode(t, newEmptyOnlyOptions())))
	startSyncer(t, newConfig(hosts[1], source))
	startEditingServer(t, hosts[2], stale, func(*catchuppb.Request, *catchuppb.Response) bool { return true })
	startEditingServer(t, hosts[3], source, func(request *catchuppb.Request, _ *catchuppb.Response) bool {
		hosts[3].Send(hosts[0].ID(), responseChannel, chain.MustMarshal(
			&catchuppb.Response{Version: protocolVersion, Id: request.Id, Base: 900, Height: 1000}))
		return false
	})
	p2ptest.Start(t, hosts...)
	require.Eventually(t, func() bool {
		syncer.client.refreshPeers(t.Context())
		return syncer.peers.countPeers(isAbove(0)) == 3
	}, p2ptest.Timeout, 10*time.Millisecond)
	require.Zero(t, syncer.findProvenGap(t.Context(), 1))
}
