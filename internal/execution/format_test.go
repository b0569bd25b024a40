package execution_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/configfile"
	"github.com/haltsafe/haltsafe/internal/execution/executiontest"
	"github.com/haltsafe/haltsafe/internal/store"
)

// Release 229d78f wrote testdata/format1: blocks 3 to 8, a pending block 9, and checkpoints 3 and 6.
func TestOpenAndServeDataOfFormatVersionOne(t *testing.T) {
	const expectedAppHash = "5F3E07A42141403E918065B3DDC9B89A19600C13C321DE4CC682D5D3293A3A86"
	network := executiontest.NewNetwork(t, 0, 40, 30)
	options := executiontest.Options{FS: vfs.Default, Directory: t.TempDir()}
	require.NoError(t, os.CopyFS(options.Directory, os.DirFS("testdata/format1")))
	network.Genesis = &chain.Genesis{}
	require.NoError(t, configfile.ReadJSON("testdata/format1/genesis.json", network.Genesis))
	network.NewValidatorCreation("newcomer", 25) // The network must know this key to sign.

	node := network.StartNode(t, options)
	require.Equal(t, expectedAppHash, fmt.Sprintf("%X", node.State().AppHash))
	pending := node.ProposeBlock(t)
	pending.Header.Version.App = 0
	_, err := node.Store.LoadEncodedBlock(9, node.DecideBlock(t, pending).ID)
	require.NoError(t, err)
	node.CommitTransferBlocks(t, 3, 0)
	require.NoError(t, node.Close())

	node = network.StartNode(t, options)
	require.Equal(t, []int64{3, 11}, []int64{node.Store.Base(), node.Store.Height()})
	for height := int64(3); height <= 8; height++ {
		block, _, err := node.Store.LoadBlock(height)
		require.NoError(t, err)
		locations, err := node.Store.FindTransactionsFrom(chain.HashEachTransaction(block.Transactions)[0], 0)
		require.NoError(t, err)
		require.Equal(t, []store.Location{{Height: height}}, locations)
	}
	for height, expected := range map[int64]bool{8: false, 9: true} {
		isExecutedLater, err := node.Store.IsExecutedAfterFirstRelease(height)
		require.NoError(t, err)
		require.Equal(t, expected, isExecutedLater, "height %d", height)
	}
	follower := network.StartNode(t, executiontest.Options{})
	require.NoError(t, follower.RestoreSnapshot(t.Context(), loadNewestSnapshot(t, node)))
	require.EqualValues(t, 6, follower.State().Height)
}
