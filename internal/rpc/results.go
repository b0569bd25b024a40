package rpc

import (
	"encoding/json"
	"fmt"
	"slices"

	abci "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/rpc/jsonrpc"
)

const (
	// A slash has events for every delegator, so the size of a block does not bound its events.
	eventsPerPage = 20_000
	// maxUnpagedEvents is about what fits maxBufferedBytes. More are refused before they are encoded.
	maxUnpagedEvents = 400_000
	// maxResultsBytes leaves room for the request, and for the other members of the reply.
	maxResultsBytes = maxBufferedBytes - 1<<20
)

// encodeTransactionResults gives up at maxResultsBytes. The results are not divided into pages, since a
// client that reads only the first would miss deposits.
func (v *blockView) encodeTransactionResults() (json.RawMessage, error) {
	if len(v.Transactions) == 0 {
		return json.RawMessage("null"), nil
	}
	parts, size := [][]byte{{'['}}, 0
	var encoded []byte
	for index := range v.Transactions {
		encoded = appendTransactionResult(encoded[:0], v.getResult(index))
		if size += len(encoded) + 1; size > maxResultsBytes {
			return nil, fmt.Errorf("the transaction results of block %d exceed one reply; read them in pages of tx_search "+
				"with tx.height = %[1]d, and the block's own events from page=2 on", v.Header.Height)
		}
		parts = append(parts, slices.Clone(encoded), []byte{','})
	}
	parts[len(parts)-1] = []byte{']'}
	return slices.Concat(parts...), nil
}

type resultsParams struct {
	Height *jsonrpc.Integer `json:"height"`
	Page   *jsonrpc.Integer `json:"page"`
}

func (s *Server) getBlockResults(_ *jsonrpc.Call, params resultsParams) (json.RawMessage, error) {
	view, err := s.loadRequestedBlock(params.Height)
	if err != nil {
		return nil, err
	}
	if view.eventsErr != nil && view.deriver == nil {
		return nil, fmt.Errorf("block %d: %w", view.Header.Height, view.eventsErr)
	}
	// The first page has every transfer, since those events are derived, and its results name what they lack.
	if view.eventsErr != nil && (params.Page == nil || *params.Page != 1) {
		return nil, fmt.Errorf("block %d: %w, or read its transfers with page=1", view.Header.Height, view.eventsErr)
	}
	transactionResults := json.RawMessage("[]")
	if params.Page == nil || *params.Page == 1 {
		if transactionResults, err = view.encodeResults(); err != nil {
			return nil, err
		}
	}
	results, events := view.results, view.results.Events
	members := []member{{"height", view.Header.Height}}
	// The first page has the transactions, and the others have the events of the block.
	pageCount := 1 + (len(events)+eventsPerPage-1)/eventsPerPage
	if view.eventsErr != nil {
		pageCount = max(pageCount, 2) // An audit must meet the refusal.
	}
	errTooLarge := fmt.Errorf("the results of block %d exceed one reply; request them with page=1 to page=%d",
		view.Header.Height, pageCount)
	switch page := params.Page; {
	case page == nil && len(events) > maxUnpagedEvents:
		return nil, errTooLarge
	case page == nil:
	case *page < 1 || *page > jsonrpc.Integer(pageCount):
		return nil, fmt.Errorf("page is %d, expected 1 to %d", *page, pageCount)
	case *page == 1:
		events = []abci.Event{}
	default:
		events = events[int(*page-2)*eventsPerPage:]
		events = events[:min(len(events), eventsPerPage)]
	}
	if params.Page != nil {
		members = append(members, member{"page_count", pageCount})
	}
	encoded, err := encodeObject(append(members,
		member{"txs_results", transactionResults},
		member{"finalize_block_events", events},
		member{"validator_updates", results.ValidatorUpdates},
		member{"consensus_param_updates", results.ConsensusParamUpdates},
		member{"app_hash", results.AppHash},
	)...)
	if params.Page == nil && len(encoded) > maxResultsBytes {
		return nil, errTooLarge
	}
	return encoded, err
}
