//go:build integration

package promises_test

import (
	"testing"

	"github.com/stretchr/testify/require"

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
