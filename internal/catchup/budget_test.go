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

// offeredRate is what measureServedRate requests, in bytes per second.
const offeredRate = 10e6

// measureServedRate requests a block every 10 ms for duration from start.
func measureServedRate(limit *budget, load float64, start, duration time.Duration) float64 {
	const blockBytes = offeredRate / 100
	var sentBytes float64
	for now := start; now < start+duration; now += 10 * time.Millisecond {
		if limit.hasRoom(time.Unix(0, 0).Add(now), load) {
			limit.owedBytes += blockBytes
			sentBytes += blockBytes
		}
	}
	return sentBytes / duration.Seconds()
}

func TestBudgetFollowsSpareLoad(t *testing.T) {
	for load, expectedRate := range map[float64]float64{0.5: offeredRate, 0.75: 1.6e6, 1: minServedRate} {
		var limit budget
		measureServedRate(&limit, load, 0, time.Minute)
		require.InEpsilon(t, expectedRate, measureServedRate(&limit, load, time.Minute, 100*time.Second), 0.02,
			"load %v", load)
	}
}

func TestBudgetStartsLowAfterEachIdlePeriod(t *testing.T) {
	var limit budget
	for _, start := range []time.Duration{0, time.Minute + idlePeriod} {
		require.InEpsilon(t, 1.3*initialServedRate, measureServedRate(&limit, 0, start, 2*time.Second), 0.1)
		require.Greater(t, measureServedRate(&limit, 0, start+2*time.Second, 58*time.Second), 0.9*offeredRate)
	}
}

func TestBudgetAppliesOnlyOnLiveChain(t *testing.T) {
	_, source := newSource(t, executiontest.Options{})
	for blockAge, expectedRefusal := range map[time.Duration]string{0: overBudgetRefusal, time.Hour: ""} {
		config := newConfig(nil, source)
		config.GetLoad = func() float64 { return 1 }
		config.Now = func() time.Time { return source.State().LastBlockID.Timestamp().Add(blockAge) }
		busy := newServer(config)
		busy.budget = budget{owedBytes: 1e9, updatedAt: time.Now()}
		request := &catchuppb.Request{Kind: catchuppb.Request_BLOCK, Height: 1}
		require.Equal(t, expectedRefusal, busy.answerWithinBudget(t.Context(), request).Refusal)
		require.Empty(t, busy.answerWithinBudget(t.Context(), &catchuppb.Request{Kind: catchuppb.Request_STATUS}).Refusal)
	}
}

func TestRequestWaitsForPeerThatIsOverBudget(t *testing.T) {
	network, source := newSource(t, executiontest.Options{})
	hosts := p2ptest.NewHosts(t, 2)
	var requestCount atomic.Int64
	startEditingServer(t, hosts[1], source, func(_ *catchuppb.Request, response *catchuppb.Response) bool {
		if requestCount.Add(1) == 1 {
			response.Refusal = overBudgetRefusal
		}
		return true
	})
	syncer := New(newConfig(hosts[0], network.StartNode(t, executiontest.Options{})))
	p2ptest.Start(t, hosts...)
	require.Eventually(t, func() bool { return syncer.peers.hasPeer(isAnyPeer) }, p2ptest.Timeout, time.Millisecond)
	_, err := syncer.fetchBlock(t.Context(), isAnyPeer, 1)
	require.NoError(t, err)
	require.EqualValues(t, 2, requestCount.Load())
}
