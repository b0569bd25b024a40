package chainwatch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/chainwatch"
	"github.com/haltsafe/haltsafe/internal/signer/chainwatch/rpctest"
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
