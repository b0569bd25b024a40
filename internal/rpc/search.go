package rpc

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	cmtjson "github.com/cometbft/cometbft/libs/json"
	"github.com/cometbft/cometbft/libs/pubsub/query/syntax"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"github.com/haltsafe/haltsafe/internal/platform/indexdb"
	"github.com/haltsafe/haltsafe/internal/rpc/jsonrpc"
	"github.com/haltsafe/haltsafe/internal/search"
)

const (
	// indexWaitTimeout is how long a search waits for the indexer to reach its heights.
	indexWaitTimeout = 3 * time.Second
)

var errNoEventIndex = errors.New("events are not indexed; set rpc.index_events = true in node.toml, read " +
	"block_results for each height, or subscribe")

var errShiftedPages = errors.New("pruning may have shifted the pages of this query, which would skip results; " +
	"give it a lower limit on the height, or use order_by=desc")

func parseOrder(orderBy string, isDescendingByDefault bool) (isDescending bool, err error) {
	if !slices.Contains([]string{"", "asc", "desc"}, orderBy) {
		return false, errors.New("expected order_by to be either `asc` or `desc` or empty")
	}
	return orderBy == "desc" || orderBy == "" && isDescendingByDefault, nil
}

// eventSearch is one request to the event index.
type eventSearch struct {
	searchBudget
	page         *jsonrpc.Integer
	pageSize     int
	isDescending bool
	// listName is the member of the reply that lists the results of encodeMatch.
	listName    string
	encodeMatch func(pebble.Reader, search.Match) (json.RawMessage, error)
}

func (s *Server) searchTransactionEvents(
	call *jsonrpc.Call, params searchParams, isDescending bool,
) (json.RawMessage, error) {
	var prover transactionProver
	request := &eventSearch{
		searchBudget: s.newSearchBudget(call), page: params.Page, pageSize: resolvePageSize(params.PerPage),
		isDescending: isDescending, listName: "txs",
		encodeMatch: func(reader pebble.Reader, match search.Match) (json.RawMessage, error) {
			found, err := search.LoadTransaction(reader, match)
			if err != nil {
				return nil, err
			}
			result := &coretypes.ResultTx{
				Hash: cmttypes.Tx(found.Tx).Hash(), Height: found.Height, Index: found.Index, TxResult: found.Result,
				Tx: found.Tx,
			}
			if params.Prove {
				if err := prover.selectBlock(s.blocks, match.Height); err != nil {
					return nil, err
				}
				result.Proof = prover.proveTransaction(int(match.Index))
			}
			return cmtjson.Marshal(result)
		},
	}
	return request.answerQuery(search.Transactions, params.Query)
}

func (s *Server) searchBlockEvents(call *jsonrpc.Call, params blockSearchParams) (json.RawMessage, error) {
	if s.indexer == nil {
		return nil, errNoEventIndex
	}
	isDescending, err := parseOrder(params.OrderBy, true)
	if err != nil {
		return nil, err
	}
	request := &eventSearch{
		searchBudget: s.newSearchBudget(call), page: params.Page, pageSize: resolvePageSize(params.PerPage),
		isDescending: isDescending, listName: "blocks",
		encodeMatch: func(_ pebble.Reader, match search.Match) (json.RawMessage, error) {
			view, err := s.blocks.loadBlock(match.Height)
			if err != nil {
				return nil, err
			}
			return view.encodeResponse()
		},
	}
	return request.answerQuery(search.Blocks, params.Query)
}

func (s *Server) compileQuery(kind search.Kind, text string) (*search.Query, error) {
	conditions, err := parseQuery(text)
	if err != nil {
		return nil, err
	}
	// The query of a subscription is valid here too.
	conditions = slices.DeleteFunc(conditions, func(condition syntax.Condition) bool {
		return kind == search.Transactions && condition.Tag == cmttypes.EventTypeKey && condition.Op == syntax.TEq &&
			condition.Arg.Value() == cmttypes.EventTx
	})
	for _, condition := range conditions {
		if condition.Tag == cmttypes.TxHashKey {
			return nil, fmt.Errorf("condition %q is invalid: only tx_search takes tx.hash = '64 HEXADECIMAL DIGITS'", condition)
		}
		if err := s.checkCondition(condition); err != nil && condition.Tag != cmttypes.BlockHeightKey {
			return nil, fmt.Errorf("query can never match: %w", err)
		}
	}
	return search.Compile(kind, conditions)
}

// answerQuery answers only once every retained height that the query allows is indexed.
func (e *eventSearch) answerQuery(kind search.Kind, text string) (reply json.RawMessage, err error) {
	query, err := e.server.compileQuery(kind, text)
	if err != nil {
		return nil, err
	}
	indexer, startTime := e.server.indexer, time.Now()
	defer e.release()
	requested := query.Heights
	// A catch-up may end before the latest height is read.
	staleErr, lastHeight := e.server.checkCaughtUp(), e.server.getLatestHeight()
	if staleErr != nil && requested.Last > lastHeight {
		return nil, staleErr
	}
	for {
		nextChange, base := *indexer.nextChange.Load(), e.server.getRetainedHeights().First
		if err := checkRetained(requested, base); err != nil {
			return nil, err
		}
		query.Heights = requested.Intersect(search.Range{First: base, Last: lastHeight})
		e.sliceEnd = time.Now().Add(searchTimeSlice)
		err = indexer.database.Read(func(database *pebble.DB) (err error) {
			snapshot := database.NewSnapshot()
			defer snapshot.Close()
			if requested.First < base && isLaterAscendingPage(e.page, e.isDescending) {
				err = e.checkPrunedMatches(snapshot, *query)
			}
			if err == nil {
				reply, err = e.readPage(snapshot, query)
			}
			return err
		})
		if missing, isMissing := errors.AsType[search.MissingError](err); isMissing {
			for _, gap := range indexer.listUnreadableHeights() {
				if heights := gap.heights.Intersect(missing.Heights); !heights.IsEmpty() {
					return nil, jsonrpc.NewServerError("%v cannot be searched; exclude them from the query or ask another "+
						"node: %v", heights, gap.cause)
				}
			}
		} else if !errors.Is(err, indexdb.ErrUnavailable) {
			return reply, err
		}
		if time.Since(startTime) > indexWaitTimeout {
			return nil, jsonrpc.NewServerError("%v yet; retry later, search fewer heights or ask another node", err)
		}
		if err := e.waitForIndexer(nextChange); err != nil {
			return nil, err
		}
	}
}

// checkRetained refuses a query that names pruned heights.
func checkRetained(requested search.Range, base int64) error {
	if !requested.IsEmpty() && (requested.Last < base || 1 < requested.First && requested.First < base) {
		return fmt.Errorf("height %d is not available, lowest height is %d", requested.First, base)
	}
	return nil
}

// isLaterAscendingPage reports whether the removal of the oldest matches shifts the page.
func isLaterAscendingPage(page *jsonrpc.Integer, isDescending bool) bool {
	return page != nil && *page > 1 && !isDescending
}

// checkPrunedMatches returns errShiftedPages if query matches in a pruned block that the index still has, or if
// the index may have lost such a block.
func (e *eventSearch) checkPrunedMatches(reader pebble.Reader, query search.Query) error {
	indexed, err := search.LoadHeights(reader)
	if err != nil {
		return err
	}
	if e.server.indexer.mayLackRecentlyPruned(indexed, query.Heights.First) {
		return errShiftedPages
	}
	for _, query.Heights = range indexed.Subtract(search.Range{First: query.Heights.First, Last: math.MaxInt64 - 1}) {
		_, matchCount, err := search.Search(reader, &query, search.Page{}, e.checkLimits)
		if err != nil {
			return err
		}
		if matchCount > 0 {
			return errShiftedPages
		}
	}
	return nil
}

func (e *eventSearch) waitForIndexer(nextChange <-chan struct{}) error {
	return e.call.Wait(func() error {
		select {
		case <-e.call.Done():
		case <-nextChange:
		case <-time.After(repairCheckInterval):
		}
		return e.call.Err()
	})
}

func (e *eventSearch) readPage(reader pebble.Reader, query *search.Query) (json.RawMessage, error) {
	page := search.Page{Offset: getPageOffset(e.page, e.pageSize), Size: e.pageSize, IsDescending: e.isDescending}
	matches, totalCount, err := search.Search(reader, query, page, e.checkLimits)
	if err == nil {
		err = checkPage(totalCount, e.page, e.pageSize)
	}
	if err != nil {
		return nil, err
	}
	return e.encodePage(e.listName, len(matches), totalCount, query.Heights,
		func(position int) (json.RawMessage, error) { return e.encodeMatch(reader, matches[position]) })
}
