package rpc

import (
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/client"
	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/store"
)

func (n *testNode) loadEntry(height int64) (*chain.State, store.Entry) {
	block, _, blockErr := n.store.LoadBlock(height)
	results, resultsErr := n.store.LoadResults(height)
	commit, commitErr := n.store.LoadCommit(height)
	before, beforeErr := n.store.LoadState(height - 1)
	after, afterErr := n.store.LoadState(height)
	require.NoError(n.t, errors.Join(blockErr, resultsErr, commitErr, beforeErr, afterErr))
	return before, store.Entry{Block: block, Commit: commit, Results: results, State: after}
}

// rewriteBlock replaces the stored copy of a block that no request has read yet.
func (n *testNode) rewriteBlock(height int64, edit func(*chain.Block, *abci.ResponseFinalizeBlock)) {
	before, entry := n.loadEntry(height)
	edit(entry.Block, entry.Results)
	n.storeEntry(before, entry)
}

func (n *testNode) storeEntry(before *chain.State, entry store.Entry) {
	var err error
	entry.Encoded, err = entry.Block.Encode()
	require.NoError(n.t, err)
	require.NoError(n.t, n.store.Repair(before, []store.Entry{entry}))
}

func TestResultsOfALargeSlashArePaged(t *testing.T) {
	const eventCount, expectedPageCount = 400_001, 22
	node := startTestNode(t, 4)
	node.commitBlock(node.signTransfers(3))
	node.rewriteBlock(1, func(_ *chain.Block, results *abci.ResponseFinalizeBlock) {
		results.Events = make([]abci.Event, eventCount)
		for index := range results.Events {
			results.Events[index].Type = strconv.Itoa(index)
		}
	})
	_, err := node.comet.BlockResults(t.Context(), nil)
	require.ErrorContains(t, err, fmt.Sprint("page=1 to page=", expectedPageCount))
	var transactionCount, nextIndex int
	for page := 1; page <= expectedPageCount; page++ {
		var reply struct {
			Result struct {
				PageCount    int               `json:"page_count,string"`
				Transactions []json.RawMessage `json:"txs_results"`
				Events       []abci.Event      `json:"finalize_block_events"`
			}
		}
		_, body := node.sendRequest(fmt.Sprint("/block_results?height=1&page=", page), "")
		require.NoError(t, json.Unmarshal([]byte(body), &reply))
		require.Equal(t, expectedPageCount, reply.Result.PageCount)
		transactionCount += len(reply.Result.Transactions)
		for _, event := range reply.Result.Events {
			require.Equal(t, strconv.Itoa(nextIndex), event.Type)
			nextIndex++
		}
	}
	require.Equal(t, []int{3, eventCount}, []int{transactionCount, nextIndex})
}

func TestLongValidatorListIsPaged(t *testing.T) {
	testChain, appState := newTestChain(t, 1), app.NewGenesisState()
	for index := range 20_005 {
		key := chain.PublicKey{1, byte(index), byte(index >> 8)}
		appState.Validators = append(appState.Validators,
			app.GenesisValidator{ConsensusAddress: app.Address(key.Address()), PublicKey: &key})
	}
	var err error
	testChain.Genesis.AppState, err = json.Marshal(appState)
	require.NoError(t, err)
	node := startNodeOfChain(t, testChain, vfs.NewMem())
	node.commitEmptyBlocks(1)
	unpaged, err := node.comet.ABCIQuery(t.Context(), app.QueryValidators, nil)
	require.NoError(t, err)
	require.Contains(t, unpaged.Response.Log, "page")
	validators, err := client.New(node.comet.Remote()).GetValidators(t.Context())
	require.NoError(t, err)
	require.Len(t, validators, len(appState.Validators)+1)
	for index, expected := range appState.Validators {
		require.Equal(t, expected.ConsensusAddress, validators[index].ConsensusAddress)
	}
}
