package rpc

import (
	"strings"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
)

func TestResultsOfTheFirstReleaseAreNotServedAsComplete(t *testing.T) {
	for _, hasEvents := range []bool{false, true} {
		node, height := startTestNode(t, 4), int64(2)
		node.commitEmptyBlocks(1)
		transfers := node.signTransfers(1)
		node.commitBlock(transfers)
		node.commitEmptyBlocks(1)
		node.rewriteBlock(height, func(block *chain.Block, results *abci.ResponseFinalizeBlock) {
			block.Header.Version.App = chain.RulesV1.Encode()
			if !hasEvents {
				results.Events = nil
			}
		})

		_, err := node.comet.BlockResults(t.Context(), &height)
		require.Equal(t, hasEvents, err == nil, "error: %v", err)
		_, firstPage := node.sendRequest("/block_results?height=2&page=1", "")
		require.Regexp(t, `"page_count":"2".*"type":"transfer"`, firstPage)
		_, secondPage := node.sendRequest("/block_results?height=2&page=2", "")
		require.Equal(t, !hasEvents, strings.Contains(secondPage, `"error"`))
		found, err := node.comet.Tx(t.Context(), chain.HashEachTransaction(transfers)[0][:], false)
		require.NoError(t, err)
		require.Equal(t, hasEvents, found.TxResult.Info == "")
	}
}

func TestTransactionLookupHasTheEventsOfBlockResults(t *testing.T) {
	node := startTestNode(t, 4)
	transfers := node.signTransfers(1)
	node.commitBlock(transfers)
	results, err := node.comet.BlockResults(t.Context(), nil)
	require.NoError(t, err)
	require.Len(t, results.TxsResults[0].Events, 2)
	found, err := node.comet.Tx(t.Context(), chain.HashEachTransaction(transfers)[0][:], false)
	require.NoError(t, err)
	require.Equal(t, *results.TxsResults[0], found.TxResult)
	search, err := node.comet.TxSearch(t.Context(), "tx.height=1", false, nil, nil, "")
	require.NoError(t, err)
	require.Equal(t, found, search.Txs[0])
}

func TestOversizedTransactionResultsAreReadWithSearch(t *testing.T) {
	node := startTestNode(t, 1)
	node.commitBlock(node.signTransfers(3))
	node.rewriteBlock(1, func(_ *chain.Block, results *abci.ResponseFinalizeBlock) {
		large := &abci.ExecTxResult{Log: strings.Repeat("x", maxBufferedBytes/3)}
		results.TxResults = []*abci.ExecTxResult{large, large, large}
	})
	_, reply := node.sendRequest("/block_results?height=1&page=1", "")
	require.Regexp(t, "-32603.*tx_search with tx.height = 1", reply)
	_, reply = node.sendRequest("/block_results?height=1&page=2", "")
	require.Contains(t, reply, `"page_count":"2"`)
	_, reply = node.sendRequest(`/tx_search?query="tx.height=1"&per_page=1&page=3`, "")
	require.True(t, strings.Contains(reply, `"total_count":"3"`) && len(reply) > maxBufferedBytes/3)
}
