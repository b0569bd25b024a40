package catchup

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/catchup/catchuppb"
	"github.com/haltsafe/haltsafe/internal/execution/executiontest"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
)

func TestServerAnswersEarlyRequestAtItsCommit(t *testing.T) {
	network, hosts := executiontest.NewNetwork(t, 0, 10), p2ptest.NewHosts(t, 2)
	source := network.StartNode(t, executiontest.Options{})
	startSyncer(t, newConfig(hosts[1], source))
	syncer := New(newConfig(hosts[0], network.StartNode(t, executiontest.Options{})))
	p2ptest.Start(t, hosts...)
	require.Eventually(t, func() bool { return syncer.peers.countPeers(isAnyPeer) == 1 }, p2ptest.Timeout,
		time.Millisecond)
	requestBlock := func(height int64) *call {
		return syncer.client.startCall(hosts[1].ID(), &catchuppb.Request{Kind: catchuppb.Request_BLOCK, Height: height})
	}
	early := requestBlock(1)
	// The server takes requests in order, so it has seen the first one after this refusal.
	_, err := syncer.client.waitForReply(t.Context(), requestBlock(maxRequestLead+1))
	require.ErrorContains(t, err, "no such data")
	decision := source.CommitBlock(t)
	answer, err := syncer.client.waitForReply(t.Context(), early)
	require.NoError(t, err)
	require.Equal(t, decision.Encoded, answer.Block)
}

func TestDistantNodeRequestsUnannouncedBlocksAndEndsItsCatchUp(t *testing.T) {
	network, hosts := executiontest.NewNetwork(t, 0, 10), p2ptest.NewHosts(t, 2)
	source := network.StartNode(t, executiontest.Options{})
	source.CommitTransferBlocks(t, 3, 0)
	var hasEarlyRequest atomic.Bool
	startEditingServer(t, hosts[1], source, func(request *catchuppb.Request, _ *catchuppb.Response) bool {
		if request.Kind == catchuppb.Request_BLOCK && request.Height > source.State().Height {
			hasEarlyRequest.Store(true)
			return false
		}
		time.Sleep(source.State().Params.BlockInterval() / 2)
		return true
	})
	syncer := startSyncer(t, newConfig(hosts[0], network.StartNode(t, executiontest.Options{})))
	p2ptest.Start(t, hosts...)
	waitForState(t, syncer, source, hosts[1])
	require.Eventually(t, hasEarlyRequest.Load, p2ptest.Timeout, time.Millisecond)
}

func TestOnlyDistantNodeInCatchUpRequestsEarly(t *testing.T) {
	node, host := executiontest.NewNetwork(t, 0, 10).StartNode(t, executiontest.Options{}), p2ptest.NewHosts(t, 1)[0]
	syncer, interval := New(newConfig(host, node)), node.State().Params.BlockInterval()
	syncer.SetPeerHeight(host.ID(), 5)
	for _, test := range []struct {
		latency      time.Duration
		isCatchingUp bool
		expectedLead int64
	}{{100 * interval, false, 0}, {100 * interval, true, maxRequestLead}, {interval, true, 2}, {interval / 3, true, 0}} {
		syncer.peers.updatePeer(host.ID(), func(status *peerStatus) {
			status.recordResponse(&catchuppb.Response{}, test.latency)
		})
		syncer.isCatchingUp.Store(test.isCatchingUp)
		require.Equal(t, test.expectedLead, syncer.computeRequestLead(node.State()), "%+v", test)
	}
}
