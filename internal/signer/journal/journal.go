package journal

import (
	"compress/gzip"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/haltsafe/haltsafe/internal/platform"
)

const (
	// Between two flushes a key has at most maxPendingKeyEntryCount entries, so that one node cannot fill the journal.
	maxPendingKeyEntryCount = 256
	maxDetailSize           = 2048
	// maxAuditDetailSize is twice the usual limit of Linux for a command line.
	maxAuditDetailSize = 4 << 20
)

// Config describes the journal of one replica.
type Config struct {
	Replica string
	// Directory holds the entries of Replica, and CopyDirectory a subdirectory for each other replica.
	Directory, CopyDirectory string
	// MaxSize bounds, in bytes, the entries of each replica.
	MaxSize int64
	// HasFormerHome means that Replica may have recorded entries even if Directory is empty.
	HasFormerHome bool
	// IsRestored means that Directory may be an earlier copy, which lacks later entries.
	IsRestored bool
	// IsAudit tells a replica's audit record from its journal.
	IsAudit bool
}

// Journal holds the entries of one replica, and copies of those of the others. It is safe for concurrent use within one
// process.
type Journal struct {
	config Config

	mutex   sync.Mutex
	stores  map[string]*store
	pending []record
	// pendingIndexes has the index in pending of each event that keys can share.
	pendingIndexes map[Event]int
	// pendingCounts is indexed by key.
	pendingCounts map[string]int
	signatures    pendingSignatures
	// unwritten are the pending signatures that the file tailName lacks. lastContent is that of the last one.
	lastContent signedContent
	unwritten   []tailEntry
	tailSignal  platform.Signal
	overflow    overflow
	flushedTime time.Time

	// flushMutex guards writer and the file tailName. It is taken before mutex.
	flushMutex sync.Mutex
	writer     segmentWriter
}

// compressors has a pool for each value of Config.IsAudit. One takes about 1 MB, which an idle journal should not hold.
var compressors = map[bool]*sync.Pool{
	false: {New: func() any { return gzip.NewWriter(nil) }},
	// Signatures have no repetitions, so a higher level gains little.
	true: {New: func() any {
		compressor, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // It fails only for an invalid level.
		return compressor
	}},
}

// Open starts a segment at now. A failure of the disk shows in Flush and in the gaps.
func Open(config Config, now time.Time) *Journal {
	own := &store{directory: config.Directory, maxSize: config.MaxSize}
	j := &Journal{
		config: config, stores: map[string]*store{config.Replica: own}, writer: segmentWriter{store: own},
		pendingIndexes: map[Event]int{}, pendingCounts: map[string]int{}, signatures: newPendingSignatures(),
		tailSignal: platform.NewSignal(),
	}
	j.flushedTime = now.UTC()
	j.writer.openFirstSegment(now, config)
	j.recoverTail()
	return j
}

func (j *Journal) getStore(replica string) *store {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if j.stores[replica] == nil {
		j.stores[replica] = &store{directory: filepath.Join(j.config.CopyDirectory, replica), maxSize: j.config.MaxSize}
	}
	return j.stores[replica]
}

// AddEntry queues entry for the next Flush. It never waits for the disk.
func (j *Journal) AddEntry(entry Entry) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if !j.admitEntry(entry.Key, entry.Time, true) {
		return
	}
	maxSize := maxDetailSize
	if j.config.IsAudit {
		maxSize = maxAuditDetailSize
	}
	// A failed command's error comes last.
	if size := len(entry.Detail); size > maxSize {
		entry.Detail = fmt.Sprintf("%s [%d bytes omitted] %s",
			entry.Detail[:maxSize/2], size-maxSize, entry.Detail[size-maxSize/2:])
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

// admitEntry counts an entry of key, and records an overflow unless it is within the key's limit and hasRoom is set.
func (j *Journal) admitEntry(key string, now time.Time, hasRoom bool) bool {
	count := j.pendingCounts[key]
	if hasRoom && count < maxPendingKeyEntryCount {
		j.pendingCounts[key]++
		return true
	}
	if len(j.overflow.Keys) == 0 {
		j.overflow.FirstTime = now.UTC()
	}
	if count <= maxPendingKeyEntryCount {
		j.pendingCounts[key] = maxPendingKeyEntryCount + 1
		j.overflow.Keys = append(j.overflow.Keys, key)
	}
	j.overflow.LastTime = getLaterTime(j.overflow.LastTime, now.UTC())
	return false
}

// Flush makes the queued entries durable. After an error they may be lost, which searches report as a gap.
func (j *Journal) Flush() error {
	j.flushMutex.Lock()
	defer j.flushMutex.Unlock()
	j.mutex.Lock()
	records, dropped := j.pending, j.overflow
	j.pending, j.overflow = nil, overflow{}
	routes := j.signatures.routes
	j.signatures, j.unwritten = newPendingSignatures(), nil
	clear(j.pendingIndexes)
	clear(j.pendingCounts)
	j.mutex.Unlock()
	if len(records) == 0 {
		return nil
	}
	sortRecords(records)
	records[0].Routes = routes
	compressor := compressors[j.config.IsAudit].Get().(*gzip.Writer)
	batch, err := encodeBatch(records, dropped, compressor)
	compressors[j.config.IsAudit].Put(compressor)
	if err == nil {
		err = j.writer.appendBatch(batch, records[0].Time)
	}
	if len(routes) > 0 {
		_ = os.Truncate(j.getTailPath(), 0) // A failure can only repeat signatures.
	}
	if err != nil {
		j.writer.abandonSegment()
		return err
	}
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.flushedTime = records[len(records)-1].Time
	return nil
}

// GetFlushedTime returns the time of the last durable entry, or that of Open if there is none.
func (j *Journal) GetFlushedTime() time.Time {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return j.flushedTime
}

// Close flushes, and records that the process has lost no entry. No entry may be added afterwards.
func (j *Journal) Close() error {
	if err := j.Flush(); err != nil {
		return err
	}
	j.flushMutex.Lock()
	defer j.flushMutex.Unlock()
	return j.writer.closeSegment(j.writer.active.Load())
}

func sortRecords(records []record) {
	for index := range records {
		slices.Sort(records[index].Keys)
		records[index].Keys = slices.Compact(records[index].Keys)
	}
	slices.SortStableFunc(records, func(a, b record) int { return a.Time.Compare(b.Time) })
}
