package rpc

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtjson "github.com/cometbft/cometbft/libs/json"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"
)

// The functions in this file give the same JSON as CometBFT's encoder for the few values that
// can be large, without its reflection, copies and repeated validation.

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

// encodeQueryResult allocates the encoding of response.Value once. CometBFT's encoder copies it about ten times.
func encodeQueryResult(response abci.ResponseQuery) (json.RawMessage, error) {
	// No string contains valuePrefix, since a quote in a string is escaped.
	const valuePrefix = `,"value":`
	value := response.Value
	response.Value = nil
	encoded, err := cmtjson.Marshal(&coretypes.ResultABCIQuery{Response: response})
	if err != nil {
		return nil, err
	}
	head, tail, _ := bytes.Cut(encoded, []byte(valuePrefix+"null"))
	buffer := make([]byte, 0, len(encoded)+base64.StdEncoding.EncodedLen(len(value)))
	return append(appendBase64(append(append(buffer, head...), valuePrefix...), value), tail...), nil
}

func appendTransactionResult(buffer []byte, result abci.ExecTxResult) []byte {
	buffer = strconv.AppendUint(append(buffer, `{"code":`...), uint64(result.Code), 10)
	buffer = appendBase64(append(buffer, `,"data":`...), result.Data)
	buffer = appendString(append(buffer, `,"log":`...), result.Log)
	buffer = appendString(append(buffer, `,"info":`...), result.Info)
	buffer = fmt.Appendf(buffer, `,"gas_wanted":"%d","gas_used":"%d","events":`, result.GasWanted, result.GasUsed)
	buffer = appendArray(buffer, result.Events, appendEvent)
	return append(appendString(append(buffer, `,"codespace":`...), result.Codespace), '}')
}

func appendEvent(buffer []byte, source abci.Event) []byte {
	buffer = appendString(append(buffer, `{"type":`...), source.Type)
	return append(appendArray(append(buffer, `,"attributes":`...), source.Attributes, appendAttribute), '}')
}

func appendAttribute(buffer []byte, attribute abci.EventAttribute) []byte {
	buffer = appendString(append(buffer, `{"key":`...), attribute.Key)
	buffer = appendString(append(buffer, `,"value":`...), attribute.Value)
	return append(strconv.AppendBool(append(buffer, `,"index":`...), attribute.Index), '}')
}

func appendArray[Element any](buffer []byte, elements []Element, appendElement func([]byte, Element) []byte) []byte {
	buffer = append(buffer, '[')
	for index, element := range elements {
		if index > 0 {
			buffer = append(buffer, ',')
		}
		buffer = appendElement(buffer, element)
	}
	return append(buffer, ']')
}

func appendBase64(buffer, data []byte) []byte {
	if data == nil {
		return append(buffer, "null"...)
	}
	return append(base64.StdEncoding.AppendEncode(append(buffer, '"'), data), '"')
}

func appendString(buffer []byte, text string) []byte {
	if strings.ContainsFunc(text, mayNeedEscape) {
		encoded, _ := json.Marshal(text) // A string always encodes.
		return append(buffer, encoded...)
	}
	return append(append(append(buffer, '"'), text...), '"')
}

func mayNeedEscape(character rune) bool {
	switch character {
	case '"', '\\', '<', '>', '&':
		return true
	}
	return character < ' ' || character > '~'
}
