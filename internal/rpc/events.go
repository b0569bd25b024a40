package rpc

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"sync"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtjson "github.com/cometbft/cometbft/libs/json"
	"github.com/cometbft/cometbft/libs/pubsub/query"
	"github.com/cometbft/cometbft/libs/pubsub/query/syntax"
	cmttypes "github.com/cometbft/cometbft/types"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/search"
)

const maxQueryLength = 512

// publishedEventTypes are the values of tm.event.
var publishedEventTypes = append([]string{
	cmttypes.EventNewBlock, cmttypes.EventNewBlockHeader, cmttypes.EventNewBlockEvents,
	cmttypes.EventNewEvidence, cmttypes.EventTx, cmttypes.EventValidatorSetUpdates,
}, consensusEventTypes...)

// event is one notification, shared by every subscription that it matches.
type event struct {
	// id is the index of its transaction, or negative for an event of the whole block.
	id         int
	eventType  string
	attributes map[string][]string
	// encode returns the data and events members of CometBFT's ResultEvent, and its closing brace.
	encode func() ([]byte, error)
}

// eventFilter is a parsed query. Conditions that select by position are taken out of it, because
// CometBFT's matcher costs microseconds per event.
type eventFilter struct {
	eventType         string
	transactionHash   *chain.Hash
	transactionHeight *int64
	// heights includes all that the conditions allow.
	heights search.Range
	// remaining holds the other conditions, and is nil if there are none.
	remaining *query.Query
	// equalities are those of remaining that compare an attribute with a text. They exclude most events cheaply.
	equalities []abci.EventAttribute
}

func parseQuery(text string) (syntax.Query, error) {
	if len(text) > maxQueryLength {
		return nil, fmt.Errorf("maximum query length exceeded: query has %d bytes, limit is %d", len(text), maxQueryLength)
	}
	conditions, err := syntax.Parse(text)
	if err != nil {
		return nil, fmt.Errorf("failed to parse query: %w", err)
	}
	return conditions, nil
}

func (s *Server) parseFilter(text string) (*eventFilter, error) {
	conditions, err := parseQuery(text)
	if err != nil {
		return nil, err
	}
	filter := &eventFilter{heights: search.GetHeights(cmttypes.TxHeightKey, conditions)}
	if conditions = slices.DeleteFunc(conditions, filter.extractCondition); len(conditions) > 0 {
		filter.remaining, err = query.Compile(conditions)
	}
	if err != nil {
		return nil, fmt.Errorf("failed to parse query: %w", err)
	}
	for _, condition := range conditions {
		if err := s.checkCondition(condition); err != nil {
			return nil, fmt.Errorf("query can never match: %w", err)
		}
		if condition.Op == syntax.TEq && condition.Arg.Type == syntax.TString && condition.Arg.Value() != "" {
			filter.equalities = append(filter.equalities, abci.EventAttribute{Key: condition.Tag, Value: condition.Arg.Value()})
		}
	}
	return filter, nil
}

func (s *Server) checkCondition(condition syntax.Condition) error {
	engineKeys := []string{cmttypes.EventTypeKey, cmttypes.TxHashKey, cmttypes.TxHeightKey}
	switch {
	case s.blocks.interpreter == nil || slices.Contains(engineKeys, condition.Tag):
		return nil
	case condition.Op == syntax.TEq:
		return s.blocks.interpreter.CheckEventCondition(condition.Tag, new(condition.Arg.Value()))
	}
	return s.blocks.interpreter.CheckEventCondition(condition.Tag, nil)
}

// extractCondition reports whether condition is now represented by a field of the filter.
func (f *eventFilter) extractCondition(condition syntax.Condition) bool {
	if condition.Op != syntax.TEq {
		return false
	}
	var hash chain.Hash
	value := condition.Arg.Value()
	height, heightErr := strconv.ParseInt(value, 10, 64)
	switch {
	case condition.Tag == cmttypes.EventTypeKey && f.eventType == "" && value != "":
		f.eventType = value
	case condition.Tag == cmttypes.TxHashKey && f.transactionHash == nil && hash.UnmarshalText([]byte(value)) == nil:
		f.transactionHash = &hash
	case condition.Tag == cmttypes.TxHeightKey && f.transactionHeight == nil && heightErr == nil:
		f.transactionHeight = &height
	default:
		return false
	}
	return true
}

func (f *eventFilter) matchesRemaining(candidate *event) bool {
	for _, required := range f.equalities {
		if !slices.Contains(candidate.attributes[required.Key], required.Value) {
			return false
		}
	}
	isMatch, err := f.remaining.Matches(candidate.attributes)
	return isMatch && err == nil
}

func (f *eventFilter) namesTransaction() bool {
	return f.transactionHash != nil || f.transactionHeight != nil
}

// matchesBlockEvent applies the filter to an event that belongs to no transaction.
func (f *eventFilter) matchesBlockEvent(candidate *event) bool {
	return !f.namesTransaction() && (f.eventType == "" || f.eventType == candidate.eventType) &&
		f.matchesRemaining(candidate)
}

// selectTransactions returns the indexes of the block's transactions that match and have a final result.
func (f *eventFilter) selectTransactions(view *blockView) []int {
	if f.eventType != "" && f.eventType != cmttypes.EventTx ||
		f.transactionHeight != nil && *f.transactionHeight != view.Header.Height {
		return nil
	}
	var indexes []int
	for index := range view.Transactions {
		if view.isFinal(index) && (f.transactionHash == nil || *f.transactionHash == view.getHashes()[index]) &&
			(f.remaining == nil || f.matchesRemaining(view.getTransactionEvent(index))) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// needsApplicationEvents reports whether the result of selectEvents may depend on the application's events.
func (f *eventFilter) needsApplicationEvents(view *blockView) bool {
	return slices.Contains([]string{"", cmttypes.EventNewBlock, cmttypes.EventNewBlockEvents}, f.eventType) ||
		f.eventType == cmttypes.EventTx && len(view.Transactions) > 0
}

// selectEvents returns the block's events that match, block events first.
func (f *eventFilter) selectEvents(view *blockView) []*event {
	var selected []*event
	if !f.namesTransaction() {
		for _, candidate := range view.getBlockEvents() {
			if f.matchesBlockEvent(candidate) {
				selected = append(selected, candidate)
			}
		}
	}
	for _, index := range f.selectTransactions(view) {
		selected = append(selected, view.getTransactionEvent(index))
	}
	return selected
}

func newEvent(eventType string, applicationEvents []abci.Event, encodeData func() ([]byte, error)) *event {
	created := &event{eventType: eventType, attributes: map[string][]string{}}
	for _, applicationEvent := range applicationEvents {
		for _, attribute := range applicationEvent.Attributes {
			if applicationEvent.Type != "" && attribute.Key != "" {
				created.addAttribute(applicationEvent.Type+"."+attribute.Key, attribute.Value)
			}
		}
	}
	created.addAttribute(cmttypes.EventTypeKey, eventType)
	created.encode = sync.OnceValues(func() ([]byte, error) {
		data, err := encodeData()
		if err != nil {
			return nil, fmt.Errorf("encode %s event: %w", eventType, err)
		}
		attributes, err := json.Marshal(created.attributes)
		return slices.Concat([]byte(`"data":`), data, []byte(`,"events":`), attributes, []byte("}")), err
	})
	return created
}

func (e *event) addAttribute(key, value string) {
	e.attributes[key] = append(e.attributes[key], value)
}

func deferEncoding(data cmttypes.TMEventData) func() ([]byte, error) {
	return func() ([]byte, error) { return cmtjson.Marshal(data) }
}

func (v *blockView) listBlockEvents() []*event {
	height, results := v.Header.Height, v.results
	events := []*event{
		newEvent(cmttypes.EventNewBlock, results.Events, v.encodeNewBlockData),
		newEvent(cmttypes.EventNewBlockHeader, nil, deferEncoding(cmttypes.EventDataNewBlockHeader{Header: v.Header})),
		newEvent(
			cmttypes.EventNewBlockEvents,
			results.Events,
			deferEncoding(
				cmttypes.EventDataNewBlockEvents{
					Height: height,
					Events: results.Events,
					NumTxs: int64(len(v.Transactions)),
				},
			),
		),
	}
	for _, evidence := range v.Evidence {
		events = append(
			events,
			newEvent(cmttypes.EventNewEvidence, nil,
				deferEncoding(cmttypes.EventDataNewEvidence{Height: height, Evidence: evidence})),
		)
	}
	if len(results.ValidatorUpdates) > 0 {
		events = append(events, newEvent(cmttypes.EventValidatorSetUpdates, nil, func() ([]byte, error) {
			updates, err := cmttypes.PB2TM.ValidatorUpdates(results.ValidatorUpdates)
			if err != nil {
				return nil, err
			}
			return cmtjson.Marshal(cmttypes.EventDataValidatorSetUpdates{ValidatorUpdates: updates})
		}))
	}
	for index, created := range events {
		created.id = -1 - index
	}
	return events
}

func (v *blockView) encodeNewBlockData() ([]byte, error) {
	block, err := v.encodeBlock()
	if err != nil {
		return nil, err
	}
	transactionResults, err := v.encodeResults()
	if err != nil {
		return nil, err
	}
	return encodeObject(member{"type", "tendermint/event/NewBlock"}, member{
		"value",
		[]member{
			{"block", block},
			{"block_id", v.id.ToComet()},
			{
				"result_finalize_block",
				[]member{
					{
						"events",
						v.results.Events,
					},
					{"tx_results", transactionResults},
					{"validator_updates", v.results.ValidatorUpdates},
					{"consensus_param_updates", v.results.ConsensusParamUpdates},
					{"app_hash", v.results.AppHash},
				},
			},
		},
	})
}

// getTransactionEvent builds the event on first use. Of concurrent callers, one's result is kept.
func (v *blockView) getTransactionEvent(index int) *event {
	slot := &v.transactionEvents[index]
	if slot.Load() == nil {
		slot.CompareAndSwap(nil, v.newTransactionEvent(index))
	}
	return slot.Load()
}

func (v *blockView) newTransactionEvent(index int) *event {
	result := v.getResult(index)
	created := newEvent(cmttypes.EventTx, result.Events, func() ([]byte, error) {
		// In events, CometBFT encodes the value, which omits empty fields, and not the pointer.
		encodedResult, err := cmtjson.Marshal(result)
		return encodeTransactionEventData(v.Header.Height, index, v.Transactions[index], encodedResult), err
	})
	created.id = index
	created.addAttribute(cmttypes.TxHashKey, v.getHashes()[index].String())
	created.addAttribute(cmttypes.TxHeightKey, strconv.FormatInt(v.Header.Height, 10))
	return created
}
