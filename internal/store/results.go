package store

import (
	"fmt"

	abci "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/store/storepb"
)

// resultsToProto encodes each distinct result once. The built-in application returns one shared
// value per result code, so a transaction costs one byte.
func resultsToProto(response *abci.ResponseFinalizeBlock) (*storepb.Results, error) {
	remainder := *response
	remainder.TxResults = nil
	encodedResponse, err := remainder.Marshal()
	if err != nil {
		return nil, fmt.Errorf("encode block results: %w", err)
	}
	wire := &storepb.Results{Response: encodedResponse, ResultIndexes: make([]uint32, len(response.TxResults))}
	indexes := map[*abci.ExecTxResult]uint32{}
	for position, result := range response.TxResults {
		index, found := indexes[result]
		if !found {
			encoded, err := result.Marshal()
			if err != nil {
				return nil, fmt.Errorf("encode result of transaction %d: %w", position, err)
			}
			index = uint32(len(wire.DistinctResults))
			indexes[result], wire.DistinctResults = index, append(wire.DistinctResults, encoded)
		}
		wire.ResultIndexes[position] = index
	}
	return wire, nil
}

func resultsFromProto(wire *storepb.Results) (*abci.ResponseFinalizeBlock, error) {
	response := &abci.ResponseFinalizeBlock{}
	if err := response.Unmarshal(wire.GetResponse()); err != nil {
		return nil, fmt.Errorf("decode block results: %w", err)
	}
	distinct := make([]abci.ExecTxResult, len(wire.GetDistinctResults()))
	for index, encoded := range wire.GetDistinctResults() {
		if err := distinct[index].Unmarshal(encoded); err != nil {
			return nil, fmt.Errorf("decode transaction result %d: %w", index, err)
		}
	}
	response.TxResults = make([]*abci.ExecTxResult, len(wire.GetResultIndexes()))
	for position, index := range wire.GetResultIndexes() {
		if int(index) >= len(distinct) {
			return nil, fmt.Errorf("transaction %d has result index %d, expected less than %d", position, index, len(distinct))
		}
		response.TxResults[position] = &distinct[index]
	}
	return response, nil
}
