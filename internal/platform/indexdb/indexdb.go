// Package indexdb keeps a Pebble database whose content can be recomputed. It has no write-ahead log, so a crash loses
// the latest batches, each as a whole. A corrupt database is deleted, and no failure of one is returned to the node.
package indexdb

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/haltsafe/haltsafe/internal/platform"
)

const (
	// cacheSize includes the memtables.
	cacheSize    = 64 << 20
	memtableSize = 8 << 20
	maxMemtables = 4
	maxOpenFiles = 128
	// maxSublevels is Pebble's default for L0StopWritesThreshold.
	maxSublevels          = 12
	capacityCheckInterval = 10 * time.Millisecond
	// The delay before a database is opened again doubles from minRetryDelay to maxRetryDelay.
	minRetryDelay = 100 * time.Millisecond
	maxRetryDelay = time.Minute
	// identityKey sorts before the keys of users, which must not start with a zero byte.
	identityKey = "\x00identity"
)

var (
	// ErrUnavailable means that the database is not open.
	ErrUnavailable = errors.New("index is not open")
	// ErrObsolete makes Run delete the database.
	ErrObsolete = errors.New("index does not match its source")
)

// Options locates a database.
type Options struct {
	FS        vfs.FS
	Directory string
	// Identity names the format and the source of the content. A database with another one is deleted.
	Identity string
	// Verify, if set, runs after each opening and before any Read. It returns ErrObsolete for outdated content.
	Verify func(pebble.Reader) error
	Logger *slog.Logger
}

// Database is safe for concurrent use. The zero value is closed.
type Database struct {
	mutex  sync.RWMutex
	opened *pebble.DB
}

// Read keeps the database open while read runs, or returns ErrUnavailable. It never waits for a lock.
func (d *Database) Read(read func(*pebble.DB) error) error {
	if !d.mutex.TryRLock() {
		return ErrUnavailable
	}
	defer d.mutex.RUnlock()
	if d.opened == nil {
		return ErrUnavailable
	}
	return read(d.opened)
}

// Run keeps the database open until ctx ends. It calls maintain, the only writer, after each opening. maintain must
// return when its context ends, which a failure of the database also causes, and call WaitForCapacity before it writes.
func (d *Database) Run(ctx context.Context, options Options, maintain func(context.Context, *pebble.DB) error) {
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		err := d.runUntilFailure(ctx, options, maintain)
		if pebble.IsCorruptionError(err) || errors.Is(err, ErrObsolete) || errors.Is(err, fs.ErrNotExist) {
			err = errors.Join(fmt.Errorf("rebuilding it: %w", err), options.FS.RemoveAll(options.Directory))
		}
		if ctx.Err() != nil {
			return
		}
		options.Logger.Warn("index failed", "directory", options.Directory, "error", err, "retry_delay", delay)
		if !platform.Sleep(ctx, delay) {
			return
		}
	}
}

func (d *Database) runUntilFailure(
	ctx context.Context, options Options, maintain func(context.Context, *pebble.DB) error,
) error {
	health, recordFailure := context.WithCancelCause(context.Background())
	defer recordFailure(nil)
	var hasLostMetadata atomic.Bool
	fileSystem := metadataFS{options.FS, func(err error) {
		hasLostMetadata.Store(true)
		recordFailure(err)
	}}
	opened, err := pebble.Open(options.Directory, &pebble.Options{
		FS: fileSystem, Logger: quietLogger{}, DisableWAL: true, FormatMajorVersion: pebble.FormatTableFormatV6,
		CacheSize: cacheSize, MemTableSize: memtableSize, MaxOpenFiles: maxOpenFiles,
		// Nothing ends Pebble's write stall after a failed flush, so WaitForCapacity takes its place.
		MemTableStopWritesThreshold: math.MaxInt32, L0StopWritesThreshold: math.MaxInt32,
		EventListener: &pebble.EventListener{
			BackgroundError: recordFailure,
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				recordFailure(fmt.Errorf("%w: %w", ErrObsolete, info.Details))
			},
		},
	})
	if err != nil {
		// Pebble marks only some causes as corruption, and deleting is safe for all.
		return fmt.Errorf("%w: %w", ErrObsolete, err)
	}
	if err = checkIdentity(opened, options.Identity); err == nil && options.Verify != nil {
		err = options.Verify(opened)
	}
	if err == nil {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		context.AfterFunc(health, cancel)
		d.setOpened(opened)
		err = maintain(ctx, opened)
		d.setOpened(nil)
	}
	if flushed, flushErr := opened.AsyncFlush(); flushErr == nil {
		select {
		case <-flushed:
		case <-health.Done():
		}
	}
	if health.Err() != nil {
		err = context.Cause(health)
	}
	_ = opened.Close() // The next opening checks what was written.
	if hasLostMetadata.Load() {
		return fmt.Errorf("%w: %w", ErrObsolete, context.Cause(health))
	}
	return err
}

// WaitForCapacity returns once flushes and compactions have caught up with the writes, or with the error of ctx.
func WaitForCapacity(ctx context.Context, database *pebble.DB) error {
	for ctx.Err() == nil {
		metrics := database.Metrics()
		if metrics.MemTable.Size < maxMemtables*memtableSize && metrics.Levels[0].Sublevels < maxSublevels {
			break
		}
		platform.Sleep(ctx, capacityCheckInterval)
	}
	return ctx.Err()
}

func (d *Database) setOpened(opened *pebble.DB) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.opened = opened
}

func checkIdentity(opened *pebble.DB, expected string) error {
	stored, err := Get(opened, []byte(identityKey))
	switch {
	case err != nil:
		return err
	case stored == nil:
		return opened.Set([]byte(identityKey), []byte(expected), pebble.NoSync)
	case string(stored) != expected:
		return fmt.Errorf("%w: its identity is %q, expected %q", ErrObsolete, stored, expected)
	}
	return nil
}

// Get returns a copy of the value of key, or nil if there is none.
func Get(reader pebble.Reader, key []byte) ([]byte, error) {
	value, closer, err := reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	defer closer.Close()
	return append([]byte{}, value...), nil
}

// quietLogger drops Pebble's messages, since the event listener receives its errors.
type quietLogger struct{}

func (quietLogger) Infof(string, ...any)  {}
func (quietLogger) Errorf(string, ...any) {}

// Fatalf must not return. Pebble calls it after a broken invariant.
func (quietLogger) Fatalf(format string, arguments ...any) { panic(fmt.Sprintf(format, arguments...)) }
