package pool

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/lane"
	"github.com/haltsafe/haltsafe/internal/stream/streamlog"
)

const (
	// BackupDirectoryName holds the backups that this node has confirmed to other origins.
	BackupDirectoryName = "stream-backups"
	// originOverheadBytes is what an origin adds to the usage of a backupStore.
	originOverheadBytes = 1 << 10
)

// originLabel names an origin's stripe as one peer presents it, so no peer can change the records of another. It
// precedes each transaction in the log. Its first byte is 1 if the origin has power, and otherwise 0.
type originLabel [12]byte

func computeOriginLabel(request *lane.BackupRequest) (label originLabel) {
	hash := sha256.Sum256(slices.Concat(request.Sender[:], request.Origin[:], []byte{request.Stripe}))
	if copy(label[1:], hash[:]); request.IsStaked {
		label[0] = 1
	}
	return label
}

// backupRecord is another origin's transaction. transaction, hash and stream never change.
type backupRecord struct {
	transaction []byte
	hash        chain.Hash
	stream      []uint64
	// No block up to height holds the transaction.
	height int64
	logKey streamlog.Key
	// key is that in the log of the origin's incarnation. It is zero for a record from before this node's start.
	key         streamlog.Key
	incarnation uint64
	// At the clock dueAt, the node next looks for the transaction in its pool.
	addedAt, dueAt int64
	isObsolete     bool
	// isOrphaned is set while the origin no longer asks for the record. The node then resends it at the clock resendAt,
	// and doubles resendTimeout. Only restoreBackups uses these fields, so they need no mutex.
	isOrphaned              bool
	resendAt, resendTimeout int64
}

func (r *backupRecord) isResendDue(clock int64) bool { return r.isOrphaned && r.resendAt <= clock }

func (r *backupRecord) isDue(clock int64) bool { return r.dueAt <= clock || r.isResendDue(clock) }

func computeRecordBytes(transaction []byte) int { return len(transaction) + itemOverheadBytes }

// originBackup has one origin's records in its order, across its restarts.
type originBackup struct {
	records   []*backupRecord
	byHash    map[chain.Hash]*backupRecord
	byteCount int
	// stream has one random incarnation, which stands for the order of records in the pool.
	stream []uint64
	// The store has every pending record of incarnation up to lastKey. None below firstKey is pending.
	incarnation       uint64
	firstKey, lastKey streamlog.Key
	// heardAt is the clock at the last request.
	heardAt int64
}

// backupStore keeps other origins' pending transactions on this node's disk, until they commit or expire, or their
// origin reports them as no longer pending.
type backupStore struct {
	// mutex guards the fields below and all records. It is never held together with the ledger's.
	mutex   sync.Mutex
	log     *streamlog.Log
	origins map[originLabel]*originBackup
	// usedBytes is indexed by the first byte of a label. Each element is at most maxBytes, and each origin half of that.
	usedBytes [2]int
	maxBytes  int
	clock     int64
}

func openBackupStore(options *Options) (*backupStore, error) {
	s := &backupStore{origins: map[originLabel]*originBackup{}, maxBytes: memoryFactor * options.MaxBytes}
	path := options.FS.PathJoin(options.DataDirectory, BackupDirectoryName)
	s.log = streamlog.New(options.FS, path, &s.mutex)
	records, ignoredBytes, err := s.log.Load()
	if err != nil {
		return nil, fmt.Errorf("load the backups of other nodes: %w", err)
	}
	reportDamage(options.Logger, path, ignoredBytes)
	for _, record := range records {
		var label originLabel
		if copy(label[:], record.Transaction) < len(label) || label[0] > 1 {
			return nil, fmt.Errorf("load the backups of other nodes: record %d of %s names no origin", record.Key, path)
		}
		transaction := record.Transaction[len(label):]
		if hash := chain.Hash(sha256.Sum256(transaction)); s.getOrigin(label).byHash[hash] == nil {
			s.addRecord(label, &backupRecord{transaction: transaction, hash: hash, height: record.Height, logKey: record.Key})
		} else {
			s.log.Remove(record.Key)
		}
	}
	return s, nil
}

func (s *backupStore) chargeBytes(label originLabel, byteCount int) {
	s.origins[label].byteCount += byteCount
	s.usedBytes[label[0]] += byteCount
}

// getOrigin adds the origin if it is new.
func (s *backupStore) getOrigin(label originLabel) *originBackup {
	if s.origins[label] == nil {
		s.origins[label] = &originBackup{byHash: map[chain.Hash]*backupRecord{}, stream: []uint64{rand.Uint64()}}
		s.chargeBytes(label, originOverheadBytes)
	}
	return s.origins[label]
}

func (s *backupStore) addRecord(label originLabel, added *backupRecord) {
	origin := s.origins[label]
	added.addedAt, added.dueAt, added.stream = s.clock, s.clock+restoreBlocks, origin.stream
	origin.records, origin.byHash[added.hash] = append(origin.records, added), added
	s.chargeBytes(label, computeRecordBytes(added.transaction))
}

// applyRequest refuses records that would follow a gap, or that exceed a limit. It requires the mutex.
func (s *backupStore) applyRequest(request *lane.BackupRequest) (lastKey streamlog.Key, isRefused bool) {
	label := computeOriginLabel(request)
	if s.origins[label] == nil && s.usedBytes[label[0]] >= s.maxBytes {
		return 0, true
	}
	origin := s.getOrigin(label)
	if origin.heardAt = s.clock; origin.incarnation != request.Incarnation {
		origin.incarnation, origin.lastKey = request.Incarnation, 0
	}
	if origin.firstKey = request.FirstKey; request.PreviousKey > origin.lastKey {
		return 0, true
	}
	for _, record := range request.Records {
		if record.Key <= origin.lastKey {
			continue
		}
		hash := chain.Hash(sha256.Sum256(record.Transaction))
		known := origin.byHash[hash]
		if known == nil {
			if s.usedBytes[label[0]] >= s.maxBytes || origin.byteCount >= s.maxBytes/2 {
				return 0, true
			}
			labeled := slices.Concat(label[:], record.Transaction)
			known = &backupRecord{
				transaction: labeled[len(label):], hash: hash, height: record.Height, logKey: s.log.Add(labeled, record.Height),
			}
			s.addRecord(label, known)
		}
		known.incarnation, known.key, known.addedAt, origin.lastKey = request.Incarnation, record.Key, s.clock, record.Key
	}
	return origin.lastKey, false
}

// storeRequests answers each request after one write, which they share.
func (s *backupStore) storeRequests(ctx context.Context, requests []queuedBackup, post func(event func())) {
	lastKeys, areRefused := make([]streamlog.Key, len(requests)), make([]bool, len(requests))
	s.mutex.Lock()
	for index := range requests {
		lastKeys[index], areRefused[index] = s.applyRequest(&requests[index].BackupRequest)
	}
	commit := s.log.StartCommit()
	s.mutex.Unlock()
	err := commit.Wait(ctx)
	post(func() {
		for index, request := range requests {
			request.finish(lastKeys[index], areRefused[index] || err != nil)
		}
	})
}

// removeRecords also removes the origin once it is empty and idle. It requires the mutex.
func (s *backupStore) removeRecords(label originLabel, isRemoved func(*backupRecord) bool) {
	origin := s.origins[label]
	origin.records = slices.DeleteFunc(origin.records, func(record *backupRecord) bool {
		if !isRemoved(record) {
			return false
		}
		s.log.Remove(record.logKey)
		delete(origin.byHash, record.hash)
		s.chargeBytes(label, -computeRecordBytes(record.transaction))
		return true
	})
	if len(origin.records) == 0 && s.clock-origin.heardAt >= restoreBlocks {
		s.chargeBytes(label, -originOverheadBytes)
		delete(s.origins, label)
	}
}

// markOrphaned finds the records whose incarnation has sent no request for silentBlockCount blocks, and those that the
// origin has not sent again since its start or this node's.
func (o *originBackup) markOrphaned(clock, silentBlockCount int64) {
	for _, record := range o.records {
		if record.key != 0 && record.incarnation == o.incarnation {
			record.isOrphaned = clock-o.heardAt >= silentBlockCount
		} else {
			record.isOrphaned = clock-record.addedAt >= minSilentBlocks
		}
	}
}

// advanceClock removes what is no longer pending, and returns the records of each origin that has a due one.
func (s *backupStore) advanceClock(clock int64, maxBytes int, silentBlockCount int64) (due [][]*backupRecord) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.clock, s.maxBytes = clock, maxBytes
	s.evictOverdue()
	for label, origin := range s.origins {
		s.removeRecords(label, func(record *backupRecord) bool {
			return record.isObsolete || clock-record.addedAt > lifetimeBlocks ||
				record.key != 0 && record.incarnation == origin.incarnation && record.key < origin.firstKey
		})
		origin.markOrphaned(clock, silentBlockCount)
		if slices.ContainsFunc(origin.records, func(record *backupRecord) bool { return record.isDue(clock) }) {
			due = append(due, slices.Clone(origin.records))
		}
	}
	if clock%progressIntervalBlocks == 0 {
		s.log.StartCommit()
	}
	return due
}

// evictOverdue keeps peers without power, of which anyone can create any number, from filling their part for good.
// Above three quarters, it removes the largest backups that blocks have passed over. A live origin is refused at its
// next request, and then sends its records to another holder.
func (s *backupStore) evictOverdue() {
	isExcessive := func() bool { return 4*s.usedBytes[0] > 3*s.maxBytes }
	if !isExcessive() {
		return
	}
	var labels []originLabel
	for label, origin := range s.origins {
		if label[0] == 0 && len(origin.records) > 0 && s.clock-origin.records[0].addedAt > 2*restoreBlocks {
			labels = append(labels, label)
		}
	}
	slices.SortFunc(labels, func(a, b originLabel) int { return s.origins[b].byteCount - s.origins[a].byteCount })
	for ; len(labels) > 0 && isExcessive(); labels = labels[1:] {
		s.origins[labels[0]].lastKey = 0
		s.removeRecords(labels[0], func(*backupRecord) bool { return true })
	}
}
