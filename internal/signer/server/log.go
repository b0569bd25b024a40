package server

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/home"
	"github.com/haltsafe/haltsafe/internal/signer/wal"
)

const (
	// lockTimeout covers a predecessor that is exiting, or a command that is writing to this home.
	lockTimeout       = 10 * time.Second
	lockRetryInterval = 20 * time.Millisecond

	// On a disk that takes slowSyncTime, the first write of a burst waits for the rest of it: while inputs
	// are less than burstGap apart, for at most half a sync and at most maxBurstWait.
	slowSyncTime = 4 * time.Millisecond
	burstGap     = time.Millisecond
	maxBurstWait = 10 * time.Millisecond
)

func openLog(
	ctx context.Context,
	environment platform.Environment,
	replicaHome *home.Home,
	stateDirectory string,
) (*wal.Log, wal.Recovery, error) {
	markerPath, err := replicaHome.CreateExternalMarker(stateDirectory)
	if err != nil {
		environment.Logger.Warn("XDG_STATE_HOME is not writable, so an earlier home that is renamed back may go unnoticed",
			"error", err)
	}
	deadline := time.Now().Add(lockTimeout)
	for {
		log, recovery, err := wal.OpenWithMarker(environment.FS, replicaHome.Join(home.DataDirectory), markerPath)
		if err == nil {
			log.SkipGenerations()
			if err := replicaHome.RecordExternalMarker(markerPath); err != nil {
				environment.Logger.Warn("cannot record the path of the external marker", "error", err)
			}
		}
		if !errors.Is(err, wal.ErrLocked) || time.Now().After(deadline) || ctx.Err() != nil {
			return log, recovery, err
		}
		time.Sleep(lockRetryInterval)
	}
}

// logWriter does the group commit: whatever the Replica accepts during one write forms the next.
type logWriter struct {
	server *server
	log    *wal.Log
	signal chan struct{}
	// writeStarted is the start of the write in progress, in nanoseconds since server.started, or zero.
	writeStarted atomic.Int64
	// syncTimes are the durations of the last two writes. The shorter one ignores a single outlier.
	syncTimes [2]time.Duration
}

func newLogWriter(server *server, log *wal.Log) *logWriter {
	return &logWriter{server: server, log: log, signal: make(chan struct{}, 1)}
}

func (w *logWriter) signalBatch() {
	select {
	case w.signal <- struct{}{}:
	default:
	}
}

func (w *logWriter) getPendingWrite() time.Duration {
	if started := w.writeStarted.Load(); started != 0 {
		return time.Since(w.server.started) - time.Duration(started)
	}
	return 0
}

func (w *logWriter) run(ctx context.Context) error {
	// The first write is a snapshot, which also makes a detected restore durable.
	for compact := true; ; compact = w.log.ShouldCompact() {
		if err := w.commitBatch(compact); err != nil {
			return fmt.Errorf("write protection log: %w", err)
		}
		isIdle := len(w.signal) == 0
		select {
		case <-ctx.Done():
			return nil
		case <-w.signal:
		}
		if syncTime := min(w.syncTimes[0], w.syncTimes[1]); isIdle && syncTime >= slowSyncTime {
			w.waitForBurst(min(syncTime/2, maxBurstWait))
		}
	}
}

// waitForBurst spares the later votes of a burst the wait for a write that holds only the first.
func (w *logWriter) waitForBurst(timeout time.Duration) {
	for started := time.Now(); time.Since(started) < timeout && !w.isBurstComplete(); {
		select {
		case <-w.signal:
		case <-time.After(burstGap):
			return
		}
	}
}

func (w *logWriter) isBurstComplete() bool {
	w.server.mutex.Lock()
	defer w.server.mutex.Unlock()
	return w.server.replica.HasVotePerKey()
}

// commitBatch tells the Replica that a batch is durable only after the sync has succeeded.
func (w *logWriter) commitBatch(compact bool) error {
	server := w.server
	take, write := server.replica.TakeBatch, w.log.Append
	if compact {
		take, write = server.replica.TakeSnapshot, w.log.Compact
	}
	server.mutex.Lock()
	record := take()
	w.log.SuspendMarkers(!server.replica.IsLogInUse())
	server.mutex.Unlock()
	if record == nil {
		return nil
	}
	w.writeStarted.Store(int64(time.Since(server.started)))
	if err := write([][]byte{record}); err != nil {
		return err
	}
	elapsed := w.getPendingWrite()
	w.writeStarted.Store(0)
	w.syncTimes = [2]time.Duration{elapsed, w.syncTimes[0]}
	server.applyChange(server.replica.HandleDurable)
	server.idleCollector.recordWrite()
	server.metrics.syncLatency.observe(elapsed)
	return nil
}
