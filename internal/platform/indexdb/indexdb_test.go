package indexdb

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func newOptions(t *testing.T) Options {
	return Options{FS: vfs.Default, Directory: t.TempDir(), Identity: "first", Logger: slog.New(slog.DiscardHandler)}
}

// swapValue runs a database until it has replaced its one value, and returns the former one.
func swapValue(t *testing.T, options Options, value string) (former []byte) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var database Database
	database.Run(ctx, options, func(_ context.Context, opened *pebble.DB) (err error) {
		if former, err = Get(opened, []byte("key")); err != nil {
			return err
		}
		cancel()
		return opened.Set([]byte("key"), []byte(value), pebble.NoSync)
	})
	require.ErrorIs(t, database.Read(func(*pebble.DB) error { return nil }), ErrUnavailable)
	return former
}

func TestContentIsKeptOnlyUnderOneIdentity(t *testing.T) {
	options := newOptions(t)
	require.Nil(t, swapValue(t, options, "a"))
	require.Equal(t, "a", string(swapValue(t, options, "b")))
	options.Identity = "second"
	require.Nil(t, swapValue(t, options, "c"))
}

func TestDamagedDatabaseIsDeleted(t *testing.T) {
	for _, pattern := range []string{"*.sst", "MANIFEST-*"} {
		options := newOptions(t)
		swapValue(t, options, "a")
		paths, err := filepath.Glob(filepath.Join(options.Directory, pattern))
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		for _, path := range paths {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			content[10] ^= 1
			require.NoError(t, os.WriteFile(path, content, 0o600))
		}
		require.Nil(t, swapValue(t, options, "b"), pattern)
		require.Equal(t, "b", string(swapValue(t, options, "c")), pattern)
	}
}

func TestFailingDiskEndsMaintenance(t *testing.T) {
	for _, valueSize := range []int{1, 2 * maxMemtables * memtableSize} {
		var isFailing atomic.Bool
		options := newOptions(t)
		options.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFailing.Load() && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				return errorfs.ErrInjected
			}
			return nil
		}))
		err := new(Database).runUntilFailure(t.Context(), options, func(ctx context.Context, opened *pebble.DB) error {
			isFailing.Store(true)
			require.NoError(t, opened.Set([]byte("key"), make([]byte, valueSize), pebble.NoSync))
			_, err := opened.AsyncFlush()
			<-ctx.Done()
			return err
		})
		require.ErrorIs(t, err, errorfs.ErrInjected)
	}
}

func TestFailedManifestWriteMakesDatabaseObsolete(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileSync} {
		var isFailing atomic.Bool
		isFailing.Store(kind == errorfs.OpCreate)
		options := newOptions(t)
		options.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFailing.Load() && operation.Kind == kind && strings.Contains(operation.Path, "MANIFEST-") {
				return errorfs.ErrInjected
			}
			return nil
		}))
		err := new(Database).runUntilFailure(t.Context(), options, func(_ context.Context, opened *pebble.DB) error {
			isFailing.Store(true)
			return opened.Flush()
		})
		require.ErrorIs(t, err, ErrObsolete, kind)
		require.ErrorIs(t, err, errorfs.ErrInjected, kind)
	}
}

func TestWaitForFlushOfLargeBatch(t *testing.T) {
	err := new(Database).runUntilFailure(t.Context(), newOptions(t), func(ctx context.Context, opened *pebble.DB) error {
		require.NoError(t, opened.Set([]byte("key"), make([]byte, maxMemtables*memtableSize), pebble.NoSync))
		require.NoError(t, WaitForCapacity(ctx, opened))
		require.NotZero(t, opened.Metrics().Flush.Count)
		return nil
	})
	require.NoError(t, err)
}
