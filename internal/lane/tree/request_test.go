package tree

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/mesh/meshtest"
)

// newDistantCluster returns a node whose 15 peers are 240 ms away, and near each other.
func newDistantCluster(t *testing.T, seed uint64) (c *cluster, distant *member) {
	t.Helper()
	c = newCluster(t, seed)
	for range 16 {
		distant = c.addMember(meshtest.NodeOptions{Power: 1})
	}
	c.ConnectRandomly(15, func(a, b *meshtest.Node) time.Duration {
		if a == distant.Node || b == distant.Node {
			return 240 * time.Millisecond
		}
		return nearRoundTrip
	})
	c.Run(time.Second)
	return c, distant
}

func TestFollowLaneThatExceedsEveryConnection(t *testing.T) {
	for seed := range uint64(4) {
		c, distant := newDistantCluster(t, seed)
		c.startLanes(1, 8000)
		c.Run(2 * time.Second)
		distant.ReceiveWindowBytes = 6 << 10 // Each connection carries 40% of the lane.
		require.Less(t, c.measureRun(15*time.Second).maxLatency, 2*time.Second)
		c.requireDelivery(2 * time.Second)
	}
}

func TestRequestsLeaveUplinkToChildren(t *testing.T) {
	c := newGraphCluster(t, 3, [2]int{0, 1}, [2]int{0, 2})
	owner, requester := c.members[0], c.members[1]
	owner.UplinkRate, owner.Mesh.Self.UplinkRate = 500e3, 500e3
	id := owner.startLane(8000)
	c.Run(time.Second)
	requester.interceptMessage = func(*mesh.Peer, []byte) bool { return true }
	var sendRequest func()
	sendRequest = func() {
		requester.Call(func() {
			request := binary.BigEndian.AppendUint64([]byte{kindRequest, 0}, c.tips[id].Sequence)
			requester.sendMessage(requester.Mesh.FindPeer(owner.ID), 0, request)
		})
		c.Schedule(2*time.Millisecond, sendRequest)
	}
	sendRequest()
	sentBytes := owner.SentBytes
	require.Less(t, c.measureRun(4*time.Second).maxLatency, maxBurstDuration)
	require.Greater(t, owner.SentBytes-sentBytes, 1_000_000, "the owner has not answered the requests")
}

func TestLateAnswerRefundsPenalty(t *testing.T) {
	c, distant := newDistantCluster(t, 0)
	id := c.members[0].startLane(1000)
	c.Run(2 * time.Second)
	var loser *edge
	distant.Call(func() {
		followed := distant.lanesByID[id]
		for _, other := range followed.edges {
			if !other.isSource() {
				loser = other
			}
		}
		require.Nil(t, followed.candidate)
		loser.peer.reputation = reputation{}
		distant.subscribeAt(loser, true)
		distant.cancelSubscription(loser, 0)
		loser.peer.addPenalty(timeoutPenalty, distant.Mesh.Now())
	})
	c.Run(500 * time.Millisecond)
	require.False(t, loser.peer.isSuspect(distant.Mesh.Now()))
}
