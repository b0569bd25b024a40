package mempool

import (
	"cmp"
	"slices"

	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/stream/streamlog"
)

const (
	// maxBackupBytes bounds what a node holds for its peers: their backups, and the transactions that it took over.
	maxBackupBytes = 96 << 20
	// reservedBackupBytes is available to each peer beyond that, so that no peer can exclude the others.
	reservedBackupBytes = 320 << 10
	// backupOverheadBytes is charged per backup.
	backupOverheadBytes = 128
	// backupLifetimeBlocks leaves an origin time to renew a backup after localLifetimeBlocks.
	backupLifetimeBlocks = localLifetimeBlocks + 60
)

type backup struct {
	// transaction is nil once the backup is removed.
	transaction []byte
	origin      *originBackups
	addedHeight int64
	// sequence orders the backups by their latest arrival.
	sequence uint64
	// No block up to checkedHeight holds the transaction, and no later one that Update has seen.
	checkedHeight int64
	// retryHeight is not zero once the pool has refused this orphan.
	retryHeight int64
	// logKey is set for an orphan.
	logKey streamlog.Key
}

// originBackups holds the backups of one peer in order of arrival, including removed ones.
type originBackups struct {
	backups []*backup
	bytes   int
}

// backupStore holds transactions that peers have accepted. They are checked only if their peer fails.
// It is not safe for concurrent use.
type backupStore struct {
	// byTransaction has a backup for each origin, since any of them may be the last to hold the transaction.
	byTransaction map[string][]*backup
	// origins holds, under orphanOrigin, the transactions that wait to enter this node's pool.
	origins map[p2p.ID]*originBackups
	// refusedBytes is the part of bytes that has a retryHeight.
	bytes, refusedBytes int
	lastSequence        uint64
	// log gets each orphan, since it may be the last copy.
	log *streamlog.Log
}

var orphanOrigin p2p.ID

func newBackupStore(log *streamlog.Log) backupStore {
	return backupStore{byTransaction: map[string][]*backup{}, origins: map[p2p.ID]*originBackups{}, log: log}
}

func getBackupBytes(transaction []byte) int { return len(transaction) + backupOverheadBytes }

func (s *backupStore) getOrigin(id p2p.ID) *originBackups {
	if s.origins[id] == nil {
		s.origins[id] = &originBackups{}
	}
	return s.origins[id]
}

func (s *backupStore) findBackup(origin *originBackups, transaction []byte) *backup {
	for _, held := range s.byTransaction[string(transaction)] {
		if held.origin == origin {
			return held
		}
	}
	return nil
}

// getAdoptedBytes returns the charge of the transactions that this node has taken over, or is about to.
func (m *Mempool) getAdoptedBytes() int {
	return m.adopted.bytes + m.adopted.count*backupOverheadBytes +
		m.backups.getOrigin(orphanOrigin).bytes - m.backups.refusedBytes
}

// storeBackups stores all transactions or none. What it has confirmed is never displaced, and always fits in the pool.
func (m *Mempool) storeBackups(from p2p.ID, transactions [][]byte, nextHeight int64) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	transactions, isCovered := m.filterReplays(transactions, nextHeight)
	origin, addedBytes := m.backups.getOrigin(from), 0
	for _, transaction := range transactions {
		if m.backups.findBackup(origin, transaction) == nil {
			addedBytes += getBackupBytes(transaction)
		}
	}
	adoptedBytes := m.getAdoptedBytes()
	usedBytes := m.backups.bytes - m.backups.getOrigin(orphanOrigin).bytes + adoptedBytes
	hasRoom := addedBytes == 0 || usedBytes+addedBytes <= maxBackupBytes ||
		origin.bytes+addedBytes <= reservedBackupBytes && adoptedBytes <= 2*maxBackupBytes
	if !isCovered || !hasRoom || m.replication.isStopping.Load() {
		return false
	}
	for _, transaction := range transactions {
		m.backups.insertBackup(from, backup{
			transaction: append([]byte{}, transaction...), addedHeight: m.height, checkedHeight: m.height,
		})
	}
	return true
}

// insertBackup renews the backup if from has one already.
func (s *backupStore) insertBackup(from p2p.ID, added backup) *backup {
	s.lastSequence++
	added.origin, added.sequence = s.getOrigin(from), cmp.Or(added.sequence, s.lastSequence)
	if held := s.findBackup(added.origin, added.transaction); held != nil {
		held.sequence = max(held.sequence, added.sequence)
		held.addedHeight = max(held.addedHeight, added.addedHeight)
		held.checkedHeight = max(held.checkedHeight, added.checkedHeight)
		return held
	}
	if from == orphanOrigin && added.logKey == 0 {
		added.logKey = s.log.Add(added.transaction, added.checkedHeight)
	}
	key := newMapKey(added.transaction)
	s.byTransaction[key] = append(s.byTransaction[key], &added)
	added.origin.backups = append(added.origin.backups, &added)
	s.chargeBytes(&added, 1)
	return &added
}

func (s *backupStore) chargeBytes(charged *backup, sign int) {
	size := sign * getBackupBytes(charged.transaction)
	charged.origin.bytes += size
	s.bytes += size
	if charged.retryHeight != 0 {
		s.refusedBytes += size
	}
}

func (s *backupStore) removeBackup(removed *backup) {
	if removed.transaction == nil {
		return
	}
	if removed.logKey != 0 {
		s.log.Remove(removed.logKey)
	}
	s.chargeBytes(removed, -1)
	key := newMapKey(removed.transaction)
	removed.transaction = nil
	others := slices.DeleteFunc(s.byTransaction[key], func(held *backup) bool { return held == removed })
	delete(s.byTransaction, key)
	if len(others) > 0 {
		s.byTransaction[newMapKey(others[0].transaction)] = others
	}
}

func (s *backupStore) removeCommitted(committed [][]byte, isStillValid func([]byte) bool) {
	for _, transaction := range committed {
		if copies := s.byTransaction[string(transaction)]; len(copies) > 0 && !isStillValid(transaction) {
			for _, held := range slices.Clone(copies) {
				s.removeBackup(held)
			}
		}
	}
}

func (m *Mempool) removeReleased(from p2p.ID, transactions [][]byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, transaction := range transactions {
		if held := m.backups.findBackup(m.backups.origins[from], transaction); held != nil {
			m.backups.removeBackup(held)
		}
	}
}

// expireBackups follows a block, or missedBlocks that age nothing. The origin of an expired backup has dropped it.
func (m *Mempool) expireBackups(missedBlocks int64) {
	for id, origin := range m.backups.origins {
		origin.backups = slices.DeleteFunc(origin.backups, func(held *backup) bool {
			held.addedHeight += missedBlocks
			// An orphan has a drop record once it is refused.
			if m.height-held.addedHeight > backupLifetimeBlocks && (id != orphanOrigin || held.retryHeight != 0) {
				m.backups.removeBackup(held)
			}
			return held.transaction == nil
		})
		if len(origin.backups) == 0 {
			delete(m.backups.origins, id)
		}
	}
}

// makeOrphan moves held to the end of the orphans, unless it is removed or another orphan has its transaction.
func (s *backupStore) makeOrphan(held *backup) {
	if moved := *held; moved.transaction != nil {
		s.removeBackup(held)
		moved.logKey = 0
		s.insertBackup(orphanOrigin, moved)
	}
}

// markOrphaned moves the backups of disconnected peers to orphanOrigin, and starts to save them. A takeover can wait
// for the end of an outage, and a crash of this node meanwhile would lose the last copy.
func (m *Mempool) markOrphaned(peers ...p2p.ID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var backups []*backup
	for _, peer := range peers {
		backups = append(backups, m.backups.getOrigin(peer).backups...)
		delete(m.backups.origins, peer)
	}
	if m.checker != nil {
		// Of two records of the log that conflict, the later one enters the pool.
		slices.SortFunc(backups, func(first, second *backup) int { return cmp.Compare(first.sequence, second.sequence) })
	}
	for _, held := range backups {
		m.backups.makeOrphan(held)
	}
	if len(backups) > 0 {
		m.log.StartCommit()
	}
}
