package chainwatch_test

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/cometbft/chainwatch"
	"github.com/haltsafe/haltsafe/internal/signer/cometbft/chainwatch/rpctest"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
)

func TestFollowNodeThatHasPrunedTheVerifiedBlock(t *testing.T) {
	stock := rpctest.NewChain(t, chainID, 1, rpctest.NewSigner(10), ownValidator)
	stock.AddBlocks(20)
	watcher := startWatcher(t, stock.StartServer(nil), chainwatch.TrustRoot{})
	watcher.requireHeight(t, 20)

	stock.PruneBelow(21)
	stock.AddBlocks(3)
	commits := watcher.requireHeight(t, 23).Commits
	require.Len(t, commits, 2, "the commits must be consecutive, and that of block 20 is unknown")
	require.EqualValues(t, 21, commits[0].Height)
}

func TestPollRequestsNewCommitsConcurrently(t *testing.T) {
	const blockCount = 8
	stock := rpctest.NewChain(t, chainID, 1, rpctest.NewSigner(10), ownValidator)
	stock.AddBlocks(blockCount)
	var requestCount atomic.Int32
	allRequested := make(chan struct{})
	// The server answers no commit request before it has all of them.
	address := stock.StartServer(func(result string) string {
		if strings.Contains(result, "signed_header") {
			if requestCount.Add(1) == blockCount {
				close(allRequested)
			}
			select {
			case <-allRequested:
			case <-t.Context().Done():
			}
		}
		return result
	})
	startWatcher(t, address, chainwatch.TrustRoot{}).requireHeight(t, blockCount)
	require.EqualValues(t, blockCount, requestCount.Load(), "each commit is requested once")
}

func TestPollSkipsCommitsOnlyAfterLongBacklog(t *testing.T) {
	stock := rpctest.NewChain(t, chainID, 1, rpctest.NewSigner(10), ownValidator)
	stock.AddBlocks(20)
	watcher := startWatcher(t, stock.StartServer(nil), chainwatch.TrustRoot{})
	height := watcher.requireHeight(t, 20).Height
	for blockCount, expectedBacklogLength := range map[int]int{128: 128 - lease.WindowSize, 300: 0} {
		stock.AddBlocks(blockCount)
		height += int64(blockCount)
		observation := watcher.requireHeight(t, height)
		require.Len(t, observation.Commits, lease.WindowSize)
		require.Len(t, observation.Backlog, expectedBacklogLength)
	}
}
