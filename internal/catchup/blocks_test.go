package catchup

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/catchup/catchuppb"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/execution"
	"github.com/haltsafe/haltsafe/internal/execution/executiontest"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
)

// newSource returns a node with 30 blocks that hold an invalid signature and a change of validators.
func newSource(t testing.TB, options executiontest.Options) (*executiontest.Network, *executiontest.Node) {
	network := executiontest.NewNetwork(t, 0, 40, 30, 20, 10)
	source := network.StartNode(t, options)
	valid := network.NewTransfers(1)[0]
	forged := slices.Clone(valid)
	forged[len(forged)-40] ^= 1
	source.CommitBlock(t, forged)
	source.CommitBlock(t, valid, network.NewValidatorCreation("newcomer", 25))
	source.CommitTransferBlocks(t, 28, 3)
	return network, source
}

func TestSyncBlocksFromSeveralPeersWithoutSignatureChecks(t *testing.T) {
	network, source := newSource(t, executiontest.Options{})
	hosts, application := p2ptest.NewHosts(t, 4), &countingApplication{}
	var last atomic.Pointer[execution.Committed]
	node := network.StartNode(t, executiontest.Options{WrapApplication: application.wrap, OnCommit: last.Store})
	syncer := New(newConfig(hosts[0], node))
	for _, host := range hosts[1:] {
		startSyncer(t, newConfig(host, source))
	}
	p2ptest.Start(t, hosts...)
	// A peer is rightly passed over if its handshake was slow, or if its height arrives after the sync.
	syncer.peers.getRoundTrip = func(p2p.ID) time.Duration { return 0 }
	require.Eventually(t, func() bool { return syncer.peers.countPeers(isAnyPeer) == 3 }, p2ptest.Timeout,
		time.Millisecond)
	for _, host := range hosts[1:] {
		syncer.SetPeerHeight(host.ID(), source.State().Height)
	}
	p2ptest.RunInBackground(t, syncer.Run)
	waitForState(t, syncer, source, hosts[1:]...)
	require.Eventually(t, func() bool { return !last.Load().CatchingUp }, p2ptest.Timeout, time.Millisecond)
	// No header certifies the last block. A stall of maxLookaheadTimeout would add one more.
	require.Less(t, application.verifiedCount.Load(), int64(10))
	for _, host := range hosts[1:] {
		require.NotZero(t, host.Counters()[responseChannel].MessagesSent)
	}

	source.CommitTransferBlocks(t, 1, 3)
	waitForState(t, syncer, source, hosts[1])
}

func TestSyncBlocksDespiteFaultyPeer(t *testing.T) {
	network, source := newSource(t, executiontest.Options{})
	for name, edit := range map[string]func(*catchuppb.Response) bool{
		"transaction": func(response *catchuppb.Response) bool { response.Block[len(response.Block)-1] ^= 1; return true },
		"encoding": func(response *catchuppb.Response) bool {
			response.Block = append(response.Block, 8,
				1)
			return true
		},
		"signature":   func(response *catchuppb.Response) bool { response.Commit.Signatures[0] ^= 1; return true },
		"no commit":   func(response *catchuppb.Response) bool { response.Commit = nil; return true },
		"codes":       func(response *catchuppb.Response) bool { clear(response.ResultCodes); return true },
		"refusal":     func(response *catchuppb.Response) bool { response.Refusal = "busy"; return true },
		"no response": func(*catchuppb.Response) bool { return false },
		"no quorum": func(response *catchuppb.Response) bool {
			response.Commit.Signers, response.Commit.Signatures = []byte{1}, response.Commit.Signatures[:len(chain.Signature{})]
			return true
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			hosts, node := p2ptest.NewHosts(t, 3), network.StartNode(t, executiontest.Options{})
			syncer := startSyncer(t, newConfig(hosts[0], node))
			var wasAsked atomic.Bool
			startEditingServer(t, hosts[1], source,
				func(request *catchuppb.Request, response *catchuppb.Response) bool {
					if request.Height == 1 {
						wasAsked.Store(true)
					}
					// A fault in a request that overtakes the first would end the connection before that arrives.
					return !wasAsked.Load() || response.Refusal != "" || edit(response)
				})
			startSyncer(t, newConfig(hosts[2], source))
			p2ptest.Start(t, hosts[:2]...)
			require.Eventually(t, func() bool {
				syncer.SetPeerHeight(hosts[1].ID(), 1<<60)
				return wasAsked.Load()
			}, p2ptest.Timeout, time.Millisecond)
			p2ptest.RunInBackground(t, hosts[2].Run)
			waitForState(t, syncer, source, hosts[2])
			for height := int64(1); height <= source.State().Height; height++ {
				expected, err := source.Store.LoadBlockMeta(height)
				require.NoError(t, err)
				actual, err := node.Store.LoadBlockMeta(height)
				require.NoError(t, err)
				require.Equal(t, expected, actual)
			}
		})
	}
}

func TestSyncManyNodesFromOnePeer(t *testing.T) {
	network, source := newSource(t, executiontest.Options{})
	hosts := p2ptest.NewHosts(t, 13, p2ptest.ConnectAll)
	startSyncer(t, newConfig(hosts[0], source))
	var syncers []*Syncer
	for _, host := range hosts[1:] {
		syncers = append(syncers, startSyncer(t, newConfig(host, network.StartNode(t, executiontest.Options{}))))
	}
	p2ptest.Start(t, hosts...)
	for _, syncer := range syncers {
		syncer.SetPeerHeight(hosts[0].ID(), source.State().Height)
	}
	for _, syncer := range syncers {
		waitForState(t, syncer, source, hosts[0])
	}
}

func TestSkipSignatureChecksOfOldBlockDespiteSlowPeer(t *testing.T) {
	t.Parallel()
	network, source := newSource(t, executiontest.Options{})
	hosts, application := p2ptest.NewHosts(t, 2), &countingApplication{}
	syncer := startSyncer(t,
		newConfig(hosts[0], network.StartNode(t, executiontest.Options{WrapApplication: application.wrap})))
	startEditingServer(t, hosts[1], source, func(request *catchuppb.Request, _ *catchuppb.Response) bool {
		if request.Height == source.State().Height {
			time.Sleep(minLookaheadTimeout * 3 / 2)
		}
		return true
	})
	p2ptest.Start(t, hosts...)
	waitForState(t, syncer, source, hosts[1])
	require.EqualValues(t, 1, application.verifiedCount.Load(), "only the last block lacks a successor")
}

func TestFetchLaterBlocksWhileFirstIsMissing(t *testing.T) {
	t.Parallel()
	network, source := newSource(t, executiontest.Options{})
	hosts := p2ptest.NewHosts(t, 2)
	syncer := startSyncer(t, newConfig(hosts[0], network.StartNode(t, executiontest.Options{})))
	var maxRequestedHeight atomic.Int64
	startEditingServer(t, hosts[1], source, func(request *catchuppb.Request, _ *catchuppb.Response) bool {
		maxRequestedHeight.Store(max(maxRequestedHeight.Load(), request.Height))
		return request.Height != 1
	})
	p2ptest.Start(t, hosts...)
	require.Eventually(t, func() bool {
		syncer.SetPeerHeight(hosts[1].ID(), source.State().Height)
		return maxRequestedHeight.Load() > 2*requestsPerPeer
	}, initialRequestTimeout/2, time.Millisecond)
}

func TestAdaptWindowToLatency(t *testing.T) {
	var window congestionWindow
	for _, phase := range []struct {
		latency                  time.Duration
		primarySize, standbySize int
	}{
		{2 * busyLatency, maxPipelineDepth, minWindowSize},
		{busyLatency / 2, maxPipelineDepth, maxPipelineDepth},
		{5 * time.Second, slowWindowSize, minWindowSize},
		{initialRequestTimeout, minWindowSize, minWindowSize},
	} {
		for range 10 {
			window.recordLatency(phase.latency)
		}
		require.Equal(t, []int{phase.primarySize, phase.standbySize},
			[]int{window.getSize(false), window.getSize(true)})
		require.Greater(t, window.getHedgeDelay(0), phase.latency)
	}
}

func TestHedgeOnlyWhenResponsesDoNotFillLink(t *testing.T) {
	const busyDuration, linkBytesPerSecond = 10 * time.Second, 500_000
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		requester := &client{countReceivedBytes: func() uint64 {
			elapsed := time.Since(startTime)
			slowPeerBytes := elapsed.Seconds() * linkBytesPerSecond / 10
			return uint64(min(elapsed, busyDuration).Seconds()*linkBytesPerSecond + slowPeerBytes)
		}}
		require.True(t, requester.waitForIdleLink(t.Context(), time.Second))
		require.WithinRange(t, time.Now(), startTime.Add(busyDuration), startTime.Add(busyDuration+2*maxSampleInterval))
		idleTime := time.Now()
		require.True(t, requester.waitForIdleLink(t.Context(), time.Second))
		require.Equal(t, time.Second, time.Since(idleTime))
	})
}

func TestWaitForCommitGateAndStopAtHaltHeight(t *testing.T) {
	network, source := newSource(t, executiontest.Options{})
	var refusalCount atomic.Int64
	node := network.StartNode(t, executiontest.Options{})
	syncer, peers := startFollower(t, node, func(config *Config) {
		config.HaltHeight = 20
		config.MayCommit = func(height int64) bool { return height < 20 || refusalCount.Add(1) > 1 }
	}, source)
	syncer.SetPeerHeight(peers[0].ID(), 30)
	require.Eventually(t, func() bool { return syncer.getHeight() == 20 }, p2ptest.Timeout, time.Millisecond)
	require.EqualValues(t, 2, refusalCount.Load())
	require.EqualValues(t, 20, peers[0].Counters()[requestChannel].MessagesReceived, "each block is fetched once")
}

func TestStopOnChainThatContradictsTrustedHash(t *testing.T) {
	network, source := newSource(t, executiontest.Options{})
	hosts := p2ptest.NewHosts(t, 2)
	trusted := execution.TrustedBlock{Height: 5, Hash: chain.Hash{1}}
	config := newConfig(hosts[0], network.StartNode(t, executiontest.Options{Trusted: trusted}))
	config.Trusted = trusted
	syncer := New(config)
	startSyncer(t, newConfig(hosts[1], source))
	p2ptest.Start(t, hosts...)
	syncer.SetPeerHeight(hosts[1].ID(), 30)
	require.ErrorContains(t, syncer.Run(t.Context()), "but trusted_hash is")
	require.EqualValues(t, 4, syncer.getHeight())
}

func TestLimitQueuedRequestsPerPeer(t *testing.T) {
	_, source := newSource(t, executiontest.Options{})
	server := newServer(newConfig(p2ptest.NewHosts(t, 1)[0], source))
	request := chain.MustMarshal(&catchuppb.Request{Version: protocolVersion, Kind: catchuppb.Request_BLOCK, Height: 1})
	for range 1000 {
		require.NoError(t, server.handleRequest(p2p.ID{1}, request))
	}
	require.NoError(t, server.handleRequest(p2p.ID{2}, request))
	require.Len(t, server.queue, maxQueuedRequestsPerPeer+1)
	require.ErrorContains(t, server.handleRequest(p2p.ID{2}, nil), "version 0")
}

func FuzzAnswerRequest(f *testing.F) {
	_, source := newSource(f, executiontest.Options{CheckpointInterval: 4, RetainBlocks: 1})
	server := newServer(newConfig(nil, source))
	for kind := range catchuppb.Request_Kind(9) {
		for _, height := range []int64{-1 << 63, 24, 1<<63 - 1} {
			f.Add(chain.MustMarshal(&catchuppb.Request{Kind: kind, Height: height, MaxHeight: height,
				SnapshotFormat: 2}))
		}
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		if request := (&catchuppb.Request{}); request.UnmarshalVT(payload) == nil {
			require.NotEqual(t, "internal error", server.answerRequest(t.Context(), request).Refusal)
		}
	})
}

func TestVerifyRunOfBlocksByItsLastCommit(t *testing.T) {
	network := executiontest.NewNetwork(t, 0, 40, 30, 20, 10)
	source, fork := network.StartNode(t, executiontest.Options{}), network.StartNode(t, executiontest.Options{})
	validators, decisions := source.State().Validators, source.CommitTransferBlocks(t, 4, 1)
	forkedFirst := fork.CommitBlock(t)
	for name, test := range map[string]struct {
		edit     func([]execution.Decision)
		expected []bool
	}{
		"valid": {func([]execution.Decision) {}, []bool{true, true, true, true}},
		"forged first commit": {func(run []execution.Decision) { run[0].Commit.Signatures[0][0] ^= 1 },
			[]bool{true, true, true, true}},
		"forged last commit": {func(run []execution.Decision) { run[3].Commit.Signatures[0][0] ^= 1 },
			make([]bool, 4)},
		"other first block": {func(run []execution.Decision) { run[0] = forkedFirst }, make([]bool, 4)},
		"other parts hash": {func(run []execution.Decision) { run[2].Commit.Block.PartsHash[0] ^= 1 },
			make([]bool, 4)},
	} {
		run := slices.Clone(decisions)
		for index := range run {
			run[index].Commit = run[index].Commit.Clone()
		}
		test.edit(run)
		pipeline := &blockPipeline{fetches: map[int64]*future[*fetchedBlock]{}}
		for _, decision := range run {
			fetch := startFuture(t.Context(), func(context.Context) (*fetchedBlock, error) {
				return &fetchedBlock{block: decision.Block, commit: decision.Commit}, nil
			})
			<-fetch.done
			pipeline.fetches[decision.Commit.Height] = fetch
		}
		chainID := network.Genesis.ChainID
		pipeline.verifyByDescendant(chainID, validators, pipeline.fetches[1].value)
		for height, fetch := range pipeline.fetches {
			require.Equal(t, test.expected[height-1], fetch.value.isVerified, "%s: height %d", name, height)
			if fetch.value.isVerified {
				require.NoError(t, validators.VerifyCommit(chainID, height, fetch.value.commit))
			}
		}
	}
}
