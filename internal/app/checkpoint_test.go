package app

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	abcitypes "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/platform/durable"
)

// commitBlocks returns the application hash of each height, and the last retain height.
func commitBlocks(t *testing.T, chain *testChain, count int) (hashes map[int64][]byte, retainHeight int64) {
	hashes = map[int64][]byte{}
	for range count {
		require.Zero(t, chain.execute(3, transaction.KindDelegate, 0, 10))
		hashes[chain.height] = chain.appHash
		response, err := chain.Commit(t.Context(), nil)
		require.NoError(t, err)
		require.NoError(t, chain.checkpoints.waitForWrite())
		retainHeight = response.RetainHeight
	}
	return hashes, retainHeight
}

func TestRestartAfterPowerLossAtEveryOperation(t *testing.T) {
	memory := vfs.NewCrashableMem()
	require.NoError(t, memory.MkdirAll("/data", 0o700))
	require.NoError(t, durable.SyncDirectory(memory, "/"))
	type crash struct {
		fs vfs.FS
		// minHeight is the newest checkpoint that was reported as durable.
		minHeight int64
	}
	var crashes []crash
	var durableHeight atomic.Int64
	fs := errorfs.Wrap(memory, errorfs.InjectorFunc(func(errorfs.Op) error {
		for _, percent := range []int{0, 50} {
			crashes = append(crashes, crash{memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent,
				RNG: rand.New(rand.NewPCG(uint64(len(crashes)), 0))}), durableHeight.Load()})
		}
		return nil
	}))
	chain, hashes := startChain(t, fs, newTestGenesis()), map[int64][]byte{}
	hashes[0] = chain.appHash
	for range 19 {
		added, _ := commitBlocks(t, chain, 1)
		hashes[chain.height] = added[chain.height]
		for _, entry := range chain.checkpoints.listCheckpoints() {
			durableHeight.Store(entry.header.Height)
		}
	}
	require.EqualValues(t, 16, durableHeight.Load())
	for _, crash := range crashes {
		info, err := openApplication(t, crash.fs).Info(t.Context(), nil)
		require.NoError(t, err)
		require.GreaterOrEqual(t, info.LastBlockHeight, crash.minHeight)
		if isInitialized := info.LastBlockHeight > 0 || info.LastBlockAppHash != nil; isInitialized {
			require.Equal(t, hashes[info.LastBlockHeight], info.LastBlockAppHash)
		}
	}
}

func TestFailedBarrierWritesNoCheckpoint(t *testing.T) {
	fs := vfs.NewMem()
	chain := startChain(t, fs, newTestGenesis())
	chain.SetCheckpointBarrier(func() error { return errorfs.ErrInjected })
	for range 6 {
		chain.finalizeBlock()
		_, _ = chain.Commit(t.Context(), nil)
	}
	require.ErrorIs(t, chain.Close(), errorfs.ErrInjected)
	_, err := chain.Commit(t.Context(), nil)
	require.ErrorIs(t, err, errorfs.ErrInjected)
	require.Zero(t, openApplication(t, fs).state.Height)
}

func TestRestoreOnlyAnAuthenticSnapshot(t *testing.T) {
	genesis := newTestGenesis()
	addresses := make([]byte, 40_000*transaction.AddressSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(addresses)
	genesis.AccountGroups = []AccountGroup{{1, addresses}}
	source, targetFS := startChain(t, vfs.NewMem(), genesis), vfs.NewMem()
	hashes, _ := commitBlocks(t, source, 11)
	target := startChain(t, targetFS, genesis)
	commitBlocks(t, target, 7)
	snapshot := listSnapshots(t, source.Application)[1]
	require.EqualValues(t, 7, snapshot.Chunks)
	require.Equal(t, abcitypes.ResponseOfferSnapshot_REJECT, offerSnapshot(t, target.Application, snapshot, hashes[9]))
	require.Equal(t, abcitypes.ResponseOfferSnapshot_ACCEPT, offerSnapshot(t, target.Application, snapshot, hashes[8]))

	for index := range snapshot.Chunks {
		loaded, err := source.LoadSnapshotChunk(t.Context(),
			&abcitypes.RequestLoadSnapshotChunk{Height: snapshot.Height, Format: snapshot.Format, Chunk: index})
		require.NoError(t, err)
		for _, expected := range []abcitypes.ResponseApplySnapshotChunk{
			{Result: abcitypes.ResponseApplySnapshotChunk_RETRY, RefetchChunks: []uint32{index},
				RejectSenders: []string{"a"}},
			{Result: abcitypes.ResponseApplySnapshotChunk_ACCEPT},
		} {
			require.Equal(t, hashes[7], target.appHash)
			loaded.Chunk[len(loaded.Chunk)-1] ^= 1
			applied, err := target.ApplySnapshotChunk(t.Context(),
				&abcitypes.RequestApplySnapshotChunk{Index: index, Chunk: loaded.Chunk, Sender: "a"})
			require.NoError(t, err)
			require.Equal(t, expected, *applied)
		}
	}
	require.Equal(t, hashes[8], target.appHash)
	restarted := openApplication(t, targetFS)
	require.Equal(t, hashes[8], restarted.appHash)
	require.Len(t, restarted.checkpoints.files, 1)
}

func offerSnapshot(
	t testing.TB, target *Application, snapshot *abcitypes.Snapshot, appHash []byte,
) abcitypes.ResponseOfferSnapshot_Result {
	offered, err := target.OfferSnapshot(t.Context(),
		&abcitypes.RequestOfferSnapshot{Snapshot: snapshot, AppHash: appHash})
	require.NoError(t, err)
	return offered.Result
}

func TestAcceptSnapshotOfThirtyMillionAccounts(t *testing.T) {
	chain := startChain(t, vfs.NewMem(), newTestGenesis())
	large := chain.state.freeze().manifest
	encodedSize := binary.BigEndian.AppendUint64(nil, 30_000_000*(transaction.AddressSize+accountValueSize))
	accounts, err := chain.state.accounts.ReadSummary(bytes.NewBuffer(append(encodedSize, make([]byte, 1<<20)...)))
	require.NoError(t, err)
	large.tables[len(large.tables)-1] = accounts
	snapshot := &abcitypes.Snapshot{Format: snapshotFormat, Chunks: uint32(large.countChunks()),
		Metadata: large.encode()}
	result := offerSnapshot(t, chain.Application, snapshot, large.computeHash())
	require.Equal(t, abcitypes.ResponseOfferSnapshot_ACCEPT, result)
}

func TestKeepPinnedSnapshotUntilItIsReleased(t *testing.T) {
	chain := startChain(t, vfs.NewMem(), newTestGenesis())
	chain.PinSnapshots([]int64{4})
	_, retainHeight := commitBlocks(t, chain, 23)
	require.EqualValues(t, 16, retainHeight)
	require.Equal(t, []uint64{4, 16, 20}, listSnapshotHeights(t, chain.Application))
	chain.PinSnapshots(nil)
	commitBlocks(t, chain, 4)
	require.Equal(t, []uint64{20, 24}, listSnapshotHeights(t, chain.Application))
}

func FuzzDecodeManifest(f *testing.F) {
	chain := startChain(f, vfs.NewMem(), newTestGenesis())
	authentic := chain.state.freeze().encode()
	f.Add(authentic)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if _, err := decodeManifest(encoded, chain.appHash); err == nil {
			require.Equal(t, authentic, encoded)
		}
	})
}

func FuzzDecodeState(f *testing.F) {
	chain := startChain(f, vfs.NewMem(), newTestGenesis())
	chain.absent[getAddress(0)] = true
	chain.execute(0, transaction.KindUndelegate, 0, 10)
	chain.finalizeBlock()
	authentic := chain.state.encode()
	f.Add(authentic)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if decoded, err := decodeState(encoded, chain.appHash); err == nil {
			require.Equal(t, authentic, decoded.encode())
		}
	})
}
