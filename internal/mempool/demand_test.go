package mempool

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
)

// newIdleMempool returns a mempool without its background work.
func newIdleMempool(t *testing.T, application Application) *Mempool {
	host := p2ptest.NewHosts(t, 1)[0]
	mempool := New(host, newOptions(application))
	p2ptest.Start(t, host)
	return mempool
}

// countResent returns how many of 100 transactions with fee a node resends after full blocks of others' transactions
// with fee 1, and then emptyBlockCount empty ones.
func countResent(t *testing.T, fee, emptyBlockCount int) int {
	mempool := newIdleMempool(t, &nonceApplication{})
	var backlog, block, resent [][]byte
	for nonce := range 100 {
		backlog = append(backlog, []byte(newTransaction(nonce, 0, fee, 2000)))
	}
	for nonce := range 500 {
		block = append(block, []byte(newTransaction(200, nonce, 1, 2000)))
	}
	mempool.admitTransactions(t.Context(), backlog, sourceClient, 0)
	const fullBlockCount = 11 // A transaction is due after every other block.
	for height := 1; height <= fullBlockCount+emptyBlockCount; height++ {
		if height > fullBlockCount {
			block = nil
		}
		state := newState(int64(height))
		state.Params.BlockIntervalMs = time.Hour.Milliseconds()
		mempool.ObserveProposal(chain.Address{}, block)
		mempool.Update(state, block)
		excerpts, _ := mempool.takeQueued()
		resent = joinTransactions(excerpts)
	}
	return len(resent)
}

func TestHigherFeesBypassTheShareOfAFullChain(t *testing.T) {
	require.LessOrEqual(t, countResent(t, 1, 0), 2)
	require.Equal(t, 100, countResent(t, 50, 0))
}

func TestBacklogFillsBlocksThatOthersLeaveEmpty(t *testing.T) {
	require.Greater(t, countResent(t, 1, 1), 90)
}

func TestResendLeavesNoNonceGap(t *testing.T) {
	mempool, backlog := newIdleMempool(t, &nonceApplication{}), toBytes("1 0 0", "1 1 0", "1 2 0")
	mempool.admitTransactions(t.Context(), backlog, sourceClient, 0)
	mempool.takeQueued()
	mempool.findEntry(backlog[1]).forwardedHeight = 1
	mempool.Update(newState(2), nil)
	resent, _ := mempool.takeQueued()
	require.Equal(t, backlog, joinTransactions(resent))
}

func TestResendRenewsTheCopyOfAProposer(t *testing.T) {
	proposer := startMempool(t, newOptions(&nonceApplication{}))
	forwardToProposer(t, proposer, 0, "1 0 0")
	waitForReap(t, proposer, "1 0 0")
	proposer.Update(newState(remoteLifetimeBlocks), nil)
	forwardToProposer(t, proposer, 0, "1 0 0")
	proposer.Update(newState(remoteLifetimeBlocks+1), nil)
	require.Equal(t, toBytes("1 0 0"), proposer.Reap(1000))
}
