package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/catchup/catchuppb"
	"github.com/haltsafe/haltsafe/internal/p2p"
)

func TestOnlyPromptDeliveryClearsTimeouts(t *testing.T) {
	table, recovered, busy := newPeerTable(func(p2p.ID) time.Duration { return 0 }), p2p.ID{1}, p2p.ID{2}
	table.setHeight(recovered, 5)
	table.setHeight(busy, 5)
	table.updatePeer(recovered, func(status *peerStatus) { status.timeoutCount = 1 })
	table.updatePeer(busy, func(status *peerStatus) { status.load = requestsPerPeer })
	selectAfter := func(response *catchuppb.Response, latency time.Duration) p2p.ID {
		table.updatePeer(recovered, func(status *peerStatus) { status.recordResponse(response, latency) })
		return table.listPeers(hasBlock(5))[0]
	}
	delivery := &catchuppb.Response{Block: []byte{1}}
	require.Equal(t, busy, selectAfter(&catchuppb.Response{Refusal: "busy"}, time.Millisecond))
	require.Equal(t, busy, selectAfter(delivery, initialRequestTimeout))
	require.Equal(t, recovered, selectAfter(delivery, time.Millisecond))
}

// newTableByDistance returns peers at height whose round trip, in milliseconds, is the first byte of their ID.
func newTableByDistance(height int64, roundTrips ...byte) *peerTable {
	table := newPeerTable(func(peer p2p.ID) time.Duration { return time.Duration(peer[0]) * time.Millisecond })
	for index, roundTrip := range roundTrips {
		table.setHeight(p2p.ID{roundTrip, byte(index)}, height)
	}
	return table
}

func TestPreferNearPeerUntilItIsSlowerThanDistantOne(t *testing.T) {
	table, near, distant := newTableByDistance(5, 10, 200), p2p.ID{10, 0}, p2p.ID{200, 1}
	table.updatePeer(near, func(status *peerStatus) { status.load = requestsPerPeer })
	require.Equal(t, near, table.listPeers(hasBlock(5))[0])
	table.updatePeer(near, func(status *peerStatus) {
		status.recordResponse(&catchuppb.Response{Block: []byte{1}}, time.Second)
	})
	require.Equal(t, distant, table.listPeers(hasBlock(5))[0])
}

func TestProbeBeyondNearPeersThatAreSilent(t *testing.T) {
	table := newTableByDistance(0, append(make([]byte, probedPeerCount), 100)...)
	table.setHeight(p2p.ID{200}, 9)
	require.Len(t, table.takeProbeTargets(5), probedPeerCount)
	require.Equal(t, []p2p.ID{{100, probedPeerCount}}, table.takeProbeTargets(5))
	require.Empty(t, table.takeProbeTargets(5))
}
