package table

import (
	"bytes"
	"encoding/binary"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func readRecords(t require.TestingT, frozen *Frozen) []byte {
	var records bytes.Buffer
	_, err := frozen.WriteTo(&records)
	require.NoError(t, err)
	return records.Bytes()
}

func copyRecords(table *Table) (records []byte) {
	for position := range table.Len() {
		records = append(records, table.getRecord(position)...)
	}
	return records
}

func encodeKey(index int) []byte { return binary.BigEndian.AppendUint64(nil, uint64(index)) }

// The incremental hash must equal that of a table loaded from the same
// records, and differ between any two different contents.
func TestMatchMapAndFreshHash(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table, model := NewTyped[uint16, [60]byte](), map[uint16][60]byte{}
		recordsByHash := map[[32]byte][]byte{}
		frozen, frozenRecords := table.Freeze(), []byte{}
		drawKeys := func(t *rapid.T) (first, end uint16) {
			first = rapid.Uint16Max(300).Draw(t, "first")
			return first, first + rapid.Uint16Range(1, 200).Draw(t, "count")
		}
		t.Repeat(map[string]func(*rapid.T){
			"put": func(t *rapid.T) {
				value := [60]byte{59: rapid.Byte().Draw(t, "value")}
				for key, end := drawKeys(t); key < end; key++ {
					table.Put(key, value)
					model[key] = value
				}
			},
			"remove": func(t *rapid.T) {
				for key, end := drawKeys(t); key < end; key++ {
					table.Remove(key)
					delete(model, key)
				}
			},
			"freeze": func(t *rapid.T) {
				require.True(t, bytes.Equal(frozenRecords, readRecords(t, frozen)))
				frozenRecords = copyRecords(table.Table)
				frozen = table.Freeze()
			},
			"compare": func(t *rapid.T) {
				require.Equal(t, len(model), table.Len())
				for key, expected := range model {
					value, found := table.Get(key)
					require.True(t, found && value == expected, "key %d", key)
				}
				fresh := NewTyped[uint16, [60]byte]()
				require.NoError(t, fresh.Load(copyRecords(table.Table)))
				require.Equal(t, fresh.Hash(), table.Hash())
				if earlier, found := recordsByHash[table.Hash()]; found {
					require.True(t, bytes.Equal(earlier, copyRecords(table.Table)))
				}
				recordsByHash[table.Hash()] = readRecords(t, fresh.Freeze())
			},
		})
	})
}

func TestLoadRejectsInvalidRecords(t *testing.T) {
	require.ErrorContains(t, New(1, 1).Load([]byte{1, 2, 3}), "not a multiple")
	require.ErrorContains(t, New(1, 1).Load([]byte{1, 2, 1, 3}), "occurs twice")
}

func TestVerifyEachChunkAgainstTableHash(t *testing.T) {
	table := New(8, 28)
	recordsPerChunk := table.Summarize().ChunkSize / table.recordSize
	for _, recordCount := range []int{0, 1, 7, 50, recordsPerChunk, recordsPerChunk + 1, 8*recordsPerChunk + 50} {
		for table.Len() < recordCount {
			table.Insert(encodeKey(table.Len()))
		}
		summary, err := table.ReadSummary(bytes.NewBuffer(table.Summarize().Encode()))
		require.NoError(t, err)
		require.Equal(t, table.Hash(), summary.Hash())
		chunks := slices.Collect(slices.Chunk(readRecords(t, table.Freeze()), summary.ChunkSize))
		require.Len(t, chunks, summary.CountChunks())
		for index, chunk := range chunks {
			require.True(t, summary.VerifyChunk(index, chunk), "recordCount=%d index=%d", recordCount, index)
			require.False(t, summary.VerifyChunk(index, chunk[1:]))
			chunk[len(chunk)/2] ^= 1
			require.False(t, summary.VerifyChunk(index, chunk))
		}
	}
}

// Allocated bytes stand for time, which a test cannot measure reliably.
func TestInsertNeverReallocatesWholeTable(t *testing.T) {
	const recordCount, batchSize = 500_000, 2000
	table := New(8, 28)
	var before, after runtime.MemStats
	for table.Len() < recordCount {
		runtime.ReadMemStats(&before)
		for range batchSize {
			table.Insert(encodeKey(table.Len()))
		}
		table.Hash()
		runtime.ReadMemStats(&after)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(1<<20), "at %d records", table.Len())
	}
}

func TestWriteFrozenRecordsWhileTableChanges(t *testing.T) {
	table := New(8, 28)
	for index := range 50_000 {
		table.Insert(encodeKey(index))
	}
	expected, frozen := readRecords(t, table.Freeze()), table.Freeze()
	done := make(chan struct{})
	go func() {
		defer close(done)
		for index := range 50_000 {
			table.Modify(index * 7919 % table.Len())[0]++
		}
	}()
	require.True(t, bytes.Equal(expected, readRecords(t, frozen)))
	<-done
}
