package rpc

import (
	"encoding/json"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/client"
	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/internal/chain"
)

func TestBlockWithoutEventsHasOnePage(t *testing.T) {
	node := startTestNode(t, 1)
	node.commitBlock(node.signTransfers(1))
	node.rewriteBlock(1, func(_ *chain.Block, results *abci.ResponseFinalizeBlock) { results.Events = nil })
	_, body := node.sendRequest("/block_results?page=1", "")
	require.Regexp(t, `"page_count":"1".*"finalize_block_events":\[\]`, body)
	_, body = node.sendRequest("/block_results?page=2", "")
	require.Contains(t, body, "page is 2, expected 1 to 1")
}

func TestStatusWithoutBlocksHasTheHashesThatCosmJSRequires(t *testing.T) {
	_, body := startTestNode(t, 1).sendRequest("/status", "")
	require.Regexp(t, `"latest_block_hash":"0{64}","latest_app_hash":"0{64}","latest_block_height":"0"`, body)
}

func TestDelegationPagesOmitNoEntryWhileOthersComplete(t *testing.T) {
	const unbondingCount = 100_020
	testChain, appState, delegator := newTestChain(t, 1), app.NewGenesisState(), app.Address{':'}
	validator := app.Address(testChain.Genesis.Validators[0].PublicKey.Address())
	appState.Validators = []app.GenesisValidator{{ConsensusAddress: validator, Owner: delegator}}
	for index := range unbondingCount {
		appState.Unbondings = append(appState.Unbondings, app.GenesisUnbonding{
			Delegator: delegator, Validator: validator, Amount: uint64(index + 1),
			ElapsedBlocks: appState.Params.UnbondingBlocks - min(int64(index+1), 50),
		})
	}
	var err error
	testChain.Genesis.AppState, err = json.Marshal(appState)
	require.NoError(t, err)
	node := startNodeOfChain(t, testChain, vfs.NewMem())
	node.commitEmptyBlocks(1)
	wallet := client.New(node.url)
	unpaged, err := node.comet.ABCIQuery(t.Context(), app.QueryDelegations, delegator[:])
	require.NoError(t, err)
	require.Contains(t, unpaged.Response.Log, "first page")
	all, err := wallet.GetDelegations(t.Context(), delegator)
	require.NoError(t, err)
	require.Equal(t, []int{1, unbondingCount}, []int{len(all.Delegations), len(all.Unbondings)})
	for index, entry := range all.Unbondings {
		require.EqualValues(t, index+1, entry.Amount)
	}

	queryPage := func(cursor string) app.DelegationsPage {
		data := []byte(delegator.String() + ":" + cursor)
		page, _, err := client.QueryState[app.DelegationsPage](t.Context(), wallet, app.QueryDelegations, data)
		require.NoError(t, err)
		return page
	}
	first := queryPage("")
	node.commitEmptyBlocks(3)
	second := queryPage(first.NextCursor)
	require.Equal(t, all.Unbondings[len(first.Unbondings):], second.Unbondings)
	require.Empty(t, second.NextCursor)
}

// Each stalled client holds the event of another block, and two of those exceed the limit.
func TestStalledSubscribersCannotExceedTheEventLimit(t *testing.T) {
	node := startTestNode(t, 1)
	states := []*chain.State{node.executor.State()}
	for height := range int64(3) {
		node.commitEmptyBlocks(1)
		states = append(states, node.executor.State())
		node.rewriteBlock(height+1, func(block *chain.Block, results *abci.ResponseFinalizeBlock) {
			block.Transactions = [][]byte{make([]byte, 15<<20)}
			results.TxResults = []*abci.ExecTxResult{{Code: 1, Data: make([]byte, 4<<20)}}
		})
		view, err := node.server.blocks.loadBlock(height + 1)
		require.NoError(t, err)
		// Encoding in advance keeps the rest far below the write timeout.
		_, err = view.getBlockEvents()[0].encode()
		require.NoError(t, err)
	}
	node.server.latestState.Store(states[0])
	prompt := node.subscribe("tm.event='NewBlock'")
	var stalled []io.Reader
	for _, state := range states[1:] {
		socket := node.subscribe("tm.event='NewBlock'")
		node.server.publishState(state)
		_, reader, err := socket.NextReader()
		require.NoError(t, err)
		stalled = append(stalled, reader)
		_, _, err = prompt.ReadMessage()
		require.NoError(t, err)
	}
	_, err := io.Copy(io.Discard, stalled[0])
	require.Error(t, err, "the first event is still buffered")
	_, err = io.Copy(io.Discard, stalled[2])
	require.NoError(t, err)
}
