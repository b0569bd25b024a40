package gossip

import (
	"maps"
	"math/bits"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
)

// waitForSubscriptions waits until the peers of each node have received its subscriptions to enough columns.
// A full parent counts toward minParentCount: with over maxChildren peers, all parents may refuse the same node.
func (n *testNetwork) waitForSubscriptions(minParentCount int) {
	for index, node := range n.nodes {
		require.EventuallyWithT(n.t, func(collect *assert.CollectT) {
			rootColumns, parentCount, fullParentCount := ^uint32(0), 0, 0
			for _, other := range n.nodes {
				other.Gossip.runLocked(func() {
					if peer := other.peers[node.host.ID()]; peer != nil && other.router.isRelay() {
						rootColumns &= peer.received.rootColumns
					} else if peer != nil && peer.received.isChild {
						parentCount++
					} else if peer != nil && len(other.grid.children) == maxChildren {
						fullParentCount++
					}
				})
			}
			assert.GreaterOrEqual(collect, bits.OnesCount32(rootColumns)+parentCount, subscribedColumnCount)
			if !node.router.isRelay() {
				assert.GreaterOrEqual(collect, parentCount+fullParentCount, minParentCount)
			}
		}, p2ptest.Timeout, heartbeatInterval/10, "node %d", index)
	}
}

// freezeSubscriptions stops the heartbeats and waits until the subscriptions are delivered and stable. A node that
// changes the source of a column while a block spreads may get that column from neither source.
func (n *testNetwork) freezeSubscriptions() {
	type link struct{ from, to p2p.ID }
	var previous map[link]subscription
	require.Eventually(n.t, func() bool {
		sent, received, wasRunning := map[link]subscription{}, map[link]subscription{}, false
		for _, node := range n.nodes {
			node.Gossip.runLocked(func() {
				wasRunning = node.heartbeatTimer.Stop() || wasRunning
				node.updateRoutes()
				for id, peer := range node.peers {
					sent[link{node.host.ID(), id}] = peer.sent
					received[link{id, node.host.ID()}] = peer.received
				}
			})
		}
		isStable := !wasRunning && maps.Equal(sent, received) && maps.Equal(sent, previous)
		previous = received
		return isStable
	}, p2ptest.Timeout, heartbeatInterval/10)
}

func (n *testNetwork) spreadBlockFromFirstNode(receivers []int) *Parts {
	encoded, parts, id := newTestBlock(600_000)
	n.nodes[0].PublishProposal(signProposal(n.Chain, n.State, id), parts)
	n.waitForBlock(id, encoded, receivers)
	return parts
}

func TestSpreadBlockThroughNeighborsWithoutRepair(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T) {
		const nodeCount = 28
		network := startNetwork(t, nodeCount)
		network.disableRepair()
		network.waitForSubscriptions(2)
		network.freezeSubscriptions()
		parts := network.spreadBlockFromFirstNode(listRange(1, nodeCount))
		var sentByNeighbors uint64
		for index, node := range network.nodes {
			sent := node.host.Counters()[chunkChannel].MessagesSent
			require.Less(t, int(sent), 2*len(parts.chunks), "node %d", index)
			if index >= p2p.MinRelayCount {
				sentByNeighbors += sent
			}
		}
		require.Positive(t, sentByNeighbors)
	})
}

func TestSpreadBlockToChildThatFullParentsRefuse(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T) {
		const nodeCount, child = 28, 27
		network, hosts := newNetwork(t, nodeCount, func(index int, options *p2p.Options) {
			if index == child {
				options.PersistentPeers = options.Seeds
			}
		}, nil)
		network.disableRepair()
		parents := network.nodes[p2p.MinRelayCount:child]
		for _, parent := range parents {
			parent.Gossip.runLocked(func() { parent.grid.children = make([]p2p.ID, maxChildren) })
		}
		p2ptest.Start(t, hosts...)
		network.waitUntil(listRange(p2p.MinRelayCount, child), "neighbor of the child", func(_ int, node testNode) bool {
			return hosts[child].IsNeighbor(node.host.ID())
		})
		network.freezeSubscriptions()
		network.spreadBlockFromFirstNode(listRange(1, nodeCount))

		// The refusal ends when a parent has capacity again.
		for _, parent := range parents {
			parent.Gossip.runLocked(func() { parent.grid.children = nil })
		}
		network.freezeSubscriptions()
		childCount := 0
		for _, parent := range parents {
			parent.Gossip.runLocked(func() { childCount += len(parent.grid.children) })
		}
		require.Positive(t, childCount)
	})
}

// This loss resembles a pause of all nodes, in which their queued chunks expire.
func TestRepairBlockWhoseForwardedChunksWereLost(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T) {
		const nodeCount = 20
		var isForwarding atomic.Bool
		hooks := map[int]Hooks{}
		for index := range nodeCount {
			hooks[index] = Hooks{DropMessage: func(kind MessageKind) bool {
				return kind == KindForwardedBlock && !isForwarding.Load()
			}}
		}
		network, hosts := newNetwork(t, nodeCount, func(int, *p2p.Options) {}, hooks)
		p2ptest.Start(t, hosts...)
		network.waitForSubscriptions(0)
		time.AfterFunc(2*maxChunkQueueDelay, func() { isForwarding.Store(true) })
		network.spreadBlockFromFirstNode(listRange(1, nodeCount))
		require.True(t, isForwarding.Load())
	})
}

func TestSpreadBlockWhileMostRootsWithhold(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T) {
		hooks := map[int]Hooks{}
		for _, index := range listRange(1, 11) {
			hooks[index] = Hooks{DropMessage: func(kind MessageKind) bool { return kind == KindForwardedBlock }}
		}
		network, hosts := newNetwork(t, 20, func(int, *p2p.Options) {}, hooks)
		p2ptest.Start(t, hosts...)
		network.waitForSubscriptions(0)
		network.spreadBlockFromFirstNode(listRange(11, 20))
	})
}

func TestStayCongestedUntilBlocksAreOnTime(t *testing.T) {
	var detector congestionDetector
	detector.recordBlock(true)
	require.False(t, detector.isCongested)
	detector.recordBlock(true)
	for range historyLength {
		require.True(t, detector.isCongested)
		detector.recordBlock(false)
	}
	require.False(t, detector.isCongested)
}

func TestShedDutiesOfCongestedNodeToItsSibling(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T) {
		testChain := chaintest.NewChain(1)
		hosts := p2ptest.NewHosts(t, 3, new(p2ptest.MemoryNetwork).Install, func(index int, options *p2p.Options) {
			if index < 2 {
				p2ptest.Endorse(options, testChain.Keys[testChain.State.Validators.At(0).PublicKey])
			}
		})
		nodes, preferences := make([]*Gossip, len(hosts)), make([]atomic.Value, len(hosts))
		// A long interval keeps the height from counting as halted, which ends congestion.
		testChain.State.Params.BlockIntervalMs = p2ptest.Timeout.Milliseconds()
		for index, host := range hosts {
			options := newRecorder().newOptions()
			options.OnPreference = func(preference Preference) { preferences[index].Store(preference) }
			nodes[index] = newOnFakeClock(host, options)
			nodes[index].SetState(testChain.State, nil)
			p2ptest.RunInBackground(t, nodes[index].Run)
		}
		p2ptest.Start(t, hosts...)
		for range lateBlockCount {
			nodes[0].runLocked(func() { nodes[0].recordBlockArrival(true) })
		}
		require.Eventually(t, func() bool {
			var roots []p2p.ID
			nodes[1].runLocked(func() { roots = mergeRecipients(nodes[1].selectRoots(nodes[1].current, 10)) })
			return preferences[0].Load() == PreferOtherNode && preferences[1].Load() == PreferThisNode &&
				len(roots) == 1 && roots[0] == hosts[2].ID()
		}, p2ptest.Timeout, heartbeatInterval/10)
		require.EqualValues(t, congestedBlockBytes, nodes[0].GetBlockSizeLimit())
	})
}

func TestFetchBodyThatWasLostBeforeItsProposal(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T) {
		var isBodyLost atomic.Bool
		hooks := map[int]Hooks{0: {DropMessage: func(kind MessageKind) bool {
			return kind == KindOwnBlock && isBodyLost.Load()
		}}}
		network, hosts := newNetwork(t, 20, func(int, *p2p.Options) {}, hooks)
		p2ptest.Start(t, hosts...)
		network.waitForSubscriptions(0)
		encoded, _, id := newTestBlock(200_000)
		isBodyLost.Store(true)
		network.nodes[0].PublishBody(1, encoded[1000:])
		isBodyLost.Store(false)
		parts := network.nodes[0].SplitBlock(1, encoded)
		network.nodes[0].PublishProposal(signProposal(network.Chain, network.State, id), parts)
		network.waitForBlock(id, encoded, listRange(1, 20))
	})
}

func TestOnlyABusySlowLinkIsSaturated(t *testing.T) {
	const chunkBytes, chunkCount = 12_000, 50
	for name, test := range map[string]struct {
		gapsMs   []int
		expected bool
	}{
		"10 Mbit/s":          {slices.Repeat([]int{10}, chunkCount), true},
		"few chunks":         {slices.Repeat([]int{30}, chunkCount/3), false},
		"burst after repair": {append(slices.Repeat([]int{30}, 20), slices.Repeat([]int{1}, 30)...), false},
	} {
		var detector congestionDetector
		var now time.Duration
		for _, gap := range test.gapsMs {
			now += time.Duration(gap) * time.Millisecond
			detector.recordChunk(now, chunkBytes)
		}
		require.Equal(t, test.expected, detector.isSaturated(chunkCount*chunkBytes, time.Second), name)
	}
}

// A node that subscribes to none of a root's columns takes that root for a withholder.
func TestChunksOfOneRootAreInSeveralColumns(t *testing.T) {
	node := newIsolatedNode(t, chaintest.NewChain(1))
	relays := make([]p2p.ID, p2p.ColumnCount)
	for index := range relays {
		relays[index][0] = byte(index + 1)
	}
	columnsByRoot := map[[2]int]bool{}
	for index, root := range node.grid.selectRoots(0, relays, nil, 8*len(relays)) {
		columnsByRoot[[2]int{int(root[0]), getColumn(1, index)}] = true
	}
	require.Greater(t, len(columnsByRoot), 3*len(relays))
}
