package gossip

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/p2p"
)

func TestRequestNoChunksOfBlockThatCatchUpFetches(t *testing.T) {
	for _, test := range []struct {
		aheadCount      int
		appliedHeight   int64
		expectsRequests bool
	}{{1, 0, true}, {2, 0, false}, {0, 1, false}} {
		node := newIsolatedNode(t, chaintest.NewChain(1, 1, 1, 1))
		for index := range test.aheadCount {
			peer := newPeerState(p2p.Peer{ID: p2p.ID{byte(index)}, Validator: node.State.Validators.At(index).Address})
			peer.height = 3
			node.peers[peer.ID] = peer
		}
		node.updateRoutes()
		node.SetAppliedHeight(test.appliedHeight)
		node.FetchBlock(1, testBlockID)
		node.startedAt = node.startedAt.Add(-time.Minute)
		node.requestMissingBlocks()
		require.Equal(t, test.expectsRequests, node.current.hasRequestedChunks, "%+v", test)
	}
}
