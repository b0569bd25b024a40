package rpc

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

	cmtjson "github.com/cometbft/cometbft/libs/json"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
	"github.com/haltsafe/haltsafe/internal/rpc/rpcclient"
)

func TestBlocksAndCommitsVerifyWithCometBFT(t *testing.T) {
	node, ctx := startTestNode(t, 4), t.Context()
	node.commitBlock(nil, 0, 1, 2)
	node.commitBlock(node.signTransfers(3))
	node.commitEmptyBlocks(1)
	for height := int64(1); height <= 3; height++ {
		block, err := node.comet.Block(ctx, &height)
		require.NoError(t, err)
		require.NoError(t, block.Block.ValidateBasic())
		require.Equal(t, block.BlockID.Hash, block.Block.Hash())

		byHash, err := node.comet.BlockByHash(ctx, block.BlockID.Hash)
		require.NoError(t, err)
		require.Equal(t, block.BlockID, byHash.BlockID)
		header, err := node.comet.HeaderByHash(ctx, block.BlockID.Hash)
		require.NoError(t, err)
		require.Equal(t, block.Block.Header, *header.Header)

		commit, err := node.comet.Commit(ctx, &height)
		require.NoError(t, err)
		require.Equal(t, height < 3, commit.CanonicalCommit)
		validators, err := node.comet.Validators(ctx, &height, nil, nil)
		require.NoError(t, err)
		set := cmttypes.NewValidatorSet(validators.Validators)
		require.EqualValues(t, block.Block.ValidatorsHash, set.Hash())
		require.NoError(t, set.VerifyCommit(chaintest.ChainID, block.BlockID, height, commit.Commit))
	}
	unknown, err := node.comet.BlockByHash(ctx, make([]byte, 32))
	require.NoError(t, err)
	require.Nil(t, unknown.Block)

	results, err := node.comet.BlockResults(ctx, new(int64(2)))
	require.NoError(t, err)
	latest, err := node.comet.Header(ctx, nil)
	require.NoError(t, err)
	require.EqualValues(t, latest.Header.LastResultsHash, cmttypes.NewResults(results.TxsResults).Hash())
	require.EqualValues(t, latest.Header.AppHash, results.AppHash)
}

// encodeReference returns CometBFT's own encoding of the block and block_results replies.
func encodeReference(t testing.TB, node *testNode, height int64) (block, results []byte) {
	stored, id, err := node.store.LoadBlock(height)
	require.NoError(t, err)
	block, err = cmtjson.Marshal(&coretypes.ResultBlock{
		BlockID: id.ToComet(), Block: stored.ToComet(node.State.Validators),
	})
	require.NoError(t, err)
	response := node.loadResultsWithEvents(stored)
	results, err = cmtjson.Marshal(&coretypes.ResultBlockResults{
		Height: height, TxsResults: append(response.TxResults[:0:0], response.TxResults...),
		FinalizeBlockEvents: response.Events, ValidatorUpdates: response.ValidatorUpdates,
		ConsensusParamUpdates: response.ConsensusParamUpdates, AppHash: response.AppHash,
	})
	require.NoError(t, err)
	return block, results
}

func TestFastEncodingEqualsCometBFTEncoding(t *testing.T) {
	node := startTestNode(t, 4)
	node.commitBlock(node.signTransfers(1))
	node.commitBlock(append(node.signTransfers(3), []byte("<invalid>")))
	block, results := encodeReference(t, node, 2)
	for path, expected := range map[string][]byte{"/block?height=2": block, "/block_results?height=2": results} {
		_, actual := node.sendRequest(path, "")
		require.Equal(t, fmt.Sprintf(`{"jsonrpc":"2.0","id":-1,"result":%s}`, expected), actual)
	}
}

func TestHeightAndPageErrorsFollowCometBFT(t *testing.T) {
	node, ctx := startTestNode(t, 130), t.Context()
	_, err := node.comet.Block(ctx, nil)
	require.ErrorContains(t, err, "must be less than or equal to the current blockchain height 0")
	node.commitEmptyBlocks(25)
	require.NoError(t, node.store.Prune(3))
	for path, expected := range map[string]string{
		"/block?height=0":                       "height must be greater than 0, but got 0",
		"/commit?height=26":                     "height 26 must be less than or equal to the current blockchain height 25",
		"/validators?height=27":                 "height 27 must be less than or equal to the current blockchain height 26",
		"/block_results?height=2":               "height 2 is not available, lowest height is 3",
		"/validators?page=3&per_page=500":       "page should be within [1, 2] range, given 3",
		"/blockchain?minHeight=9&maxHeight=8":   "min height 9 can't be greater than max height 8",
		"/blockchain?minHeight=-1":              "heights must be non-negative",
		"/genesis_chunked?chunk=1":              "there are 1 chunks, 1 is invalid",
		"/tx?hash=0x00":                         "hash has 1 bytes, expected 32",
		"/signing_history?blocks=301":           "expected 1 to 300",
		"/tx_search?query=%22fee.amount%3D1%22": "events are not indexed",
		"/broadcast_evidence?evidence=%7B%7D":   "decode evidence",
		"/broadcast_evidence?evidence=null":     "expected tendermint/DuplicateVoteEvidence",
		"/block?height=99999999999999999999999": "is not a 64-bit integer",
	} {
		httpStatus, body := node.sendRequest(path, "")
		require.Equal(t, http.StatusInternalServerError, httpStatus, path)
		require.Contains(t, body, expected)
	}
	lowest, err := node.comet.Block(ctx, new(int64(3)))
	require.NoError(t, err)
	require.NoError(t, lowest.Block.ValidateBasic())
	page, err := node.comet.Validators(ctx, nil, new(2), new(500))
	require.NoError(t, err)
	require.Equal(t, []int{26, 30, 130}, []int{int(page.BlockHeight), page.Count, page.Total})
	metas, err := node.comet.BlockchainInfo(ctx, 0, 0)
	require.NoError(t, err)
	require.Len(t, metas.BlockMetas, maxBlockMetas)
	require.EqualValues(t, 25, metas.BlockMetas[0].Header.Height)
}

func TestTransactionLifecycle(t *testing.T) {
	node, ctx := startTestNode(t, 4), t.Context()
	transfers := node.signTransfers(4)
	checked, err := node.comet.CheckTx(ctx, transfers[0])
	require.NoError(t, err)
	require.True(t, checked.IsOK())
	accepted, err := node.comet.BroadcastTxSync(ctx, transfers[0])
	require.NoError(t, err)
	require.Zero(t, accepted.Code)
	_, err = node.comet.BroadcastTxAsync(ctx, transfers[0])
	require.ErrorContains(t, err, "tx already exists in cache")
	codes, err := node.client.BroadcastBatch(ctx, append(transfers[:4:4], []byte("invalid"), make([]byte, 1<<21)))
	require.NoError(t, err)
	require.Equal(t, []uint32{0, 0, 0, 0, transaction.CodeMalformed, rpcclient.CodeTooLarge}, codes)
	_, err = node.client.BroadcastBatch(ctx, make([][]byte, rpcclient.MaxBatchTransactions+1))
	require.ErrorContains(t, err, "limit is 4096")
	pending, err := node.comet.UnconfirmedTxs(ctx, new(3))
	require.NoError(t, err)
	require.Equal(t, []int{3, 4, 800}, []int{pending.Count, pending.Total, int(pending.TotalBytes)})
	_, err = node.comet.Tx(ctx, accepted.Hash, false)
	require.ErrorContains(t, err, "not found")
	_, err = node.client.GetCompactBlock(ctx, 1, false)
	require.ErrorIs(t, err, rpcclient.ErrNotCommitted)

	block := node.commitBlock(append(node.reapTransactions(1<<20), node.signOverdraft()))
	hash := sha256.Sum256(transfers[2])
	found, err := node.comet.Tx(ctx, hash[:], true)
	require.NoError(t, err)
	require.EqualValues(t, 2, found.Index)
	require.NoError(t, found.Proof.Validate(block.Header.DataHash))
	search, err := node.comet.TxSearch(ctx, fmt.Sprintf("tx.hash='%x'", hash), true, nil, nil, "")
	require.NoError(t, err)
	require.Equal(t, []*coretypes.ResultTx{found}, search.Txs)
	search, err = node.comet.TxSearch(ctx, "tx.height=1", false, new(2), new(2), "desc")
	require.NoError(t, err)
	require.Equal(t, []int{5, 2, 1}, []int{search.TotalCount, int(search.Txs[0].Index), int(search.Txs[1].Index)})
	search, err = node.comet.TxSearch(ctx, "tx.height=1 AND transfer.amount=6", false, nil, nil, "")
	require.NoError(t, err)
	require.Empty(t, search.Txs)

	compact, err := node.client.GetCompactBlock(ctx, 1, true)
	require.NoError(t, err)
	require.Equal(t, hash[:], compact.TransactionHashes[64:96])
	require.Equal(t, []rpcclient.Failure{{Index: 4, Code: transaction.CodeInsufficientFunds}}, compact.Failures)
	account, err := node.client.Query(ctx, "/account", []byte(transaction.Address{1}.String()))
	require.NoError(t, err)
	require.Regexp(t, `"balance":"?20\b`, string(account.Value))
	info, err := node.comet.ABCIInfo(ctx)
	require.NoError(t, err)
	require.Equal(t, compact.AppHash, info.Response.LastBlockAppHash)
}

type commitOutcome struct {
	result *coretypes.ResultBroadcastTxCommit
	err    error
}

// startCommitRequest returns once the transfer is in the mempool.
func startCommitRequest(t *testing.T, node *testNode) <-chan commitOutcome {
	outcome, transfer := make(chan commitOutcome, 1), node.signTransfers(1)[0]
	go func() {
		result, err := node.comet.BroadcastTxCommit(t.Context(), transfer)
		outcome <- commitOutcome{result, err}
	}()
	require.Eventually(t, func() bool { return len(node.mempool.List(1)) == 1 }, p2ptest.Timeout, time.Millisecond)
	return outcome
}

func TestWaitingClientLearnsOfCommitOrHalt(t *testing.T) {
	node := startTestNode(t, 4, func(config *Config) { config.CommitTimeoutMs = 120_000 })
	outcome := startCommitRequest(t, node)
	node.commitEmptyBlocks(1)
	node.commitBlock(node.reapTransactions(1 << 20))
	committed := <-outcome
	require.NoError(t, committed.err)
	require.EqualValues(t, 2, committed.result.Height)

	outcome = startCommitRequest(t, node)
	node.editStatus(func(status *Status) { status.IsHalted, status.Reachable = true, chain.Bitmap{0b0101} })
	require.ErrorContains(t, (<-outcome).err,
		"chain is halted at height 2: no commit for 0s, reachable voting power is 1998 of 3994 and a commit needs 2663")

	status, err := node.client.GetStatus(t.Context())
	require.NoError(t, err)
	require.True(t, status.Liveness.Halted)
	require.Len(t, status.Liveness.Missing, 2)
	require.Equal(t, rpcclient.Validator{
		Address: node.State.Validators.At(1).Address.String(), Name: "validator-2", VotingPower: 999,
	}, status.Liveness.Missing[0])
	_, err = node.comet.Block(t.Context(), nil)
	require.NoError(t, err)
	httpStatus, body := node.sendRequest("/readyz", "")
	require.Equal(t, http.StatusServiceUnavailable, httpStatus)
	require.Contains(t, body, "halted at height 2")
}

func TestWaitingClientTimesOutOnLiveChain(t *testing.T) {
	node := startTestNode(t, 1, func(config *Config) { config.CommitTimeoutMs = 1 })
	require.ErrorContains(t, (<-startCommitRequest(t, node)).err, "timed out waiting for tx to be included in a block")
}

func TestNodeThatIsCatchingUpGivesNoStaleAnswer(t *testing.T) {
	node := startTestNode(t, 1)
	node.commitEmptyBlocks(2)
	node.editStatus(func(status *Status) { status.IsCatchingUp = true })
	for _, path := range []string{
		"/block", "/validators", "/abci_query?path=/supply", "/broadcast_tx_sync?tx=0x00", fmt.Sprintf("/tx?hash=0x%064x", 1),
		"/readyz",
	} {
		httpStatus, body := node.sendRequest(path, "")
		require.Equal(t, http.StatusServiceUnavailable, httpStatus, path)
		require.Contains(t, body, "catching up at height 2")
	}
	for _, path := range []string{"/block?height=2", "/status", "/healthz"} {
		httpStatus, _ := node.sendRequest(path, "")
		require.Equal(t, http.StatusOK, httpStatus, path)
	}
}

func TestNodeInformation(t *testing.T) {
	node, ctx := startTestNode(t, 4), t.Context()
	status, err := node.comet.Status(ctx)
	require.NoError(t, err)
	require.Zero(t, status.SyncInfo.LatestBlockHeight)
	node.commitEmptyBlocks(1)
	block := node.commitBlock(nil)
	node.editStatus(func(status *Status) {
		status.Round, status.Step, status.Prevotes = 1, chain.StepPrevote, chain.Bitmap{0b0011}
	})
	node.signerStatus.Store(&SignerStatus{
		Latencies: []time.Duration{9 * time.Millisecond, time.Millisecond, 2 * time.Millisecond},
	})
	extended, err := node.client.GetStatus(ctx)
	require.NoError(t, err)
	require.Equal(t, block.Header.Hash(), extended.SyncInfo.LatestBlockHash)
	require.EqualValues(t, 1, extended.SyncInfo.EarliestBlockHeight)
	require.EqualValues(t, 1000, extended.ValidatorInfo.VotingPower)
	require.Equal(t, &rpcclient.Latency{P50: 2, P99: 9, Max: 9, SampleCount: 3}, extended.Signer.LatencyMs)

	state, err := node.comet.ConsensusState(ctx)
	require.NoError(t, err)
	require.Contains(t, string(state.RoundState), `"height/round/step":"3/1/4"`)
	require.Contains(t, string(state.RoundState), `BA{4:xx__} 1999/3994 = 0.50`)
	params, err := node.comet.ConsensusParams(ctx, nil)
	require.NoError(t, err)
	require.NoError(t, params.ConsensusParams.ValidateBasic())
	require.Equal(t, node.Genesis.Params.MaxBlockBytes, params.ConsensusParams.Block.MaxBytes)

	genesis, err := node.comet.Genesis(ctx)
	require.NoError(t, err)
	require.NoError(t, genesis.Genesis.ValidateAndComplete())
	require.EqualValues(t, block.Header.ValidatorsHash, genesis.Genesis.ValidatorHash())
	chunk, err := node.comet.GenesisChunked(ctx, 0)
	require.NoError(t, err)
	decoded, err := base64.StdEncoding.DecodeString(chunk.Data)
	require.NoError(t, err)
	_, err = cmttypes.GenesisDocFromJSON(decoded)
	require.NoError(t, err)
	var native chain.Genesis
	_, body := node.sendRequest("/genesis.json", "")
	require.NoError(t, json.Unmarshal([]byte(body), &native))
	require.Equal(t, *node.Genesis, native)

	for path, expected := range map[string]string{
		"/": "block(height)", "/readyz": "ready", "/metrics": "go_goroutines", "/dashboard": "<title>Haltsafe",
		"/net_info": `"n_peers":"1"`, "/health": `"result":{}`,
	} {
		httpStatus, body := node.sendRequest(path, "")
		require.Equal(t, http.StatusOK, httpStatus, path)
		require.Contains(t, body, expected)
	}
}

func TestBroadcastEvidenceReachesBlock(t *testing.T) {
	node := startTestNode(t, 4)
	block := node.commitBlock(nil)
	signPrevote := func(name string) chain.SignedMessage {
		return node.Sign(node.State.Validators, 3, chain.Message{
			Position: chain.Position{Height: 1, Step: chain.StepPrevote}, Block: chaintest.NewBlockID(name),
		})
	}
	evidence, err := chain.NewEvidence(node.State.Validators, 3, signPrevote("first"), signPrevote("second"),
		block.Header.Time)
	require.NoError(t, err)
	evidence.VoteB.Signature[0] ^= 1
	_, err = node.comet.BroadcastEvidence(t.Context(), evidence)
	require.ErrorContains(t, err, "failed to add evidence")
	evidence.VoteB.Signature[0] ^= 1
	_, err = node.comet.BroadcastEvidence(t.Context(), evidence)
	require.NoError(t, err)
	node.commitEmptyBlocks(1)
	committed, err := node.comet.Block(t.Context(), nil)
	require.NoError(t, err)
	require.NoError(t, committed.Block.ValidateBasic())
	require.Len(t, committed.Block.Evidence.Evidence, 1)

	// The offender leaves the set at height 4, and stays in the history.
	node.commitEmptyBlocks(3)
	history, err := node.client.GetSigningHistory(t.Context(), 10, true)
	require.NoError(t, err)
	require.Equal(t, "111-", history.Keys[3].Blocks)
	require.Zero(t, history.Keys[3].Validator.VotingPower)
}

func TestSigningHistoryListsKeysOfOwnCluster(t *testing.T) {
	node := startTestNode(t, 4)
	node.commitEmptyBlocks(2)
	node.commitBlock(nil, 0, 2, 3)
	node.commitEmptyBlocks(2)
	for range 2 {
		history, err := node.client.GetSigningHistory(t.Context(), 3, false)
		require.NoError(t, err)
		require.EqualValues(t, 2, history.FirstHeight)
		require.Len(t, history.Keys, 2)
		require.Equal(t, []string{"111", "101"}, []string{history.Keys[0].Blocks, history.Keys[1].Blocks})
	}
}

func TestConfigNamesInvalidLimit(t *testing.T) {
	config := DefaultConfig()
	config.MaxBatchRequests = 0
	require.ErrorContains(t, config.Validate(), "rpc.max_batch_requests is 0")
}
