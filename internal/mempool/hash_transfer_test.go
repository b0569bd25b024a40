package mempool

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/mempool/mempoolpb"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
)

func startRecordingMempools(t *testing.T, stores ...*testBlocks) []*Mempool {
	mempools, _ := startMempools(t, len(stores), func(index int, options *Options) {
		options.Application, options.Blocks, options.PrunedHashesPath = &plainApplication{}, stores[index], t.TempDir()
	})
	for index, mempool := range mempools {
		mempool.SkipTo(newState(stores[index].getHeight()))
	}
	return mempools
}

func TestNodesCopyTheHashesOfMissingBlocks(t *testing.T) {
	// The record of this block needs two messages.
	texts := make([]string, maxBatchBytes/prunedHashSize+1)
	for index := range texts {
		texts[index] = fmt.Sprint(index)
	}
	stores := []*testBlocks{{}, {}, {}}
	stores[0].addBlock(1, "first")
	stores[0].addBlock(2, texts...)
	stores[1].addBlock(3)
	stores[1].addBlock(4, "last")
	for _, blocks := range stores {
		blocks.addBlock(5)
	}
	for _, mempool := range startRecordingMempools(t, stores...) {
		require.Zero(t, countKnownCommits(t, mempool, "new"))
		require.Equal(t, 4, countKnownCommits(t, mempool, "first", texts[0], texts[len(texts)-1], "last"))
	}
}

func TestUnobtainableBlocksRefuseSubmissionsUntilExcluded(t *testing.T) {
	blocks := &testBlocks{}
	blocks.addBlock(2, "retained")
	options := newOptions(&plainApplication{})
	options.Blocks, options.PrunedHashesPath = blocks, t.TempDir()
	mempool := startMempool(t, options)
	mempool.Update(newState(10_000), nil)
	require.Eventually(t, func() bool { return mempool.pruned.database.Load() != nil }, time.Minute, time.Millisecond)
	err := mempool.SubmitBatch(t.Context(), toBytes("new"))[0].Err
	require.ErrorIs(t, err, ErrMissingBlocks)
	require.ErrorContains(t, err, "No peer is connected")
	require.NotContains(t, err.Error(), "replay_check_height =")
	require.Eventually(t, func() bool { return mempool.ReleaseBlocks(3) == 3 }, time.Minute, time.Millisecond)

	options.ReplayCheckHeight, options.PrunedHashesPath = 2, t.TempDir()
	require.Equal(t, 1, countKnownCommits(t, startMempool(t, options), "new", "retained"))
}

func TestDatabaseClaimsNoLostRecords(t *testing.T) {
	path, backupPath := t.TempDir(), t.TempDir()
	// recordBlock returns the gaps below height.
	recordBlock := func(height int64) []heightRange {
		database, err := openHashDatabase(path, false, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		require.NoError(t, database.writeRecords(height, [][]byte{make([]byte, prunedHashSize)}))
		require.NoError(t, database.Close())
		return database.listGaps(heightRange{1, height})
	}
	removeFile := func(pattern string) {
		paths, err := filepath.Glob(filepath.Join(path, pattern))
		require.NoError(t, err)
		require.NoError(t, os.Remove(paths[0]))
	}
	recordBlock(1)
	require.NoError(t, os.CopyFS(backupPath, os.DirFS(path)))
	require.Empty(t, recordBlock(2))
	removeFile("*.log")
	require.Equal(t, []heightRange{{2, 3}}, recordBlock(3))
	removeFile("*.ldb")
	require.Equal(t, []heightRange{{1, 4}}, recordBlock(4))
	require.Equal(t, []heightRange{{1, 4}}, recordBlock(5))
	path = backupPath
	require.Equal(t, []heightRange{{2, 6}}, recordBlock(6))
}

func TestMalformedHashRepliesAreIgnored(t *testing.T) {
	hosts := p2ptest.NewHosts(t, 2)
	mempool, replies := New(hosts[0], newOptions(&plainApplication{})), make(chan *mempoolpb.HashReply, 1)
	hosts[1].Register(transactionChannel, transactionLimits, func(from p2p.ID, payload []byte) error {
		var request mempoolpb.Batch
		err, reply := request.UnmarshalVT(payload), <-replies
		reply.Id = request.GetHashRequest().GetId()
		hosts[1].Send(from, transactionChannel, chain.MustMarshal(&mempoolpb.Batch{HashReply: reply}))
		return err
	})
	p2ptest.Start(t, hosts...)
	fetchRecords := func(isPartial bool, records ...[]byte) [][]byte {
		replies <- &mempoolpb.HashReply{Records: records, IsPartial: isPartial}
		fetched, isLacking := mempool.fetchRecords(t.Context(), hosts[1].ID(), heightRange{1, 3})
		require.Equal(t, len(records) == 0 && !isPartial, isLacking)
		return fetched
	}
	record := make([]byte, prunedHashSize)
	require.Len(t, fetchRecords(false, nil, record), 2)
	require.Empty(t, fetchRecords(false, record, record, record))
	require.Empty(t, fetchRecords(false, record, record[1:]))
	require.Empty(t, fetchRecords(true, nil))
	require.Empty(t, fetchRecords(true))
	require.Empty(t, fetchRecords(false))
}

func TestRecordBelowFirstHeightIsRefusedWithoutDatabase(t *testing.T) {
	mempool := startRecordingMempools(t, &testBlocks{})[0]
	for _, height := range []int64{0, -1} {
		records, err := mempool.readRecords(nil, heightRange{height, 1})
		require.ErrorContains(t, err, "expected at least 1")
		require.Empty(t, records)
	}
}
