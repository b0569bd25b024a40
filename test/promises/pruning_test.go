//go:build integration

package promises_test

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/node"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
	"github.com/haltsafe/haltsafe/test/shell"
)

func (run *run) waitUntilPruned(observer endpoint, height int64) {
	shell.WaitUntil(run.t, observer.name+" prunes blocks", func() bool {
		status, err := observer.status.GetStatus(run.t.Context())
		return err == nil && status.SyncInfo.EarliestBlockHeight > height
	})
}

func TestExternalApplicationExecutesPrunedBytesOnce(t *testing.T) {
	t.Parallel()
	run, application := startPruningExternalRun(t, [4]int64{20, 20, 20, 20})
	payment := []byte("payment")
	run.submitUntilAccepted(run.nodes[0], payment)
	height := run.requireCommitted(run.nodes[0], payment)
	for range 2 {
		run.waitUntilPruned(run.nodes[0], height)
		run.applyFault(scenario.Kill, "node")()
	}
	run.waitUntilPruned(run.nodes[0], height)
	run.submitUntilAccepted(run.nodes[0], payment, []byte("0"))
	run.requireCommitted(run.nodes[1], []byte("0"))
	require.EqualValues(t, 1, application.otherCount.Load())
}

func TestNewNodeAcceptsTransactionsIfPeersHavePrunedItsGap(t *testing.T) {
	t.Parallel()
	run, _ := startPruningExternalRun(t, [4]int64{3600, 20, 20, 20})
	restart := run.applyFault(scenario.Kill, "node:1")
	run.wipeData("node:1")
	run.waitForBlocks(run.nodes[1], 30)
	restart()
	run.submitUntilAccepted(run.nodes[0], []byte("0"))
	run.requireCommitted(run.nodes[0], []byte("0"))
}

// restartWithoutHashes leaves the nodes of selector as an upgrade from a release without the database of hashes does.
func (run *run) restartWithoutHashes(selector string, replayCheckHeight int64) {
	restart := run.applyFault(scenario.Kill, selector)
	members, err := run.network.SelectMembers([]string{selector})
	require.NoError(run.t, err)
	for _, member := range members {
		require.NoError(run.t, os.RemoveAll(filepath.Join(member.Home, "data", "blocks", "hashes")))
		config, err := node.LoadConfig(member.Home)
		require.NoError(run.t, err)
		config.Mempool.ReplayCheckHeight = replayCheckHeight
		require.NoError(run.t, node.SaveConfig(member.Home, config))
	}
	restart()
}

func TestNamedReplayCheckHeightExposesNoRecordedTransaction(t *testing.T) {
	t.Parallel()
	run, application := startPruningExternalRun(t, [4]int64{20, 20, 20, 20})
	restart := run.applyFault(scenario.Kill, "node:1")
	run.wipeData("node:1")
	// A start begins a new segment, so that the pruning deletes block 1.
	run.applyFault(scenario.Kill, "node:2-4")()
	run.pruneAndRestartPeers()
	run.restartWithoutHashes("node:2-4", math.MaxInt32)
	payment := []byte("payment")
	run.submitUntilAccepted(run.nodes[1], payment)
	paymentHeight := run.requireCommitted(run.nodes[1], payment)
	for _, peer := range run.nodes[1:] {
		run.waitUntilPruned(peer, paymentHeight)
	}
	executedCount := application.otherCount.Load()
	restart()
	var namedHeight int64
	shell.WaitUntil(t, "the refusal names a height", func() bool {
		_, err := run.nodes[0].comet.BroadcastTxSync(t.Context(), []byte("0"))
		_, setting, _ := strings.Cut(fmt.Sprint(err), "mempool.replay_check_height = ")
		_, err = fmt.Sscan(setting, &namedHeight)
		return err == nil
	})
	run.restartWithoutHashes("node:1", namedHeight)
	run.submitUntilAccepted(run.nodes[0], payment, []byte("0"))
	run.requireCommitted(run.nodes[1], []byte("0"))
	run.waitForBlocks(run.nodes[1], 4)
	require.Equal(t, executedCount, application.otherCount.Load(), "replay_check_height is %d", namedHeight)
}
