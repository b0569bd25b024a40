package rpc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/predecessor"
)

func TestEarlierHeadersAreServedAsByTheFormerChain(t *testing.T) {
	former, directory := startTestNode(t, 4), t.TempDir()
	former.commitEmptyBlocks(4)
	genesis, err := predecessor.FetchGenesis(t.Context(), former.comet, 4)
	require.NoError(t, err)
	_, err = predecessor.SaveHeaders(t.Context(), former.comet, genesis, directory, 3)
	require.NoError(t, err)

	node := startTestNode(t, 1)
	node.commitEmptyBlocks(4)
	node.stopServer()
	node.server.backend.Genesis, node.server.backend.EarlierHeadersDirectory = genesis, directory
	node.startServer()
	for _, path := range []string{
		"/header?height=2", "/commit?height=3", "/validators?height=4&per_page=3", "/blockchain?minHeight=2&maxHeight=4",
	} {
		_, expected := former.sendRequest(path, "")
		_, actual := node.sendRequest(path, "")
		require.Equal(t, expected, actual)
	}

	node.commitEmptyBlocks(2)
	require.NoError(t, node.store.Prune(genesis.InitialHeight))
	listed, err := node.comet.BlockchainInfo(t.Context(), 1, 6)
	require.NoError(t, err)
	require.Len(t, listed.BlockMetas, 5, "heights 2 to 4 are the former chain's")
}
