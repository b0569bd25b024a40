package app

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/haltsafe/haltsafe/internal/platform/durable"
)

// maxUnsyncedSize bounds the dirty pages behind which a sync of the block store can queue.
const maxUnsyncedSize = 64 << 20

// pendingCheckpoint is a temporary file that is synced after block dueHeight.
type pendingCheckpoint struct {
	*manifest
	// writeFile writes the file in its first call. Later calls wait for that result.
	writeFile func() (vfs.File, error)
	dueHeight int64
}

func skipBarrier() error { return nil }

func (s *checkpointStore) setBarrier(barrier func() error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.barrier = barrier
}

// handleCommit advances the schedule, and returns the lowest block height that a checkpoint needs. Every
// node writes the same heights, so that all serve the same snapshots, but syncs a random number of blocks
// later, so that no quorum has a busy disk at once. A checkpoint is skipped while the previous one is pending.
func (s *checkpointStore) handleCommit(committed *state) (retainHeight int64, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if committed.Height%s.interval == 0 && s.pending == nil && !s.isSyncing {
		pending := s.newPendingCheckpoint(committed)
		pending.dueHeight = committed.Height + rand.Int64N(s.interval/2+1)
		s.pending = pending
		s.writers.Go(func() { _, _ = pending.writeFile() }) // makeDurable reports the error.
	}
	if pending, barrier := s.pending, s.barrier; pending != nil && committed.Height >= pending.dueHeight {
		s.pending = nil
		s.isSyncing = true
		s.writers.Go(func() {
			err := s.makeDurable(pending, barrier, s.isReplaced)
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.isSyncing = false
			s.writeErr = errors.Join(s.writeErr, err)
		})
	}
	return s.getRetainHeight(), s.writeErr
}

func (s *checkpointStore) waitForWrite() error {
	s.writers.Wait()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.writeErr
}

// discardPending waits for a running write or sync, and abandons a checkpoint that is not due yet.
func (s *checkpointStore) discardPending() error {
	waitErr := s.waitForWrite()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.pending == nil {
		return waitErr
	}
	file, err := s.pending.writeFile()
	s.pending = nil
	if err == nil {
		err = file.Close()
	}
	return errors.Join(waitErr, err)
}

// replaceCheckpoints makes the genesis state, or that of a snapshot, the only intact checkpoint: the
// block store does not continue from the others.
func (s *checkpointStore) replaceCheckpoints(restored *state) error {
	if err := s.discardPending(); err != nil {
		return err
	}
	return s.makeDurable(s.newPendingCheckpoint(restored), skipBarrier, func(height int64) bool {
		return height < restored.Height || height > restored.Height && s.files[height] != nil
	})
}

func (s *checkpointStore) getTemporaryPath() string {
	return s.fs.PathJoin(s.directory, temporaryCheckpointName)
}

func (s *checkpointStore) newPendingCheckpoint(source *state) *pendingCheckpoint {
	frozen := source.freeze()
	return &pendingCheckpoint{manifest: frozen.manifest, writeFile: sync.OnceValues(func() (vfs.File, error) {
		defer frozen.release()
		file, err := s.fs.Create(s.getTemporaryPath(), vfs.WriteCategoryUnspecified)
		if err != nil {
			return nil, err
		}
		if err := frozen.writeCheckpoint(&syncingWriter{file: file}); err != nil {
			return nil, errors.Join(err, file.Close())
		}
		return file, nil
	})}
}

// makeDurable gives pending its final name, and only then removes the checkpoints that it makes obsolete.
func (s *checkpointStore) makeDurable(
	pending *pendingCheckpoint, barrier func() error, isObsolete func(height int64) bool,
) error {
	file, err := pending.writeFile()
	if err == nil {
		err = durable.PublishFile(file, barrier(), func() error {
			return s.fs.Rename(s.getTemporaryPath(), s.getPath(pending.header.Height))
		})
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", s.getTemporaryPath(), err)
	}
	if err := durable.SyncDirectory(s.fs, s.directory); err != nil {
		return err
	}
	s.mutex.Lock()
	s.files[pending.header.Height] = newCheckpoint(pending.manifest)
	s.mutex.Unlock()
	return s.removeCheckpoints(isObsolete)
}

// syncingWriter syncs its file after every maxUnsyncedSize bytes.
type syncingWriter struct {
	file         vfs.File
	unsyncedSize int
}

func (w *syncingWriter) Write(content []byte) (int, error) {
	count, err := w.file.Write(content)
	w.unsyncedSize += count
	if err == nil && w.unsyncedSize >= maxUnsyncedSize {
		w.unsyncedSize = 0
		err = w.file.SyncData()
	}
	return count, err
}
