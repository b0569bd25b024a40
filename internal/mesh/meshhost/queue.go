package meshhost

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/haltsafe/haltsafe/internal/p2p"
)

// queue passes calls from any goroutine to one consumer, in order.
type queue struct {
	mutex sync.Mutex
	calls []queuedCall
	// backlogBytes is the size of calls, by sender.
	backlogBytes map[p2p.ID]int
	pushed       chan struct{}
	// spareCalls belongs to the consumer.
	spareCalls []queuedCall
	// hasConsumer is set by the first runCalls.
	hasConsumer bool
}

type queuedCall struct {
	run func()
	// sender is zero unless the call is a packet or the connection of a peer.
	sender p2p.ID
}

func newQueue() queue { return queue{backlogBytes: map[p2p.ID]int{}, pushed: make(chan struct{}, 1)} }

// push returns the size of the sender's waiting calls.
func (q *queue) push(call func(), sender p2p.ID, size int) int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.calls = append(q.calls, queuedCall{call, sender})
	q.backlogBytes[sender] += size
	select {
	case q.pushed <- struct{}{}:
	default:
	}
	return q.backlogBytes[sender]
}

// discardEarlyCalls removes all calls of sender and returns true, unless the consumer has started. Until then, which
// can take days before genesis_time, only the connected peers therefore take memory.
func (q *queue) discardEarlyCalls(sender p2p.ID) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.hasConsumer {
		q.calls = slices.DeleteFunc(q.calls, func(call queuedCall) bool { return call.sender == sender })
		delete(q.backlogBytes, sender)
	}
	return !q.hasConsumer
}

// waitForCalls returns true after a push or a timeout, and false once ctx has ended.
func (q *queue) waitForCalls(ctx context.Context, timeout <-chan time.Time) bool {
	select {
	case <-q.pushed:
	case <-timeout:
	case <-ctx.Done():
		return false
	}
	return true
}

// runCalls runs the waiting calls, and returns their number.
func (q *queue) runCalls() int {
	q.mutex.Lock()
	calls := q.calls
	q.calls, q.hasConsumer = q.spareCalls, true
	clear(q.backlogBytes)
	q.mutex.Unlock()
	for _, call := range calls {
		call.run()
	}
	clear(calls)
	q.spareCalls = calls[:0]
	return len(calls)
}
