package mempool

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/haltsafe/haltsafe/internal/p2p"
)

const (
	// maxBackupBytes bounds the backups that a node holds for all of its peers.
	maxBackupBytes = 96 << 20
	// backupOverheadBytes is charged per backup.
	backupOverheadBytes = 128
)

type backup struct {
	// transaction is nil once the backup is removed.
	transaction []byte
	origin      *originBackups
	addedHeight int64
}

// originBackups holds the backups of one peer in order of arrival, including removed ones.
type originBackups struct {
	backups []*backup
	bytes   int
}

// backupStore holds transactions that peers have accepted. They are checked only if their peer fails.
type backupStore struct {
	mutex         sync.Mutex
	byTransaction map[string]*backup
	// origins holds the backups of disconnected peers under orphanOrigin.
	origins map[p2p.ID]*originBackups
	bytes   int
	height  int64
}

var orphanOrigin p2p.ID

// addBackups makes room at the expense of the peer that uses the most, so no peer can displace another's share.
func (s *backupStore) addBackups(from p2p.ID, transactions [][]byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, transaction := range transactions {
		// If two peers hold the transaction, either one's failure leaves two copies.
		if s.byTransaction[string(transaction)] == nil && len(transaction) > 0 {
			s.insertBackup(from, bytes.Clone(transaction))
		}
	}
	for s.bytes > maxBackupBytes {
		largest := slices.MaxFunc(slices.Collect(maps.Values(s.origins)), func(first, second *originBackups) int {
			return cmp.Compare(first.bytes, second.bytes)
		})
		for s.bytes > maxBackupBytes && len(largest.backups) > 0 {
			s.removeBackup(largest.backups[0])
			largest.backups = largest.backups[1:]
		}
	}
}

func (s *backupStore) insertBackup(from p2p.ID, transaction []byte) {
	if s.origins[from] == nil {
		s.origins[from] = &originBackups{}
	}
	added := &backup{transaction: transaction, origin: s.origins[from], addedHeight: s.height}
	s.byTransaction[newMapKey(transaction)] = added
	added.origin.backups = append(added.origin.backups, added)
	s.chargeBytes(added, 1)
}

func (s *backupStore) chargeBytes(charged *backup, sign int) {
	size := sign * (len(charged.transaction) + backupOverheadBytes)
	charged.origin.bytes += size
	s.bytes += size
}

func (s *backupStore) removeBackup(removed *backup) {
	if removed != nil && removed.transaction != nil {
		s.chargeBytes(removed, -1)
		delete(s.byTransaction, string(removed.transaction))
		removed.transaction = nil
	}
}

// removeCommitted also removes the backups that have expired at their origin.
func (s *backupStore) removeCommitted(height int64, committed [][]byte, isStillValid func([]byte) bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.height = height
	for _, transaction := range committed {
		if held := s.byTransaction[string(transaction)]; held != nil && !isStillValid(transaction) {
			s.removeBackup(held)
		}
	}
	for id, origin := range s.origins {
		origin.backups = slices.DeleteFunc(origin.backups, func(held *backup) bool {
			if height-held.addedHeight > localLifetimeBlocks {
				s.removeBackup(held)
			}
			return held.transaction == nil
		})
		if len(origin.backups) == 0 {
			delete(s.origins, id)
		}
	}
}

// markOrphaned moves the backups of a disconnected peer to orphanOrigin.
func (s *backupStore) markOrphaned(from p2p.ID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, transaction := range s.removeOrigin(from) {
		s.insertBackup(orphanOrigin, transaction)
	}
}

func (s *backupStore) takeOrphans() [][]byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.removeOrigin(orphanOrigin)
}

func (s *backupStore) removeOrigin(id p2p.ID) (transactions [][]byte) {
	if origin := s.origins[id]; origin != nil {
		for _, held := range origin.backups {
			if held.transaction != nil {
				transactions = append(transactions, held.transaction)
				s.removeBackup(held)
			}
		}
		delete(s.origins, id)
	}
	return transactions
}
