package gossip

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/gossip/blockfetch"
	"github.com/haltsafe/haltsafe/internal/p2p"
)

func TestInventedChunksDoNotCountAgainstOtherRelays(t *testing.T) {
	testChain := chaintest.NewChain(3, 2, 1, 1)
	node := newIsolatedNode(t, testChain)
	_, parts, id := newTestBlock(100)
	messages := newChunkMessages(t, testChain, testChain.State, id, parts)
	sender := newPeerState(p2p.Peer{ID: p2p.ID{1}})
	for _, message := range messages {
		require.NoError(t, node.handleChunk(sender, chain.MustMarshal(message)))
	}

	// The block is complete, so no further chunk is verified.
	invented := messages[0]
	for index := len(messages); index < blockfetch.MaxChunkCount; index++ {
		invented.Index = uint32(index)
		err := node.handleChunk(sender, chain.MustMarshal(invented))
		require.EqualValues(t, len(messages), node.grid.rootChunkCount)
		require.ErrorContains(t, err, "out of range")
	}
}
