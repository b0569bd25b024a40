package mempool

import (
	"context"
	"fmt"
	"io"
	"testing"

	abcitypes "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/mempool/mempoolpb"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
	"github.com/haltsafe/haltsafe/internal/stream"
)

// acceptSeparately gives each transaction its own stream entry.
func acceptSeparately(t *testing.T, origin *Mempool, texts ...string) {
	for _, text := range texts {
		require.True(t, origin.admitTransactions(t.Context(), toBytes(text), sourceClient, 0)[0].IsPending())
		origin.origin.Seal(0)
	}
}

// forwardEntries has proposer check the stream entries that hold texts, which arrive in that order.
func forwardEntries(t *testing.T, origin, proposer *Mempool, texts ...string) {
	var excerpts []stream.Excerpt
	for _, text := range texts {
		excerpts = append(excerpts, origin.listExcerpts([]*entry{origin.findEntry([]byte(text))})...)
	}
	batch := origin.newBatch(excerpts, 0)
	batch.Destinations = encodeDestinations([]chain.Address{proposer.host.GetValidator()})
	require.NoError(t, proposer.handleBatch(p2p.ID{1}, chain.MustMarshal(batch)))
	for len(proposer.received) > 0 {
		proposer.checkReceived(t.Context())
	}
}

// newForwarder returns an origin of accepted, and a function that has proposer check some of them.
func newForwarder(t *testing.T, proposer *Mempool, accepted ...string) (*Mempool, func(texts ...string)) {
	origin := newIdleMempool(t, &plainApplication{})
	acceptSeparately(t, origin, accepted...)
	return origin, func(texts ...string) { forwardEntries(t, origin, proposer, texts...) }
}

func TestProposerKeepsTheOrderOfTheOrigin(t *testing.T) {
	proposer := newIdleMempool(t, &plainApplication{})
	_, forward := newForwarder(t, proposer, "a", "b", "c", "d")
	forward("c", "b")
	require.Empty(t, proposer.List(10))
	forward("a")
	require.Equal(t, toBytes("a", "b", "c"), proposer.List(10))

	proposer.Update(newState(remoteLifetimeBlocks), toBytes("a"))
	forward("d")
	proposer.Update(newState(remoteLifetimeBlocks+1), nil)
	require.Empty(t, proposer.List(10))
	forward("d")
	require.Empty(t, proposer.List(10))
	forward("a", "b", "c")
	require.Equal(t, toBytes("b", "c", "d"), proposer.List(10))
}

func TestRefusedOrDroppedPredecessorBlocksNothing(t *testing.T) {
	proposer := newIdleMempool(t, &sequenceApplication{})
	origin, forward := newForwarder(t, proposer, "7", "0", "8", "1")
	origin.removeEntry(origin.findEntry([]byte("8")))
	forward("1", "0", "7")
	require.Equal(t, toBytes("0", "1"), proposer.List(10))
}

func TestSharedTransactionReleasesNoSuccessor(t *testing.T) {
	for _, committed := range [][][]byte{nil, toBytes("shared")} {
		proposer := newIdleMempool(t, &plainApplication{})
		_, forwardFirst := newForwarder(t, proposer, "a", "shared", "b")
		_, forwardSecond := newForwarder(t, proposer, "shared")
		forwardSecond("shared")
		proposer.Update(newState(1), committed)
		forwardFirst("shared", "b", "a")
		require.Equal(t, toBytes("shared", "a", "b")[len(committed):], proposer.List(10))
	}
}

func TestFullInboxOrPoolAdmitsNoSuccessor(t *testing.T) {
	for _, isPoolFull := range []bool{false, true} {
		proposer, large := newIdleMempool(t, &plainApplication{}), fmt.Sprintf("%1000d", 0)
		_, forward := newForwarder(t, proposer, large, "small")
		if isPoolFull {
			proposer.remote.bytes = proposer.getLimit(false).bytes - 500
		} else {
			proposer.receivedBytes = maxInboxBlocks*proposer.maxBlockBytes - 500
		}
		forward(large, "small")
		forward("small")
		require.Empty(t, proposer.List(10))
	}
}

func TestMalformedLinksAreRefused(t *testing.T) {
	for expected, links := range map[string][]byte{
		"expected a multiple of 44":        {0},
		"1 of 1 transactions have no link": make([]byte, linkBytes),
		"has 2 transactions, but 1 remain": append(make([]byte, linkBytes-1), 2),
	} {
		_, err := decodeExcerpts(&mempoolpb.Batch{Transactions: toBytes("a"), Links: links})
		require.ErrorContains(t, err, expected)
	}
}

// The backlog exceeds what a repair moves for an application with nonces.
func TestAcceptanceWaitsUntilOneHolderHasEveryPredecessor(t *testing.T) {
	mempools, _ := startMempools(t, 3, func(_ int, options *Options) { options.Application = &plainApplication{} })
	origin := mempools[0]
	var backlog []string
	for index := range 2 * maxMovedBackupBytes / 5000 {
		backlog = append(backlog, fmt.Sprintf("%-5000d", index))
	}
	submitAll(t, origin, backlog...)
	mempools[2].replication.isStopping.Store(true)
	waitForBackup(t, origin, backlog[0])
	mempools[1].replication.isStopping.Store(true)
	submitAll(t, origin, "last")
	require.ErrorIs(t, origin.Replicate(t.Context(), toBytes("last")), ErrNoBackup)

	mempools[2].replication.isStopping.Store(false)
	waitForBackup(t, origin, "last")
	require.Equal(t, len(backlog)+1, mempools[2].countBackups())
	mempools[2].handlePeerChange(p2p.Peer{ID: origin.host.ID()}, false)
	waitForLocalCount(t, mempools[2], len(backlog)+1)
	require.Equal(t, toBytes(append(backlog, "last")...), mempools[2].List(1000))
}

func newHolder(t *testing.T, application Application, held ...string) *Mempool {
	holder := newIdleMempool(t, application)
	sendBackup(t, holder, 1, held...)
	return holder
}

func restartIdleMempool(t *testing.T, stopped *Mempool) *Mempool {
	require.NoError(t, stopped.saveBackups())
	options, host := newOptions(&plainApplication{}), p2ptest.NewHosts(t, 1)[0]
	options.FS = copySyncedFiles(stopped).FS
	restarted := New(host, options)
	require.NoError(t, restarted.LoadPending())
	p2ptest.Start(t, host)
	return restarted
}

func TestTakeoverKeepsTheOrderOfTheOrigin(t *testing.T) {
	holder := restartIdleMempool(t, newHolder(t, &plainApplication{}, "a", "b", "c", "d"))
	holder.options.Blocks.(*testBlocks).AddBlock(1, "a")
	holder.SkipTo(newState(1))
	holder.adoptOrphans(t.Context())
	require.Equal(t, toBytes("b", "c", "d"), holder.List(10))
}

func TestSkipInATakeoverKeepsTheOrder(t *testing.T) {
	holder := newHolder(t, &plainApplication{}, "a", "b")
	holder.markOrphaned(p2p.ID{1})
	holder.admitTransactions(t.Context(), toBytes("a"), sourceBackup, 0)
	holder.options.Blocks.(*testBlocks).AddBlock(1)
	holder.SkipTo(newState(1))
	for _, survivor := range []*Mempool{restartIdleMempool(t, holder), holder} {
		survivor.adoptOrphans(t.Context())
		require.Equal(t, toBytes("a", "b"), survivor.List(10))
	}
}

func TestOrphanWaitsForAPredecessorThatNeedsSkippedBlocks(t *testing.T) {
	holder := newHolder(t, &plainApplication{}, "a")
	holder.SkipTo(newState(1))
	sendBackup(t, holder, 1, "b")
	holder.markOrphaned(p2p.ID{1})
	holder.adoptOrphans(t.Context())
	require.Empty(t, holder.List(10))
	holder.options.Blocks.(*testBlocks).AddBlock(1)
	holder.Update(newState(2), nil)
	holder.adoptOrphans(t.Context())
	require.Equal(t, toBytes("a", "b"), holder.List(10))
}

func TestSubmissionFollowsAnAdoptedBacklogWithRefusals(t *testing.T) {
	application := &plainApplication{}
	application.refusedPrefix.Store("refused")
	holder := newHolder(t, application, "a", "refused", "dropped", "b")
	holder.removeReleased(p2p.ID{1}, toBytes("dropped"))
	acceptSeparately(t, holder, "x")
	holder.markOrphaned(p2p.ID{1})
	holder.adoptOrphans(t.Context())
	holder.origin.Seal(0)
	acceptSeparately(t, holder, "y")
	proposer := newIdleMempool(t, &plainApplication{})
	forwardEntries(t, holder, proposer, "x", "y", "b", "a")
	require.Equal(t, toBytes("x", "a", "b", "y"), proposer.List(10))
}

type disconnectedApplication struct{}

func (disconnectedApplication) CheckTx(context.Context, *abcitypes.RequestCheckTx) (*abcitypes.ResponseCheckTx, error) {
	return nil, io.EOF
}

func TestFailedCheckKeepsTheOrderInTheLog(t *testing.T) {
	holder := newHolder(t, disconnectedApplication{}, "a", "b")
	holder.markOrphaned(p2p.ID{1})
	holder.adoptOrphans(t.Context())
	holder = restartIdleMempool(t, holder)
	holder.adoptOrphans(t.Context())
	require.Equal(t, toBytes("a", "b"), holder.List(10))
}

func TestSavedTransactionsPrecedeNewSubmissions(t *testing.T) {
	origin := newHolder(t, &plainApplication{}, "b")
	acceptSeparately(t, origin, "a", "b", "c")
	origin = restartIdleMempool(t, origin)
	origin.hasOwnQuorum.Store(true)
	submitAll(t, origin, "d")
	require.Equal(t, toBytes("a", "b", "c", "d"), origin.List(10))
	proposer := newIdleMempool(t, &plainApplication{})
	forwardEntries(t, origin, proposer, "d", "c", "b", "a")
	require.Equal(t, toBytes("a", "b", "c", "d"), proposer.List(10))
}

func TestOmittedTransactionsAreNoCongestion(t *testing.T) {
	origin := newIdleMempool(t, &plainApplication{})
	submitText := func(text string) error {
		return origin.admitTransactions(t.Context(), toBytes(text), sourceClient, 0)[0].Err
	}
	for index := range 40 {
		require.NoError(t, submitText(fmt.Sprintf("%250d", index)))
	}
	origin.Update(newState(10), nil)
	require.NoError(t, submitText("probe"))
	require.ErrorIs(t, submitText("second"), ErrCongested)
	origin.Update(newState(11), nil)
	require.NoError(t, submitText("second"))
	origin.Update(newState(12), toBytes("of another node"))
	require.ErrorIs(t, submitText("third"), ErrCongested)
	origin.Update(newState(13), toBytes("probe"))
	require.NoError(t, submitText("third"))
}

func TestFailedProposalReleasesNoSuccessor(t *testing.T) {
	holder, proposer := newIdleMempool(t, &plainApplication{}), newIdleMempool(t, &plainApplication{})
	origin, forward := newForwarder(t, proposer, "a", "b")
	holder.addTransitBatch(origin.listExcerpts(origin.entries), 1, 0)
	holder.ObserveProposal(getTestValidator(1), toBytes("a"))
	addresses := []chain.Address{getTestValidator(2)}
	proposer.addReceived(holder.assignTransit(addresses, addresses)[addresses[0]], 0)
	forward("a", "b")
	require.Equal(t, toBytes("a", "b"), proposer.List(10))
}

func TestRenewalDoesNotPassAnUncheckedPredecessor(t *testing.T) {
	proposer := newIdleMempool(t, &plainApplication{})
	origin, forward := newForwarder(t, proposer, "a", "b")
	excerpts := origin.listExcerpts(origin.entries)
	proposer.addReceived(excerpts, 0)
	taken, height, _ := proposer.takeReceived(maxCheckBytes)
	proposer.Update(newState(remoteLifetimeBlocks), nil)
	proposer.addReceived(excerpts[:1], 0)
	proposer.admitReceived(t.Context(), taken, height)
	proposer.addReceived(excerpts[1:], 0)
	proposer.Update(newState(remoteLifetimeBlocks+1), nil)
	forward("a", "b")
	require.Equal(t, toBytes("a", "b"), proposer.List(10))
}

func TestSavedTransactionsPrecedeSubmissionsOnceSkippedBlocksArrive(t *testing.T) {
	origin := newIdleMempool(t, &plainApplication{})
	acceptSeparately(t, origin, "a")
	origin = restartIdleMempool(t, origin)
	origin.SkipTo(newState(1))
	origin.adoptOrphans(t.Context())
	origin.options.Blocks.(*testBlocks).AddBlock(1)
	origin.hasOwnQuorum.Store(true)
	submitAll(t, origin, "b")
	origin.Update(newState(2), nil)
	origin.adoptOrphans(t.Context())
	require.Equal(t, toBytes("a", "b"), origin.List(10))
}
