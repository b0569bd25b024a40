package wal

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

const testDirectory = "data"

func makeRecords(label string, sizes ...int) [][]byte {
	records := make([][]byte, len(sizes))
	for index, size := range sizes {
		prefix := fmt.Appendf(nil, "%s/%d;", label, index)
		records[index] = bytes.Repeat(prefix, size/len(prefix)+1)[:size]
	}
	return records
}

// readRecovery opens and closes the log without repairing it.
func readRecovery(t testing.TB, fileSystem vfs.FS, directory string) Recovery {
	t.Helper()
	log, recovery, err := Open(fileSystem, directory)
	require.NoError(t, err)
	require.NoError(t, log.Close())
	return recovery
}

func openForAppend(t testing.TB, fileSystem vfs.FS, directory string) *Log {
	t.Helper()
	log, recovery, err := Open(fileSystem, directory)
	require.NoError(t, err)
	require.NoError(t, log.Compact(recovery.Records))
	return log
}

// writeSampleLog leaves a snapshot in sector 0 of log.0, followed by batches in
// sectors 1, 2 to 4, and 5 to 7. It returns the records.
func writeSampleLog(t testing.TB, fileSystem vfs.FS, directory string) [][]byte {
	t.Helper()
	records := makeRecords("snapshot", 100)
	require.NoError(t, Create(fileSystem, directory, records))
	log := openForAppend(t, fileSystem, directory)
	for _, batch := range [][][]byte{makeRecords("a", 50), makeRecords("b", 1200), makeRecords("c", 1200)} {
		require.NoError(t, log.Append(batch))
		records = append(records, batch...)
	}
	require.NoError(t, log.Close())
	return records
}

func readFile(t testing.TB, fileSystem vfs.FS, name string) []byte {
	t.Helper()
	file, err := fileSystem.Open(fileSystem.PathJoin(testDirectory, name))
	require.NoError(t, err)
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	return content
}

func writeFile(t testing.TB, fileSystem vfs.FS, name string, content []byte) {
	t.Helper()
	file, err := fileSystem.OpenReadWrite(fileSystem.PathJoin(testDirectory, name), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt(content, 0)
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	require.NoError(t, file.Close())
}

func editFile(t testing.TB, fileSystem vfs.FS, name string, edit func(content []byte)) {
	t.Helper()
	content := readFile(t, fileSystem, name)
	edit(content)
	writeFile(t, fileSystem, name, content)
}

func TestReopenReturnsRecords(t *testing.T) {
	directory := t.TempDir()
	expected := writeSampleLog(t, vfs.Default, directory)
	require.Equal(t, Recovery{Records: expected}, readRecovery(t, vfs.Default, directory))
	require.ErrorIs(t, Create(vfs.Default, directory, nil), ErrExists)

	log := openForAppend(t, vfs.Default, directory)
	large := makeRecords("large", 0, sectorPayloadSize, 3*minFileSize)
	require.NoError(t, log.Append(nil))
	require.NoError(t, log.Append(large))
	require.True(t, log.ShouldCompact())
	require.NoError(t, log.Close())
	require.Equal(t, Recovery{Records: append(expected, large...)}, readRecovery(t, vfs.Default, directory))
}

func TestOpenRefusesLockedDirectory(t *testing.T) {
	directory := t.TempDir()
	log, _, err := Open(vfs.Default, directory)
	require.NoError(t, err)
	require.ErrorContains(t, log.Append(nil), "Compact must be the first write")
	_, _, err = Open(vfs.Default, directory)
	require.ErrorIs(t, err, ErrLocked)
	require.NoError(t, log.Close())
}

func TestEachWriteCostsOneSyncAndFilesStaySmall(t *testing.T) {
	syncCount := 0
	fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData || operation.Kind == errorfs.OpFileSync {
			syncCount++
		}
		return nil
	}))
	log := openForAppend(t, &dataSyncFileSystem{fileSystem}, testDirectory)
	syncCount = 0
	const batchCount = 1000
	compactionCount := 0
	for range batchCount {
		if log.ShouldCompact() {
			compactionCount++
			require.NoError(t, log.Compact(makeRecords("snapshot", 50_000)))
		} else {
			require.NoError(t, log.Append(makeRecords("batch", 13_000)))
		}
	}
	require.NoError(t, log.Close())
	require.Equal(t, batchCount, syncCount)
	require.Greater(t, compactionCount, 10)
	for _, name := range fileNames {
		require.Len(t, readFile(t, fileSystem, name), minFileSize)
	}
}

func TestOversizedBatchIsRefused(t *testing.T) {
	log := openForAppend(t, vfs.NewMem(), testDirectory)
	require.ErrorContains(t, log.Append([][]byte{make([]byte, MaxBatchSize)}), "exceeds the limit")
	require.NoError(t, log.Close())
}

func TestBitFlipInAnySectorIsDamage(t *testing.T) {
	fileSystem := vfs.NewMem()
	writeSampleLog(t, fileSystem, testDirectory)
	for _, name := range fileNames {
		for offset := 0; offset < 9*sectorSize; offset += 171 {
			flipBit := func(content []byte) { content[offset] ^= 0x10 }
			editFile(t, fileSystem, name, flipBit)
			require.Equal(t, SignDamaged, readRecovery(t, fileSystem, testDirectory).Sign, "%s offset %d", name, offset)
			editFile(t, fileSystem, name, flipBit)
		}
	}
}

func TestLostSectorIsTornTailOnlyInLastBatch(t *testing.T) {
	for sectorIndex, recordCount := range []int{1, 1, 2, 2, 2, 3, 3, 3} {
		fileSystem := vfs.NewMem()
		records := writeSampleLog(t, fileSystem, testDirectory)
		editFile(t, fileSystem, "log.0", func(content []byte) { clear(content[sectorIndex*sectorSize:][:sectorSize]) })
		recovery := readRecovery(t, fileSystem, testDirectory)
		require.Equal(t, records[:recordCount], recovery.Records, "sector %d", sectorIndex)
		if sectorIndex >= 5 {
			require.Equal(t, SignNone, recovery.Sign, "sector %d", sectorIndex)
			require.True(t, recovery.TornTail)
		} else {
			require.Equal(t, SignDamaged, recovery.Sign, "sector %d", sectorIndex)
		}
	}
}

func TestRestoreSigns(t *testing.T) {
	forEachFile := func(directory string, action func(path string) error) {
		for _, name := range fileNames {
			require.NoError(t, action(filepath.Join(directory, name)))
		}
	}
	cases := map[string]struct {
		restore  func(directory string)
		expected RestoreEvidence
	}{
		"directory removed": {func(directory string) { require.NoError(t, os.RemoveAll(directory)) }, SignEmpty},
		"files emptied": {func(directory string) {
			forEachFile(directory, func(path string) error { return os.Truncate(path, 0) })
		}, SignEmpty},
		"files zeroed": {func(directory string) {
			forEachFile(directory, func(path string) error { return os.WriteFile(path, make([]byte, minFileSize), 0o600) })
		}, SignDamaged},
		"active file removed": {
			func(directory string) { require.NoError(t, os.Remove(filepath.Join(directory, "log.0"))) },
			SignDamaged,
		},
		"truncated after a batch": {func(directory string) {
			require.NoError(t, os.Truncate(filepath.Join(directory, "log.0"), 2*sectorSize))
		}, SignDamaged},
		"directory copied": {func(directory string) {
			require.NoError(t, os.Rename(directory, directory+".old"))
			require.NoError(t, os.CopyFS(directory, os.DirFS(directory+".old")))
		}, SignCopied},
	}
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			directory := filepath.Join(t.TempDir(), testDirectory)
			writeSampleLog(t, vfs.Default, directory)
			testCase.restore(directory)
			for range 2 {
				recovery := readRecovery(t, vfs.Default, directory)
				require.Equal(t, testCase.expected, recovery.Sign)
				require.NotEmpty(t, recovery.Detail)
			}
			require.NoError(t, openForAppend(t, vfs.Default, directory).Close())
			require.Equal(t, SignNone, readRecovery(t, vfs.Default, directory).Sign)
		})
	}
}

func TestFutureVersionIsAnError(t *testing.T) {
	fileSystem := vfs.NewMem()
	writeSampleLog(t, fileSystem, testDirectory)
	editFile(t, fileSystem, "log.0", func(content []byte) {
		content[4] = formatVersion + 1
		binary.LittleEndian.PutUint32(content, computeChecksum(content, 0))
	})
	_, _, err := Open(fileSystem, testDirectory)
	require.ErrorIs(t, err, ErrVersion)
}

// FuzzRecoverAndRepair overwrites the start of the active file, optionally with
// valid checksums, and requires that the result can be read and repaired.
func FuzzRecoverAndRepair(f *testing.F) {
	sample := vfs.NewMem()
	writeSampleLog(f, sample, testDirectory)
	active, inactive := readFile(f, sample, "log.0")[:8*sectorSize], readFile(f, sample, "log.1")[:sectorSize]
	f.Add(active, true)
	f.Add(active[:700], false)
	f.Fuzz(func(t *testing.T, content []byte, fixChecksums bool) {
		content = slices.Clone(content)
		for offset := 0; fixChecksums && offset+sectorSize <= len(content); offset += sectorSize {
			binary.LittleEndian.PutUint32(content[offset:], computeChecksum(content[offset:], int64(offset)))
		}
		fileSystem := vfs.NewMem()
		require.NoError(t, fileSystem.MkdirAll(testDirectory, 0o700))
		writeFile(t, fileSystem, "log.0", content)
		writeFile(t, fileSystem, "log.1", inactive)
		log, _, err := Open(fileSystem, testDirectory)
		if err != nil {
			require.ErrorIs(t, err, ErrVersion)
			return
		}
		expected := makeRecords("repaired", 10)
		require.NoError(t, log.Compact(expected))
		require.NoError(t, log.Close())
		require.Equal(t, Recovery{Records: expected}, readRecovery(t, fileSystem, testDirectory))
	})
}

func BenchmarkWrite(b *testing.B) {
	for name, write := range map[string]func(*Log, [][]byte) error{"append": (*Log).Append, "compact": (*Log).Compact} {
		b.Run(name, func(b *testing.B) {
			log := openForAppend(b, vfs.Default, b.TempDir())
			batch := makeRecords("key", slices.Repeat([]int{200}, 60)...)
			for b.Loop() {
				if log.ShouldCompact() {
					require.NoError(b, log.Compact(batch))
				} else {
					require.NoError(b, write(log, batch))
				}
			}
			require.NoError(b, log.Close())
		})
	}
}

func BenchmarkOpen(b *testing.B) {
	directory := b.TempDir()
	log := openForAppend(b, vfs.Default, directory)
	for !log.ShouldCompact() {
		require.NoError(b, log.Append(makeRecords("key", 200)))
	}
	require.NoError(b, log.Close())
	for b.Loop() {
		readRecovery(b, vfs.Default, directory)
	}
}
