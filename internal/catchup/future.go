package catchup

import "context"

// future is the result of a request that runs ahead of its use.
type future[Value any] struct {
	done   chan struct{}
	value  Value
	err    error
	cancel context.CancelFunc
}

// startFuture runs produce, which must return when its context ends.
func startFuture[Value any](ctx context.Context, produce func(context.Context) (Value, error)) *future[Value] {
	ctx, cancel := context.WithCancel(ctx)
	result := &future[Value]{done: make(chan struct{}), cancel: cancel}
	go func() {
		defer close(result.done)
		defer cancel()
		result.value, result.err = produce(ctx)
	}()
	return result
}

func (f *future[Value]) waitForValue(ctx context.Context) (value Value, err error) {
	select {
	case <-f.done:
		return f.value, f.err
	case <-ctx.Done():
		return value, ctx.Err()
	}
}

// getValueIfReady returns the zero value unless f has succeeded. f may be nil.
func (f *future[Value]) getValueIfReady() (value Value) {
	if f != nil && f.isDone() {
		return f.value
	}
	return value
}

func (f *future[Value]) isDone() bool {
	select {
	case <-f.done:
		return true
	default:
		return false
	}
}
