package rpc

import (
	"encoding/base64"
	"encoding/json"
	"fmt"

	cmtjson "github.com/cometbft/cometbft/libs/json"
	cmttypes "github.com/cometbft/cometbft/types"
)

// The functions in this file give the same JSON as CometBFT's encoder for the few values that
// grow with the number of transactions, without its reflection and repeated validation.

type member struct {
	name  string
	value any
}

// encodeObject copies json.RawMessage values, nests []member values and passes others to CometBFT's encoder.
func encodeObject(members ...member) (json.RawMessage, error) {
	return appendObject(nil, members)
}

func appendObject(buffer []byte, members []member) (_ []byte, err error) {
	separator := '{'
	for _, current := range members {
		buffer, separator = fmt.Appendf(buffer, "%c%q:", separator, current.name), ','
		var encoded []byte
		switch value := current.value.(type) {
		case json.RawMessage:
			encoded = value
		case []member:
			buffer, err = appendObject(buffer, value)
		default:
			encoded, err = cmtjson.Marshal(value)
		}
		if err != nil {
			return nil, fmt.Errorf("encode %s: %w", current.name, err)
		}
		buffer = append(buffer, encoded...)
	}
	return append(buffer, '}'), nil
}

func listBlockMembers(block *cmttypes.Block) []member {
	size := 2
	for _, transaction := range block.Txs {
		size += base64.StdEncoding.EncodedLen(len(transaction)) + 3
	}
	transactions := append(make(json.RawMessage, 0, size), '[')
	for index, transaction := range block.Txs {
		if index > 0 {
			transactions = append(transactions, ',')
		}
		transactions = append(base64.StdEncoding.AppendEncode(append(transactions, '"'), transaction), '"')
	}
	return []member{
		{"header", block.Header}, {"data", []member{{"txs", append(transactions, ']')}}},
		{"evidence", block.Evidence}, {"last_commit", block.LastCommit},
	}
}

func encodeTransactionEventData(height int64, index int, transaction, encodedResult []byte) []byte {
	buffer := make([]byte, 0, 128+base64.StdEncoding.EncodedLen(len(transaction))+len(encodedResult))
	buffer = fmt.Appendf(buffer, `{"type":"tendermint/event/Tx","value":{"TxResult":{"height":"%d",`, height)
	if index > 0 {
		buffer = fmt.Appendf(buffer, `"index":%d,`, index)
	}
	buffer = base64.StdEncoding.AppendEncode(append(buffer, `"tx":"`...), transaction)
	return fmt.Appendf(buffer, `","result":%s}}}`, encodedResult)
}
