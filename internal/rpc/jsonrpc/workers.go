package jsonrpc

import (
	"context"
	"time"
)

// backgroundTimeSlice is how long background tasks may pass a worker to each other before a request gets it.
const backgroundTimeSlice = 20 * time.Millisecond

func (s *Server) acquireWorker(ctx context.Context) error {
	if s.workers.TryAcquire(1) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, maxQueueTime)
	defer cancel()
	if s.workers.Acquire(ctx, 1) != nil {
		return NewServerError("server is overloaded: no worker was free for %v", maxQueueTime)
	}
	return nil
}

// RunOnWorker runs work that no request triggered, such as encoding events, within the CPU limit. Only as many
// such tasks as there are workers compete with requests, however many are due. Each turn serves as many as fit in
// backgroundTimeSlice, so that a short task does not wait for one long request per task ahead of it.
func (s *Server) RunOnWorker(ctx context.Context, name string, work func() error) (err error) {
	var sliceEnd time.Time
	select {
	case <-ctx.Done():
		return ctx.Err()
	case sliceEnd = <-s.backgroundHandoffs:
	case s.backgroundSlots <- struct{}{}:
		if err := s.workers.Acquire(ctx, 1); err != nil {
			<-s.backgroundSlots
			return err
		}
		sliceEnd = time.Now().Add(backgroundTimeSlice)
	}
	defer s.releaseBackgroundWorker(sliceEnd)
	defer s.recoverPanic(name, &err)
	return work()
}

func (s *Server) releaseBackgroundWorker(sliceEnd time.Time) {
	if time.Now().Before(sliceEnd) {
		select {
		case s.backgroundHandoffs <- sliceEnd:
			return
		default:
		}
	}
	s.workers.Release(1)
	<-s.backgroundSlots
}
