package mempool

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/mempool/mempoolpb"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
)

func TestAcceptOnlyBatchesOfAsManyTransactionsAsPeersSend(t *testing.T) {
	mempool := New(p2ptest.NewHosts(t, 1)[0], newOptions(&nonceApplication{}))
	transactions := make([][]byte, maxBatchBytes/transactionOverheadBytes)
	for index, batch := range [][][]byte{transactions, slices.Collect(splitBatches(transactions, maxBatchBytes))[0]} {
		payload := chain.MustMarshal(&mempoolpb.Batch{Transactions: batch, MustForward: true})
		require.NoError(t, mempool.handleBatch(p2p.ID{}, payload))
		require.Equal(t, index == 1, mempool.transitBytes > 0)
	}
}
