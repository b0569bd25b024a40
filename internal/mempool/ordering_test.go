package mempool

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"testing"

	abcitypes "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/mempool/mempoolpb"
	"github.com/haltsafe/haltsafe/internal/p2p"
)

// newForwarder returns an origin of accepted, and a function that has proposer check some of them.
func newForwarder(t *testing.T, proposer *Mempool, accepted ...string) (*Mempool, func(texts ...string)) {
	origin := newIdleMempool(t, &plainApplication{})
	origin.admitTransactions(t.Context(), toBytes(accepted...), sourceClient, 0)
	return origin, func(texts ...string) {
		require.NoError(t, proposer.handleBatch(p2p.ID{1}, chain.MustMarshal(&mempoolpb.Batch{
			Destinations: encodeDestinations([]chain.Address{proposer.host.GetValidator()}),
			Transactions: toBytes(texts...), Predecessors: origin.encodePredecessors(toBytes(texts...)),
		})))
		for len(proposer.received) > 0 {
			proposer.checkReceived(t.Context())
		}
	}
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
	forward("b", "c", "d")
	require.Equal(t, toBytes("b", "c", "d"), proposer.List(10))
}

func TestRefusedOrDroppedPredecessorBlocksNothing(t *testing.T) {
	proposer := newIdleMempool(t, &sequenceApplication{})
	origin, forward := newForwarder(t, proposer, "7", "0", "8", "1")
	origin.removeEntry(origin.findEntry([]byte("8")))
	forward("1", "0", "7")
	require.Equal(t, toBytes("0", "1"), proposer.List(10))
}

// newHolder returns a node with the backups of held, of an origin that has accepted "a" to "d".
func newHolder(t *testing.T, held ...string) *Mempool {
	holder := newIdleMempool(t, &plainApplication{})
	origin, _ := newForwarder(t, holder, "a", "b", "c", "d")
	require.NoError(t, holder.handleBatch(p2p.ID{1}, chain.MustMarshal(&mempoolpb.Batch{
		BackupId: 1, Transactions: toBytes(held...), Predecessors: origin.encodePredecessors(toBytes(held...)),
	})))
	return holder
}

func restartIdleMempool(t *testing.T, stopped *Mempool) *Mempool {
	restarted := newIdleMempool(t, &plainApplication{})
	restarted.options.Path = filepath.Join(t.TempDir(), "mempool")
	stopped.options.Path = restarted.options.Path
	stopped.replication.isStopping.Store(true)
	require.NoError(t, stopped.rewriteFile())
	require.NoError(t, restarted.LoadFile())
	return restarted
}

func TestTakeoverKeepsTheOrderOfTheOrigin(t *testing.T) {
	for _, mustRestart := range []bool{false, true} {
		holder := newHolder(t, "d", "b", "c")
		if mustRestart {
			holder = restartIdleMempool(t, holder)
		}
		holder.markOrphaned(p2p.ID{1})
		holder.adoptOrphans(t.Context())
		require.Empty(t, holder.List(10))
		holder.Update(newState(1), toBytes("a"))
		holder.adoptOrphans(t.Context())
		require.Equal(t, toBytes("b", "c", "d"), holder.List(10))
	}
}

func TestTakeoverWaitsForALostPredecessorUntilTheTimeout(t *testing.T) {
	holder := newHolder(t, "d", "c")
	holder.markOrphaned(p2p.ID{1})
	holder.Update(newState(gapLifetimeBlocks+1), nil)
	holder.adoptOrphans(t.Context())
	require.Equal(t, toBytes("c", "d"), holder.List(10))
}

func TestTakeoverFindsAPredecessorInSkippedBlocks(t *testing.T) {
	holder := restartIdleMempool(t, newHolder(t, "b"))
	holder.options.Blocks.(*testBlocks).addBlock(1, "a")
	holder.SkipTo(newState(1))
	holder.adoptOrphans(t.Context())
	require.Equal(t, toBytes("b"), holder.List(10))
}

func TestPredecessorsNeverCrossOrigins(t *testing.T) {
	holder := newHolder(t, "a", "b")
	holder.admitTransactions(t.Context(), toBytes("x"), sourceClient, 0)
	holder.markOrphaned(p2p.ID{1})
	holder.adoptOrphans(t.Context())
	holder.admitTransactions(t.Context(), toBytes("y"), sourceClient, 0)
	first, second := computeShortHash([]byte("a")), computeShortHash([]byte("x"))
	for range 2 {
		require.Equal(t, slices.Concat(make([]byte, 2*shortHashSize), first[:], second[:]),
			holder.encodePredecessors(toBytes("a", "x", "b", "y")))
		holder = restartIdleMempool(t, holder)
		holder.adoptOrphans(t.Context())
	}
}

func TestTakeoverLinksAcrossARefusedOrDroppedTransaction(t *testing.T) {
	for _, scenario := range []string{"refused", "dropped", "refused after a restart", "refused before a restart"} {
		t.Run(scenario, func(t *testing.T) {
			holder := newIdleMempool(t, &sequenceApplication{})
			origin, forward := newForwarder(t, holder, "0", "1", "7", "8", "2")
			accepted := origin.List(10)
			require.NoError(t, holder.handleBatch(p2p.ID{1}, chain.MustMarshal(&mempoolpb.Batch{
				BackupId: 1, Transactions: accepted, Predecessors: origin.encodePredecessors(accepted),
			})))
			switch scenario {
			case "dropped":
				holder.removeReleased(p2p.ID{1}, toBytes("8"))
			case "refused before a restart":
				forward("0", "1", "7", "8")
				fallthrough
			case "refused after a restart":
				holder = restartIdleMempool(t, holder)
				holder.options.Application = &sequenceApplication{}
			}
			holder.markOrphaned(p2p.ID{1})
			holder.adoptOrphans(t.Context())
			expected := computeShortHash([]byte("1"))
			require.Equal(t, expected[:], holder.encodePredecessors(toBytes("2")))
		})
	}
}

func TestSubmissionAfterATakeoverFollowsTheBacklog(t *testing.T) {
	holder := newHolder(t, "a", "b")
	holder.markOrphaned(p2p.ID{1})
	holder.adoptOrphans(t.Context())
	holder.admitTransactions(t.Context(), toBytes("x", "y"), sourceClient, 0)
	first, second := computeShortHash([]byte("b")), computeShortHash([]byte("x"))
	require.Equal(t, slices.Concat(first[:], second[:]), holder.encodePredecessors(toBytes("x", "y")))
}

type disconnectedApplication struct{}

func (disconnectedApplication) CheckTx(context.Context, *abcitypes.RequestCheckTx) (*abcitypes.ResponseCheckTx, error) {
	return nil, io.EOF
}

func TestFailedCheckKeepsThePredecessorsInTheFile(t *testing.T) {
	holder := newHolder(t, "b", "a")
	holder.options.Application = disconnectedApplication{}
	holder.markOrphaned(p2p.ID{1})
	holder.adoptOrphans(t.Context())
	holder = restartIdleMempool(t, holder)
	holder.adoptOrphans(t.Context())
	require.Equal(t, toBytes("a", "b"), holder.List(10))
}

func TestSavedTransactionsPrecedeNewSubmissions(t *testing.T) {
	origin := newHolder(t, "b")
	origin.admitTransactions(t.Context(), toBytes("a", "b", "c"), sourceClient, 0)
	origin = restartIdleMempool(t, origin)
	origin.hasOwnQuorum.Store(true)
	submitAll(t, origin, "d")
	origin.adoptOrphans(t.Context())
	require.Equal(t, toBytes("a", "b", "c", "d"), origin.List(10))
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
