package jsonrpc

import (
	"context"
	"time"
)

// Background tasks may pass a worker to each other for as long as they have waited for it, within these bounds.
const (
	minBackgroundSlice = 20 * time.Millisecond
	maxBackgroundSlice = 500 * time.Millisecond
)

// acquireWorker waits for a request slot first. Only as many requests as there are workers then compete with the
// background tasks, so the two take turns however many requests wait.
func (s *Server) acquireWorker(ctx context.Context) error {
	err := s.requestSlots.Acquire(ctx, 1)
	if err == nil {
		if err = s.workers.Acquire(ctx, 1); err != nil {
			s.requestSlots.Release(1)
		}
	}
	return err
}

func (s *Server) releaseWorker() {
	s.workers.Release(1)
	s.requestSlots.Release(1)
}

// admitRequest refuses a request for which acquire waits too long.
func admitRequest(ctx context.Context, acquire func(context.Context) error) error {
	startTime := time.Now()
	ctx, cancel := context.WithTimeout(ctx, maxQueueTime)
	defer cancel()
	if acquire(ctx) != nil {
		return NewServerError("server is overloaded: no worker was free for %v",
			time.Since(startTime).Round(time.Second/2))
	}
	return nil
}

// RunOnWorker runs work that no request triggered, such as encoding events, within the CPU limit. Only as many
// such tasks as there are workers compete with requests, however many are due. Each turn serves as many as fit in
// its time slice, so that a short task does not wait for one long request per task ahead of it.
func (s *Server) RunOnWorker(ctx context.Context, name string, work func() error) (err error) {
	var sliceEnd time.Time
	select {
	case <-ctx.Done():
		return ctx.Err()
	case sliceEnd = <-s.backgroundHandoffs:
	case s.backgroundSlots <- struct{}{}:
		startTime := time.Now()
		if err := s.workers.Acquire(ctx, 1); err != nil {
			<-s.backgroundSlots
			return err
		}
		sliceEnd = time.Now().Add(min(max(time.Since(startTime), minBackgroundSlice), maxBackgroundSlice))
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
