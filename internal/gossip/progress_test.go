package gossip

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/p2p"
)

func TestOnlyNewVerifiedChunksAreProgress(t *testing.T) {
	testChain := chaintest.NewChain(3, 2, 1, 1)
	node := newIsolatedNode(t, testChain)
	var reportedHeights []int64
	node.OnBlockProgress = func(height int64, _ int32) { reportedHeights = append(reportedHeights, height) }
	_, parts, id := newTestBlock(200_000)
	messages := newChunkMessages(t, testChain, testChain.State, id, parts)
	receiveChunk := func(index int) error {
		defer node.dispatchEvents()
		node.startedAt = node.startedAt.Add(-minProgressInterval)
		return node.handleChunk(newPeerState(p2p.Peer{ID: p2p.ID{1}}), chain.MustMarshal(messages[index]))
	}
	for _, index := range []int{0, 0, 1} {
		require.NoError(t, receiveChunk(index))
	}
	messages[2].Data[0]++
	require.Error(t, receiveChunk(2))
	require.Equal(t, []int64{1, 1}, reportedHeights)
}
