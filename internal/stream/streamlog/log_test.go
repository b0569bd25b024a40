package streamlog

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const testSegmentBytes = 16 << 10

func openLog(t *testing.T, fileSystem vfs.FS, directory string) (*Log, []Record) {
	log := New(fileSystem, directory, &sync.Mutex{})
	log.files.targetBytes = testSegmentBytes
	records, _, err := log.Load()
	require.NoError(t, err)
	return log, records
}

func commitChanges(t *testing.T, log *Log, applyChanges func()) error {
	log.lock.Lock()
	applyChanges()
	commit := log.StartCommit()
	log.lock.Unlock()
	return commit.Wait(t.Context())
}

// workload adds three transactions at each height. It commits most at the next, and moves the others to new keys.
type workload struct {
	pending []Record
	// commitHeights has math.MaxInt64 for a pending transaction.
	commitHeights map[string]int64
	accepted      []string
}

func (w *workload) runHeight(t *testing.T, log *Log, height int64) {
	err := commitChanges(t, log, func() {
		var remaining []Record
		for _, record := range w.pending {
			if record.Key%5 != 0 {
				w.commitHeights[string(record.Transaction)] = height
				log.Remove(record.Key)
			} else {
				remaining = append(remaining, record)
			}
		}
		for index := 0; height%6 == 0 && index < len(remaining); index++ {
			log.Remove(remaining[index].Key)
			remaining[index].Key = log.Add(remaining[index].Transaction, height)
		}
		log.SetHeight(height)
		for index := range 3 {
			transaction := fmt.Appendf(nil, "%-3000d", 10*height+int64(index))
			w.commitHeights[string(transaction)] = math.MaxInt64
			remaining = append(remaining, Record{Key: log.Add(transaction, height), Transaction: transaction})
		}
		w.pending = remaining
	})
	if err != nil {
		require.ErrorIs(t, err, errorfs.ErrInjected)
		return
	}
	w.accepted = nil
	for _, record := range w.pending {
		w.accepted = append(w.accepted, string(record.Transaction))
	}
}

// checkRecovery requires each accepted transaction that is uncommitted, in order, and no height at or above a commit.
func (w *workload) checkRecovery(t *testing.T, fileSystem vfs.FS) {
	_, records := openLog(t, fileSystem, "/stream")
	firstIndexes := map[string]int{}
	for index := len(records) - 1; index >= 0; index-- {
		firstIndexes[string(records[index].Transaction)] = index + 1
		assert.Less(t, records[index].Height, w.commitHeights[string(records[index].Transaction)])
	}
	previousIndex := 0
	for _, transaction := range w.accepted {
		if w.commitHeights[transaction] == math.MaxInt64 {
			assert.Greater(t, firstIndexes[transaction], previousIndex, "transaction %.4s is lost or reordered", transaction)
			previousIndex = firstIndexes[transaction]
		}
	}
}

// runWorkload calls inject before each storage operation.
func runWorkload(t *testing.T, inject func(*workload, *vfs.MemFS) error) {
	synctest.Test(t, func(t *testing.T) {
		disk, load := vfs.NewCrashableMem(), &workload{commitHeights: map[string]int64{}}
		log, _ := openLog(t, disk, "/stream")
		log.files.fileSystem = errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error { return inject(load, disk) }))
		for height := range int64(20) {
			load.runHeight(t, log, height)
			load.checkRecovery(t, disk.CrashClone(vfs.CrashCloneCfg{}))
		}
		require.Greater(t, log.files.segments[0].number, uint64(3), "too few segments were deleted")
	})
}

func TestCrashAtEachOperationLosesNoAcceptedTransaction(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	runWorkload(t, func(load *workload, disk *vfs.MemFS) error {
		for _, percent := range []int{0, 30, 50, 50, 70, 70, 100} {
			load.checkRecovery(t, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
		}
		return nil
	})
}

func TestFailureOfEachOperationLosesNoAcceptedTransaction(t *testing.T) {
	for failedIndex, operationCount := 1, 1; failedIndex <= operationCount; failedIndex++ {
		operationCount = 0
		runWorkload(t, func(*workload, *vfs.MemFS) error {
			if operationCount++; operationCount == failedIndex {
				return errorfs.ErrInjected
			}
			return nil
		})
	}
}

func TestLongPendingTransactionsRetainNoSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewMem()
		log, _ := openLog(t, disk, "/stream")
		var expected []Record
		for index := range 100 {
			var committedKey Key
			require.NoError(t, commitChanges(t, log, func() {
				transaction := fmt.Append(nil, index)
				expected = append(expected, Record{Key: log.Add(transaction, 0), Transaction: transaction})
				committedKey = log.Add(make([]byte, testSegmentBytes), 0)
			}))
			log.Remove(committedKey)
		}
		require.NoError(t, commitChanges(t, log, func() {}))
		reopened, records := openLog(t, disk, "/stream")
		require.Equal(t, expected, records)
		require.LessOrEqual(t, len(reopened.files.segments), 3)
	})
}

func TestConcurrentCallersShareWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var syncCount atomic.Int64
		log, _ := openLog(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSyncData {
				syncCount.Add(1)
			}
			return nil
		})), "/stream")
		var callers sync.WaitGroup
		for index := range 1000 {
			callers.Go(func() {
				time.Sleep(time.Duration(index) * time.Millisecond)
				assert.NoError(t, commitChanges(t, log, func() { log.Add(nil, 0) }))
			})
		}
		callers.Wait()
		require.InDelta(t, int64(time.Second/minWriteInterval), syncCount.Load(), 1)
	})
}

func TestDamageHidesNoLaterRecordAndRaisesNoHeight(t *testing.T) {
	log, _ := openLog(t, vfs.Default, t.TempDir())
	require.NoError(t, commitChanges(t, log, func() { log.Add([]byte("committed"), 1) }))
	require.NoError(t, commitChanges(t, log, func() { log.SetHeight(4) }))
	require.NoError(t, commitChanges(t, log, func() { log.Remove(1) }))
	damagedOffset := log.files.segments[0].size - 1
	require.NoError(t, commitChanges(t, log, func() {
		log.SetHeight(9)
		log.Add([]byte("pending"), 9)
	}))
	require.NoError(t, log.Close())
	path := log.files.getPath(log.files.segments[0].segmentName)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[damagedOffset] ^= 1
	require.NoError(t, os.WriteFile(path, content, 0o600))
	_, records := openLog(t, vfs.Default, log.files.directory)
	require.Equal(t, []Record{
		{Key: 1, Height: 4, Transaction: []byte("committed")}, {Key: 2, Height: 9, Transaction: []byte("pending")},
	}, records)

	unknownFrame := AppendFrame(nil, bytes.Repeat([]byte{kindProgress + 1}, 2), log.files.salt)
	require.NoError(t, os.WriteFile(path, unknownFrame, 0o600))
	_, _, err = New(vfs.Default, log.files.directory, &sync.Mutex{}).Load()
	require.ErrorIs(t, err, errUnknownFormat)
}

// Each transaction is itself a frame of an unknown kind, which a search after the damage must not take for one.
func TestDamageLosesOnlyItsOwnFrames(t *testing.T) {
	const recordCount = 5
	log, _ := openLog(t, vfs.Default, t.TempDir())
	for index := range byte(recordCount) {
		transaction := AppendFrame(nil, []byte{kindProgress + 1, index}, 0)
		require.NoError(t, commitChanges(t, log, func() { log.Add(transaction, 1) }))
	}
	require.NoError(t, log.Close())
	path := log.files.getPath(log.files.segments[0].segmentName)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	countRecords := func(offset, size int) int {
		damaged := bytes.Clone(content)
		for index := range size {
			damaged[offset+index] ^= 0x10
		}
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		records, ignoredBytes, err := New(vfs.Default, log.files.directory, &sync.Mutex{}).Load()
		require.NoError(t, err)
		require.True(t, len(records) == recordCount || ignoredBytes > 0, "offset=%d", offset)
		return len(records)
	}
	require.Equal(t, recordCount, countRecords(1, 1), "a damaged length loses nothing")
	for offset := range len(content) - frameHeaderBytes {
		require.GreaterOrEqual(t, countRecords(offset, frameHeaderBytes), recordCount-1, "offset=%d", offset)
	}
}

func TestSegmentWithoutSaltOpens(t *testing.T) {
	directory, expected := t.TempDir(), []Record{{Key: 1, Height: 4, Transaction: []byte("released")}}
	require.NoError(t, os.WriteFile(directory+"/000000000007.log", changes{added: expected}.encode(0), 0o600))
	log, _ := openLog(t, vfs.Default, directory)
	require.NoError(t, commitChanges(t, log, func() { log.Add([]byte("new"), 4) }))
	require.NoError(t, log.Close())
	_, records := openLog(t, vfs.Default, directory)
	require.Equal(t, append(expected, Record{Key: 2, Height: 4, Transaction: []byte("new")}), records)
}
