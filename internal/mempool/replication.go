package mempool

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/mempool/mempoolpb"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/platform"
)

const (
	// A batch goes to one more peer after each refusal and each backupHedgeDelay, until backupTimeout.
	backupHedgeDelay = 500 * time.Millisecond
	backupTimeout    = 3 * time.Second
	maxBackupPeers   = 16
	// maxBackupBatchBytes takes a fifth of backupHedgeDelay at 10 Mbit/s.
	maxBackupBatchBytes = 128 << 10
)

// replication tracks the backups of this node's local transactions.
type replication struct {
	// repairSignal reports that some local transactions may have no backup.
	repairSignal chan struct{}
	isStopping   atomic.Bool

	mutex    sync.Mutex
	requests map[uint64]*backupRequest
	// holders are the connected peers that have confirmed a backup. The last one is asked first, which
	// keeps each sender's nonces together.
	holders    map[p2p.ID]bool
	lastHolder p2p.ID
}

type backupRequest struct {
	// replies receives the IsStored of each reply.
	replies chan bool
}

// Replicate returns once a peer holds a backup of transactions, which it takes over if this node
// disconnects. A validator that needs no peer in order to commit needs no backup either.
func (m *Mempool) Replicate(ctx context.Context, transactions [][]byte) error {
	if err := m.replicateAll(ctx, transactions); err != nil && !m.hasOwnQuorum.Load() {
		return err
	}
	return nil
}

// HandOver replicates every local transaction before a shutdown. The host must still be running.
func (m *Mempool) HandOver(ctx context.Context) {
	m.replication.isStopping.Store(true)
	transactions := m.listLocal()
	if err := m.replicateAll(ctx, transactions); err != nil {
		m.options.Logger.Warn("pending transactions may be lost", "count", len(transactions), "error", err)
	} else if len(transactions) > 0 {
		m.options.Logger.Info("handed pending transactions over to a peer", "count", len(transactions))
	}
}

func (m *Mempool) listLocal() [][]byte {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.listTransactions(math.MaxInt, true)
}

func (m *Mempool) replicateAll(ctx context.Context, transactions [][]byte) error {
	for batch := range splitBatches(transactions, maxBackupBatchBytes) {
		if err := m.replicateBatch(ctx, batch); err != nil {
			return err
		}
	}
	return nil
}

func (m *Mempool) replicateBatch(ctx context.Context, transactions [][]byte) error {
	ctx, cancel := context.WithTimeout(ctx, backupTimeout)
	defer cancel()
	// Only a peer that has received the batch knows its ID.
	id, request := rand.Uint64()|1, &backupRequest{replies: make(chan bool, maxBackupPeers)}
	m.replication.setRequest(id, request)
	defer m.replication.setRequest(id, nil)
	payload := chain.MustMarshal(&mempoolpb.Batch{BackupId: id, Transactions: transactions})
	var asked []p2p.ID
	for refusalCount := 0; ctx.Err() == nil; {
		if peer, found := m.selectBackupPeer(asked); found {
			asked = append(asked, peer)
			m.host.Send(peer, transactionChannel, payload)
		} else if refusalCount >= len(asked) {
			break
		}
		select {
		case isStored := <-request.replies:
			if isStored {
				return nil
			}
			refusalCount++
		case <-time.After(backupHedgeDelay):
		case <-ctx.Done():
		}
	}
	return fmt.Errorf("%w: asked %d peers", ErrNoBackup, len(asked))
}

// setRequest removes the entry if request is nil.
func (r *replication) setRequest(id uint64, request *backupRequest) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if request == nil {
		delete(r.requests, id)
	} else {
		r.requests[id] = request
	}
}

func (m *Mempool) selectBackupPeer(asked []p2p.ID) (peer p2p.ID, found bool) {
	m.replication.mutex.Lock()
	peer = m.replication.lastHolder
	found = m.replication.holders[peer]
	m.replication.mutex.Unlock()
	if !found || slices.Contains(asked, peer) {
		peer, found = m.host.SelectNextHop()
	}
	if found && !slices.Contains(asked, peer) && len(asked) < maxBackupPeers {
		return peer, true
	}
	candidates := slices.DeleteFunc(slices.Clone(m.host.Peers()), func(candidate p2p.Peer) bool {
		return slices.Contains(asked, candidate.ID)
	})
	if len(candidates) == 0 || len(asked) >= maxBackupPeers {
		return p2p.ID{}, false
	}
	return candidates[rand.IntN(len(candidates))].ID, true
}

func (m *Mempool) handleBackupRequest(from p2p.ID, batch *mempoolpb.Batch) {
	reply := &mempoolpb.BackupReply{BackupId: batch.BackupId}
	reply.IsStored = !m.replication.isStopping.Load() && m.options.IsCurrent()
	if reply.IsStored {
		m.backups.addBackups(from, batch.Transactions)
	}
	m.host.Send(from, transactionChannel, chain.MustMarshal(&mempoolpb.Batch{BackupReply: reply}))
}

func (r *replication) handleReply(from p2p.ID, reply *mempoolpb.BackupReply) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	request := r.requests[reply.BackupId]
	if request == nil {
		return
	}
	if reply.IsStored {
		r.holders[from] = true
		r.lastHolder = from
	}
	select {
	case request.replies <- reply.IsStored:
	default:
	}
}

func (m *Mempool) handlePeerChange(peer p2p.Peer, isConnected bool) {
	if isConnected {
		return
	}
	m.backups.markOrphaned(peer.ID)
	sendSignal(m.receivedSignal)
	m.replication.mutex.Lock()
	defer m.replication.mutex.Unlock()
	if m.replication.holders[peer.ID] {
		delete(m.replication.holders, peer.ID)
		sendSignal(m.replication.repairSignal)
	}
}

// adoptOrphans makes the backups of disconnected peers local.
func (m *Mempool) adoptOrphans(ctx context.Context) {
	orphans := m.backups.takeOrphans()
	if len(orphans) == 0 {
		return
	}
	results := m.admitTransactions(ctx, orphans, sourceBackup)
	m.options.Logger.Info("took over the transactions of a disconnected peer", "count", len(orphans))
	sendSignal(m.replication.repairSignal)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for index, result := range results {
		if result.Err != nil && !result.IsPending() {
			m.recordDrop(hashTransaction(orphans[index]), DropEvicted, result.Err.Error())
		}
	}
}

func (m *Mempool) repairBackups(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-m.replication.repairSignal:
		}
		if m.Replicate(ctx, m.listLocal()) != nil {
			sendSignal(m.replication.repairSignal)
		}
		// The pause bounds what a peer can cause by reconnecting.
		platform.Sleep(ctx, backupTimeout)
	}
}
