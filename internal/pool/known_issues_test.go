package pool

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// This is an expected failure. The status should give the reason of the drop, as the origin's would.
func TestDroppedTransactionOfOtherOriginHasNoStatus(t *testing.T) {
	node, application := openPlainNode(t)
	node.deliverTexts(1, "a", "b", "c")
	node.requireReap("a", "b", "c")
	application.refusedPrefix.Store("b")
	node.commitBlock("a")
	node.runWork()
	node.requireReap("c")
	require.Zero(t, node.GetStatus(hashText("b")))
}
