package app

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/haltsafe/haltsafe/internal/platform/durable"
)

const (
	// retainedCheckpointCount is two, so that a snapshot stays available while
	// a peer fetches it, and a damaged file has a fallback.
	retainedCheckpointCount = 2
	writeBufferSize         = 256 << 10
	checkpointPrefix        = "checkpoint-"
	temporaryCheckpointName = "checkpoint.tmp"
)

// checkpoint describes a file that holds the application hash, then the
// encoded state. The hash is the file's checksum.
type checkpoint struct {
	height    int64
	appHash   []byte
	stateSize int64
}

// pendingCheckpoint is a temporary file that is synced after block dueHeight.
type pendingCheckpoint struct {
	checkpoint
	file      vfs.File
	dueHeight int64
}

// checkpointStore writes the state at the same heights on every node, so that
// all serve the same snapshots, but syncs it a random number of blocks later,
// so that no quorum of nodes has a busy disk at once. Until then the page cache
// holds the copy, not the heap.
type checkpointStore struct {
	fs        vfs.FS
	directory string
	interval  int64
	logger    *slog.Logger
	writer    sync.WaitGroup

	mutex     sync.Mutex
	barrier   func() error
	durable   []checkpoint // in ascending order of height
	pending   *pendingCheckpoint
	isSyncing bool
	writeErr  error
}

func openCheckpointStore(fs vfs.FS, directory string, interval int64, logger *slog.Logger) (*checkpointStore, error) {
	store := &checkpointStore{fs: fs, directory: directory, interval: interval, logger: logger, barrier: skipBarrier}
	if err := durable.CreateDirectory(fs, directory); err != nil {
		return nil, err
	}
	names, err := fs.List(directory)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		suffix, hasPrefix := strings.CutPrefix(name, checkpointPrefix)
		if height, err := strconv.ParseInt(suffix, 10, 64); hasPrefix && err == nil {
			store.durable = append(store.durable, checkpoint{height: height})
		}
	}
	slices.SortFunc(store.durable, func(a, b checkpoint) int { return int(a.height - b.height) })
	return store, nil
}

func (store *checkpointStore) getPath(height int64) string {
	return store.fs.PathJoin(store.directory, checkpointPrefix+strconv.FormatInt(height, 10))
}

// loadNewest returns the newest state that matches its hash, or nil. The state
// can be recomputed, so a damaged file is skipped. Older files are not read,
// and not offered as snapshots.
func (store *checkpointStore) loadNewest() *state {
	for len(store.durable) > 0 {
		newest := &store.durable[len(store.durable)-1]
		loaded, err := store.loadCheckpoint(newest)
		if err == nil {
			return loaded
		}
		path := store.getPath(newest.height)
		store.logger.Warn("discarding damaged application checkpoint", "path", path, "error", errors.Join(err, store.fs.Remove(path)))
		store.durable = store.durable[:len(store.durable)-1]
	}
	return nil
}

func (store *checkpointStore) loadCheckpoint(entry *checkpoint) (*state, error) {
	info, err := store.fs.Stat(store.getPath(entry.height))
	if err != nil {
		return nil, err
	}
	contents, err := store.readRange(entry.height, 0, max(info.Size(), sha256.Size))
	if err != nil {
		return nil, err
	}
	entry.appHash, entry.stateSize = slices.Clone(contents[:sha256.Size]), info.Size()-sha256.Size
	return decodeState(contents[sha256.Size:], entry.appHash)
}

func (store *checkpointStore) readRange(height, offset, size int64) ([]byte, error) {
	file, err := store.fs.Open(store.getPath(height))
	if err != nil {
		return nil, err
	}
	contents := make([]byte, size)
	_, err = io.ReadFull(io.NewSectionReader(file, offset, size), contents)
	return contents, errors.Join(err, file.Close())
}

func (store *checkpointStore) setBarrier(barrier func() error) {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	store.barrier = barrier
}

// listCheckpoints returns the checkpoints that can be served as snapshots.
func (store *checkpointStore) listCheckpoints() []checkpoint {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(store.durable), func(entry checkpoint) bool { return entry.appHash == nil || entry.height == 0 })
}

// handleCommit advances the schedule, and returns the lowest block height that
// a checkpoint needs. A checkpoint is skipped while the previous one is pending.
func (store *checkpointStore) handleCommit(committed *state, appHash []byte) (retainHeight int64, err error) {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	if committed.Height%store.interval == 0 && store.pending == nil && !store.isSyncing {
		if store.pending, err = store.writeTemporary(committed, appHash); err != nil {
			return 0, err
		}
		store.pending.dueHeight = committed.Height + rand.Int64N(store.interval/2+1)
	}
	if pending, barrier := store.pending, store.barrier; pending != nil && committed.Height >= pending.dueHeight {
		store.pending, store.isSyncing = nil, true
		store.writer.Go(func() {
			err := store.makeDurable(pending, barrier)
			store.mutex.Lock()
			defer store.mutex.Unlock()
			store.isSyncing, store.writeErr = false, errors.Join(store.writeErr, err)
		})
	}
	if len(store.durable) == 0 {
		return 1, store.writeErr
	}
	return store.durable[0].height, store.writeErr
}

func (store *checkpointStore) waitForWrite() error {
	store.writer.Wait()
	store.mutex.Lock()
	defer store.mutex.Unlock()
	return store.writeErr
}

// discardPending waits for a running sync, and abandons a checkpoint that is not due yet.
func (store *checkpointStore) discardPending() error {
	err := store.waitForWrite()
	store.mutex.Lock()
	defer store.mutex.Unlock()
	if store.pending != nil {
		err, store.pending = errors.Join(err, store.pending.file.Close()), nil
	}
	return err
}

// replaceCheckpoints makes the genesis state, or that of a snapshot, the only
// checkpoint: the blocks after the others are not in the block store.
func (store *checkpointStore) replaceCheckpoints(restored *state, appHash []byte) error {
	if err := store.discardPending(); err != nil {
		return err
	}
	pending, err := store.writeTemporary(restored, appHash)
	if err != nil {
		return err
	}
	if err := store.makeDurable(pending, skipBarrier); err != nil {
		return err
	}
	return store.pruneCheckpoints(1)
}

func skipBarrier() error { return nil }

func (store *checkpointStore) getTemporaryPath() string {
	return store.fs.PathJoin(store.directory, temporaryCheckpointName)
}

func (store *checkpointStore) writeTemporary(written *state, appHash []byte) (*pendingCheckpoint, error) {
	file, err := store.fs.Create(store.getTemporaryPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	pending := &pendingCheckpoint{checkpoint: checkpoint{height: written.Height, appHash: appHash, stateSize: -sha256.Size}, file: file}
	// vfs.File.Write may modify its argument, so it never gets the state itself.
	buffer := make([]byte, writeBufferSize)
	for _, part := range append([][]byte{appHash}, written.listEncodedParts()...) {
		for chunk := range slices.Chunk(part, len(buffer)) {
			if _, err := file.Write(buffer[:copy(buffer, chunk)]); err != nil {
				return nil, errors.Join(err, file.Close())
			}
		}
		pending.stateSize += int64(len(part))
	}
	return pending, nil
}

func (store *checkpointStore) makeDurable(pending *pendingCheckpoint, barrier func() error) error {
	written, temporaryPath := pending.checkpoint, store.getTemporaryPath()
	if err := errors.Join(barrier(), pending.file.Sync(), pending.file.Close()); err != nil {
		return fmt.Errorf("sync %s: %w", temporaryPath, err)
	}
	if err := store.fs.Rename(temporaryPath, store.getPath(written.height)); err != nil {
		return err
	}
	if err := durable.SyncDirectory(store.fs, store.directory); err != nil {
		return err
	}
	store.mutex.Lock()
	store.durable = append(slices.DeleteFunc(store.durable, func(entry checkpoint) bool { return entry.height == written.height }), written)
	store.mutex.Unlock()
	return store.pruneCheckpoints(retainedCheckpointCount)
}

// pruneCheckpoints removes all but the retainedCount most recently written checkpoints.
func (store *checkpointStore) pruneCheckpoints(retainedCount int) (err error) {
	store.mutex.Lock()
	obsoleteCount := max(0, len(store.durable)-retainedCount)
	obsolete := store.durable[:obsoleteCount]
	store.durable = slices.Clone(store.durable[obsoleteCount:])
	store.mutex.Unlock()
	for _, entry := range obsolete {
		err = errors.Join(err, store.fs.Remove(store.getPath(entry.height)))
	}
	return err
}
