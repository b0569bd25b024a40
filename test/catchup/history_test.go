package catchup_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/internal/node"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/store"
	"github.com/haltsafe/haltsafe/internal/testnet/localnet"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

// requireBlocks waits until the node serves every block up to lastHeight, and fails at once if it has pruned any.
func requireBlocks(t *testing.T, network *localnet.Network, who string, lastHeight int64) {
	_, client := selectNode(t, network, who)
	for height := lastHeight; height > 0; height-- {
		var err error
		require.Eventually(t, func() bool {
			_, err = client.BlockResults(t.Context(), &height)
			return err == nil || strings.Contains(err.Error(), "lowest height")
		}, waitTimeout, 10*time.Millisecond, "height %d", height)
		require.NoError(t, err)
	}
}

func TestArchiveFetchesItsHistoryAfterLosingItsBlockStore(t *testing.T) {
	network := startWithStorage(t, node.StorageConfig{CheckpointInterval: 2})
	archive, _ := selectNode(t, network, "node:4")
	requireBlocks(t, network, "node:4", 10)
	restart := applyEvent(t, network, scenario.Kill, "node:4")
	require.NoError(t, os.RemoveAll(filepath.Join(archive.Home, "data", "blocks")))
	require.NoError(t, restart())
	requireBlocks(t, network, "node:4", network.GetHeight()+3)
}

// The node starts from what a kill at the end of a restore leaves: its old blocks, the restore target, and the
// application's checkpoint of that height.
func TestNodeKeepsItsBlocksAfterAnInterruptedRestore(t *testing.T) {
	const interval = 30
	network := startWithStorage(t, node.StorageConfig{RetainBlocks: 3600, CheckpointInterval: interval})
	member, _ := selectNode(t, network, "node:4")
	blocksPath, backupPath := filepath.Join(member.Home, "data", "blocks"), t.TempDir()
	requireBlocks(t, network, "node:4", 3)
	restart := applyEvent(t, network, scenario.Kill, "node:4")
	require.NoError(t, os.CopyFS(backupPath, os.DirFS(blocksPath)))
	require.NoError(t, restart())
	requireBlocks(t, network, "node:4", network.GetHeight()+interval+15)
	restart = applyEvent(t, network, scenario.Kill, "node:4")

	fs := platform.NewProduction().FS
	application, err := app.Open(app.Options{FS: fs, Directory: filepath.Join(member.Home, "data", "app")})
	require.NoError(t, err)
	info, err := application.Info(t.Context(), nil)
	require.NoError(t, errors.Join(err, application.Close()))
	blockStore, err := store.Open(fs, blocksPath)
	require.NoError(t, err)
	state, stateErr := blockStore.LoadState(info.LastBlockHeight)
	commit, commitErr := blockStore.LoadCommit(info.LastBlockHeight)
	require.NoError(t, errors.Join(stateErr, commitErr, blockStore.Close()))
	require.NoError(t, errors.Join(os.RemoveAll(blocksPath), os.CopyFS(blocksPath, os.DirFS(backupPath))))
	blockStore, err = store.Open(fs, blocksPath)
	require.NoError(t, err)
	require.Less(t, blockStore.Height(), state.Height)
	require.NoError(t, blockStore.SaveRestoreTarget(store.Checkpoint{State: state, Commit: commit}))
	require.NoError(t, blockStore.Close())

	require.NoError(t, restart())
	requireBlocks(t, network, "node:4", network.GetHeight()+3)
}
