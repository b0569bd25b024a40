package mempool

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func requireDropped(t *testing.T, mempool *Mempool, text string, reason DropReason) {
	t.Helper()
	drop := mempool.GetStatus(hashTransaction([]byte(text))).Drop
	require.NotNil(t, drop, text)
	require.Equal(t, reason, drop.Reason)
}

func TestEveryDropIsCountedAndExplained(t *testing.T) {
	application := &nonceApplication{}
	mempool := startMempool(t, newOptions(application))
	submitAll(t, mempool, "1 0 0 committed", "2 0 0 replaced", "3 5 0 gap", "4 0 0 ignored")
	require.Equal(t, new(uint64(0)), mempool.GetStatus(hashTransaction([]byte("3 5 0 gap"))).MissingNonce)
	application.commitBlock(mempool, 1, toBytes("1 0 0 committed", "2 0 0 other"))
	require.Zero(t, mempool.GetStatus(hashTransaction([]byte("1 0 0 committed"))))
	requireDropped(t, mempool, "2 0 0 replaced", DropNonceUsed)
	mempool.Update(newState(gapLifetimeBlocks+1), nil)
	requireDropped(t, mempool, "3 5 0 gap", DropNonceGap)
	mempool.Update(newState(localLifetimeBlocks+1), nil)
	requireDropped(t, mempool, "4 0 0 ignored", DropExpired)
	require.Equal(t, map[DropReason]uint64{DropNonceUsed: 1, DropNonceGap: 1, DropExpired: 1}, mempool.CountDrops())

	submitAll(t, mempool, "4 0 0 ignored")
	resubmitted := []byte("4 0 0 ignored")
	require.Equal(t, Status{Transaction: resubmitted}, mempool.GetStatus(hashTransaction(resubmitted)))
}

func TestGasLimitBoundsBlocksAndTransactions(t *testing.T) {
	mempool := startMempool(t, newOptions(&plainApplication{}))
	mempool.maxBlockGas = 5
	submitAll(t, mempool, "aa", "bbb", "c")
	require.Equal(t, toBytes("aa", "bbb"), mempool.Reap(1000))
	require.ErrorIs(t, mempool.SubmitBatch(t.Context(), toBytes("dddddd"))[0].Err, ErrTooLarge)
}
