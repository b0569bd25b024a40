package lane

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Each block takes the node as long to fetch as the chain needs for six.
func TestNodeThatStaysBehindFollowsLanesAgainUnlessItIsBusy(t *testing.T) {
	const lag = 2 * maxJoinLag
	for load, isPaused := range map[float64]bool{0.2: false, maxIdleLoad: true} {
		c := startChain(t, chainOptions{seed: 1, powers: listEqualPowers(5)})
		distant := c.nodes[4]
		distant.isBehind, distant.Mesh.Self.Load = true, load
		c.waitUntil(2*maxCatchUpLag*time.Second, "a pause", distant.IsPaused)
		for range 5 {
			commit := c.commit
			commit.Height -= lag
			distant.Call(func() { distant.HandleCommit(commit) })
			c.Run(time.Second)
		}
		require.Equal(t, isPaused, distant.IsPaused(), "load %v", load)
		require.Equal(t, isPaused, len(distant.table.views) == 0, "load %v", load)
	}
}

func TestClientWaitsForALaneAfterASnapshot(t *testing.T) {
	c := startChain(t, chainOptions{powers: followerPowers})
	follower := c.nodes[4]
	follower.isBehind = true
	c.waitUntil(2*maxCatchUpLag*time.Second, "a pause", follower.IsPaused)
	c.Run(2 * maxLaneWait)
	follower.isBehind = false
	follower.Call(func() { follower.HandleCommit(c.commit) })
	require.ErrorIs(t, follower.submitNew(testTransactionBytes, 1).refusal, ErrLanePending)
	c.waitUntil(2*time.Second, "a lane", func() bool { return !follower.GetStatus().IsCutOff })
}
