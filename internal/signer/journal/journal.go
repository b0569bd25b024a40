package journal

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/haltsafe/haltsafe/internal/configfile"
)

const (
	// segmentNameFormat carries the format version. Files with other names are neither read nor deleted.
	segmentNameFormat = "%012d.v1"
	// segmentCount is the number of files that share the size limit. The oldest is deleted as a whole.
	segmentCount = 64
	// Between two flushes a key has at most maxPendingKeyEntryCount entries, so that one node cannot fill the journal.
	maxPendingKeyEntryCount = 256
	maxDetailSize           = 2048
)

// Journal is a directory of segment files. It is safe for concurrent use within one process.
type Journal struct {
	directory      string
	maxSegmentSize int64

	mutex   sync.Mutex
	pending []record
	// pendingIndexes has the index in pending of each event that keys can share.
	pendingIndexes map[Event]int
	pendingCounts  map[string]int

	flushMutex sync.Mutex
	compressor *gzip.Writer
}

// New returns the journal in directory, which may grow to about maxSize bytes.
func New(directory string, maxSize int64) *Journal {
	return &Journal{
		directory: directory, maxSegmentSize: maxSize / segmentCount,
		pendingIndexes: map[Event]int{}, pendingCounts: map[string]int{}, compressor: gzip.NewWriter(nil),
	}
}

// AddEntry queues entry for the next Flush. It never waits for the disk.
func (j *Journal) AddEntry(entry Entry) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.pendingCounts[entry.Key]++
	count := j.pendingCounts[entry.Key]
	if count > maxPendingKeyEntryCount {
		return
	}
	if count == maxPendingKeyEntryCount {
		entry.Event = Event{Kind: KindState, Detail: "too many events: the rest of this interval is not recorded"}
	}
	if len(entry.Detail) > maxDetailSize {
		entry.Detail = entry.Detail[:maxDetailSize] + "..."
	}
	index, found := j.pendingIndexes[entry.Event]
	// An event without a height may recur, so each keeps its time.
	if !found || entry.FirstHeight == 0 {
		index = len(j.pending)
		j.pendingIndexes[entry.Event] = index
		j.pending = append(j.pending, record{Time: entry.Time.UTC(), Event: entry.Event})
	}
	j.pending[index].Keys = append(j.pending[index].Keys, entry.Key)
}

// Flush makes the queued entries durable. After an error they are lost.
func (j *Journal) Flush() error {
	j.flushMutex.Lock()
	defer j.flushMutex.Unlock()
	j.mutex.Lock()
	records := j.pending
	j.pending = nil
	clear(j.pendingIndexes)
	clear(j.pendingCounts)
	j.mutex.Unlock()
	if len(records) == 0 {
		return nil
	}
	sortRecords(records)
	batch, err := encodeBatch(records, j.compressor)
	if err != nil {
		return err
	}
	file, err := j.openSegment()
	if err != nil {
		return err
	}
	_, err = file.Write(batch)
	return errors.Join(err, file.Sync(), file.Close())
}

func sortRecords(records []record) {
	for index := range records {
		slices.Sort(records[index].Keys)
		records[index].Keys = slices.Compact(records[index].Keys)
	}
	slices.SortStableFunc(records, func(a, b record) int { return a.Time.Compare(b.Time) })
}

// openSegment returns the newest segment or, if that is full, a new one in place of the oldest.
func (j *Journal) openSegment() (*os.File, error) {
	numbers, err := j.listSegments()
	if err != nil {
		return nil, err
	}
	newest := slices.Max(append(numbers, 0))
	if info, err := os.Stat(j.getPath(newest)); err == nil && info.Size() < j.maxSegmentSize {
		return os.OpenFile(j.getPath(newest), os.O_WRONLY|os.O_APPEND, 0)
	}
	for _, number := range numbers[:max(0, len(numbers)+1-segmentCount)] {
		if err := os.Remove(j.getPath(number)); err != nil {
			return nil, err
		}
	}
	if err := configfile.WriteFile(j.getPath(newest+1), nil, 0o600); err != nil {
		return nil, err
	}
	return os.OpenFile(j.getPath(newest+1), os.O_WRONLY|os.O_APPEND, 0)
}

func (j *Journal) getPath(number int) string {
	return filepath.Join(j.directory, fmt.Sprintf(segmentNameFormat, number))
}

// listSegments returns the segment numbers in ascending order.
func (j *Journal) listSegments() ([]int, error) {
	entries, err := os.ReadDir(j.directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var numbers []int
	for _, entry := range entries {
		prefix, _, _ := strings.Cut(entry.Name(), ".")
		if number, _ := strconv.Atoi(prefix); entry.Name() == fmt.Sprintf(segmentNameFormat, number) {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}

// SearchEntries returns the flushed entries that match query, oldest first.
func (j *Journal) SearchEntries(ctx context.Context, query Query) ([]Entry, error) {
	if query.Limit < 1 || query.Limit > MaxQueryLimit {
		return nil, fmt.Errorf("limit is %d, expected 1 to %d", query.Limit, MaxQueryLimit)
	}
	numbers, err := j.listSegments()
	if err != nil {
		return nil, err
	}
	var newestFirst []Entry
	for index := len(numbers) - 1; index >= 0 && len(newestFirst) < query.Limit && ctx.Err() == nil; index-- {
		content, err := os.ReadFile(j.getPath(numbers[index]))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for _, line := range slices.Backward(bytes.Split(content, []byte("\n"))) {
			if len(newestFirst) < query.Limit {
				entries := searchBatch(line, query)
				slices.Reverse(entries)
				newestFirst = append(newestFirst, entries...)
			}
		}
	}
	entries := newestFirst[:min(len(newestFirst), query.Limit)]
	slices.Reverse(entries)
	return entries, ctx.Err()
}
