package rpc

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCatchUpEndsOnlyOnceItsBlocksAreShown(t *testing.T) {
	node := startTestNode(t, 1)
	node.commitEmptyBlocks(1)
	shown := node.server.getLatestState()
	node.commitEmptyBlocks(2)
	// The node has applied its last block, and the next sync is not due yet.
	node.server.latestState.Store(shown)
	node.server.volatileState.Store(node.executor.State())
	for _, expected := range []int{http.StatusServiceUnavailable, http.StatusOK} {
		for _, path := range []string{
			"/readyz", "/block", "/header", "/commit", "/block_results", "/compact_block", "/blockchain", "/validators",
			"/consensus_params",
		} {
			actual, _ := node.sendRequest(path, "")
			require.Equal(t, expected, actual, path)
		}
		status, err := node.client.GetStatus(t.Context())
		require.NoError(t, err)
		require.Equal(t, expected != http.StatusOK, status.SyncInfo.CatchingUp)
		node.server.publishState(node.executor.State())
	}
}
