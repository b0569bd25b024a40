package gossip

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/gossip/gossippb"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
)

// On a slow chain the demand for statements never ends. Polls that a quorum answers must not count as failed, or they
// would become full ones, and be flooded.
func TestAnsweredPollsOfSlowChainStayPartial(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T) {
		const nodeCount, asker = 20, 0
		network := startNetwork(t, nodeCount)
		polls := network.nodes[asker].statements
		polls.startHeight(time.Hour)
		polls.setDemand(true)
		partialPolls := map[*request]bool{}
		network.waitUntil([]int{asker}, "partial polls", func(int, testNode) bool {
			polls.mutex.Lock()
			defer polls.mutex.Unlock()
			if own := polls.lastRequest; own != nil && own.isPartial {
				partialPolls[own] = true
			}
			return len(partialPolls) >= 4
		})
	})
}

func TestFewFloodsOfFullMeshAreRedundant(t *testing.T) {
	countRedundant := func(peerCount int, isFromValidator bool) (count int) {
		for first := range 256 {
			if isRedundantFlood(chain.Hash{byte(first)}, peerCount, isFromValidator) {
				count++
			}
		}
		return count
	}
	require.Equal(t, 256, countRedundant(4, true))
	require.Equal(t, 16, countRedundant(16, true))
	require.Equal(t, 64, countRedundant(1000, false))
}

func TestLateCopyDoesNotRestartExpiredFlood(t *testing.T) {
	node, nonce := newIsolatedNode(t, chaintest.NewChain(1)), drawNonce()
	node.injectChallenge(t, nonce, gossippb.Scope_SCOPE_FLOOD)
	node.statements.polls[nonce].startedAt -= 2 * pollLifetime
	node.statements.startDuePolls()
	node.injectChallenge(t, nonce, gossippb.Scope_SCOPE_FLOOD)
	require.Empty(t, node.statements.polls)
}

// A refused flood must still start when an honest peer passes it on.
func TestChosenNoncesGainNoRedundantFloods(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T) {
		const nodeCount = 9
		network := startNetwork(t, nodeCount)
		network.waitUntil([]int{0}, "peers", func(_ int, node testNode) bool { return len(node.host.Peers()) == nodeCount-1 })
		node, startTime, floodCount := network.nodes[0], time.Now(), 0
		isFlooded := func(nonce chain.Hash) bool {
			node.statements.mutex.Lock()
			defer node.statements.mutex.Unlock()
			return node.statements.polls[nonce].isRedundant
		}
		var nonce chain.Hash
		for index := range 2 * floodsPerSecond {
			nonce[1] = byte(index)
			if node.injectChallenge(t, nonce, gossippb.Scope_SCOPE_FLOOD); isFlooded(nonce) {
				floodCount++
			}
		}
		require.LessOrEqual(t, float64(floodCount),
			(2+time.Since(startTime).Seconds())*floodsPerSecond/strangerRedundancyDivisor)
		honest := network.nodes[1]
		honest.challengePeer(honest.addOwnPoll(nonce), gossippb.Scope_SCOPE_FLOOD, node.host.ID())
		require.Eventually(t, func() bool { return isFlooded(nonce) }, p2ptest.Timeout, time.Millisecond)
	})
}

// After a power loss, connections stay open for seconds. A decided block waits until a poll reaches a quorum.
func TestPartialPollReplacesValidatorsThatDoNotAnswer(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T) {
		const nodeCount, collector = 20, 0
		network := startNetwork(t, nodeCount)
		network.waitUntil([]int{collector}, "all peers", func(_ int, node testNode) bool {
			return len(node.host.Peers()) == nodeCount-1
		})
		polls := network.nodes[collector].statements
		countPolledPeers := func() int {
			polls.mutex.Lock()
			defer polls.mutex.Unlock()
			started := polls.startPoll(polls.readBootClock(), []*request{{nonce: drawNonce(), isPartial: true}})
			polls.sendChallenges(started, gossippb.Scope_SCOPE_COLLECT)
			return len(started.allowances)
		}
		initialCount := countPolledPeers()
		for _, unableCount := range []int{0, 3, 0} {
			for index := 1; index <= 3; index++ {
				network.nodes[index].SetOwnStatement(Statement{CanVote: index > unableCount})
			}
			for range 2 {
				time.Sleep(challengeInterval)
				countPolledPeers()
			}
			require.Equal(t, initialCount+unableCount, countPolledPeers())
		}
	})
}
