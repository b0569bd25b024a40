//go:build !race

package catchup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/catchup/catchuppb"
	"github.com/haltsafe/haltsafe/internal/execution/executiontest"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
)

// This is an expected failure. A repair should fetch results of any size that an application can return.
func TestResultsOverTheLimitCannotBeFetched(t *testing.T) {
	if testing.Short() {
		t.Skip("the test transfers 256 MiB")
	}
	network := executiontest.NewNetwork(t, 0, 10)
	source, hosts := network.StartNode(t, executiontest.Options{}), p2ptest.NewHosts(t, 2, p2ptest.ConnectAll)
	block, part := source.CommitBlock(t).Block, make([]byte, resultsPartBytes)
	syncer := New(newConfig(hosts[1], network.StartNode(t, executiontest.Options{})))
	startEditingServer(t, hosts[0], source, func(request *catchuppb.Request, response *catchuppb.Response) bool {
		response.Results, response.HasMoreResults = part, request.ChunkIndex*resultsPartBytes <= 256<<20
		return true
	})
	p2ptest.Start(t, hosts...)
	syncer.SetPeerHeight(hosts[0].ID(), block.Header.Height)
	_, err := syncer.fetchResults(t.Context(), isAnyPeer, block)
	require.ErrorContains(t, err, "results of block 1 exceed")
}
