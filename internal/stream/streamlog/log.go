// Package streamlog keeps a node's pending transactions on its disk, in order, with group commit.
//
// It stores no links, because each start of the node seals the transactions into a new stream.
package streamlog

import (
	"context"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/haltsafe/haltsafe/internal/stream"
)

const (
	// minWriteInterval limits a log to 100 syncs a second. The first write after a pause starts at once.
	minWriteInterval = 10 * time.Millisecond
	// recordOverheadBytes exceeds what a record adds to its transaction on disk.
	recordOverheadBytes = 32
)

type (
	// Key rises in the order of Add, also across restarts.
	Key = stream.Key
	// Record is an element of a Log.
	Record = stream.Record
)

// Log is a set of records. Add, Remove, SetHeight, StartCommit and GetError require the caller's lock, and do no I/O.
//
// A write takes all the changes of a critical section or none. If it is interrupted, any of its additions may survive,
// but its removals only together with all of them.
type Log struct {
	lock sync.Locker
	// The fields up to writeMutex require lock.
	records     map[Key]Record
	recordBytes int
	lastKey     Key
	height      int64
	// addedKeys and removedKeys are not on disk yet.
	addedKeys, removedKeys []Key
	// nextCommit is nil unless a write is scheduled and has not taken its changes yet.
	nextCommit *Commit
	lastErr    error

	// writeMutex is taken before lock, and protects the remaining fields.
	writeMutex    sync.Mutex
	files         segmentFiles
	writeTime     time.Time
	writtenHeight int64
	isClosed      bool
}

// Commit is one write, which all its callers share.
type Commit struct {
	done chan struct{}
	err  error
}

// Wait returns nil once the write is durable, even if ctx has ended.
func (c *Commit) Wait(ctx context.Context) error {
	select {
	case <-c.done:
	case <-ctx.Done():
	}
	select {
	case <-c.done:
		return c.err
	default:
		return ctx.Err()
	}
}

// New does no I/O. Unless directory is new, Load must precede every other call.
func New(fileSystem vfs.FS, directory string, lock sync.Locker) *Log {
	return &Log{
		lock: lock, records: map[Key]Record{},
		files: segmentFiles{
			fileSystem: fileSystem, directory: directory, targetBytes: targetSegmentBytes, salt: rand.Uint32(),
		},
	}
}

// Add appends a transaction that no block up to height holds. It must never be modified.
func (l *Log) Add(transaction []byte, height int64) Key {
	l.insertRecord(Record{Key: l.lastKey + 1, Height: height, Transaction: transaction})
	l.addedKeys = append(l.addedKeys, l.lastKey)
	l.height = min(l.height, height)
	return l.lastKey
}

// Remove takes the key of a record.
func (l *Log) Remove(key Key) {
	if !l.deleteRecord(key) {
		panic(fmt.Sprintf("key %d has no record; the last key is %d", key, l.lastKey))
	}
	l.removedKeys = append(l.removedKeys, key)
}

func (l *Log) insertRecord(added Record) {
	l.deleteRecord(added.Key)
	l.records[added.Key], l.lastKey = added, max(l.lastKey, added.Key)
	l.recordBytes += len(added.Transaction) + recordOverheadBytes
}

func (l *Log) deleteRecord(key Key) bool {
	deleted, found := l.records[key]
	if found {
		l.recordBytes -= len(deleted.Transaction) + recordOverheadBytes
		delete(l.records, key)
	}
	return found
}

// SetHeight states that no block up to height holds any of the present records.
func (l *Log) SetHeight(height int64) { l.height = height }

// GetError returns the result of the latest write. The next one repeats the changes of a failed one, in a new file.
func (l *Log) GetError() error { return l.lastErr }

// StartCommit schedules a write of all changes so far.
func (l *Log) StartCommit() *Commit {
	if l.nextCommit == nil {
		l.nextCommit = &Commit{done: make(chan struct{})}
		go l.runCommit(l.nextCommit)
	}
	return l.nextCommit
}

func (l *Log) runCommit(commit *Commit) {
	defer close(commit.done)
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	time.Sleep(time.Until(l.writeTime.Add(minWriteInterval)))

	l.lock.Lock()
	l.nextCommit = nil
	addedCount := len(l.addedKeys)
	pending, obsoleteCount := l.collectChanges()
	isNeeded := addedCount+len(pending.removedKeys)+obsoleteCount > 0 || len(l.records) > 0 && l.height > l.writtenHeight
	l.lock.Unlock()

	if l.isClosed {
		commit.err = fs.ErrClosed
	} else if isNeeded {
		l.writeTime = time.Now()
		if commit.err = l.files.appendChanges(pending); commit.err == nil {
			commit.err = l.files.deleteOldest(obsoleteCount)
		}
	}

	l.lock.Lock()
	defer l.lock.Unlock()
	if l.lastErr = commit.err; commit.err == nil {
		l.addedKeys, l.removedKeys = l.addedKeys[addedCount:], l.removedKeys[len(pending.removedKeys):]
		l.writtenHeight = pending.height
	}
}

// collectChanges returns the next write, and the number of old segments that it makes obsolete. While the closed
// segments exceed twice the records by more than a segment, it copies the remaining records of the oldest. It stops
// once it has copied a segment's worth.
func (l *Log) collectChanges() (pending changes, obsoleteCount int) {
	pending = changes{removedKeys: l.removedKeys, height: l.height}
	appendRecords := func(keys []Key) (byteCount int) {
		for _, key := range keys {
			if found, isPresent := l.records[key]; isPresent {
				pending.added = append(pending.added, found)
				byteCount += len(found.Transaction) + recordOverheadBytes
			}
		}
		return byteCount
	}
	closed, closedBytes := l.files.listClosed()
	for copiedBytes := 0; copiedBytes < l.files.targetBytes && closedBytes > 2*l.recordBytes+l.files.targetBytes; {
		copiedBytes += appendRecords(closed[obsoleteCount].keys)
		closedBytes -= closed[obsoleteCount].size
		obsoleteCount++
	}
	appendRecords(l.addedKeys)
	return pending, obsoleteCount
}

// Close waits for the current write, and makes later ones fail. The caller must not hold its lock.
func (l *Log) Close() error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	l.isClosed = true
	return l.files.closeHead()
}
