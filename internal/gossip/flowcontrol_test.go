package gossip

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/gossip/gossippb"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
)

const slowNodeIndex = 4

// startNetworkWithSlowNode returns five nodes at height 1. The last has had a late block.
func startNetworkWithSlowNode(t *testing.T) (*testNetwork, testNode) {
	network := startNetwork(t, slowNodeIndex+1)
	slow := network.nodes[slowNodeIndex]
	network.disableRepair()
	network.waitForSubscriptions(0)
	slow.Gossip.runLocked(func() {
		slow.sizeWindow.heightStartedAt = time.Hour // A halt would clear the late block.
		slow.congestion.recordBlock(true)
	})
	network.freezeSubscriptions()
	return network, slow
}

func (n *testNetwork) advanceFastNodes(heightCount int) {
	for range heightCount {
		n.State = advanceState(n.t, n.State)
	}
	for _, node := range n.nodes[:slowNodeIndex] {
		node.SetState(n.State, nil)
	}
}

// The slow node runs no heartbeat, as if the heights of its peers were queued behind earlier chunks.
func TestSendSlowNodeNoChunksThatItWouldDiscard(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T) {
		network, slow := startNetworkWithSlowNode(t)
		network.advanceFastNodes(2)
		encoded, parts, id := newTestBlock(600_000)
		proposer := network.State.Validators.ProposerAt(0)
		network.nodes[proposer].PublishProposal(signProposal(network.Chain, network.State, id), parts)
		network.waitForBlock(id, encoded, slices.Delete(listRange(0, slowNodeIndex), proposer, proposer+1))
		// It is still the root of up to a quarter of the chunks.
		require.Never(t, func() bool {
			return int(slow.host.Counters()[chunkChannel].MessagesReceived) > len(parts.chunks)/4+1
		}, time.Second, 10*time.Millisecond)
	})
}

// Its two upstream relays would not be over a third of a larger network.
func TestSlowNodeAsksAllRelaysForTheirHeights(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T) {
		network, slow := startNetworkWithSlowNode(t)
		network.advanceFastNodes(1)
		network.disableRepair()
		network.freezeSubscriptions()
		slow.Gossip.runLocked(func() {
			for _, peer := range slow.peers {
				peer.height = 1
			}
			slow.observeSender(slow.peers[slow.router.listUpstreamRelays()[0]], &gossippb.Envelope{Height: 2})
			slow.sendHeartbeats()
		})
		require.Eventually(t, func() (hasAllHeights bool) {
			slow.Gossip.runLocked(func() {
				hasAllHeights = true
				for _, peer := range slow.peers {
					hasAllHeights = hasAllHeights && peer.height == 2
				}
			})
			return hasAllHeights
		}, p2ptest.Timeout, time.Millisecond)
	})
}

// receiveBacklog advances the clock by duration, with a chunk every 50 ms.
func (n isolatedNode) receiveBacklog(duration time.Duration) {
	startTime := n.now()
	for offset := time.Duration(0); offset <= duration+time.Minute; offset += 50 * time.Millisecond {
		n.congestion.recordChunk(startTime+offset, 12_000) // The further minute covers pauses of the test.
	}
	n.startedAt = n.startedAt.Add(-duration)
}

func (n isolatedNode) addUpstreamRelay(height int64) *peerState {
	peer := newPeerState(p2p.Peer{ID: p2p.ID{1}, Validator: n.State.Validators.At(0).Address})
	peer.height = height
	n.peers[peer.ID] = peer
	n.router.upstreamRelays = []p2p.ID{peer.ID}
	return peer
}

func TestBacklogPostponesChunkRequestsOnlyUntilDeadline(t *testing.T) {
	node := newIsolatedNode(t, chaintest.NewChain(1))
	node.FetchBlock(1, testBlockID)
	node.receiveBacklog(minBacklogDuration)
	node.requestMissingBlocks()
	require.False(t, node.current.hasRequestedChunks)
	node.receiveBacklog(catchUpFetchDelay)
	node.requestMissingBlocks()
	require.True(t, node.current.hasRequestedChunks)
}

func TestBacklogIsCongestionOnlyBehindPeers(t *testing.T) {
	node := newIsolatedNode(t, chaintest.NewChain(1))
	node.receiveBacklog(minBacklogDuration)
	for height := int64(1); height <= 2; height++ {
		node.addUpstreamRelay(height)
		node.detectBacklog()
		require.Equal(t, height == 2, node.IsCongested())
	}
}

func TestSlowNodeRequestsNoChunksBetweenStepsOfCatchUp(t *testing.T) {
	for peerHeight, expectsRequests := range map[int64]bool{1: true, 2: false} {
		node := newIsolatedNode(t, chaintest.NewChain(1))
		node.congestion.recordBlock(true)
		peer := node.addUpstreamRelay(3)
		node.updateRoutes()
		peer.height = peerHeight
		node.updateRoutes()
		node.FetchBlock(1, testBlockID)
		node.startedAt = node.startedAt.Add(-minFetchDelay)
		node.requestMissingBlocks()
		require.Equal(t, expectsRequests, node.current.hasRequestedChunks)
	}
}
