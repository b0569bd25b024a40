package mempool

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
)

// countResent returns how many of 100 transactions with fee a node resends after full blocks of others' transactions
// with fee 1, and then emptyBlockCount empty ones.
func countResent(t *testing.T, fee, emptyBlockCount int) int {
	host := p2ptest.NewHosts(t, 1)[0]
	mempool := New(host, newOptions(&nonceApplication{}))
	p2ptest.Start(t, host)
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
		resent, _ = mempool.takeQueued()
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
