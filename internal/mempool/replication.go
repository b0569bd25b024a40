package mempool

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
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
	// After a refusal, or a hedge delay without a reply, a batch goes to twice as many further peers.
	minHedgeDelay = 100 * time.Millisecond
	// hedgeReplyTimes lengthens that delay on a slow network, where hedges would only add load.
	hedgeReplyTimes = 3
	// hedgeDelayPerByte is the transfer time at 10 Mbit/s.
	hedgeDelayPerByte = 800 * time.Nanosecond
	// A node is cut off once maxBackupPeers have been silent for cutOffHedgeDelays. Fewer get backupTimeout.
	maxBackupPeers      = 15
	cutOffHedgeDelays   = 3
	backupTimeout       = 3 * time.Second
	maxBackupBatchBytes = 128 << 10
	maxMovedBackupBytes = 256 << 10
	// repairPausePerTransaction bounds what a peer can cause by reconnecting.
	repairPausePerTransaction = time.Millisecond
)

// replication tracks the backups of this node's local transactions.
type replication struct {
	// repairSignal reports that the holder may lack some local transactions.
	repairSignal chan struct{}
	isStopping   atomic.Bool
	// isCutOff lasts until the next reply or block.
	isCutOff atomic.Bool
	// replyTime is a moving average, in nanoseconds.
	replyTime atomic.Int64
	// loggedHolder has confirmed the latest backup.
	loggedHolder atomic.Value

	mutex    sync.Mutex
	requests map[uint64]*backupRequest
	// holders are the connected peers that have confirmed a backup.
	holders map[p2p.ID]*holderConnection
	// holder, if not zero, is asked first, which keeps each sender's nonces together and in order.
	holder p2p.ID
	seed   maphash.Seed
}

// holderConnection lasts until its peer disconnects, which may lose the peer's backups.
type holderConnection struct {
	id       p2p.ID
	isClosed atomic.Bool
}

type backupRequest struct {
	payload []byte
	replies chan backupReply
	// sendTimes and refusalCount belong to the goroutine that waits.
	sendTimes    map[p2p.ID]time.Time
	refusalCount int
}

type backupReply struct {
	from     p2p.ID
	isStored bool
}

// Replicate returns once transactions and all earlier ones are on this node's disk, and a peer holds a backup. That
// peer forwards them to the next proposers, and takes them over if this node disconnects. A validator that needs no
// peer in order to commit needs no backup. The caller must not modify transactions afterwards.
func (m *Mempool) Replicate(ctx context.Context, transactions [][]byte) error {
	commit, mustForward := m.startCommit(), m.markForwarded(transactions)
	if err := m.backUpTransactions(ctx, transactions, mustForward); err != nil && !m.hasOwnQuorum.Load() {
		sendSignal(m.replication.repairSignal)
		return err
	}
	return waitForCommit(ctx, commit)
}

func (m *Mempool) backUpTransactions(ctx context.Context, transactions [][]byte, mustForward bool) error {
	if m.checker == nil {
		_, err := m.replicateStream(ctx, mustForward)
		return err
	}
	for batch := range splitBatches(transactions, maxBackupBatchBytes) {
		if _, err := m.replicateBatch(ctx, &mempoolpb.Batch{Transactions: batch, MustForward: mustForward}, nil); err != nil {
			return err
		}
	}
	return nil
}

// HandOver saves the peers' backups and replicates every local transaction before a shutdown. The host must still be
// running.
func (m *Mempool) HandOver(ctx context.Context) {
	m.replication.isStopping.Store(true)
	saveErr := m.saveBackups()
	switch count, err := m.replicateLocal(ctx); {
	case saveErr != nil:
		m.options.Logger.Warn("pending transactions may be lost", "error", errors.Join(saveErr, err))
	case err != nil:
		m.options.Logger.Info("pending transactions wait on disk for the next start", "count", count, "cause", err)
	case count > 0:
		m.options.Logger.Info("handed pending transactions over to a peer", "count", count)
	}
}

// listUnreplicated returns the local transactions that no connected peer holds. While they are few, or this node is
// stopping, it adds those of former holders, which may have failed unnoticed.
func (m *Mempool) listUnreplicated() (transactions [][]byte) {
	current, _ := m.replication.getHolder()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	movesBackups := m.local.bytes <= maxMovedBackupBytes || m.replication.isStopping.Load()
	for _, pending := range m.entries {
		needsBackup := !pending.hasBackup() || movesBackups && pending.holder.id != current
		if pending.isLocal && !pending.isRemoved && needsBackup {
			transactions = append(transactions, pending.transaction)
		}
	}
	return transactions
}

func (m *Mempool) markReplicated(transactions [][]byte, holder *holderConnection) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, transaction := range transactions {
		if found := m.findEntry(transaction); found != nil {
			found.holder, found.backupHeight = holder, m.height
			found.allHolders = slices.DeleteFunc(found.allHolders, func(other *holderConnection) bool {
				return other == holder || other.isClosed.Load()
			})
			if holder != nil {
				found.allHolders = append(found.allHolders, holder)
			}
		}
	}
}

// replicateLocal has only the oldest batch forwarded, because a backlog would flood the proposers.
func (m *Mempool) replicateLocal(ctx context.Context) (count int, err error) {
	if m.checker == nil {
		return m.replicateStream(ctx, true)
	}
	transactions, mustForward := m.listUnreplicated(), true
	for batch := range splitBatches(transactions, maxBackupBatchBytes) {
		if _, err = m.replicateBatch(ctx, &mempoolpb.Batch{Transactions: batch, MustForward: mustForward}, nil); err != nil {
			break
		}
		mustForward = false
	}
	return len(transactions), err
}

// replicateBatch returns the peer that has stored batch, or nil if that has disconnected since. Unless required is nil,
// it asks no other peer.
func (m *Mempool) replicateBatch(
	ctx context.Context, batch *mempoolpb.Batch, required *requiredHolder,
) (*holderConnection, error) {
	ctx, cancel := context.WithTimeout(ctx, backupTimeout)
	defer cancel()
	batch.BackupId = rand.Uint64() | 1 // Only a peer that has received the batch knows its ID.
	request := &backupRequest{
		payload: chain.MustMarshal(batch), replies: make(chan backupReply, maxBackupPeers),
		sendTimes: map[p2p.ID]time.Time{},
	}
	m.replication.setRequest(batch.BackupId, request)
	defer m.replication.setRequest(batch.BackupId, nil)

	previous, seed := m.replication.getHolder()
	var holder p2p.ID
	var found bool
	if required == nil {
		holder, found = m.findHolder(ctx, request, previous, seed)
	} else {
		timeout := max(required.minTimeout, m.sendRequest(request, required.id)+m.estimateRepairTime())
		holder, found = request.waitForHolder(ctx, timeout)
	}
	if !found {
		return nil, fmt.Errorf("%w: asked %d peers", ErrNoBackup, len(request.sendTimes))
	}
	connection := m.replication.getConnection(holder)
	m.markReplicated(batch.Transactions, connection)
	m.replication.replaceHolder(previous, holder)
	if m.replication.loggedHolder.Swap(holder) != holder {
		m.options.Logger.Info("another peer holds the backups of new transactions", "holder", holder.String())
	}
	if sendTime, wasAsked := request.sendTimes[holder]; wasAsked {
		m.replication.replyTime.Add((int64(time.Since(sendTime)) - m.replication.replyTime.Load()) / 8)
	}
	return connection, nil
}

// findHolder returns the first peer that stores request. It asks previous first, unless that is zero.
func (m *Mempool) findHolder(
	ctx context.Context, request *backupRequest, previous p2p.ID, seed maphash.Seed,
) (holder p2p.ID, found bool) {
	var delay time.Duration
	if previous != (p2p.ID{}) {
		if holder, found = request.waitForHolder(ctx, m.sendRequest(request, previous)+m.estimateRepairTime()); found {
			return holder, true
		}
	}
	candidates := m.rankHolders(seed, previous)
	for remaining := candidates; len(remaining) > 0 && ctx.Err() == nil; {
		count := min(len(remaining), len(request.sendTimes)+1)
		delay = m.sendRequest(request, remaining[:count]...)
		remaining = remaining[count:]
		if holder, found = request.waitForHolder(ctx, delay); found {
			return holder, true
		}
	}
	if len(candidates) < maxBackupPeers-1 {
		return request.waitForHolder(ctx, backupTimeout)
	}
	holder, found = request.waitForHolder(ctx, cutOffHedgeDelays*delay)
	if !found && request.refusalCount == 0 && !errors.Is(ctx.Err(), context.Canceled) {
		m.replication.isCutOff.Store(true)
	}
	return holder, found
}

// estimateRepairTime is the cost of a new holder, which must receive every local transaction.
func (m *Mempool) estimateRepairTime() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return min(backupTimeout/2, time.Duration(m.local.bytes)*hedgeDelayPerByte)
}

// sendRequest returns the hedge delay.
func (m *Mempool) sendRequest(request *backupRequest, peers ...p2p.ID) time.Duration {
	var roundTrip time.Duration
	for _, peer := range peers {
		request.sendTimes[peer] = time.Now()
		m.host.Send(peer, transactionChannel, request.payload)
		roundTrip = max(roundTrip, m.host.GetRoundTrip(peer))
	}
	transferTime := time.Duration(len(peers)*len(request.payload)) * hedgeDelayPerByte
	return transferTime + max(minHedgeDelay+roundTrip, hedgeReplyTimes*time.Duration(m.replication.replyTime.Load()))
}

// waitForHolder returns early if every peer that was asked has refused.
func (r *backupRequest) waitForHolder(ctx context.Context, timeout time.Duration) (holder p2p.ID, found bool) {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	for r.refusalCount < len(r.sendTimes) {
		select {
		case reply := <-r.replies:
			if reply.isStored {
				return reply.from, true
			}
			r.refusalCount++
		case <-timer.C:
			return holder, false
		case <-ctx.Done():
			return holder, false
		}
	}
	return holder, false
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

func (m *Mempool) handleBackupRequest(from p2p.ID, batch *mempoolpb.Batch) {
	reply := &mempoolpb.BackupReply{BackupId: batch.BackupId}
	reply.IsStored = m.options.IsCurrent() && !m.isLinkCongested() &&
		m.storeBackups(from, batch.Transactions, batch.NextHeight)
	m.host.Send(from, transactionChannel, chain.MustMarshal(&mempoolpb.Batch{BackupReply: reply}))
}

func (r *replication) handleReply(from p2p.ID, reply *mempoolpb.BackupReply) {
	r.isCutOff.Store(false)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	request := r.requests[reply.BackupId]
	if request == nil {
		return
	}
	if reply.IsStored && r.holders[from] == nil {
		r.holders[from] = &holderConnection{id: from}
	}
	select {
	case request.replies <- backupReply{from, reply.IsStored}:
	default:
	}
}

func (m *Mempool) handlePeerChange(peer p2p.Peer, isConnected bool) {
	if isConnected {
		return
	}
	m.markOrphaned(peer.ID)
	sendSignal(m.orphanSignal)
	m.replication.mutex.Lock()
	defer m.replication.mutex.Unlock()
	if m.replication.holder == peer.ID {
		m.replication.holder = p2p.ID{}
	}
	if holder := m.replication.holders[peer.ID]; holder != nil {
		holder.isClosed.Store(true)
		delete(m.replication.holders, peer.ID)
		sendSignal(m.replication.repairSignal)
	}
}

func (m *Mempool) repairBackups(ctx context.Context) {
	for waitForSignal(ctx, m.replication.repairSignal) {
		count, err := m.replicateLocal(ctx)
		pause := min(backupTimeout, minHedgeDelay+time.Duration(count)*repairPausePerTransaction)
		if err != nil && !m.hasOwnQuorum.Load() {
			sendSignal(m.replication.repairSignal)
			pause = backupTimeout
		}
		platform.Sleep(ctx, pause)
	}
}
