package execution_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/execution"
	"github.com/haltsafe/haltsafe/internal/execution/executiontest"
)

func TestRefuseAnotherBlockAtTrustedHeight(t *testing.T) {
	network, options := executiontest.NewNetwork(t, 0, 10), executiontest.Options{FS: vfs.NewMem()}
	source := network.StartNode(t, options)
	decisions := source.CommitTransferBlocks(t, 3, 1)
	require.NoError(t, source.Close())

	options.Trusted = execution.TrustedBlock{Height: 2, Hash: chain.Hash{1}}
	node := network.StartNode(t, executiontest.Options{Trusted: options.Trusted})
	require.NoError(t, node.ApplyBlock(t.Context(), decisions[0]))
	require.ErrorIs(t, node.ApplyBlock(t.Context(), decisions[1]), execution.ErrFalseChain)
	require.EqualValues(t, 1, node.Store.Height())

	_, err := network.OpenNode(t, options)
	require.ErrorIs(t, err, execution.ErrFalseChain)
	options.Trusted.Hash = decisions[1].ID.Hash
	network.StartNode(t, options)

	node = network.StartNode(t, executiontest.Options{Trusted: options.Trusted})
	for _, decision := range decisions {
		require.NoError(t, node.ApplyBlock(t.Context(), decision))
		_, err := node.Store.LoadConfirmedHead()
		require.Equal(t, node.Store.Height() < 2, err == nil, "a later skip discards only unconfirmed blocks")
	}
}
