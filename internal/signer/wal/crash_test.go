package wal

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/platform/durable"
)

// dataSyncFileSystem maps SyncData to Sync, because errorfs injects no errors into SyncData.
type dataSyncFileSystem struct{ vfs.FS }

type dataSyncFile struct{ vfs.File }

func (s *dataSyncFileSystem) OpenReadWrite(
	name string,
	category vfs.DiskWriteCategory,
	options ...vfs.OpenOption,
) (vfs.File, error) {
	file, err := s.FS.OpenReadWrite(name, category, options...)
	return dataSyncFile{file}, err
}

func (f dataSyncFile) SyncData() error { return f.Sync() }

// failFromOperation fails storage operation number operationIndex and all later ones.
func failFromOperation(fileSystem vfs.FS, operationIndex int) vfs.FS {
	return &dataSyncFileSystem{errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(errorfs.Op) error {
		if operationIndex--; operationIndex < 0 {
			return errorfs.ErrInjected
		}
		return nil
	}))}
}

// losePower returns the disk after a power loss in which each unsynced sector
// and directory entry survives with the given probability.
func losePower(t *testing.T, fileSystem *vfs.MemFS, survivalPercent int, random *rand.Rand) *vfs.MemFS {
	t.Helper()
	disk := fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: survivalPercent, RNG: random})
	for _, name := range fileNames {
		path := disk.PathJoin(testDirectory, name)
		stored, err := disk.UnsafeGetFileDataBuffer(path)
		if err != nil {
			continue
		}
		// CrashClone tears at 4 KiB; tear at sectors as well.
		cached := readFile(t, fileSystem, name)
		content := slices.Clone(stored)
		for offset := 0; offset < min(len(content), len(cached)); offset += sectorSize {
			if random.IntN(100) < survivalPercent {
				copy(content[offset:][:sectorSize], cached[offset:])
			}
		}
		writeFile(t, disk, name, content)
	}
	return disk
}

// writeHistory tracks the two states that recovery may return after a crash.
type writeHistory struct{ acknowledged, inFlight [][]byte }

// runWorkload restarts the log, appends and compacts until the first error.
func (h *writeHistory) runWorkload(fileSystem vfs.FS) (err error) {
	log, recovery, err := Open(fileSystem, testDirectory)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	h.acknowledged = recovery.Records
	steps := []struct {
		isSnapshot bool
		records    [][]byte
	}{
		{true, slices.Concat(recovery.Records, makeRecords("restart", 3000))},
		{false, makeRecords("a", 10)},
		{false, makeRecords("b", 9000, 700)},
		{true, makeRecords("small", 2000)},
		{false, makeRecords("c", 1500)},
		{true, makeRecords("grows the file", minFileSize/fileSizeFactor)},
		{true, makeRecords("directly after a snapshot", 1000)},
		{false, makeRecords("d", 1000)},
	}
	for _, step := range steps {
		if step.isSnapshot {
			h.inFlight = step.records
			err = log.Compact(step.records)
		} else {
			h.inFlight = slices.Concat(h.acknowledged, step.records)
			err = log.Append(step.records)
		}
		if err != nil {
			return err
		}
		h.acknowledged = h.inFlight
	}
	return nil
}

func (h *writeHistory) checkRecovery(t *testing.T, fileSystem vfs.FS, operationIndex int) {
	t.Helper()
	recovery := readRecovery(t, fileSystem, testDirectory)
	require.Equal(t, SignNone, recovery.Sign, "operationIndex=%d: %s", operationIndex, recovery.Detail)
	require.True(
		t,
		reflect.DeepEqual(recovery.Records, h.acknowledged) || reflect.DeepEqual(recovery.Records, h.inFlight),
		"operationIndex=%d: the %d recovered records are neither the acknowledged nor the in-flight state",
		operationIndex,
		len(recovery.Records),
	)
}

func newSampleDisk(t *testing.T) (*vfs.MemFS, *writeHistory) {
	t.Helper()
	fileSystem := vfs.NewCrashableMem()
	records := writeSampleLog(t, fileSystem, testDirectory)
	return fileSystem, &writeHistory{records, records}
}

func TestPowerLossAtEveryOperation(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for operationIndex := 0; ; operationIndex++ {
		fileSystem, history := newSampleDisk(t)
		err := history.runWorkload(failFromOperation(fileSystem, operationIndex))
		for _, survivalPercent := range []int{0, 30, 70, 100} {
			history.checkRecovery(t, losePower(t, fileSystem, survivalPercent, random), operationIndex)
		}
		if err == nil {
			require.Greater(t, operationIndex, 25)
			return
		}
		require.ErrorIs(t, err, errorfs.ErrInjected)
	}
}

// A kill leaves unsynced writes readable. The restart must not overwrite the
// only durable generation on the strength of them.
func TestPowerLossDuringRestartAfterKill(t *testing.T) {
	const restartOperationCount = 15
	random := rand.New(rand.NewPCG(3, 4))
	for killIndex, isComplete := restartOperationCount-5, false; !isComplete; killIndex++ {
		for operationIndex := restartOperationCount - 5; operationIndex < restartOperationCount; operationIndex++ {
			fileSystem, history := newSampleDisk(t)
			isComplete = history.runWorkload(failFromOperation(fileSystem, killIndex)) == nil
			require.Error(t, history.runWorkload(failFromOperation(fileSystem, operationIndex)))
			history.checkRecovery(t, losePower(t, fileSystem, 50, random), operationIndex)
		}
	}
}

// Counterexample 11: a crash during a repair must not make a restored log look intact.
func TestRestoreSignSurvivesPowerLossDuringRepair(t *testing.T) {
	restores := map[string]func(fileSystem *vfs.MemFS){
		"damaged snapshot": func(fileSystem *vfs.MemFS) {
			editFile(t, fileSystem, "log.0", func(content []byte) { content[30] ^= 1 })
		},
		"damaged batch": func(fileSystem *vfs.MemFS) {
			editFile(t, fileSystem, "log.0", func(content []byte) { content[3*sectorSize] ^= 1 })
		},
		"empty": func(fileSystem *vfs.MemFS) {
			require.NoError(t, fileSystem.RemoveAll(testDirectory))
			require.NoError(t, durable.SyncDirectory(fileSystem, "/"))
		},
	}
	snapshot := makeRecords("restored", 2000)
	for name, restore := range restores {
		random := rand.New(rand.NewPCG(5, 6))
		for operationIndex, isComplete := 0, false; !isComplete; operationIndex++ {
			fileSystem, _ := newSampleDisk(t)
			restore(fileSystem)
			if log, _, err := Open(failFromOperation(fileSystem, operationIndex), testDirectory); err == nil {
				isComplete = log.Compact(snapshot) == nil
			}
			for _, survivalPercent := range []int{0, 50, 100} {
				recovery := readRecovery(t, losePower(t, fileSystem, survivalPercent, random), testDirectory)
				if isComplete || recovery.Sign == SignNone {
					require.Equal(t, Recovery{Records: snapshot}, recovery, "%s: operationIndex=%d", name, operationIndex)
				}
			}
		}
	}
}

func TestFailedWriteOrSyncIsPermanent(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpFileWriteAt, errorfs.OpFileSync} {
		isFailing := false
		fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFailing && operation.Kind == kind {
				return errorfs.ErrInjected
			}
			return nil
		}))
		log := openForAppend(t, &dataSyncFileSystem{fileSystem}, testDirectory)
		isFailing = true
		require.ErrorIs(t, log.Append(makeRecords("a", 10)), ErrFailed)
		isFailing = false
		require.ErrorIs(t, log.Append(makeRecords("b", 10)), errorfs.ErrInjected)
		require.ErrorIs(t, log.Compact(nil), ErrFailed)
		require.NoError(t, log.Close())
	}
}

// The first restart persists only the second sector of its snapshot, the next only the first.
func TestTwoTornSnapshotsDoNotCombine(t *testing.T) {
	fileSystem, history := newSampleDisk(t)
	for attempt, lostSector := range []int{0, 1} {
		before := readFile(t, fileSystem, "log.1")
		log, _, err := Open(fileSystem, testDirectory)
		require.NoError(t, err)
		require.NoError(t, log.Compact(makeRecords(fmt.Sprint("attempt ", attempt), 700)))
		require.NoError(t, log.Close())
		editFile(t, fileSystem, "log.1", func(content []byte) {
			copy(content[lostSector*sectorSize:][:sectorSize], before[lostSector*sectorSize:])
		})
		require.Equal(t, Recovery{Records: history.acknowledged, TornTail: true}, readRecovery(t, fileSystem, testDirectory))
	}
}
