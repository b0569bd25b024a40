// Package store keeps a node's blocks, commits, results and engine state in a checksummed log of
// append-only segment files. A block is written once, while it is still pending, and its commit
// record refers to it. Every segment starts with a checkpoint, so a restart reads only the last one.
// docs/storage.md describes the format.
package store

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform/durable"
)

const (
	// defaultSegmentSize bounds what a restart reads, and how far disk use exceeds the retained window.
	defaultSegmentSize = 16 << 20
	// cachedTailSize is how much of the active segment stays in the page cache after a write. Older blocks
	// are rarely read, and reusing their pages is cheaper than taking new ones (journal/block-store.md).
	cachedTailSize = 2 << 20
	// maxSegmentCommits keeps a height's offset in its segment within an index entry's 16 bits.
	maxSegmentCommits = 4096
	// stateInterval is the number of heights between stored states. Those in between are derived.
	stateInterval = 32
)

var (
	// ErrNotFound means that the store does not hold the requested item.
	ErrNotFound = errors.New("not found")
	// ErrPruned means that the requested height is below Base. It also matches ErrNotFound.
	ErrPruned = fmt.Errorf("%w: pruned", ErrNotFound)

	errClosed = errors.New("store is closed")
)

// Store is safe for concurrent use. After a failed write or sync every later write fails too.
type Store struct {
	directory   directory
	lock        io.Closer
	segmentSize int64

	// writeMutex serializes writers. Readers never wait for it, and so never for a sync.
	writeMutex sync.Mutex
	file       vfs.File
	fileSize   int64
	syncedSize int64
	failure    error

	// mutex guards the fields below, which change only while writeMutex is held as well.
	mutex    sync.RWMutex
	segments []*segment
	pending  []blockReference
	head     Checkpoint
	base     int64

	// stateCache holds the last derived state, so that reading consecutive heights derives each once.
	stateCache atomic.Pointer[chain.State]
}

// Open reads the store in path, or creates an empty one, which accepts blocks only after Reset.
func Open(fs vfs.FS, path string) (*Store, error) {
	store := &Store{directory: directory{fs, path}, segmentSize: defaultSegmentSize, base: 1}
	err := durable.CreateDirectory(fs, path)
	if err != nil {
		return nil, fmt.Errorf("create block store %s: %w", path, err)
	}
	if store.lock, err = fs.Lock(store.directory.getPath(lockName)); err != nil {
		return nil, fmt.Errorf("lock block store %s, which another node may be using: %w", path, err)
	}
	if err := store.recoverLog(); err != nil {
		return nil, errors.Join(fmt.Errorf("open block store %s: %w", path, err), store.Close())
	}
	return store, nil
}

// Close makes all writes durable and releases the directory.
func (store *Store) Close() error {
	store.writeMutex.Lock()
	defer store.writeMutex.Unlock()
	if errors.Is(store.failure, errClosed) {
		return nil
	}
	var err error
	if store.failure == nil {
		err = store.syncLog()
	}
	store.failure = errClosed
	return errors.Join(err, store.closeFile(), store.lock.Close())
}

// Head returns the latest state and commit. Its State is nil in a store that was never Reset.
func (store *Store) Head() Checkpoint {
	store.mutex.RLock()
	defer store.mutex.RUnlock()
	return store.head
}

// Height returns the last committed height. It is below Base while the store holds no block.
func (store *Store) Height() int64 { return store.Head().getHeight() }

// Base returns the lowest height whose block is available.
func (store *Store) Base() int64 {
	store.mutex.RLock()
	defer store.mutex.RUnlock()
	return store.base
}

func (store *Store) findPendingBlock(height int64, id chain.BlockID) (blockReference, bool) {
	store.mutex.RLock()
	defer store.mutex.RUnlock()
	index := slices.IndexFunc(store.pending, func(reference blockReference) bool { return reference.height == height && reference.id == id })
	if index < 0 {
		return blockReference{}, false
	}
	return store.pending[index], true
}

// dropPendingBlocks forgets the pending blocks at or below the head. The caller holds mutex.
func (store *Store) dropPendingBlocks() {
	store.pending = slices.DeleteFunc(store.pending, func(reference blockReference) bool { return reference.height <= store.head.getHeight() })
}
