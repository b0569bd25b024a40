package meshnet

import (
	"context"
	"sync"
)

const (
	// maxOptionalBytes bounds the queued callbacks whose causes repeat anyway.
	maxOptionalBytes      = 32 << 20
	callbackOverheadBytes = 256
)

// callbackQueue runs callbacks in order on one goroutine.
type callbackQueue struct {
	mutex         sync.Mutex
	callbacks     []func()
	optionalBytes int
	pushed        chan struct{}
}

func newCallbackQueue() callbackQueue { return callbackQueue{pushed: make(chan struct{}, 1)} }

// push never blocks or drops, so the caller bounds its callbacks.
func (q *callbackQueue) push(callback func()) {
	q.mutex.Lock()
	q.callbacks = append(q.callbacks, callback)
	q.mutex.Unlock()
	select {
	case q.pushed <- struct{}{}:
	default:
	}
}

// pushOptional drops callback, which retains payloadBytes, if the receiver has fallen behind.
func (q *callbackQueue) pushOptional(payloadBytes int, callback func()) {
	q.mutex.Lock()
	q.optionalBytes += payloadBytes + callbackOverheadBytes
	fits := q.optionalBytes <= maxOptionalBytes
	q.mutex.Unlock()
	if fits {
		q.push(callback)
	}
}

func (q *callbackQueue) run(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-q.pushed:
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
