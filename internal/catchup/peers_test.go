package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/catchup/catchuppb"
	"github.com/haltsafe/haltsafe/internal/p2p"
)

func TestOnlyPromptDeliveryClearsTimeouts(t *testing.T) {
	table, recovered, busy := newPeerTable(), p2p.ID{1}, p2p.ID{2}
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
