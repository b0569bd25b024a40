package meshhost

import (
	"context"
	"sync"
	"time"

	"github.com/haltsafe/haltsafe/internal/p2p"
)

// queue passes calls from any goroutine to one consumer, in order.
type queue struct {
	mutex sync.Mutex
	calls []func()
	// backlogBytes is the size of calls, by sender.
	backlogBytes map[p2p.ID]int
	pushed       chan struct{}
	// spareCalls belongs to the consumer.
	spareCalls []func()
}

func newQueue() queue { return queue{backlogBytes: map[p2p.ID]int{}, pushed: make(chan struct{}, 1)} }

// push returns the size of the sender's waiting calls.
func (q *queue) push(call func(), sender p2p.ID, size int) int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.calls = append(q.calls, call)
	q.backlogBytes[sender] += size
	select {
	case q.pushed <- struct{}{}:
	default:
	}
	return q.backlogBytes[sender]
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
	q.calls = q.spareCalls
	clear(q.backlogBytes)
	q.mutex.Unlock()
	for _, call := range calls {
		call()
	}
	clear(calls)
	q.spareCalls = calls[:0]
	return len(calls)
}
