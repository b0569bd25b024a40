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
)

const maxQueryLength = 512

// publishedEventTypes are the values of tm.event. CometBFT's consensus events are not among them.
var publishedEventTypes = []string{
	cmttypes.EventNewBlock, cmttypes.EventNewBlockHeader, cmttypes.EventNewBlockEvents,
	cmttypes.EventNewEvidence, cmttypes.EventTx, cmttypes.EventValidatorSetUpdates,
}

// event is one notification, shared by every subscription that it matches.
type event struct {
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
	// remaining holds the other conditions, and is nil if there are none.
	remaining *query.Query
}

func parseFilter(text string) (*eventFilter, error) {
	if len(text) > maxQueryLength {
		return nil, fmt.Errorf("maximum query length exceeded: query has %d bytes, limit is %d", len(text), maxQueryLength)
	}
	filter := &eventFilter{}
	conditions, err := syntax.Parse(text)
	if conditions = slices.DeleteFunc(conditions, filter.extractCondition); err == nil && len(conditions) > 0 {
		filter.remaining, err = query.Compile(conditions)
	}
	if err != nil {
		return nil, fmt.Errorf("failed to parse query: %w", err)
	}
	return filter, nil
}

// extractCondition reports whether condition is now represented by a field of the filter.
func (filter *eventFilter) extractCondition(condition syntax.Condition) bool {
	if condition.Op != syntax.TEq {
		return false
	}
	var hash chain.Hash
	value := condition.Arg.Value()
	height, heightErr := strconv.ParseInt(value, 10, 64)
	switch {
	case condition.Tag == cmttypes.EventTypeKey && filter.eventType == "" && value != "":
		filter.eventType = value
	case condition.Tag == cmttypes.TxHashKey && filter.transactionHash == nil && hash.UnmarshalText([]byte(value)) == nil:
		filter.transactionHash = &hash
	case condition.Tag == cmttypes.TxHeightKey && filter.transactionHeight == nil && heightErr == nil:
		filter.transactionHeight = &height
	default:
		return false
	}
	return true
}

func (filter *eventFilter) matchesRemaining(candidate *event) bool {
	isMatch, err := filter.remaining.Matches(candidate.attributes)
	return isMatch && err == nil
}

// selectTransactions returns the indexes of the block's transactions that match.
func (filter *eventFilter) selectTransactions(view *blockView) []int {
	if filter.eventType != "" && filter.eventType != cmttypes.EventTx || filter.transactionHeight != nil && *filter.transactionHeight != view.Header.Height {
		return nil
	}
	var indexes []int
	for index := range view.Transactions {
		if (filter.transactionHash == nil || *filter.transactionHash == view.getHashes()[index]) &&
			(filter.remaining == nil || filter.matchesRemaining(view.getTransactionEvent(index))) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// selectEvents returns the block's events that match, block events first.
func (filter *eventFilter) selectEvents(view *blockView) []*event {
	var selected []*event
	if filter.transactionHash == nil && filter.transactionHeight == nil {
		for _, candidate := range view.getBlockEvents() {
			if (filter.eventType == "" || filter.eventType == candidate.eventType) && filter.matchesRemaining(candidate) {
				selected = append(selected, candidate)
			}
		}
	}
	for _, index := range filter.selectTransactions(view) {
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

func (current *event) addAttribute(key, value string) {
	current.attributes[key] = append(current.attributes[key], value)
}

func deferEncoding(data cmttypes.TMEventData) func() ([]byte, error) {
	return func() ([]byte, error) { return cmtjson.Marshal(data) }
}

func (view *blockView) listBlockEvents() []*event {
	height, results := view.Header.Height, view.results
	events := []*event{
		newEvent(cmttypes.EventNewBlock, results.Events, view.encodeNewBlockData),
		newEvent(cmttypes.EventNewBlockHeader, nil, deferEncoding(cmttypes.EventDataNewBlockHeader{Header: view.Header})),
		newEvent(cmttypes.EventNewBlockEvents, results.Events,
			deferEncoding(cmttypes.EventDataNewBlockEvents{Height: height, Events: results.Events, NumTxs: int64(len(view.Transactions))})),
	}
	for _, evidence := range view.Evidence {
		events = append(events, newEvent(cmttypes.EventNewEvidence, nil, deferEncoding(cmttypes.EventDataNewEvidence{Height: height, Evidence: evidence})))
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
	return events
}

func (view *blockView) encodeNewBlockData() ([]byte, error) {
	block, err := view.encodeBlock()
	if err != nil {
		return nil, err
	}
	transactionResults, err := encodeTransactionResults(view.results.TxResults)
	if err != nil {
		return nil, err
	}
	return encodeObject(member{"type", "tendermint/event/NewBlock"}, member{"value", []member{
		{"block", block}, {"block_id", view.id.ToComet()},
		{"result_finalize_block", []member{
			{"events", view.results.Events}, {"tx_results", transactionResults}, {"validator_updates", view.results.ValidatorUpdates},
			{"consensus_param_updates", view.results.ConsensusParamUpdates}, {"app_hash", view.results.AppHash},
		}},
	}})
}

// getTransactionEvent builds the event on first use. Of concurrent callers, one's result is kept.
func (view *blockView) getTransactionEvent(index int) *event {
	slot := &view.transactionEvents[index]
	if slot.Load() == nil {
		slot.CompareAndSwap(nil, view.newTransactionEvent(index))
	}
	return slot.Load()
}

func (view *blockView) newTransactionEvent(index int) *event {
	result := view.results.TxResults[index]
	created := newEvent(cmttypes.EventTx, result.Events, func() ([]byte, error) {
		encodedResult, err := view.encodeEventResult(result)
		return encodeTransactionEventData(view.Header.Height, index, view.Transactions[index], encodedResult), err
	})
	created.addAttribute(cmttypes.TxHashKey, view.getHashes()[index].String())
	created.addAttribute(cmttypes.TxHeightKey, strconv.FormatInt(view.Header.Height, 10))
	return created
}

// encodeEventResult encodes each distinct result of the block once.
func (view *blockView) encodeEventResult(result *abci.ExecTxResult) ([]byte, error) {
	if encoded, found := view.encodedResults.Load(result); found {
		return encoded.([]byte), nil
	}
	// In events, CometBFT encodes the value, which omits empty fields, and not the pointer.
	encoded, err := cmtjson.Marshal(*result)
	if err == nil {
		view.encodedResults.Store(result, encoded)
	}
	return encoded, err
}
