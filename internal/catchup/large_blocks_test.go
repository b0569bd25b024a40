package catchup

import (
	"context"
	"strings"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/internal/catchup/catchuppb"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/execution/executiontest"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
	"github.com/haltsafe/haltsafe/internal/store"
)

// paddingApplication adds an event of paddingBytes to each block.
type paddingApplication struct{ abci.Application }

const paddingBytes = maxRepairBytes / 8

func (a paddingApplication) FinalizeBlock(
	ctx context.Context, request *abci.RequestFinalizeBlock,
) (*abci.ResponseFinalizeBlock, error) {
	response, err := a.Application.FinalizeBlock(ctx, request)
	if err == nil {
		response.Events = []abci.Event{{Type: strings.Repeat("x", paddingBytes)}}
	}
	return response, err
}

func TestEndRepairBatchByFetchedBytes(t *testing.T) {
	const blockCount = 13
	network := executiontest.NewNetwork(t, 0, 10)
	source := network.StartNode(t, executiontest.Options{
		WrapApplication: func(builtIn *app.Application) abci.Application { return paddingApplication{builtIn} },
	})
	source.CommitTransferBlocks(t, blockCount, 0)
	node := network.StartNode(t, executiontest.Options{WrapApplication: hideFastPaths})
	require.NoError(t, node.Store.SkipTo(store.Checkpoint{State: source.State(), Commit: source.LastCommit()}))
	syncer, _ := connectEditingPeers(t, node, source, keepEvents)
	require.NoError(t, syncer.repairRange(t.Context(), node.Store.ListDamage()[0]))
	require.Len(t, node.Store.ListDamage(), 1)
	require.Less(t, blockCount-node.Store.ListDamage()[0].LastHeight, int64(maxRepairBytes/paddingBytes+requestsPerPeer))
	repairAllDamage(t, syncer)
}

func TestQueueResponsesOfLargestBlocks(t *testing.T) {
	const requestCount = 2 * requestsPerPeer
	hosts := p2ptest.NewHosts(t, 2)
	syncer := New(newConfig(hosts[0], executiontest.NewNetwork(t, 0, 10).StartNode(t, executiontest.Options{})))
	// The unbuffered channel stalls the link until all responses are queued.
	responses := make(chan *catchuppb.Response)
	hosts[1].Register(responseChannel, p2p.Limits{MaxMessageBytes: maxResponseBytes, MaxQueueBytes: 1},
		func(_ p2p.ID, payload []byte) error {
			response := &catchuppb.Response{}
			err := response.UnmarshalVT(payload)
			responses <- response
			return err
		})
	p2ptest.Start(t, hosts...)
	block := make([]byte, chain.MaxBlockBytesLimit-1<<20)
	syncer.server.sendResponse(hosts[1].ID(), &catchuppb.Request{}, &catchuppb.Response{})
	for range requestCount {
		syncer.server.sendResponse(hosts[1].ID(), &catchuppb.Request{}, &catchuppb.Response{Block: block})
	}
	<-responses
	for index := range requestCount {
		if response := <-responses; index < requestsPerPeer || response.Refusal != overBudgetRefusal {
			require.Len(t, response.Block, len(block), "response %d", index)
		}
	}
}
