// Package store keeps a node's blocks, commits, results and engine state in a checksummed log of
// append-only segment files. A block is written once, while it is still pending, and its commit
// record refers to it. Every segment starts with a checkpoint, so a restart reads only the last one.
// docs/design/storage.md describes the format.
package store

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform/durable"
	"github.com/haltsafe/haltsafe/internal/platform/indexdb"
)

const (
	// defaultSegmentSize bounds what a restart reads, and how far disk use exceeds the retained window.
	defaultSegmentSize = 16 << 20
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
	// ErrWriteFailed means that the store accepts no more writes, so the node must stop.
	ErrWriteFailed = errors.New("block store has failed")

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
	// startedBlockFile is nil until SaveStartedBlock.
	startedBlockFile vfs.File

	// mutex guards the fields below, which change only while writeMutex is held as well.
	mutex    sync.RWMutex
	segments []*segment
	// repairs is in order of creation.
	repairs []*segment
	pending []blockReference
	head    Checkpoint
	base    int64
	// Readers move heights from linkHeights to damagedLinks, without writeMutex.
	linkHeights, damagedLinks []int64
	// damage is ordered and disjoint. Readers add to it, without writeMutex.
	damage []Damage
	// unconfirmedEvents is kept as damage is, but its heights can be read.
	unconfirmedEvents []Damage
	truncation        error

	// hasUnusedSegment is set if Load found nothing after the first record of the last segment.
	hasUnusedSegment bool

	// stateCache holds the last derived state, so that reading consecutive heights derives each once.
	stateCache    atomic.Pointer[chain.State]
	linkCache     atomic.Pointer[Link]
	positionCache *lru.Cache[int64, transactionPositions]

	hashIndex indexdb.Database
}

// Open is Load followed by ResumeLog.
func Open(fs vfs.FS, path string) (*Store, error) {
	s, err := Load(fs, path)
	if err != nil {
		return nil, err
	}
	if err := s.ResumeLog(); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// Load locks and reads the store in path, and changes no stored byte. ResumeLog must precede every write. An empty
// store accepts blocks only after Reset.
func Load(fs vfs.FS, path string) (*Store, error) {
	s := &Store{
		directory: directory{fs, path}, segmentSize: defaultSegmentSize, base: 1, positionCache: newPositionCache(),
	}
	err := durable.CreateDirectory(fs, path)
	if err != nil {
		return nil, fmt.Errorf("create block store %s: %w", path, err)
	}
	if s.lock, err = fs.Lock(s.directory.getPath(lockName)); err != nil {
		return nil, fmt.Errorf("lock block store %s, which another node may be using: %w", path, err)
	}
	if err := errors.Join(s.recoverLog(), s.loadTruncation()); err != nil {
		return nil, errors.Join(fmt.Errorf("open block store %s: %w", path, err), s.Close())
	}
	return s, nil
}

// Close makes all writes durable and releases the directory.
func (s *Store) Close() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if errors.Is(s.failure, errClosed) {
		return nil
	}
	var err error
	if s.failure == nil {
		err = s.syncLog()
	}
	s.failure = errClosed
	if s.startedBlockFile != nil {
		err = errors.Join(err, s.startedBlockFile.Close())
	}
	return errors.Join(err, s.closeFile(), s.lock.Close())
}

// Head returns the latest state and commit. Its State is nil in a store that was never Reset.
func (s *Store) Head() Checkpoint {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.head
}

// Height returns the last committed height. It is below Base while the store holds no block.
func (s *Store) Height() int64 { return s.Head().getHeight() }

// Base returns the lowest height that has not been pruned.
func (s *Store) Base() int64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.base
}

func (s *Store) findPendingBlock(height int64, id chain.BlockID) (blockReference, bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	index := slices.IndexFunc(s.pending, func(r blockReference) bool { return r.height == height && r.id == id })
	if index < 0 {
		return blockReference{}, false
	}
	return s.pending[index], true
}

// addPendingBlock replaces an earlier copy of the block. The caller holds mutex.
func (s *Store) addPendingBlock(reference blockReference) {
	isCopy := func(r blockReference) bool { return r.height == reference.height && r.id == reference.id }
	s.pending = append(slices.DeleteFunc(s.pending, isCopy), reference)
}

// dropPendingBlocks forgets the pending blocks at or below the head. The caller holds mutex.
func (s *Store) dropPendingBlocks() {
	s.pending = slices.DeleteFunc(s.pending, func(r blockReference) bool { return r.height <= s.head.getHeight() })
}
