package mempool

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/mempool/mempoolpb"
)

const maxRememberedDrops = 100_000

type dropLog struct {
	recentDrops                *simplelru.LRU[chain.Hash, Drop]
	dropCounts, unloggedCounts map[DropReason]uint64
	// unreleased holds the dropped transactions of which each holder has not been told.
	unreleased map[*holderConnection][][]byte
}

func newDropLog() dropLog {
	recent, _ := simplelru.NewLRU[chain.Hash, Drop](maxRememberedDrops, nil) // It fails only for a size below 1.
	return dropLog{
		recentDrops: recent, dropCounts: map[DropReason]uint64{}, unloggedCounts: map[DropReason]uint64{},
		unreleased: map[*holderConnection][][]byte{},
	}
}

func hashTransaction(transaction []byte) chain.Hash { return sha256.Sum256(transaction) }

func (m *Mempool) recordDrop(hash chain.Hash, reason DropReason, detail string) {
	m.recentDrops.Add(hash, Drop{Reason: reason, Detail: detail, Height: m.height})
	m.dropCounts[reason]++
	m.unloggedCounts[reason]++
}

// dropEntry records only local entries. The origin of a forwarded one still holds it.
func (m *Mempool) dropEntry(dropped *entry, reason DropReason, detail string) {
	if dropped.isLocal {
		m.recordDrop(dropped.hash, reason, detail)
		for _, holder := range dropped.allHolders {
			m.unreleased[holder] = append(m.unreleased[holder], dropped.transaction)
		}
	}
	m.removeEntry(dropped)
}

// dropWithSuccessors also drops the sender's later transactions, which would otherwise wait behind the gap.
func (m *Mempool) dropWithSuccessors(dropped *entry, reason DropReason, detail string) {
	owner := dropped.account
	m.dropEntry(dropped, reason, detail)
	if owner == nil {
		return
	}
	successorDetail := fmt.Sprintf("the sender's transaction with nonce %d was dropped: %s", dropped.nonce, detail)
	for nonce, successor := range owner.byNonce {
		if nonce > dropped.nonce {
			m.dropEntry(successor, DropNonceGap, successorDetail)
		}
	}
}

// releaseBackups frees the holders' space. It sends under the mutex, so that the backup of a transaction that is
// accepted again follows the release. What a full queue refuses waits for the next call, up to the size of the pool.
func (m *Mempool) releaseBackups() {
	for holder, transactions := range m.unreleased {
		transactions = slices.DeleteFunc(transactions, func(dropped []byte) bool { return m.findEntry(dropped) != nil })
		for batch := range splitBatches(transactions, maxBatchBytes) {
			release := chain.MustMarshal(&mempoolpb.Batch{IsRelease: true, Transactions: batch})
			if !m.host.Send(holder.id, transactionChannel, release) {
				break
			}
			transactions = transactions[len(batch):]
		}
		m.unreleased[holder] = transactions
		if len(transactions) == 0 || holder.isClosed.Load() || sumSizes(transactions) > m.options.MaxBytes {
			delete(m.unreleased, holder)
		}
	}
}

func (m *Mempool) logDrops() {
	for reason, count := range m.unloggedCounts {
		m.options.Logger.Warn("dropped accepted transactions", "reason", reason, "count", count, "height", m.height)
	}
	clear(m.unloggedCounts)
}

// CountDrops returns the number of accepted transactions that were dropped, by reason.
func (m *Mempool) CountDrops() map[DropReason]uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return maps.Clone(m.dropCounts)
}

// GetStatus looks up a transaction by its SHA-256 hash.
func (m *Mempool) GetStatus(hash chain.Hash) (status Status) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if pending := m.localByHash[hash]; pending != nil {
		status.Transaction = pending.transaction
		if pending.account != nil && !pending.isExecutable() {
			status.MissingNonce = new(pending.account.gapNonce)
		}
	} else if drop, found := m.recentDrops.Peek(hash); found {
		status.Drop = &drop
	}
	return status
}
