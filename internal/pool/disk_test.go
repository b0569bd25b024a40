package pool

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/lane"
	"github.com/haltsafe/haltsafe/internal/pool/replay/replaytest"
)

func forEachApplication(t *testing.T, run func(t *testing.T, newApplication func() Application)) {
	t.Run("nonces", func(t *testing.T) { run(t, func() Application { return &nonceApplication{} }) })
	t.Run("streams", func(t *testing.T) { run(t, func() Application { return &plainApplication{} }) })
}

func TestAcceptanceWaitsForAnotherSite(t *testing.T) {
	node, _ := openPlainNode(t)
	node.submitAll("a", "b")
	node.ledger.link.AcceptTransactions(1)
	require.ErrorIs(t, node.Replicate(newCanceledContext(), nil), ErrNoBackup)
	node.useLanes(func(lanes *testLanes) { lanes.err = lane.ErrCutOff })
	require.ErrorIs(t, node.Replicate(t.Context(), nil), ErrNoPeers)
	require.ErrorIs(t, node.submitText("c").Err, ErrNoPeers)
	node.ledger.link.AcceptTransactions(2)
	node.ledger.link.ConfirmBackups(1)
	require.ErrorIs(t, node.Replicate(newCanceledContext(), nil), ErrNoBackup)
	node.ledger.link.ConfirmBackups(2)
	require.NoError(t, node.Replicate(t.Context(), nil))
}

func TestBackupSufficesOnceTheLanesAreLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link, startTime := newLaneLink(Network{Post: func(event func()) { event() }}), time.Now()
		link.service = &testLanes{}
		link.ConfirmBackups(1)
		require.NoError(t, link.waitForAcceptance(t.Context(), streamPosition{1, 1}))
		require.InDelta(t, maxLaneDelay, time.Since(startTime), float64(cutOffCheckInterval))

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		link.service = &testLanes{err: lane.ErrLanePending}
		require.ErrorIs(t, link.waitForAcceptance(ctx, streamPosition{1, 2}), context.DeadlineExceeded)
		require.NoError(t, link.waitForAcceptance(ctx, streamPosition{1, 1}))
	})
}

func TestAcceptanceWaitsForTheOriginsDisk(t *testing.T) {
	options := newOptions(&nonceApplication{})
	options.FS, options.DataDirectory = vfs.Default, t.TempDir()
	node, path := openNode(t, options), filepath.Join(options.DataDirectory, LogDirectoryName)
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	node.submitAll("1 0 0")
	node.echoEntries()
	require.ErrorIs(t, node.Replicate(t.Context(), nil), ErrNotSaved)
	require.ErrorIs(t, node.submitText("1 1 0").Err, ErrNotSaved)
	require.ErrorIs(t, node.Replicate(t.Context(), nil), ErrNotSaved)
	require.NoError(t, os.Remove(path))
	require.NoError(t, node.Replicate(t.Context(), nil))
	node.submitAll("1 1 0")
	require.NoError(t, node.Close())
}

func TestRestartResendsTheDiskFirstInANewStream(t *testing.T) {
	forEachApplication(t, func(t *testing.T, newApplication func() Application) {
		crashed := openNode(t, newOptions(newApplication()))
		crashed.acceptAll("1 0 0", "1 1 0", "2 0 0")
		crashed.commitBlock("1 0 0")
		restarted := crashed.restartAfterPowerLoss().restartAfterPowerLoss()
		restarted.isBehind.Store(true)
		require.ErrorIs(t, restarted.submitText("3 0 0").Err, ErrBusy)
		require.NotNil(t, restarted.GetStatus(hashText("1 1 0")).Transaction)
		restarted.isBehind.Store(false)
		entries := restarted.acceptAll("3 0 0")
		require.Equal(t, []string{"1 1 0", "2 0 0", "3 0 0"}, listEntryTexts(entries))
		require.Zero(t, entries[0].Previous)
		require.Empty(t, restarted.CountDrops())
		restarted.requireReap("1 1 0", "2 0 0", "3 0 0")
	})
}

func TestRestoredDiskRepeatsNoCommit(t *testing.T) {
	forEachApplication(t, func(t *testing.T, newApplication func() Application) {
		node := openNode(t, newOptions(newApplication()))
		node.acceptAll("1 0 0", "1 1 0")
		options := node.restartAfterPowerLoss().options
		options.Application, options.Blocks = newApplication(), &replaytest.Blocks{}
		restored := openNode(t, options)
		restored.isBehind.Store(true)
		restored.runWork()
		restored.commitBlock("1 0 0")
		restored.isBehind.Store(false)
		restored.runWork()
		require.Equal(t, []string{"1 1 0"}, listEntryTexts(restored.takeEntries()))
	})
}

func TestSavedTransactionsWaitForSkippedBlocks(t *testing.T) {
	node, _ := openPlainNode(t)
	node.acceptAll("committed", "pending")
	node.getBlocks().AddBlock(2)
	node.SkipTo(newState(2))
	for range 2 {
		node.commitEmptyBlocks(progressIntervalBlocks)
		require.ErrorIs(t, node.submitText("new").Err, ErrMissingBlocks)
		node.requireReap()
		node.HandOver(t.Context())
		node = node.restartAfterPowerLoss()
	}
	node.getBlocks().AddBlock(1, "committed")
	require.Equal(t, []string{"pending", "new"}, listEntryTexts(node.acceptAll("new")))
	require.Empty(t, node.CountDrops())
}

func TestUnobtainableBlocksPostponeOnlyTheSavedTransactions(t *testing.T) {
	options := newOptions(&plainApplication{})
	options.ReplayCheckHeight = 2
	node := openNode(t, options)
	node.acceptAll("saved")
	node.getBlocks().AddBlock(2)
	node.SkipTo(newState(2))
	require.EqualValues(t, 1, node.ledger.getFirstRequiredHeight())
	node.acceptAll("new")
	node.requireDropped("saved", DropInvalid)
	node.requireReap("new")
	node.getBlocks().AddBlock(1)
	node.commitBlock("new")
	node.runWork()
	node.echoEntries()
	node.requireReap("saved")
	require.Nil(t, node.GetStatus(hashText("saved")).Drop)
}

func TestSavedTransactionOutlastsARefusal(t *testing.T) {
	forEachApplication(t, func(t *testing.T, newApplication func() Application) {
		node := openNode(t, newOptions(newApplication()))
		node.acceptAll("1 0 0")
		node = node.restartAfterPowerLoss()
		application, isPlain := node.options.Application.(*plainApplication)
		if !isPlain {
			application = &node.options.Application.(*nonceApplication).plainApplication
		}
		application.refusedPrefix.Store("1")
		for range 5 {
			node.runWork()
			node.commitBlock()
		}
		application.refusedPrefix.Store("none")
		node.commitEmptyBlocks(2)
		node.runWork()
		node.echoEntries()
		node.requireReap("1 0 0")
	})
}

func TestOrderlyStopKeepsTheTransactionsOfOtherOrigins(t *testing.T) {
	forEachApplication(t, func(t *testing.T, newApplication func() Application) {
		node := openNode(t, newOptions(newApplication()))
		node.commitBlock()
		node.deliverTexts(1, "1 0 0", "1 1 0")
		for range 2 {
			node.HandOver(t.Context())
			node = node.restartAfterPowerLoss().restartAfterPowerLoss()
		}
		node.commitEmptyBlocks(savedDelayBlocks)
		node.requireReap("1 0 0", "1 1 0")
		require.Empty(t, node.takeEntries(), "every node would send them")
		node.HandOver(t.Context())
		node.commitBlock("1 0 0") // It was being executed at the stop.
		require.Equal(t, []string{"1 1 0"}, toTexts(node.restartAfterPowerLoss().List(10)))
		node.commitEmptyBlocks(maxSavedAgeBlocks)
		require.Empty(t, node.restartAfterPowerLoss().List(10))
	})
}

// Release 0.3.0 wrote the file at height 1. It has a record for each of a peer's "d", "b", "c" and "a", and one for the
// node's own "x", "committed" and "y".
func TestReleasedFileOpensWholeAndInOrder(t *testing.T) {
	for flippedBits, expected := range [][]string{{"a", "b", "c", "d", "x", "y"}, {"a", "b", "c", "x", "y"}} {
		content, err := os.ReadFile("testdata/mempool-0.3.0")
		require.NoError(t, err)
		content[10] ^= byte(flippedBits)
		options := newOptions(&plainApplication{})
		options.FS, options.DataDirectory = vfs.Default, t.TempDir()
		options.Blocks.(*replaytest.Blocks).AddBlock(2, "committed")
		path := filepath.Join(options.DataDirectory, releasedFileName)
		for range 2 { // The first start crashes before its replacement of the file is durable.
			require.NoError(t, os.WriteFile(path, content, 0o600))
			require.NoError(t, openNode(t, options).Close())
			records, version, err := readReleasedFile(vfs.Default, path, options.Logger)
			require.NoError(t, err)
			require.Empty(t, records)
			require.EqualValues(t, currentFileVersion, version, "earlier releases must refuse the home")
		}
		restarted := openNode(t, options)
		restarted.runWork()
		require.Equal(t, expected, listEntryTexts(restarted.takeEntries()))
		require.NoError(t, restarted.Close())
	}
}

func TestPendingLaneAdmitsNothing(t *testing.T) {
	node, _ := openPlainNode(t)
	node.useLanes(func(lanes *testLanes) { lanes.err = lane.ErrLanePending })
	require.ErrorIs(t, node.submitText("early").Err, ErrLanePending)
	node.useLanes(func(lanes *testLanes) { lanes.err = nil })
	node.submitAll("early")
}
