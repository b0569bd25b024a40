package execution_test

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/execution/executiontest"
)

// BenchmarkProcessBlock times what every node does for a full block, apart from transaction signatures.
func BenchmarkProcessBlock(b *testing.B) {
	network := executiontest.NewNetwork(b, 100_000, slices.Repeat([]int64{10}, 200)...)
	node := network.StartNode(b, executiontest.Options{FS: vfs.Default, Directory: b.TempDir(), RetainBlocks: 150})
	b.ReportAllocs()
	for b.Loop() {
		b.StopTimer()
		decision := node.DecideBlock(b, node.ProposeBlock(b, network.NewTransfers(3000)...))
		decision.CertifiedCodes = make([]uint32, 3000)
		b.StartTimer()
		require.NoError(b, node.Store.SaveBlock(decision.Commit.Height, decision.ID, decision.Encoded))
		require.NoError(b, node.ValidateBlock(b.Context(), decision.Block, decision.ID, len(decision.Encoded),
			node.LastCommit()))
		require.NoError(b, node.ApplyBlock(b.Context(), decision))
	}
}
