package mempool

import (
	"testing"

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
