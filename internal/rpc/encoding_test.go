package rpc

import (
	"math"
	"runtime"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtjson "github.com/cometbft/cometbft/libs/json"
	cmtcrypto "github.com/cometbft/cometbft/proto/tendermint/crypto"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
)

func addEncodingSeeds(f *testing.F) {
	for _, text := range []string{"", "plain", `,"value":null`, "<a&b>\\\"", "\x00\b\f\n\x7f", "é\u2028\xff"} {
		f.Add(text, []byte(text), int64(math.MinInt64))
		f.Add(text, []byte(nil), int64(0))
	}
}

func FuzzQueryResultHasEncodingOfCometBFT(f *testing.F) {
	addEncodingSeeds(f)
	f.Fuzz(func(t *testing.T, text string, data []byte, number int64) {
		response := abci.ResponseQuery{
			Code: uint32(number), Log: text, Info: text, Key: data, Value: data, Height: number, Codespace: text,
			ProofOps: &cmtcrypto.ProofOps{Ops: []cmtcrypto.ProofOp{{Type: text, Data: data}}},
		}
		expected, err := cmtjson.Marshal(&coretypes.ResultABCIQuery{Response: response})
		require.NoError(t, err)
		actual, err := encodeQueryResult(response)
		require.NoError(t, err)
		require.Equal(t, string(expected), string(actual))
	})
}

func FuzzTransactionResultHasEncodingOfCometBFT(f *testing.F) {
	addEncodingSeeds(f)
	f.Fuzz(func(t *testing.T, text string, data []byte, number int64) {
		attributes := []abci.EventAttribute{{Key: text, Index: true}, {Value: text}}
		for _, events := range [][]abci.Event{nil, {}, {{}, {Type: text, Attributes: attributes}}} {
			result := abci.ExecTxResult{
				Code: uint32(number) - 1, Data: data, Log: text, Info: "i" + text, GasWanted: number, GasUsed: number + 1,
				Events: events, Codespace: "c" + text,
			}
			expected, err := cmtjson.Marshal(&result)
			require.NoError(t, err)
			require.Equal(t, string(expected), string(appendTransactionResult(nil, result)))
		}
	})
}

func TestQueryResultAllocatesItsValueOnce(t *testing.T) {
	var before, after runtime.MemStats
	response := abci.ResponseQuery{Value: make([]byte, 24<<20)}
	runtime.ReadMemStats(&before)
	encoded, err := encodeQueryResult(response)
	runtime.ReadMemStats(&after)
	require.NoError(t, err)
	require.Less(t, int(after.TotalAlloc-before.TotalAlloc), 2*len(encoded))
}

func TestTransactionResultsNeedNoAllocationPerAttribute(t *testing.T) {
	const attributeCount = 10_000
	result := &abci.ExecTxResult{Events: []abci.Event{{Attributes: make([]abci.EventAttribute, attributeCount)}}}
	view := &blockView{
		Block:   &chain.Block{Transactions: [][]byte{{1}}},
		results: &abci.ResponseFinalizeBlock{TxResults: []*abci.ExecTxResult{result}},
	}
	allocationCount := testing.AllocsPerRun(1, func() {
		_, err := view.encodeTransactionResults()
		require.NoError(t, err)
	})
	require.Less(t, int(allocationCount), attributeCount)
}
