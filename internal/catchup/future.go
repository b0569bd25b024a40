package catchup

import "context"

// future is the result of a request that runs ahead of its use.
type future[Value any] struct {
	done  chan struct{}
	value Value
	err   error
}

// startFuture runs produce, which must return when its context ends.
func startFuture[Value any](produce func() (Value, error)) *future[Value] {
	result := &future[Value]{done: make(chan struct{})}
	go func() {
		defer close(result.done)
		result.value, result.err = produce()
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
	if f != nil {
		select {
		case <-f.done:
			return f.value
		default:
		}
	}
	return value
}
