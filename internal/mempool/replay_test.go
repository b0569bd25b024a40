package mempool

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/mempool/mempoolpb"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/pool/replay/replaytest"
)

type testBlocks = replaytest.Blocks

func forwardToProposer(t *testing.T, proposer *Mempool, nextHeight int64, texts ...string) {
	require.NoError(t, proposer.handleBatch(p2p.ID{1}, chain.MustMarshal(&mempoolpb.Batch{
		Destinations: encodeDestinations([]chain.Address{proposer.host.GetValidator()}),
		Transactions: toBytes(texts...), NextHeight: nextHeight,
	})))
}

func startPlainMempool(t *testing.T, blocks *testBlocks) *Mempool {
	options := newOptions(&plainApplication{})
	options.Blocks = blocks
	return startMempool(t, options)
}

func TestCommitFromBeforeTheStartIsNotAcceptedAgain(t *testing.T) {
	blocks := &testBlocks{}
	blocks.AddBlock(2, "stored")
	mempool := startPlainMempool(t, blocks)
	results := mempool.SubmitBatch(t.Context(), toBytes("stored", "skipped"))
	require.ErrorIs(t, results[0].Err, ErrCommitted)
	require.ErrorIs(t, results[1].Err, ErrMissingBlocks)
	blocks.AddBlock(1, "skipped")
	require.ErrorIs(t, mempool.SubmitBatch(t.Context(), toBytes("skipped"))[0].Err, ErrCommitted)
	submitAll(t, mempool, "new")
}

func TestLaggingPeerCannotRepeatACommit(t *testing.T) {
	mempool := startPlainMempool(t, &testBlocks{})
	mempool.Update(newState(1), toBytes("committed"))
	require.True(t, mempool.storeBackups(p2p.ID{1}, toBytes("committed"), 1))
	var filler [][]byte
	for index := range maxRememberedCommits {
		filler = append(filler, fmt.Append(nil, index))
	}
	mempool.Update(newState(2), filler)
	require.False(t, mempool.storeBackups(p2p.ID{1}, toBytes("committed"), 1))
	require.Zero(t, mempool.countBackups())
	forwardToProposer(t, mempool, 1, "committed")
	forwardToProposer(t, mempool, 2, "new")
	waitForReap(t, mempool, "new")
}

func TestPendingTransactionsWaitForSkippedBlocks(t *testing.T) {
	blocks := &testBlocks{}
	mempool := startPlainMempool(t, blocks)
	submitAll(t, mempool, "committed", "pending")
	mempool.SkipTo(newState(1))
	waitForDrop(t, mempool, "pending")
	require.Empty(t, mempool.Reap(1000))
	blocks.AddBlock(1, "committed")
	mempool.Update(newState(2), nil)
	waitForReap(t, mempool, "pending")
}

func TestBlockTakesOnlyRecheckedTransactions(t *testing.T) {
	application := &sequenceApplication{}
	proposer := startMempool(t, newOptions(application))
	forwardToProposer(t, proposer, 1, "0")
	waitForReap(t, proposer, "0")
	application.commitBlock(proposer, remoteLifetimeBlocks, 0)
	forwardToProposer(t, proposer, 1, "1")
	waitForReap(t, proposer, "0", "1")

	// The first expires, and the lock delays the recheck of the second.
	defer proposer.LockForCommit()()
	proposer.Update(newState(remoteLifetimeBlocks+1), nil)
	require.Empty(t, proposer.Reap(1000))
}

func TestOrphansGetHashesBelowReplayCheckHeight(t *testing.T) {
	stores := []*testBlocks{{}, {}}
	stores[0].AddBlock(3, "committed")
	stores[0].AddBlock(4)
	stores[1].AddBlock(4)
	mempools, _ := startMempools(t, len(stores), func(index int, options *Options) {
		options.Application, options.Blocks, options.PrunedHashesPath = &plainApplication{}, stores[index], t.TempDir()
		options.ReplayCheckHeight = 1_000_000
	})
	mempool := mempools[1]
	mempools[0].SkipTo(newState(4))
	mempool.SkipTo(newState(4))
	mempool.mutex.Lock()
	for _, transaction := range toBytes("committed", "pending") {
		mempool.backups.insertBackup(orphanOrigin, backup{transaction: transaction, addedHeight: 2, checkedHeight: 2})
	}
	mempool.mutex.Unlock()
	require.Eventually(t, func() bool { return mempool.history.SearchBlocks(chain.Hash{}, 3) == nil },
		30*time.Second, 10*time.Millisecond)
	stores[1].AddBlock(5)
	mempool.Update(newState(5), nil)
	require.Eventually(t, func() bool { return len(mempool.List(2)) > 0 }, 30*time.Second, 10*time.Millisecond)
	require.Equal(t, toBytes("pending"), mempool.List(2))
}
