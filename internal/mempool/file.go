package mempool

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/configfile"
	"github.com/haltsafe/haltsafe/internal/mempool/mempoolpb"
	"github.com/haltsafe/haltsafe/internal/platform"
)

const (
	fileVersion = 1
	// A record is the length and the CRC-32 of a SavedBatch, both big-endian, and then that message.
	recordHeaderBytes = 8
	// compactionIntervalBlocks is how long the file keeps a transaction that has left the pool.
	compactionIntervalBlocks = 16
	// Once a block is overdueMargin late, the file takes all transactions and backups every haltSaveInterval. Beyond
	// maxHaltSaveBytes, those writes would delay the next block.
	overdueMargin    = time.Second
	haltSaveInterval = 250 * time.Millisecond
	maxHaltSaveBytes = 8 << 20
)

// pendingFile holds the accepted transactions that no peer may hold: at a shutdown or in a halt all of them, and
// otherwise those without a backup.
type pendingFile struct {
	// fileMutex is taken before Mempool.mutex.
	fileMutex sync.Mutex
	// isAppendable is set while the file exists and ends with a whole record.
	hasRecords, isAppendable bool
	isSaveRequested          atomic.Bool
	compactionSignal         chan struct{}
}

func appendRecords(content []byte, height int64, transactions [][]byte, predecessor ...byte) []byte {
	for batch := range splitBatches(transactions, maxBatchBytes) {
		body := chain.MustMarshal(&mempoolpb.SavedBatch{
			Version: fileVersion, Height: height, Transactions: batch, Predecessor: predecessor,
		})
		content = binary.BigEndian.AppendUint32(content, uint32(len(body)))
		content = append(binary.BigEndian.AppendUint32(content, crc32.ChecksumIEEE(body)), body...)
	}
	return content
}

// cutRecord returns nil if content does not start with a valid record. The remainder is then empty, unless the
// stated length leads further.
func cutRecord(content []byte) (record *mempoolpb.SavedBatch, remainder []byte) {
	if len(content) < recordHeaderBytes {
		return nil, nil
	}
	size, body := int(binary.BigEndian.Uint32(content)), content[recordHeaderBytes:]
	record = &mempoolpb.SavedBatch{}
	if size == 0 || size > len(body) {
		return nil, nil
	}
	if crc32.ChecksumIEEE(body[:size]) != binary.BigEndian.Uint32(content[4:]) || record.UnmarshalVT(body[:size]) != nil {
		return nil, body[size:]
	}
	return record, body[size:]
}

// LoadFile reads the transactions that an earlier run has saved. They enter the pool once the node is current.
// It must precede Run.
func (m *Mempool) LoadFile() error {
	content, err := os.ReadFile(m.options.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return fmt.Errorf("read pending transactions: %w", err)
	}
	m.hasRecords = true
	for len(content) > 0 {
		var record *mempoolpb.SavedBatch
		size := len(content)
		if record, content = cutRecord(content); record == nil {
			m.options.Logger.Warn("the file of pending transactions has an interrupted write or damage",
				"path", m.options.Path, "ignored_bytes", size-len(content))
			continue
		}
		if record.Version != fileVersion {
			return fmt.Errorf("%s has format version %d, expected %d; run a newer release, or delete the file and send its "+
				"transactions again", m.options.Path, record.Version, fileVersion)
		}
		for _, transaction := range record.Transactions {
			loaded := backup{transaction: transaction, checkedHeight: record.Height, isOwn: len(record.Predecessor) == 0}
			copy(loaded.predecessor[:], record.Predecessor)
			m.backups.insertBackup(orphanOrigin, loaded)
			m.hasOwnOrphans.Store(m.checker == nil)
		}
	}
	return nil
}

// savesEveryCopy reports whether the file must not rely on other nodes, which may fail unnoticed or together with this
// one. It requires the mutex.
func (m *Mempool) savesEveryCopy() bool {
	isOverdue := !m.stallTime.IsZero() && time.Until(m.stallTime) < stallMargin-overdueMargin
	return m.replication.isStopping.Load() || isOverdue && m.local.bytes+m.backups.bytes <= maxHaltSaveBytes
}

func (m *Mempool) saveDuringHalts(ctx context.Context) {
	var savedSequence uint64
	for platform.Sleep(ctx, haltSaveInterval) {
		m.mutex.Lock()
		if sequence := m.lastSequence + m.backups.lastSequence; sequence != savedSequence && m.savesEveryCopy() {
			savedSequence = sequence
			m.requestSave()
		}
		m.mutex.Unlock()
	}
}

// encodeLocal returns the records of the local entries that need the file, and marks them as saved. Unless isRewrite
// is set, it omits those that are saved already. It requires the mutex.
func (m *Mempool) encodeLocal(isRewrite bool) (content []byte) {
	var transactions [][]byte
	savesEveryCopy := m.savesEveryCopy()
	for _, pending := range m.entries {
		if !pending.isLocal || pending.isRemoved || pending.isSaved && !isRewrite {
			continue
		}
		if pending.isSaved = !pending.hasBackup() || savesEveryCopy; pending.isSaved && pending.isForeign {
			predecessor := pending.getPredecessorHash()
			content = appendRecords(content, m.height, [][]byte{pending.transaction}, predecessor[:]...)
		} else if pending.isSaved {
			transactions = append(transactions, pending.transaction)
		}
	}
	return appendRecords(content, m.height, transactions)
}

func (m *Mempool) encodeFile() []byte {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var backups []*backup
	for id, origin := range m.backups.origins {
		if id == orphanOrigin || m.savesEveryCopy() {
			backups = append(backups, origin.backups...)
		}
	}
	// Of two records that conflict, the later one enters the pool.
	slices.SortFunc(backups, func(first, second *backup) int { return cmp.Compare(first.sequence, second.sequence) })
	var content []byte
	localRecords := m.encodeLocal(true)
	isHeld := map[shortHash]bool{}
	for _, held := range backups {
		if m.checker == nil && held.transaction != nil {
			isHeld[computeShortHash(held.transaction)] = true
		}
	}
	for _, held := range backups {
		if held.transaction == nil {
			continue
		}
		// A peer's copy must not change the order of the local entries, which follow.
		if local := m.findEntry(held.transaction); m.checker == nil && local != nil && local.isSaved {
			continue
		}
		var predecessor []byte
		if pending := m.getPendingPredecessor(held); m.checker == nil && !held.isOwn {
			if isHeld[held.predecessor] {
				pending = held.predecessor // Even if refused, it links held to the earlier ones.
			}
			predecessor = pending[:]
		}
		height := held.checkedHeight
		if height >= m.skippedHeight {
			height = max(height, m.height)
		}
		content = appendRecords(content, height, [][]byte{held.transaction}, predecessor...)
	}
	return append(content, localRecords...)
}

// rewriteFile requires fileMutex.
func (m *Mempool) rewriteFile() error {
	content := m.encodeFile()
	if len(content) == 0 && !m.hasRecords {
		return nil
	}
	// An empty file, unlike a removal, is durable.
	err := configfile.WriteFile(m.options.Path, content, 0o600)
	m.hasRecords, m.isAppendable = len(content) > 0 || err != nil, err == nil
	return err
}

// saveUnreplicated returns once every local transaction without a backup is on disk.
func (m *Mempool) saveUnreplicated() error {
	m.fileMutex.Lock()
	defer m.fileMutex.Unlock()
	if !m.isAppendable {
		return m.rewriteFile()
	}
	m.mutex.Lock()
	content := m.encodeLocal(false)
	m.mutex.Unlock()
	if len(content) == 0 {
		return nil
	}
	file, err := os.OpenFile(m.options.Path, os.O_WRONLY|os.O_APPEND, 0)
	if err == nil {
		_, err = file.Write(content)
		err = errors.Join(err, file.Sync(), file.Close())
	}
	m.hasRecords, m.isAppendable = true, err == nil
	return err
}

// requestSave follows the loss of another node's copy. A takeover or a repair can take seconds, or wait for the end
// of an outage, and a crash of this node meanwhile would lose the last copy.
func (m *Mempool) requestSave() {
	m.isSaveRequested.Store(true)
	sendSignal(m.compactionSignal)
}

// compactFile also serves requestSave. It writes for at most half of the time.
func (m *Mempool) compactFile(ctx context.Context) {
	for waitForSignal(ctx, m.compactionSignal) {
		m.fileMutex.Lock()
		startTime := time.Now()
		if m.isSaveRequested.Swap(false) || m.hasRecords {
			if err := m.rewriteFile(); err != nil {
				m.options.Logger.Warn("cannot write the file of pending transactions", "error", err)
			}
		}
		m.fileMutex.Unlock()
		platform.Sleep(ctx, time.Since(startTime))
	}
}
