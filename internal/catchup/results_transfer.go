package catchup

import (
	"context"
	"fmt"

	abci "github.com/cometbft/cometbft/abci/types"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/haltsafe/haltsafe/internal/catchup/catchuppb"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/p2p"
)

const (
	resultsPartBytes = 8 << 20
	// maxResultsBytes holds the events of a slash of over a million delegations.
	maxResultsBytes = 256 << 20
	// The structures of decoded results may take twice their encoded size, and this much more.
	maxResultsOverheadBytes = 64 << 20
)

// messageLayout gives the size of a decoded message, and those of its fields that can be repeated.
type messageLayout struct {
	size   int
	fields fieldLayouts
}

type fieldLayouts map[protowire.Number]messageLayout

var (
	eventLayout   = messageLayout{40, fieldLayouts{2: {size: 40}}}
	resultsLayout = messageLayout{fields: fieldLayouts{
		1: eventLayout,
		2: {144, fieldLayouts{7: eventLayout}},                              // tx_results
		3: {size: 64},                                                       // validator_updates
		4: {fields: fieldLayouts{3: {fields: fieldLayouts{1: {size: 16}}}}}, // validator.pub_key_types
	}}
)

// estimateSize stops at malformed bytes, and reports them.
func (l messageLayout) estimateSize(encoded []byte) (size int, isValid bool) {
	size, isValid = l.size, true
	for isValid && l.fields != nil && len(encoded) > 0 {
		number, _, length := protowire.ConsumeField(encoded)
		if length < 0 {
			return size, false
		}
		if field, isListed := l.fields[number]; isListed {
			_, _, tagLength := protowire.ConsumeTag(encoded)
			content, _ := protowire.ConsumeBytes(encoded[tagLength:length])
			fieldSize, isFieldValid := field.estimateSize(content)
			size, isValid = size+fieldSize, isFieldValid
		}
		encoded = encoded[length:]
	}
	return size, isValid
}

func decodeResults(encoded []byte, transactionCount int) (*abci.ResponseFinalizeBlock, error) {
	limit := 2*len(encoded) + maxResultsOverheadBytes + transactionCount*resultsLayout.fields[2].size
	if size, isValid := resultsLayout.estimateSize(encoded); !isValid || size > limit {
		return nil, fmt.Errorf("results are malformed, or decode to more than %d bytes", limit)
	}
	results := &abci.ResponseFinalizeBlock{}
	err := results.Unmarshal(encoded)
	if err == nil && len(results.TxResults) != transactionCount {
		err = fmt.Errorf("block has %d results, expected %d", len(results.TxResults), transactionCount)
	}
	return results, err
}

// resultsReport is one peer's unverified copy of a block's results.
type resultsReport struct {
	results *abci.ResponseFinalizeBlock
	peer    p2p.ID
	// lacksEvents means that peer does not count as a holder of the events.
	lacksEvents bool
}

func (s *Syncer) fetchResults(ctx context.Context, filter peerFilter, block *chain.Block) (resultsReport, error) {
	var encoded []byte
	for partIndex := range uint32(maxResultsBytes / resultsPartBytes) {
		answer, err := s.client.fetchFromAny(ctx, filter,
			&catchuppb.Request{Kind: catchuppb.Request_RESULTS, Height: block.Header.Height, ChunkIndex: partIndex + 1})
		if err != nil && partIndex > 0 {
			// This must not match errNoPeer, since other peers may hold the results.
			return resultsReport{}, fmt.Errorf("peer sent only %d bytes of the results", len(encoded))
		}
		if err != nil {
			return resultsReport{}, err
		}
		encoded, filter = append(encoded, answer.Results...), isPeer(answer.peer)
		if !answer.HasMoreResults || len(answer.Results) != resultsPartBytes {
			results, err := decodeResults(encoded, len(block.Transactions))
			if err != nil {
				s.rejectPeer(answer.peer, err)
			}
			return resultsReport{results, answer.peer, answer.LacksEvents}, err
		}
	}
	return resultsReport{}, fmt.Errorf("results of block %d exceed %d bytes", block.Header.Height, maxResultsBytes)
}
