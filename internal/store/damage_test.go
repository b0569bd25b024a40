package store_test

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/haltsafe/haltsafe/internal/store"
)

// repairDamage does what catch-up does, with entries in place of peers.
func (h history) repairDamage(t *testing.T, target *store.Store) {
	for height := target.Base(); height <= target.Height(); height++ {
		_, checkErr := target.CheckHeight(height)
		_, stateErr := target.LoadState(height - 1)
		if err := errors.Join(checkErr, stateErr); err != nil {
			require.ErrorIs(t, err, store.ErrDamaged)
			require.NotErrorIs(t, err, store.ErrNotFound)
		}
	}
	for _, damage := range target.ListDamage() {
		require.NoError(t,
			target.Repair(h[damage.FirstHeight-1].State, h[damage.FirstHeight:damage.LastHeight+1]))
	}
	require.Empty(t, target.ListDamage())
}

func TestReportAndRepairAnyDamageWithoutDeletingFiles(t *testing.T) {
	entries := newHistory(t, 38)
	rapid.Check(t, func(generator *rapid.T) {
		fs, _ := entries.writeClosedStore(t)
		for range 2 {
			for range rapid.IntRange(1, 3).Draw(generator, "faultCount") {
				path := rapid.SampledFrom(listFiles(t, fs, ".log")).Draw(generator, "path")
				fraction := rapid.Float64Range(0, 1).Draw(generator, "fraction")
				switch content := readFile(t, fs, path); rapid.IntRange(0, 2).Draw(generator, "fault") {
				case 0:
					require.NoError(t, fs.Remove(path))
				case 1:
					flipByte(t, fs, path, fraction)
				default:
					writeFile(t, fs, path, content[:1+int(fraction*float64(max(0, len(content)-2)))])
				}
			}
			paths, recovered := listFiles(t, fs, ".log"), openStore(t, fs)
			entries.commitThrough(t, recovered, 38)
			entries.repairDamage(t, recovered)
			entries.requireContent(t, recovered)
			require.Subset(t, listFiles(t, fs, ".log"), paths)
			require.NoError(t, recovered.Prune(rapid.Int64Range(0, 20).Draw(generator, "retainHeight")))
			require.NoError(t, recovered.Close())
		}
	})
}

func TestReportLossAtEndOfLog(t *testing.T) {
	entries := newHistory(t, 13)
	for expectedError, damage := range map[string]func(vfs.FS, string){
		"no valid record at offset 0": func(fs vfs.FS, path string) { flipByte(t, fs, path, 0) },
		"no valid record at offset":   func(fs vfs.FS, path string) { flipByte(t, fs, path, 0.5) },
		"is missing":                  func(fs vfs.FS, path string) { require.NoError(t, fs.Remove(path)) },
	} {
		fs, paths := entries.writeClosedStore(t)
		damage(fs, paths[len(paths)-1])
		require.ErrorContains(t, openStore(t, fs).GetTruncation(), expectedError)
	}
	fs, _ := entries.writeClosedStore(t)
	require.NoError(t, openStore(t, fs).GetTruncation())
}

func TestRefuseUnreadableLogAndChangeNothing(t *testing.T) {
	entries := newHistory(t, 7)
	for expectedError, damage := range map[string]func(vfs.FS, string) vfs.FS{
		syscall.EIO.Error(): func(fs vfs.FS, _ string) vfs.FS {
			return errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				return map[errorfs.OpKind]error{errorfs.OpFileReadAt: syscall.EIO}[operation.Kind]
			}))
		},
		"unknown format version 9": func(fs vfs.FS, path string) vfs.FS {
			content := readFile(t, fs, path)
			content[4] = 9
			writeFile(t, fs, path, store.RepairChecksums(content))
			return fs
		},
	} {
		fs, paths := entries.writeClosedStore(t)
		damaged := damage(fs, paths[len(paths)-1])
		readFiles := func() (contents [][]byte) {
			for _, path := range listFiles(t, fs, "") {
				contents = append(contents, []byte(path), readFile(t, fs, path))
			}
			return contents
		}
		expected := readFiles()
		_, err := store.Open(damaged, storePath)
		require.ErrorContains(t, err, expectedError)
		require.Equal(t, expected, readFiles())
	}
}

func TestRefuseStoreWithNewerRules(t *testing.T) {
	entries, fs := newHistory(t, 2), vfs.NewMem()
	entries[2].Block = new(*entries[2].Block) // PrepareBlock may still be reading the original.
	entries[2].Block.Header.Version.App++
	opened := openStore(t, fs)
	entries.commitThrough(t, opened, 2)
	require.NoError(t, opened.Close())
	_, err := store.Load(fs, storePath)
	require.ErrorContains(t, err, "install a newer release")
}
