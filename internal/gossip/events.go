package gossip

import (
	"context"
	"sync"
)

const (
	// maxOptionalEventBytes bounds the queued events that their senders repeat anyway. Proposals,
	// blocks and votes are never dropped: each is queued once, so the stores bound them.
	maxOptionalEventBytes = 32 << 20
	eventOverheadBytes    = 256
)

// eventQueue runs callbacks in order on one goroutine, outside the mutex of Gossip.
type eventQueue struct {
	mutex         sync.Mutex
	callbacks     []func()
	optionalBytes int
	queued        chan struct{}
}

func (q *eventQueue) push(callback func()) {
	q.mutex.Lock()
	q.callbacks = append(q.callbacks, callback)
	q.mutex.Unlock()
	select {
	case q.queued <- struct{}{}:
	default:
	}
}

// pushOptional drops callback, which retains payloadBytes, if the handler has fallen behind.
func (q *eventQueue) pushOptional(payloadBytes int, callback func()) {
	q.mutex.Lock()
	q.optionalBytes += payloadBytes + eventOverheadBytes
	fits := q.optionalBytes <= maxOptionalEventBytes
	q.mutex.Unlock()
	if fits {
		q.push(callback)
	}
}

func (q *eventQueue) dispatch(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-q.queued:
		}
		q.mutex.Lock()
		callbacks := q.callbacks
		q.callbacks, q.optionalBytes = nil, 0
		q.mutex.Unlock()
		for _, callback := range callbacks {
			callback()
		}
	}
}
