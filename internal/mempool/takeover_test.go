package mempool

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/mempool/mempoolpb"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
)

func sendBackup(t *testing.T, holder *Mempool, origin byte, texts ...string) {
	batch := &mempoolpb.Batch{BackupId: 1, Transactions: toBytes(texts...)}
	require.NoError(t, holder.handleBatch(p2p.ID{origin}, chain.MustMarshal(batch)))
}

func disconnectOrigin(holder *Mempool, origin byte) {
	holder.handlePeerChange(p2p.Peer{ID: p2p.ID{origin}}, false)
}

func waitForLocalCount(t *testing.T, mempool *Mempool, count int) {
	t.Helper()
	require.Eventually(t, func() bool { return len(mempool.listLocal()) == count }, p2ptest.Timeout, time.Millisecond)
}

func waitForDrop(t *testing.T, mempool *Mempool, text string) {
	t.Helper()
	require.Eventually(t, func() bool { return mempool.GetStatus(hashTransaction([]byte(text))).Drop != nil },
		p2ptest.Timeout, time.Millisecond)
}

func TestHolderKeepsEveryBackupThatItConfirms(t *testing.T) {
	const size = 200 << 10
	holder, confirmedCount := startMempool(t, newOptions(&nonceApplication{})), 0
	for nonce := range 2 * maxBackupBytes / size {
		if holder.storeBackups(p2p.ID{1}, toBytes(newTransaction(1, nonce, 0, size)), 0) {
			confirmedCount++
		}
	}
	require.Equal(t, maxBackupBytes/(size+backupOverheadBytes), confirmedCount)
	disconnectOrigin(holder, 1)
	waitForLocalCount(t, holder, confirmedCount)

	// The flood stays charged, and leaves other peers and clients their share.
	require.True(t, holder.storeBackups(p2p.ID{2}, toBytes(newTransaction(2, 0, 0, size)), 0))
	require.False(t, holder.storeBackups(p2p.ID{2}, toBytes(newTransaction(2, 1, 0, size)), 0))
	submitAll(t, holder, "3 0 9")
	require.Empty(t, holder.CountDrops())
}

func TestFullPoolTakesOverEveryBackup(t *testing.T) {
	options := newOptions(&nonceApplication{})
	options.MaxTransactions = 2
	holder := startMempool(t, options)
	submitAll(t, holder, "1 0 1", "2 0 1")
	sendBackup(t, holder, 1, "3 0 1", "4 0 2")
	disconnectOrigin(holder, 1)
	waitForReap(t, holder, "4 0 2", "1 0 1", "2 0 1", "3 0 1")
}

func TestBackupIsTakenOverFromItsSecondOrigin(t *testing.T) {
	holder := startMempool(t, newOptions(&nonceApplication{}))
	sendBackup(t, holder, 1, "1 0 0")
	sendBackup(t, holder, 2, "1 0 0")
	disconnectOrigin(holder, 2)
	waitForReap(t, holder, "1 0 0")
}

func TestRepeatedBackupGetsANewLifetime(t *testing.T) {
	holder := startMempool(t, newOptions(&nonceApplication{}))
	for _, height := range []int64{500, 1000} {
		sendBackup(t, holder, 1, "1 0 0")
		holder.Update(newState(height), nil)
	}
	disconnectOrigin(holder, 1)
	waitForReap(t, holder, "1 0 0")
}

func TestMissedBlocksAgeNoTransaction(t *testing.T) {
	var isBehind atomic.Bool
	options := newOptions(&nonceApplication{})
	options.IsCurrent = func() bool { return !isBehind.Load() }
	mempool := startMempool(t, options)
	submitAll(t, mempool, "1 0 0", "2 1 0")
	sendBackup(t, mempool, 1, "2 0 0")
	mempool.SkipTo(newState(1000))
	isBehind.Store(true)
	mempool.Update(newState(2000), nil)
	isBehind.Store(false)
	mempool.Update(newState(2001), nil)
	disconnectOrigin(mempool, 1)
	waitForReap(t, mempool, "1 0 0", "2 0 0", "2 1 0")
}

func TestAdoptedTransactionWaitsForPredecessorAtAnotherHolder(t *testing.T) {
	application := &nonceApplication{}
	holder := startMempool(t, newOptions(application))
	sendBackup(t, holder, 1, "1 1 0")
	disconnectOrigin(holder, 1)
	waitForLocalCount(t, holder, 1)
	holder.Update(newState(2*gapLifetimeBlocks), nil)
	application.commitBlock(holder, 2*gapLifetimeBlocks+1, toBytes("1 0 0"))
	waitForReap(t, holder, "1 1 0")
}

// commitBlock executes the sequence numbers below count.
func (a *sequenceApplication) commitBlock(mempool *Mempool, height, count int64) {
	defer mempool.LockForCommit()()
	a.checkedSequence.Store(count)
	mempool.Update(newState(height), nil)
}

func TestRefusedBackupIsRecordedAndCheckedAgain(t *testing.T) {
	application := &sequenceApplication{}
	holder := startMempool(t, newOptions(application))
	sendBackup(t, holder, 1, "2", "3")
	disconnectOrigin(holder, 1)
	waitForDrop(t, holder, "3")

	// Their predecessors pass through this proposer, and expire here before they commit.
	forwardToProposer(t, holder, 1, "0", "1")
	waitForReap(t, holder, "0", "1")
	application.commitBlock(holder, 1, 0)
	waitForReap(t, holder, "0", "1", "2", "3")
	application.commitBlock(holder, 10, 0)
	waitForDrop(t, holder, "3")
	application.commitBlock(holder, 20, 2)
	waitForReap(t, holder, "2", "3")
}

func TestBackupOfDroppedTransactionDisplacesNoLaterOne(t *testing.T) {
	holder := startMempool(t, newOptions(&nonceApplication{}))
	sendBackup(t, holder, 1, "1 5 90 dropped", "2 0 1 dropped", "3 0 1 again..", "3 0 1 dropped")
	sendBackup(t, holder, 1, "1 0 90", "2 0 1 pending", "3 0 1 again..")
	disconnectOrigin(holder, 1)
	waitForReap(t, holder, "1 0 90", "2 0 1 pending", "3 0 1 again..")
}

func TestTransactionBehindGapYieldsItsBalanceAtATakeover(t *testing.T) {
	holder := startMempool(t, newOptions(&nonceApplication{}))
	forwardToProposer(t, holder, 0, "1 5 90")
	require.Eventually(t, func() bool { return len(holder.List(1)) == 1 }, p2ptest.Timeout, time.Millisecond)
	sendBackup(t, holder, 1, "2 5 90")
	disconnectOrigin(holder, 1)
	waitForLocalCount(t, holder, 1)
	sendBackup(t, holder, 1, "1 5 90", "1 0 90", "2 0 80")
	disconnectOrigin(holder, 1)
	waitForReap(t, holder, "1 0 90", "2 0 80")
	waitForDrop(t, holder, "2 5 90")
}

func TestEvictionReleasesTheBackup(t *testing.T) {
	mempools, _ := startMempools(t, 2, func(_ int, options *Options) { options.MaxTransactions = 1 })
	for fee := range 50 {
		submitAll(t, mempools[0], newTransaction(fee, 0, fee, 20))
		waitForBackup(t, mempools[0], newTransaction(fee, 0, fee, 20))
	}
	// A repair that overlaps an eviction may leave a backup to expire.
	require.Less(t, mempools[1].countBackups(), 25)
}
