package mempool

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/mempool/mempoolpb"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
	"github.com/haltsafe/haltsafe/internal/stream"
)

func getTestValidator(index int) chain.Address {
	key, _ := chaintest.NewKey(fmt.Sprint(index))
	return key.Address()
}

func endorseTestValidator(index int, options *p2p.Options) {
	_, key := chaintest.NewKey(fmt.Sprint(index))
	p2ptest.Endorse(options, key)
}

// startMempools returns connected mempools, each with a function that ends its connections.
func startMempools(
	t *testing.T, count int, edit func(index int, options *Options), hostEdits ...func(int, *p2p.Options),
) (mempools []*Mempool, stops []func()) {
	hosts := p2ptest.NewHosts(t, count, append(hostEdits, endorseTestValidator)...)
	for index, host := range hosts {
		options := newOptions(&nonceApplication{})
		edit(index, &options)
		mempools = append(mempools, New(host, options))
		p2ptest.RunInBackground(t, mempools[index].Run)
	}
	return mempools, p2ptest.Start(t, hosts...)
}

// waitForHolder returns the index of a mempool, other than those of stopped, that has taken a transaction over.
func waitForHolder(t *testing.T, mempools []*Mempool, stopped ...int) (holder int) {
	require.Eventually(t, func() bool {
		for holder = range mempools {
			if !slices.Contains(stopped, holder) && len(mempools[holder].listLocal()) == 1 {
				return true
			}
		}
		return false
	}, p2ptest.Timeout, time.Millisecond)
	return holder
}

func (m *Mempool) countBackups() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return len(m.backups.byTransaction)
}

func TestAcceptedTransactionSurvivesSuccessiveFailures(t *testing.T) {
	mempools, stops := startMempools(t, 3, func(int, *Options) {})
	submitAll(t, mempools[0], "1 0 0")
	require.NoError(t, mempools[0].Replicate(t.Context(), toBytes("1 0 0")))
	stops[0]()
	holder := waitForHolder(t, mempools, 0)
	require.Eventually(t, func() bool {
		// The first node may have sent it a backup too, between its two disconnections.
		third := mempools[3-holder]
		return third.countBackups()+len(third.listLocal()) > 0
	}, p2ptest.Timeout, time.Millisecond)
	stops[holder]()
	last := mempools[waitForHolder(t, mempools, 0, holder)]
	require.Eventually(t, func() bool { return len(last.host.Peers()) == 0 }, p2ptest.Timeout, time.Millisecond)
	require.ErrorIs(t, last.SubmitBatch(t.Context(), toBytes("2 0 0"))[0].Err, ErrNoPeers)
}

func TestHandOverSkipsPeersThatCannotTakeOver(t *testing.T) {
	var isLastCurrent atomic.Bool
	mempools, stops := startMempools(t, 4, func(index int, options *Options) {
		options.IsCurrent = func() bool { return index == 3 && isLastCurrent.Load() }
	})
	submitAll(t, mempools[0], "1 0 0")
	require.ErrorIs(t, mempools[0].Replicate(t.Context(), toBytes("1 0 0")), ErrNoBackup)
	isLastCurrent.Store(true)
	mempools[0].HandOver(t.Context())
	stops[0]()
	require.Equal(t, 3, waitForHolder(t, mempools, 0))
}

func TestTransactionsBypassSilentHolderWithoutWaitingForABlock(t *testing.T) {
	// The origin and the proposers are no relays, so they have no link.
	const originIndex = 16
	var partition p2ptest.Partition
	var proposerIndex atomic.Int64
	mempools, _ := startMempools(t, 19, func(_ int, options *Options) {
		options.GetUpcomingProposers = func(int) []chain.Address {
			return []chain.Address{getTestValidator(int(proposerIndex.Load()))}
		}
	}, partition.Install)
	origin := mempools[originIndex]
	proposerIndex.Store(17)
	submitAll(t, origin, "1 0 0")
	waitForBackup(t, origin, "1 0 0")
	waitForReap(t, mempools[17], "1 0 0")

	holder, _ := origin.replication.getHolder()
	partition.Cut(func(first, _ int) bool { return mempools[first].host.ID() == holder })
	proposerIndex.Store(18)
	submitAll(t, origin, "1 1 0")
	waitForBackup(t, origin, "1 1 0")
	waitForReap(t, mempools[18], "1 0 0", "1 1 0")
}

func TestHolderSendsTwoProposersWhatABlockLacks(t *testing.T) {
	var firstIndex atomic.Int64
	mempools, _ := startMempools(t, 5, func(_ int, options *Options) {
		options.GetUpcomingProposers = func(count int) []chain.Address {
			index := int(firstIndex.Load())
			return []chain.Address{getTestValidator(index + 1), getTestValidator(index + 2)}[:count]
		}
	})
	holder, state := mempools[0], newState(0)
	state.Params.BlockIntervalMs = time.Hour.Milliseconds()
	holder.Update(state, nil)
	batch := &mempoolpb.Batch{BackupId: 1, MustForward: true, Transactions: toBytes("1 0 0", "2 0 0")}
	require.NoError(t, holder.handleBatch(p2p.ID{1}, chain.MustMarshal(batch)))
	waitForReap(t, mempools[1], "1 0 0", "2 0 0")
	firstIndex.Store(1)
	holder.ObserveProposal(getTestValidator(1), toBytes("1 0 0"))
	waitForReap(t, mempools[2], "2 0 0")
	waitForReap(t, mempools[3], "2 0 0")
	firstIndex.Store(2)
	holder.SetRound(1)
	waitForReap(t, mempools[4], "2 0 0")
	state.Height = transitLifetimeBlocks
	holder.Update(state, nil)
	require.Zero(t, holder.transitBytes)
}

func TestHolderLimitsWhatItForwardsInAStall(t *testing.T) {
	mempools, _ := startMempools(t, 1, func(int, *Options) {})
	holder, proposers := mempools[0], []chain.Address{getTestValidator(7)}
	holder.mutex.Lock()
	holder.stallTime = time.Now()
	holder.mutex.Unlock()
	for range 100 {
		excerpt := stream.Excerpt{Transactions: [][]byte{make([]byte, transitOffsetBytes)}}
		holder.addTransitBatch([]stream.Excerpt{excerpt}, transitOffsetBytes, 0)
	}
	require.Len(t, holder.assignTransit(proposers, proposers)[proposers[0]], 1)
}

func (m *Mempool) listLocal() []*entry {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(m.entries), func(pending *entry) bool {
		return pending.isRemoved || !pending.isLocal
	})
}

func TestRepairRepeatsOnlyTheBackupsOfALostHolder(t *testing.T) {
	mempools, _ := startMempools(t, 2, func(int, *Options) {})
	origin := mempools[0]
	submitAll(t, origin, "1 0 0")
	waitForBackup(t, origin, "1 0 0")
	require.Empty(t, origin.listUnreplicated())
	mempools[1].replication.isStopping.Store(true)
	require.Eventually(t, func() bool {
		origin.handlePeerChange(p2p.Peer{ID: mempools[1].host.ID()}, false)
		return len(origin.listUnreplicated()) == 1
	}, p2ptest.Timeout, time.Millisecond)
}

func waitForBackup(t *testing.T, mempool *Mempool, text string) {
	t.Helper()
	require.Eventually(t, func() bool {
		return mempool.Replicate(t.Context(), toBytes(text)) == nil
	}, p2ptest.Timeout, time.Millisecond)
}

func TestCutOffNodeRefusesWithoutAskingItsPeersAgain(t *testing.T) {
	var partition p2ptest.Partition
	mempools, _ := startMempools(t, maxBackupPeers+1, func(int, *Options) {}, partition.Install)
	partition.Cut(func(first, _ int) bool { return first == 0 })
	submitAll(t, mempools[0], "1 0 0")
	require.ErrorIs(t, mempools[0].Replicate(t.Context(), toBytes("1 0 0")), ErrNoBackup)
	require.ErrorIs(t, mempools[0].SubmitBatch(t.Context(), toBytes("2 0 0"))[0].Err, ErrNoPeers)
}

func TestNodeWithCongestedLinkRefusesClientsAndBackups(t *testing.T) {
	mempools, _ := startMempools(t, 2, func(index int, options *Options) {
		options.IsCongested = func() bool { return index == 0 }
	})
	submitAll(t, mempools[0], "1 0 0")
	mempools[0].Update(newState(1), [][]byte{make([]byte, 1<<20)})
	require.ErrorIs(t, mempools[0].SubmitBatch(t.Context(), toBytes("2 0 0"))[0].Err, ErrCongested)
	require.ErrorIs(t, mempools[1].Replicate(t.Context(), toBytes("3 0 0")), ErrNoBackup)
}

// Blocks commit while a flush holds the proposers that it has just read.
func TestTransactionSentToPastProposersIsSentAgain(t *testing.T) {
	var origin atomic.Pointer[Mempool]
	var firstCall sync.Once
	mempools, _ := startMempools(t, 2, func(_ int, options *Options) {
		options.GetUpcomingProposers = func(int) []chain.Address {
			proposer := getTestValidator(1)
			if mempool := origin.Load(); mempool != nil {
				firstCall.Do(func() {
					proposer = getTestValidator(0)
					mempool.Update(newState(targetProposerCount), nil)
				})
			}
			return []chain.Address{proposer}
		}
	})
	origin.Store(mempools[0])
	submitAll(t, mempools[0], "1 0 0")
	waitForReap(t, mempools[1], "1 0 0")
}
