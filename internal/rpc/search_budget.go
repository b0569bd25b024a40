package rpc

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/rpc/jsonrpc"
	"github.com/haltsafe/haltsafe/internal/search"
)

const (
	// searchTimeSlice is how long a search keeps its worker. One that needs more is a long search.
	searchTimeSlice     = 10 * time.Millisecond
	maxLongSearches     = 16
	searchTimeout       = 10 * time.Second
	maxSearchReplyBytes = maxBufferedBytes / 2
)

// searchBudget bounds the time and memory of a request whose work grows with the retained blocks.
type searchBudget struct {
	server             *Server
	call               *jsonrpc.Call
	deadline, sliceEnd time.Time
	isLong             bool
}

// newSearchBudget returns a budget that the caller must release.
func (s *Server) newSearchBudget(call *jsonrpc.Call) searchBudget {
	now := time.Now()
	return searchBudget{server: s, call: call, deadline: now.Add(searchTimeout), sliceEnd: now.Add(searchTimeSlice)}
}

func (b *searchBudget) release() {
	if b.isLong {
		<-b.server.longSearchSlots
	}
}

// checkLimits lets waiting requests have the worker after each time slice.
func (b *searchBudget) checkLimits() error {
	if time.Until(b.sliceEnd) > 0 {
		return nil
	}
	if time.Until(b.deadline) <= 0 {
		return fmt.Errorf("search has not ended within %v; add a condition on the height, or one with '='", searchTimeout)
	}
	if !b.isLong {
		select {
		case b.server.longSearchSlots <- struct{}{}:
			b.isLong = true
		default:
			return jsonrpc.NewServerError("server is overloaded: %d long searches are running", maxLongSearches)
		}
	}
	err := b.call.Wait(b.call.Err)
	b.sliceEnd = time.Now().Add(searchTimeSlice)
	return err
}

// encodePage returns the reply to a search of heights, with resultCount results under listName. It reserves the memory
// of each result before it gives up the worker.
func (b *searchBudget) encodePage(
	listName string, resultCount, totalCount int, heights search.Range, encodeResult func(int) (json.RawMessage, error),
) (json.RawMessage, error) {
	parts, size := [][]byte{fmt.Appendf(nil, "{%q:[", listName)}, 0
	for position := range resultCount {
		if position > 0 {
			if err := b.checkLimits(); err != nil {
				return nil, err
			}
			parts = append(parts, []byte{','})
		}
		encoded, err := encodeResult(position)
		if err != nil {
			return nil, err
		}
		if size += len(encoded); position > 0 && size > maxSearchReplyBytes {
			return nil, fmt.Errorf("the first %d results of the page exceed %d bytes; lower per_page", position+1,
				maxSearchReplyBytes)
		}
		if err := b.call.Reserve(len(encoded)); err != nil {
			return nil, err
		}
		parts = append(parts, encoded)
	}
	return slices.Concat(append(parts, fmt.Appendf(nil, `],"total_count":"%d","first_height":"%d","last_height":"%d"}`,
		totalCount, heights.First, heights.Last))...), nil
}
