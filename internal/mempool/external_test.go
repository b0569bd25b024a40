package mempool

import (
	"context"
	"fmt"
	"testing"
	"time"

	abcitypes "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
)

// hookedApplication accepts every transaction once it has run.
type hookedApplication func()

func (a hookedApplication) CheckTx(context.Context, *abcitypes.RequestCheckTx) (*abcitypes.ResponseCheckTx, error) {
	a()
	return &abcitypes.ResponseCheckTx{}, nil
}

func TestCheckThatOverlapsASnapshotRestoreAdmitsNothing(t *testing.T) {
	var proposer *Mempool
	proposer = newIdleMempool(t, hookedApplication(func() { proposer.SkipTo(newState(40)) }))
	proposer.admitTransactions(t.Context(), toBytes("committed in a skipped block"), sourcePeer, 0)
	require.Empty(t, proposer.Reap(1000))
}

func TestProposalWaitsForTheFirstRecheck(t *testing.T) {
	proposer := startMempool(t, newOptions(hookedApplication(func() { time.Sleep(time.Second) })))
	submitAll(t, proposer, "slow")
	proposer.Update(newState(1), nil)
	require.Equal(t, toBytes("slow"), proposer.Reap(1000))
}

func TestRefusedOrphansAreRetriedOldestFirst(t *testing.T) {
	application := &sequenceApplication{}
	holder := newIdleMempool(t, application)
	for index, text := range []string{"1", "2"} {
		holder.backups.insertBackup(orphanOrigin, backup{transaction: []byte(text), addedHeight: int64(100 * index)})
	}
	application.commitBlock(holder, 100, 0)
	holder.adoptOrphans(t.Context())
	application.commitBlock(holder, 101, 1)
	holder.adoptOrphans(t.Context())
	require.Equal(t, toBytes("1", "2"), holder.List(10))
}

func TestDropReleasesEveryBackupAtAFormerHolder(t *testing.T) {
	const count = 100
	hosts := p2ptest.NewHosts(t, 2)
	origin, holder := New(hosts[0], newOptions(&plainApplication{})), New(hosts[1], newOptions(&plainApplication{}))
	p2ptest.Start(t, hosts...)
	// Together they exceed the queue of the connection.
	for index := range count {
		transactions := [][]byte{fmt.Append(make([]byte, 250<<10), index)}
		require.NoError(t, origin.admitTransactions(t.Context(), transactions, sourceClient, 0)[0].Err)
		require.True(t, holder.storeBackups(hosts[0].ID(), transactions, 0))
		origin.markReplicated(transactions, &holderConnection{id: hosts[1].ID()})
		origin.markReplicated(transactions, nil)
	}
	require.Eventually(t, func() bool {
		origin.Update(newState(localLifetimeBlocks+1), nil)
		return holder.countBackups() == 0
	}, p2ptest.Timeout, 10*time.Millisecond)
}

func TestProposerThatKnowsSkippedBlocksTakesPendingTransactions(t *testing.T) {
	hosts := p2ptest.NewHosts(t, 2, func(index int, options *p2p.Options) {
		if _, key := chaintest.NewKey("validator-1"); index == 1 {
			p2ptest.Endorse(options, key)
		}
		options.Validators = singleValidator
	})
	options := newOptions(&plainApplication{})
	options.GetUpcomingProposers = func(int) []chain.Address { return []chain.Address{hosts[1].GetValidator()} }
	origin, proposer := New(hosts[0], options), New(hosts[1], options)
	p2ptest.RunInBackground(t, proposer.Run)
	p2ptest.Start(t, hosts...)
	origin.admitTransactions(t.Context(), toBytes("committed", "pending"), sourceClient, 0)
	proposer.Update(newState(1), toBytes("committed"))
	restored := newState(1)
	restored.Rules = chain.RulesV3
	origin.SkipTo(restored)
	origin.adoptOrphans(t.Context())
	waitForReap(t, proposer, "pending")
	require.Empty(t, origin.Reap(1000))
}

func TestUncheckedTransactionsReachNoProposerOfAnEarlierRelease(t *testing.T) {
	origin := newIdleMempool(t, &plainApplication{})
	origin.admitTransactions(t.Context(), toBytes("possibly committed"), sourceClient, 0)
	restored := newState(1)
	restored.Rules = chain.RulesV2
	origin.SkipTo(restored)
	origin.options.GetUpcomingProposers = func(int) []chain.Address {
		t.Error("the transaction is being sent to the proposers")
		return nil
	}
	origin.adoptOrphans(t.Context())
	waitForDrop(t, origin, "possibly committed")
}
