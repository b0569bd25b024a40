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
	attributes map[string][]string
	// encode returns the data and events members of CometBFT's ResultEvent, and its closing brace.
	encode func() ([]byte, error)
}

// eventFilter is a parsed query.
type eventFilter struct {
	query *query.Query
	// equalities maps the tag of each "tag = value" condition to its value.
	equalities      map[string]string
	transactionHash *chain.Hash
}

func parseFilter(text string) (*eventFilter, error) {
	if len(text) > maxQueryLength {
		return nil, fmt.Errorf("maximum query length exceeded: query has %d bytes, limit is %d", len(text), maxQueryLength)
	}
	conditions, err := syntax.Parse(text)
	if err != nil {
		return nil, fmt.Errorf("failed to parse query: %w", err)
	}
	filter := &eventFilter{equalities: map[string]string{}}
	var remaining syntax.Query
	for _, condition := range conditions {
		if condition.Op == syntax.TEq {
			filter.equalities[condition.Tag] = condition.Arg.Value()
			// Comparing the decoded hash accepts either letter case.
			if condition.Tag == cmttypes.TxHashKey && filter.transactionHash == nil {
				filter.transactionHash = new(chain.Hash)
				if err := filter.transactionHash.UnmarshalText([]byte(condition.Arg.Value())); err != nil {
					return nil, fmt.Errorf("failed to parse query: %w", err)
				}
				continue
			}
		}
		remaining = append(remaining, condition)
	}
	if filter.query, err = query.Compile(remaining); err != nil {
		return nil, fmt.Errorf("failed to parse query: %w", err)
	}
	return filter, nil
}

// matches evaluates every condition but the one in transactionHash.
func (filter *eventFilter) matches(candidate *event) bool {
	isMatch, err := filter.query.Matches(candidate.attributes)
	return isMatch && err == nil
}

// selectEvents returns the block's events that match, in CometBFT's order. It builds the
// per-transaction events only if the query can match them.
func (filter *eventFilter) selectEvents(view *blockView) []*event {
	var candidates []*event
	switch eventType := filter.equalities[cmttypes.EventTypeKey]; {
	case filter.transactionHash != nil:
		for index, hash := range view.getHashes() {
			if hash == *filter.transactionHash {
				candidates = append(candidates, view.newTransactionEvent(index))
			}
		}
	case eventType == "":
		candidates = slices.Concat(view.getBlockEvents(), view.getTransactionEvents())
	case eventType == cmttypes.EventTx:
		candidates = slices.Clone(view.getTransactionEvents())
	default:
		candidates = slices.Clone(view.getBlockEvents())
	}
	return slices.DeleteFunc(candidates, func(candidate *event) bool { return !filter.matches(candidate) })
}

func newEvent(eventType string, applicationEvents []abci.Event, encodeData func() ([]byte, error)) *event {
	created := &event{attributes: map[string][]string{}}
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

func (view *blockView) listTransactionEvents() []*event {
	events := make([]*event, len(view.Transactions))
	for index := range events {
		events[index] = view.newTransactionEvent(index)
	}
	return events
}

func (view *blockView) newTransactionEvent(index int) *event {
	result := view.results.TxResults[index]
	created := newEvent(cmttypes.EventTx, result.Events, func() ([]byte, error) {
		return cmtjson.Marshal(cmttypes.EventDataTx{TxResult: abci.TxResult{
			Height: view.Header.Height, Index: uint32(index), Tx: view.Transactions[index], Result: *result,
		}})
	})
	created.addAttribute(cmttypes.TxHashKey, view.getHashes()[index].String())
	created.addAttribute(cmttypes.TxHeightKey, strconv.FormatInt(view.Header.Height, 10))
	return created
}
