//go:build known

package known_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/execution"
	"github.com/haltsafe/haltsafe/internal/execution/executiontest"
)

// This is an expected failure. No node has the results of block 2, so its reward is paid twice.
func TestEmptyBlockExecutesTwiceAfterRestartOfProxy(t *testing.T) {
	network, application := executiontest.NewNetwork(t, 0, 10), &executiontest.CounterApplication{BlockReward: 1}
	options := executiontest.Options{FS: vfs.NewMem(), WrapApplication: application.Replace}
	node := network.StartNode(t, options)
	node.CommitBlock(t)
	decision := node.DecideBlock(t, node.ProposeBlock(t))
	application.InterruptBlock(t, node, decision)
	application.RestartProxy()
	node = network.StartNode(t, options)
	require.NoError(t, node.RepeatUnfinishedBlock(t.Context(), execution.KnownOutcome{}))
	require.NoError(t, node.ApplyBlock(t.Context(), decision))
	require.Equal(t, []byte{0, 3}, node.State().AppHash)
}
