package catchup

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/internal/catchup/catchuppb"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/execution/executiontest"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
)

// storeAssembler has hints above height 20, and fails to assemble the odd heights.
type storeAssembler struct {
	source         *executiontest.Node
	assembledCount atomic.Int64
	lacksLanes     bool
}

func (a *storeAssembler) CanAssemble() bool { return !a.lacksLanes }

func (*storeAssembler) FindHint(height int64, id chain.BlockID) []byte {
	if height <= 20 {
		return nil
	}
	return id.Hash[:]
}

func (a *storeAssembler) AssembleBlock(_ context.Context, height int64, id chain.BlockID, hint []byte) []byte {
	if height%2 == 1 || !slices.Equal(hint, id.Hash[:]) {
		return nil
	}
	a.assembledCount.Add(1)
	encoded, _ := a.source.Store.LoadEncodedBlock(height, id)
	return encoded
}

func TestSyncBlocksFromHintsOrElseWhole(t *testing.T) {
	network, source := newSource(t, executiontest.Options{})
	hosts, assembler := p2ptest.NewHosts(t, 2), &storeAssembler{source: source}
	client, server := newConfig(hosts[0], network.StartNode(t, executiontest.Options{})), newConfig(hosts[1], source)
	client.Assembler, server.Assembler = assembler, assembler
	syncer := startSyncer(t, client)
	startSyncer(t, server)
	p2ptest.Start(t, hosts...)
	waitForState(t, syncer, source, hosts[1])
	require.GreaterOrEqual(t, assembler.assembledCount.Load(), int64(5))
}

func TestNodeWithoutLanesAcceptsHintsOnlyFromDistantPeer(t *testing.T) {
	t.Parallel()
	network, source := newSource(t, executiontest.Options{})
	for roundTrip, usesHints := range map[time.Duration]bool{time.Millisecond: false, minDistantRoundTrip: true} {
		hosts, assembler := p2ptest.NewHosts(t, 2), &storeAssembler{source: source, lacksLanes: true}
		client, server := newConfig(hosts[0], network.StartNode(t, executiontest.Options{})), newConfig(hosts[1], source)
		client.Assembler, server.Assembler = assembler, assembler
		syncer := startSyncer(t, client)
		syncer.peers.mutex.Lock()
		syncer.peers.getRoundTrip = func(p2p.ID) time.Duration { return roundTrip }
		syncer.peers.mutex.Unlock()
		startSyncer(t, server)
		p2ptest.Start(t, hosts...)
		waitForState(t, syncer, source, hosts[1])
		require.Equal(t, usesHints, assembler.assembledCount.Load() > 0, "round trip %v", roundTrip)
	}
}

func TestAcceptHintOnlyForBlockWhosePartsMostPeersServe(t *testing.T) {
	syncer := &Syncer{config: Config{Assembler: &storeAssembler{}}, peers: newPeerTable(nil)}
	for index, height := range []int64{10, 100, 100, 1000} {
		syncer.peers.setHeight(p2p.ID{byte(index)}, height)
	}
	require.False(t, syncer.acceptsHint(p2p.ID{0}, 10, true), "one peer claims that the block is recent")
	require.True(t, syncer.acceptsHint(p2p.ID{1}, 100-maxHintLag, true), "one peer claims that the block is old")
}

func TestAssembleFewerLargeBlocksAtOnce(t *testing.T) {
	var syncer Syncer
	state := &chain.State{Params: chain.Params{MaxBlockBytes: 4 << 20}}
	for blockBytes, expectedDepth := range map[int64]int64{0: maxAssemblyDepth, 2 << 20: 6, 4 << 20: minAssemblyDepth} {
		syncer.recentBlockBytes.Store(blockBytes)
		require.Equal(t, expectedDepth, syncer.computeAssemblyDepth(state), "blocks of %d bytes", blockBytes)
	}
}

func TestRejectPeerThatSendsUnrequestedHint(t *testing.T) {
	network, source := newSource(t, executiontest.Options{})
	hosts, assembler := p2ptest.NewHosts(t, 2), &storeAssembler{source: source, lacksLanes: true}
	startEditingServer(t, hosts[1], source, func(_ *catchuppb.Request, response *catchuppb.Response) bool {
		response.Block, response.Hint = nil, []byte{1}
		return true
	})
	config := newConfig(hosts[0], network.StartNode(t, executiontest.Options{}))
	config.Assembler = assembler
	syncer := New(config)
	syncer.peers.getRoundTrip = func(p2p.ID) time.Duration { return 0 }
	p2ptest.Start(t, hosts...)
	require.Eventually(t, func() bool { return syncer.peers.hasPeer(isAnyPeer) }, p2ptest.Timeout, time.Millisecond)
	syncer.SetPeerHeight(hosts[1].ID(), 1)
	_, err := syncer.fetchBlockOrHint(t.Context(), hasBlock(1), 1, false)
	require.ErrorContains(t, err, "block has 0 bytes")
	require.EqualValues(t, 1, syncer.client.lastID, "requests")
}

// overlapAssembler closes isReached once it assembles the block of height.
type overlapAssembler struct {
	*storeAssembler
	height    int64
	isReached chan struct{}
	once      sync.Once
}

func (a *overlapAssembler) AssembleBlock(ctx context.Context, height int64, id chain.BlockID, hint []byte) []byte {
	if height == a.height {
		a.once.Do(func() { close(a.isReached) })
	}
	return a.storeAssembler.AssembleBlock(ctx, height, id, hint)
}

// A node that assembled blocks only between executions would never overtake a chain that its application limits.
func TestBlockIsAssembledWhileAnEarlierOneExecutes(t *testing.T) {
	const executedHeight = 22
	network, source := newSource(t, executiontest.Options{})
	hosts := p2ptest.NewHosts(t, 2)
	assembler := &overlapAssembler{
		storeAssembler: &storeAssembler{source: source}, height: executedHeight + 2, isReached: make(chan struct{}),
	}
	var hasOverlap atomic.Bool
	node := network.StartNode(t, executiontest.Options{WrapApplication: func(builtIn *app.Application) abci.Application {
		return &hookedApplication{builtIn, func(height int64) {
			if height == executedHeight {
				select {
				case <-assembler.isReached:
					hasOverlap.Store(true)
				case <-time.After(p2ptest.Timeout / 2):
				}
			}
		}}
	}})
	client, server := newConfig(hosts[0], node), newConfig(hosts[1], source)
	client.Assembler, server.Assembler = assembler, assembler
	syncer := startSyncer(t, client)
	startSyncer(t, server)
	p2ptest.Start(t, hosts...)
	waitForState(t, syncer, source, hosts[1])
	require.True(t, hasOverlap.Load())
}

// hookedApplication calls beforeBlock ahead of each execution.
type hookedApplication struct {
	abci.Application
	beforeBlock func(height int64)
}

func (a *hookedApplication) FinalizeBlock(
	ctx context.Context, request *abci.RequestFinalizeBlock,
) (*abci.ResponseFinalizeBlock, error) {
	a.beforeBlock(request.Height)
	return a.Application.FinalizeBlock(ctx, request)
}
