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
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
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
func startMempools(t *testing.T, count int, edit func(index int, options *Options)) (mempools []*Mempool, stops []func()) {
	hosts := p2ptest.NewHosts(t, count, endorseTestValidator)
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

func (s *backupStore) countBackups() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.byTransaction)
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
		return third.backups.countBackups()+len(third.listLocal()) > 0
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

func TestFloodOfBackupsDisplacesOnlyItsOwn(t *testing.T) {
	store := backupStore{byTransaction: map[string]*backup{}, origins: map[p2p.ID]*originBackups{}}
	store.addBackups(p2p.ID{1}, toBytes("honest"))
	for index := range 100 {
		store.addBackups(p2p.ID{2}, [][]byte{fmt.Append(make([]byte, 1<<20), index)})
	}
	require.LessOrEqual(t, store.bytes, maxBackupBytes)
	store.markOrphaned(p2p.ID{1})
	require.Equal(t, toBytes("honest"), store.takeOrphans())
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
