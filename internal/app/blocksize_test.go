package app

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/chain"
)

func TestChangeBlockSizeWithOverTwoThirdsOfPower(t *testing.T) {
	network := startChain(t, vfs.NewMem(), newTestGenesis())
	require.Equal(t, 3, testValidatorCount)
	// castVote returns the size that the block with the vote sets, or zero.
	castVote := func(sender, validator int, size uint64, expectedCode uint32) int64 {
		vote := network.sign(sender, newOperation(transaction.KindVoteBlockSize, validator, size))
		response, err := network.FinalizeBlock(t.Context(), network.newRequest([][]byte{vote}))
		require.NoError(t, err)
		require.Equal(t, expectedCode, response.TxResults[0].Code)
		network.height++
		return response.ConsensusParamUpdates.GetBlock().GetMaxBytes()
	}
	const size = 8 << 20
	require.Zero(t, castVote(0, 0, size, transaction.CodeOK))
	require.EqualValues(t, testBalance-1, network.getBalance(0))
	require.Zero(t, castVote(1, 1, size, transaction.CodeOK), "exactly two thirds")
	require.Zero(t, castVote(1, 2, size, transaction.CodeNotOwner))
	require.Zero(t, castVote(2, 2, size+1, transaction.CodeOK))
	require.Zero(t, castVote(2, 2, chain.MaxBlockBytesLimit+1, transaction.CodeMalformed))
	require.Zero(t, castVote(2, 2, chain.MinBlockBytesLimit-1, transaction.CodeMalformed))
	require.Zero(t, castVote(0, 0, 0, transaction.CodeOK))
	require.Zero(t, castVote(2, 2, size, transaction.CodeOK))

	restored, err := decodeState(network.state.encode(), network.appHash)
	require.NoError(t, err)
	network.state = restored
	require.EqualValues(t, size, network.getValidator(1).BlockSizeVote)
	require.EqualValues(t, size, castVote(0, 0, size, transaction.CodeOK))
}

// Release 0.3.0 could not decode a vote, whatever its signature.
func TestTreatBlockSizeVoteAsMalformedUnderEarlierRules(t *testing.T) {
	application := openApplication(t, vfs.NewMem())
	application.SetRulesVersion(chain.RulesV3)
	_, err := application.InitChain(t.Context(), newInitChainRequest(t, newTestGenesis()))
	require.NoError(t, err)
	network := &testChain{t: t, Application: application}
	network.powers = map[int64]map[Address]int64{2: {getAddress(0): 10}}
	vote := network.sign(0, newOperation(transaction.KindVoteBlockSize, 0, 8<<20))
	transfer := network.sign(3, newTransfer(4, 1))
	forgedVote, forgedTransfer := slices.Clone(vote), slices.Clone(transfer)
	forgedVote[len(vote)-20] ^= 1
	forgedTransfer[len(transfer)-20] ^= 1
	block := slices.Concat(slices.Repeat([][]byte{forgedVote}, maxBadSignatures), [][]byte{vote, transfer},
		slices.Repeat([][]byte{forgedTransfer}, maxBadSignatures), [][]byte{vote})
	require.Equal(t, transaction.CodeMalformed, network.CheckTransactions([][]byte{vote})[0].Code)
	network.PreverifyBlock(network.newRequest(block).Hash, block, nil)
	require.Equal(t, slices.Concat(
		slices.Repeat([]uint32{transaction.CodeMalformed}, maxBadSignatures+1), []uint32{transaction.CodeOK},
		slices.Repeat([]uint32{transaction.CodeBadSignature}, maxBadSignatures), []uint32{transaction.CodeNotExecuted},
	), network.finalizeBlock(block...))
}
