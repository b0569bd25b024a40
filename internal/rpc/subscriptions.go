package rpc

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"

	cmttypes "github.com/cometbft/cometbft/types"

	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/platform/connlimit"
	"github.com/haltsafe/haltsafe/internal/rpc/jsonrpc"
)

// maxSubscriptionLag is how many blocks a subscription may fall behind before it is canceled.
const maxSubscriptionLag = 50

var errSubscriptionNotFound = errors.New("subscription not found")

type subscriptionParams struct {
	Query string `json:"query"`
}

// subscription to the events of blocks is a cursor over the block store, so a slow client holds no queue and misses
// no event.
type subscription struct {
	connection *jsonrpc.Connection
	requestID  json.RawMessage
	queryText  string
	// prefix starts the result of each event.
	prefix []byte
	filter *eventFilter
	cancel context.CancelFunc
}

type subscriptionTable struct {
	mutex   sync.Mutex
	clients map[*jsonrpc.Connection][]*subscription
}

func (t *subscriptionTable) add(added *subscription, config Config) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	existing := t.clients[added.connection]
	switch {
	// This precedes the limits: CometBFT's client answers any other error by repeating all its subscriptions.
	case slices.ContainsFunc(existing, func(other *subscription) bool { return other.queryText == added.queryText }):
		return errors.New("already subscribed")
	case len(existing) == 0 && len(t.clients) >= config.MaxSubscriptionClients:
		return fmt.Errorf("max_subscription_clients %d reached", config.MaxSubscriptionClients)
	case len(existing) >= config.MaxSubscriptionsPerClient:
		return fmt.Errorf("max_subscriptions_per_client %d reached", config.MaxSubscriptionsPerClient)
	}
	if t.clients == nil {
		t.clients = map[*jsonrpc.Connection][]*subscription{}
	}
	t.clients[added.connection] = append(existing, added)
	return nil
}

// remove cancels the subscriptions of connection that isSelected accepts.
func (t *subscriptionTable) remove(connection *jsonrpc.Connection, isSelected func(*subscription) bool) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	err := errSubscriptionNotFound
	var remaining []*subscription
	for _, current := range t.clients[connection] {
		if isSelected(current) {
			current.cancel()
			err = nil
		} else {
			remaining = append(remaining, current)
		}
	}
	if len(remaining) == 0 {
		delete(t.clients, connection)
	} else {
		t.clients[connection] = remaining
	}
	return err
}

// waitUntilFollowingChain also returns when ctx ends. The connection's later requests run meanwhile.
func (s *Server) waitUntilFollowingChain(ctx context.Context, call *jsonrpc.Call) {
	_ = call.Wait(func() error { // It fails only if the connection closes, which ends ctx.
		for s.checkFollowsChain() != nil && ctx.Err() == nil {
			platform.Sleep(ctx, haltCheckInterval)
		}
		return nil
	})
}

// addSubscription refuses a connection once while the node is behind, and then delays its requests. At each error,
// CometBFT's client pauses for a second and repeats all its subscriptions, so further errors would multiply.
func (s *Server) addSubscription(call *jsonrpc.Call, params subscriptionParams) (struct{}, error) {
	progressErr := s.checkFollowsChain()
	if progressErr != nil && !call.Connection.WasRefused.Swap(true) {
		return struct{}{}, progressErr
	}
	filter, err := s.parseFilter(params.Query)
	if err != nil {
		return struct{}{}, err
	}
	if filter.eventType != "" && !slices.Contains(publishedEventTypes, filter.eventType) {
		return struct{}{}, fmt.Errorf(
			"tm.event %q is not published, expected one of %v",
			filter.eventType,
			publishedEventTypes,
		)
	}
	queryText, err := json.Marshal(params.Query)
	if err != nil {
		return struct{}{}, err
	}
	ctx, cancel := context.WithCancel(call.Context)
	added := &subscription{
		connection: call.Connection,
		requestID:  call.ID,
		queryText:  params.Query,
		prefix:     fmt.Appendf(nil, `{"query":%s,`, queryText),
		filter:     filter,
		cancel:     cancel,
	}
	if err := s.subscriptions.add(added, s.config); err != nil {
		cancel()
		return struct{}{}, err
	}
	removeFromTable := func() {
		_ = s.subscriptions.remove(added.connection, func(other *subscription) bool { return other == added })
	}
	// The delay follows the registration, so that an unsubscribe finds the subscription and cancels it.
	if progressErr != nil {
		if s.waitUntilFollowingChain(ctx, call); ctx.Err() != nil {
			removeFromTable()
			return struct{}{}, call.Err()
		}
	}
	firstHeight := s.getLatestHeight() + 1
	stream := func() error { return s.streamEvents(ctx, added, firstHeight) }
	if slices.Contains(consensusEventTypes, filter.eventType) {
		queue, removeQueue := s.consensus.addQueue(filter.eventType == cmttypes.EventVote)
		context.AfterFunc(ctx, removeQueue)
		stream = func() error { return s.streamConsensusEvents(ctx, added, queue) }
	}
	call.AfterReply = func() {
		added.connection.Go(func(context.Context) {
			defer connlimit.MarkBusy(ctx)()
			if err := stream(); ctx.Err() == nil {
				added.connection.CloseWithError(
					added.requestID,
					jsonrpc.NewServerError("subscription was canceled (reason: %v)", err),
				)
			}
			removeFromTable()
		})
	}
	return struct{}{}, nil
}

func (s *Server) removeSubscription(call *jsonrpc.Call, params subscriptionParams) (struct{}, error) {
	return struct{}{}, s.subscriptions.remove(
		call.Connection,
		func(other *subscription) bool { return other.queryText == params.Query },
	)
}

func (s *Server) removeAllSubscriptions(call *jsonrpc.Call, _ noParams) (struct{}, error) {
	return struct{}{}, s.subscriptions.remove(call.Connection, func(*subscription) bool { return true })
}

// streamEvents sends the matching events of every block from height on, until an error.
func (s *Server) streamEvents(ctx context.Context, current *subscription, height int64) error {
	for ; ; height++ {
		if err := s.waitForHeight(ctx, height); err != nil {
			return err
		}
		if lag := s.getLatestHeight() - height; lag > maxSubscriptionLag {
			return fmt.Errorf(
				"slow client: next height %d is %d blocks behind, limit is %d",
				height,
				lag,
				maxSubscriptionLag,
			)
		}
		var ids []int
		var encodedEvents [][]byte
		err := s.transport.RunOnWorker(ctx, "subscribe", func() error {
			view, err := s.blocks.loadBlock(height)
			if err != nil {
				return err
			}
			if view.hasUnconfirmedEvents() && current.filter.needsApplicationEvents(view) {
				return fmt.Errorf("block %d: %w", height, view.eventsErr)
			}
			for _, matching := range current.filter.selectEvents(view) {
				encoded, err := matching.encode()
				if err != nil {
					return err
				}
				ids, encodedEvents = append(ids, matching.id), append(encodedEvents, encoded)
			}
			return nil
		})
		if err == nil && len(ids) > 0 {
			release := s.eventBuffers.acquireEvents(current, height, ids, encodedEvents)
			err = current.connection.SendResults(ctx, current.requestID, current.prefix, encodedEvents)
			release()
		}
		if err != nil {
			return err
		}
	}
}
