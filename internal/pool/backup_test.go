package pool

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/lane"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/stream/streamlog"
)

// storeRequest returns the holder's answer.
func (n *testNode) storeRequest(request lane.BackupRequest) (lastKey streamlog.Key, isRefused bool) {
	n.ledger.link.StoreBackup(request, func(key streamlog.Key, refused bool) { lastKey, isRefused = key, refused })
	n.backups.storeRequests(n.t.Context(), n.ledger.link.takeBackupRequests(), func(event func()) { event() })
	return lastKey, isRefused
}

// storeBackup sends the holder n all that origin has pending, under the given node ID.
func (n *testNode) storeBackup(origin *testNode, id byte) {
	request := lane.BackupRequest{Sender: mesh.NodeID{id}, FirstKey: origin.ledger.link.getLastPosition().key + 1}
	origin.useLanes(func(lanes *testLanes) {
		request.Incarnation, request.Records = lanes.incarnation, slices.Clone(lanes.records)
	})
	if len(request.Records) > 0 {
		request.FirstKey = request.Records[0].Key
	}
	_, isRefused := n.storeRequest(request)
	require.False(n.t, isRefused)
}

func newRequest(id byte, previousKey streamlog.Key, texts ...string) lane.BackupRequest {
	request := lane.BackupRequest{Sender: mesh.NodeID{id}, Incarnation: 1, PreviousKey: previousKey}
	for index, transaction := range toBytes(texts...) {
		request.Records = append(request.Records,
			streamlog.Record{Key: previousKey + streamlog.Key(index) + 1, Transaction: transaction})
	}
	return request
}

func TestHolderResendsAfterAPowerLossEverywhereAndTheLossOfTheOrigin(t *testing.T) {
	forEachApplication(t, func(t *testing.T, newApplication func() Application) {
		origin, holder := openNode(t, newOptions(newApplication())), openNode(t, newOptions(newApplication()))
		origin.submitAll("1 0 0", "1 1 0", "1 2 0")
		holder.storeBackup(origin, 1)
		holder.commitBlock("1 0 0")
		holder = holder.restartAfterPowerLoss()
		entries := holder.waitForResend(restoreBlocks + omittedPassCount)
		require.Equal(t, []string{"1 1 0", "1 2 0"}, listEntryTexts(entries))
		holder.requireReap("1 1 0", "1 2 0")
		holder.commitBlock("1 1 0", "1 2 0")
		for range 2 * restoreBlocks {
			require.Empty(t, holder.commitAndResend())
		}
		require.Zero(t, holder.backups.usedBytes)
	})
}

func TestHolderResendsATransferAsSoonAsItRestoresIt(t *testing.T) {
	holder, _ := openNonceNode(t)
	holder.storeRequest(newRequest(1, 0, "1 0 0"))
	require.Equal(t, []string{"1 0 0"}, listEntryTexts(holder.waitForResend(restoreBlocks+1)))
}

// The holder's pool has the first transaction, and lacks the link that would release the second.
func TestHolderRestoresWhatItsPoolHasNotReleased(t *testing.T) {
	origin, _ := openPlainNode(t)
	holder, _ := openPlainNode(t)
	holder.deliverTexts(1, "first")
	holder.deliverEntries(origin.acceptAll("first", "second")[1])
	holder.storeBackup(origin, 1)
	require.Equal(t, []string{"first", "second"}, listEntryTexts(holder.waitForResend(maxHolderTimeout)))
}

func TestHolderRestoresAfterASnapshotOnlyWhatNoSkippedBlockHolds(t *testing.T) {
	holder, _ := openPlainNode(t)
	holder.storeRequest(newRequest(1, 0, "committed", "pending"))
	holder.getBlocks().AddBlock(2)
	holder.SkipTo(newState(2))
	for range 2 * restoreBlocks {
		holder.commitAndResend()
		holder.requireReap()
	}
	holder.getBlocks().AddBlock(1, "committed")
	holder.commitAndResend()
	holder.requireReap("pending")
}

func TestHolderKeepsTheOrderAcrossALossOfTheOriginsDisk(t *testing.T) {
	holder, _ := openPlainNode(t)
	for _, texts := range [][]string{{"a", "b"}, {"c"}} {
		origin, _ := openPlainNode(t)
		origin.submitAll(texts...)
		holder.storeBackup(origin, 1)
	}
	require.Equal(t, []string{"a", "b", "c"}, listEntryTexts(holder.waitForResend(maxHolderTimeout)))
}

func TestOnlyItsSenderReleasesABackup(t *testing.T) {
	holder, _ := openPlainNode(t)
	holder.storeRequest(newRequest(1, 0, "dropped", "pending"))
	holder.storeRequest(lane.BackupRequest{Sender: mesh.NodeID{1}, Incarnation: 1, FirstKey: 2})
	holder.storeRequest(lane.BackupRequest{Sender: mesh.NodeID{2}, Incarnation: 1, FirstKey: 3})
	require.Equal(t, []string{"pending"}, listEntryTexts(holder.waitForResend(maxHolderTimeout)))
}

func TestHolderRefusesAGapAndAFailedWrite(t *testing.T) {
	holder, _ := openPlainNode(t)
	lastKey, isRefused := holder.storeRequest(newRequest(1, 0, "a", "b"))
	require.True(t, lastKey == 2 && !isRefused)
	_, isRefused = holder.storeRequest(newRequest(1, 3, "d"))
	require.True(t, isRefused)
	holder = holder.restartAfterPowerLoss()
	_, isRefused = holder.storeRequest(newRequest(1, 2, "c"))
	require.True(t, isRefused, "the holder no longer knows the keys")
	require.NoError(t, holder.Close())
	_, isRefused = holder.storeRequest(newRequest(1, 0, "a", "b", "c"))
	require.True(t, isRefused)
}

func TestPeersWithoutPowerFillOnlyTheirPartAndNotForGood(t *testing.T) {
	holder, _ := openPlainNode(t)
	holder.backups.maxBytes = 8 << 20
	isStored := func(id byte, index int, isStaked bool) bool {
		request := newRequest(id, streamlog.Key(index), padText(1<<19, id, index))
		request.IsStaked = isStaked
		_, isRefused := holder.storeRequest(request)
		return !isRefused
	}
	for id := range byte(2) {
		count := 0
		for ; isStored(id, count, false); count++ {
		}
		require.Equal(t, holder.backups.maxBytes/2>>19, count, "id=%d", id)
	}
	require.False(t, isStored(2, 0, false))
	require.True(t, isStored(3, 0, true))
	holder.backups.advanceClock(2*restoreBlocks+1, holder.backups.maxBytes, minSilentBlocks)
	require.True(t, isStored(2, 0, false))
}

func TestOtherSiteIsRememberedAcrossAPowerLoss(t *testing.T) {
	node, _ := openPlainNode(t)
	for _, isKnown := range []bool{true, false} {
		require.NoError(t, node.saveOtherSite(isKnown))
		node = node.restartAfterPowerLoss()
		require.Equal(t, isKnown, node.ledger.link.WasOtherSiteSaved())
	}
}

// The search of a large backup outlasts blocks.
func TestRestorationThatOverlapsABlockRepeatsNoCommit(t *testing.T) {
	holder, _ := openPlainNode(t)
	holder.storeRequest(newRequest(1, 0, "committed", "pending"))
	records := holder.backups.advanceClock(restoreBlocks, holder.backups.maxBytes, minSilentBlocks)[0]
	_, skippedHeight := holder.ledger.listMissingRecords(records)
	holder.commitBlock("committed")
	isRestorable := map[*backupRecord]bool{records[0]: true, records[1]: true}
	require.True(t, holder.ledger.restoreRecords(records, isRestorable, skippedHeight))
	holder.requireReap("pending")
}

func TestHolderResendsWhatOnlyItsOwnApplicationRefuses(t *testing.T) {
	holder, application := openPlainNode(t)
	application.refusedPrefix.Store("cheap")
	var texts []string
	for index := range 4 {
		texts = append(texts, padText(refusedResendBytes/2, "cheap", index))
	}
	holder.storeRequest(newRequest(1, 0, texts...))
	require.Equal(t, texts[:2], listEntryTexts(holder.waitForResend(maxHolderTimeout)))
	require.Equal(t, texts[2:], listEntryTexts(holder.commitAndResend(texts[:2]...)))
}

// Every node has crashed, and the origin has lost its disk.
func TestHolderResendsTheOnlyCopySoonAfterItsStart(t *testing.T) {
	forEachApplication(t, func(t *testing.T, newApplication func() Application) {
		holder := openNode(t, newOptions(newApplication()))
		holder.storeRequest(newRequest(1, 0, "1 0 0", "1 1 0"))
		holder = holder.restartAfterPowerLoss()
		require.Equal(t, []string{"1 0 0", "1 1 0"}, listEntryTexts(holder.waitForResend(3)))
	})
}

func TestHolderResendsEarlyOnlyIfTheOriginNoLongerAsksForTheRecord(t *testing.T) {
	forEachApplication(t, func(t *testing.T, newApplication func() Application) {
		for incarnation, isResent := range map[uint64]bool{1: false, 2: true} {
			holder := openNode(t, newOptions(newApplication()))
			holder.storeRequest(newRequest(1, 0, "1 0 0"))
			var entries []lane.Entry
			for range 3 {
				holder.storeRequest(lane.BackupRequest{Sender: mesh.NodeID{1}, Incarnation: incarnation})
				entries = append(entries, holder.commitAndResend()...)
			}
			require.Equal(t, isResent, len(entries) > 0, "incarnation=%d", incarnation)
		}
	})
}

// Every node but the holder has crashed, so its pool has the transaction.
func TestHolderResendsFromItsPoolAsEarlyAsTheLostOriginWould(t *testing.T) {
	forEachApplication(t, func(t *testing.T, newApplication func() Application) {
		holder := openNode(t, newOptions(newApplication()))
		holder.storeRequest(newRequest(1, 0, "1 0 0"))
		holder.deliverTexts(1, "1 0 0")
		require.Equal(t, []string{"1 0 0"}, listEntryTexts(holder.waitForResend(minResendBlocks)))
	})
}

// The proposers lack the entry before the faulty node's deliveries.
func TestFaultyDeliveriesPostponeNoResendOfAHolder(t *testing.T) {
	holder, _ := openPlainNode(t)
	holder.storeRequest(newRequest(1, 0, "pending"))
	var resendHeights []int
	for height := 1; height <= 60; height++ {
		holder.deliverTexts(1, "pending")
		if len(holder.commitAndResend()) > 0 {
			resendHeights = append(resendHeights, height)
		}
	}
	require.Equal(t, []int{4, 10, 24, 52}, resendHeights)
}

// The origin has changed its holder.
func TestFormerHolderResendsNoBacklogThatBlocksTakeInOrder(t *testing.T) {
	holder, _ := openPlainNode(t)
	backlog := strings.Split("abcdefghijklmnop", "")
	holder.storeRequest(newRequest(1, 0, backlog...))
	holder.deliverTexts(1, backlog...)
	for _, text := range backlog {
		require.Empty(t, holder.commitAndResend(text), text)
	}
}
