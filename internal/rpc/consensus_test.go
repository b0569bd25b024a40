package rpc

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/store"
)

func TestEvidenceThatCannotBeEncodedIsRefused(t *testing.T) {
	node := startTestNode(t, 4)
	var votes [2]chain.SignedMessage
	for index := range votes {
		votes[index] = node.Sign(node.State.Validators, 0, chain.Message{
			Position: chain.Position{Height: 1, Step: chain.StepPrecommit}, Block: chaintest.NewBlockID(fmt.Sprint(index)),
		})
	}
	evidence, err := chain.NewEvidence(node.State.Validators, 0, votes[0], votes[1], time.Time{}.Add(-time.Hour))
	require.NoError(t, err)
	_, err = node.comet.BroadcastEvidence(t.Context(), evidence)
	require.ErrorContains(t, err, "before 0001-01-01")
}

func TestEvidenceIsCheckedBeforeItIsDecoded(t *testing.T) {
	node := startTestNode(t, 1)
	const wrapper = `{"type":"tendermint/event/NewEvidence","value":{"evidence":`
	for evidence, expectedError := range map[string]string{
		strings.Repeat(wrapper, 1000) + "null" + strings.Repeat("}}", 1000): "limit is 16384",
		wrapper + "1}}": "expected tendermint/DuplicateVoteEvidence",
		`{"type":"` + evidenceType + `","value":{}}`: "malformed evidence",
	} {
		_, body := node.sendRequest("/", `{"id":1,"method":"broadcast_evidence","params":[`+evidence+`]}`)
		require.Contains(t, body, expectedError)
	}
}

func TestCutOffNodeRefusesLaterHeightWithServerError(t *testing.T) {
	node := startTestNode(t, 4)
	node.editStatus(func(status *Status) { status.MayBeIsolated = true })
	for _, method := range []string{"block_results", "commit", "validators", "compact_block"} {
		httpStatus, body := node.sendRequest("/"+method+"?height=5", "")
		require.Equal(t, http.StatusServiceUnavailable, httpStatus, method)
		require.Contains(t, body, "-32000")
	}
}

// commitEntry commits an empty block, and returns it for another store.
func (n *testNode) commitEntry() store.Entry {
	entry := store.Entry{Block: n.commitBlock(nil), Results: &abci.ResponseFinalizeBlock{}}
	entry.Commit, entry.State = n.executor.LastCommit(), n.executor.State()
	var err error
	entry.Encoded, err = entry.Block.Encode()
	require.NoError(n.t, err)
	return entry
}

func TestConsensusParamsAreThoseOfTheHeight(t *testing.T) {
	node, entry := startTestNode(t, 1), startTestNode(t, 1).commitEntry()
	originalBytes := entry.State.Params.MaxBlockBytes
	entry.State = new(*entry.State) // The pool of its node reads the original.
	entry.State.Params.MaxBlockBytes *= 2
	require.NoError(t, node.store.CommitBlock(entry))
	node.server.NotifyCommit(entry.State, false)
	for height := int64(1); height <= 2; height++ {
		result, err := node.comet.ConsensusParams(t.Context(), &height)
		require.NoError(t, err)
		require.EqualValues(t, originalBytes, result.ConsensusParams.Block.MaxBytes/height)
	}
}

func TestBlockIsServedOnceItsPreviousStateIsReadable(t *testing.T) {
	node := startTestNode(t, 1)
	node.commitEmptyBlocks(3)
	_, err := node.comet.BlockResults(t.Context(), new(int64(2)))
	require.NoError(t, err)
	require.NoError(t, node.fileSystem.Rename("blocks", "absent"))
	_, err = node.comet.Block(t.Context(), new(int64(2)))
	require.ErrorContains(t, err, "damaged")
	require.NoError(t, node.fileSystem.Rename("absent", "blocks"))
	_, err = node.comet.Block(t.Context(), new(int64(2)))
	require.NoError(t, err)
}

func TestConsensusStateHasBlockHashes(t *testing.T) {
	node := startTestNode(t, 1)
	_, body := node.sendRequest("/consensus_state", "")
	require.Contains(t, body, `"proposal_block_hash":"","locked_block_hash":"","valid_block_hash":""`)
	proposal, valid := chaintest.NewBlockID("proposal"), chaintest.NewBlockID("valid")
	node.editStatus(func(status *Status) { status.Proposal, status.ValidBlock = proposal, valid })
	_, body = node.sendRequest("/consensus_state", "")
	require.Contains(t, body, fmt.Sprintf(`"proposal_block_hash":"%X","locked_block_hash":"%X","valid_block_hash":"%[2]X"`,
		proposal.Hash[:], valid.Hash[:]))
}

func TestNodeIDsHaveTheLengthOfCometBFT(t *testing.T) {
	node := startTestNode(t, 1)
	fullID := node.server.backend.Node.ID
	status, err := node.comet.Status(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, fullID[:40], status.NodeInfo.ID())
	_, body := node.sendRequest("/status", "")
	require.Contains(t, body, `"peer_id":"`+fullID+`"`)
}

func TestLargeTransactionHasTheErrorOfCometBFT(t *testing.T) {
	_, err := startTestNode(t, 1).comet.BroadcastTxSync(t.Context(), make([]byte, 2<<20))
	require.ErrorContains(t, err, "tx too large")
}
