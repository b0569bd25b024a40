//go:build integration

package app

import (
	"encoding/binary"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	abcitypes "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"
)

func TestSyncStateAbove512MiB(t *testing.T) {
	const accountCount = 15_000_000
	ctx := t.Context()
	openOnDisk := func() *Application {
		application, err := Open(Options{FS: vfs.Default, Directory: t.TempDir(), CheckpointInterval: 1})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, application.Close()) })
		return application
	}
	source, target := openOnDisk(), openOnDisk()
	_, err := source.InitChain(ctx, newInitChainRequest(t, newTestGenesis()))
	require.NoError(t, err)
	var address Address
	for index := range uint64(accountCount) {
		binary.BigEndian.PutUint64(address[:], index)
		source.state.credit(address, 1)
	}
	finalized, err := source.FinalizeBlock(ctx, &abcitypes.RequestFinalizeBlock{Height: 1})
	require.NoError(t, err)
	_, err = source.Commit(ctx, nil)
	require.NoError(t, err)
	require.NoError(t, source.WaitForCheckpoint())

	listed, err := source.ListSnapshots(ctx, nil)
	require.NoError(t, err)
	snapshot := listed.Snapshots[len(listed.Snapshots)-1]
	offer := &abcitypes.RequestOfferSnapshot{Snapshot: snapshot, AppHash: finalized.AppHash}
	offered, err := target.OfferSnapshot(ctx, offer)
	require.NoError(t, err)
	require.Equal(t, "ACCEPT", offered.Result.String())
	for index := range snapshot.Chunks {
		request := &abcitypes.RequestLoadSnapshotChunk{Height: snapshot.Height, Format: snapshot.Format, Chunk: index}
		loaded, err := source.LoadSnapshotChunk(ctx, request)
		require.NoError(t, err)
		_, err = target.ApplySnapshotChunk(ctx, &abcitypes.RequestApplySnapshotChunk{Index: index, Chunk: loaded.Chunk})
		require.NoError(t, err)
	}
	require.Equal(t, finalized.AppHash, target.appHash)
	require.EqualValues(t, 1, target.state.getAccount(address).balance())
}
