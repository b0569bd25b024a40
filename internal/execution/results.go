package execution

import (
	"bytes"
	"fmt"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// computeResultsHash returns CometBFT's LastResultsHash. Consecutive equal pointers are encoded once.
func computeResultsHash(results []*abci.ExecTxResult) chain.Hash {
	var leaf []byte
	return chain.ComputeMerkleRoot(len(results), func(index int) []byte {
		if result := results[index]; index == 0 || result != results[index-1] {
			leaf = encodeResult(abci.ExecTxResult{
				Code: result.Code, Data: result.Data, GasWanted: result.GasWanted, GasUsed: result.GasUsed,
			})
		}
		return leaf
	})
}

func encodeResult(result abci.ExecTxResult) []byte {
	encoded, err := result.Marshal()
	if err != nil {
		panic(fmt.Sprintf("encode result with code %d: %v", result.Code, err))
	}
	return encoded
}

// GetResultCodes returns the code of each transaction.
func GetResultCodes(response *abci.ResponseFinalizeBlock) []uint32 {
	codes := make([]uint32, len(response.TxResults))
	for index, result := range response.TxResults {
		codes[index] = result.Code
	}
	return codes
}

// CheckResultCodes reports whether nextHeader certifies results that consist of exactly these codes.
// It is false for an application whose results have data or gas.
func CheckResultCodes(codes []uint32, nextHeader *cmttypes.Header) bool {
	var leaf []byte
	hash := chain.ComputeMerkleRoot(len(codes), func(index int) []byte {
		if index == 0 || codes[index] != codes[index-1] {
			leaf = encodeResult(abci.ExecTxResult{Code: codes[index]})
		}
		return leaf
	})
	return bytes.Equal(hash[:], nextHeader.LastResultsHash)
}
