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

func (queue *eventQueue) push(callback func()) {
	queue.mutex.Lock()
	queue.callbacks = append(queue.callbacks, callback)
	queue.mutex.Unlock()
	select {
	case queue.queued <- struct{}{}:
	default:
	}
}

// pushOptional drops callback, which retains payloadBytes, if the handler has fallen behind.
func (queue *eventQueue) pushOptional(payloadBytes int, callback func()) {
	queue.mutex.Lock()
	queue.optionalBytes += payloadBytes + eventOverheadBytes
	fits := queue.optionalBytes <= maxOptionalEventBytes
	queue.mutex.Unlock()
	if fits {
		queue.push(callback)
	}
}

func (queue *eventQueue) dispatch(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-queue.queued:
		}
		queue.mutex.Lock()
		callbacks := queue.callbacks
		queue.callbacks, queue.optionalBytes = nil, 0
		queue.mutex.Unlock()
		for _, callback := range callbacks {
			callback()
		}
	}
}
