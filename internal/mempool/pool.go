package mempool

import (
	"fmt"
	"slices"
	"unsafe"

	"github.com/haltsafe/haltsafe/internal/app/fastpath"
)

// transactionOverheadBytes is what a transaction adds to a block besides its own bytes.
const transactionOverheadBytes = 4

type entry struct {
	transaction []byte
	// account is nil if the application does not order transactions by nonce.
	account     *account
	nonce, cost uint64
	// isLocal is set if a client submitted the transaction here. This node then forwards it until
	// it is committed.
	isLocal, isRemoved bool
	// isQueued is set while the entry waits to be forwarded.
	isQueued bool
	// addedHeight and forwardedHeight are committed heights.
	addedHeight, forwardedHeight int64
}

// account holds the pending transactions of one sender.
type account struct {
	sender  fastpath.Sender
	byNonce map[uint64]*entry
	// nextNonce is the latest value seen from the application. No entry is below it.
	nextNonce   uint64
	pendingCost uint64
}

type usage struct{ count, bytes int }

// pool is the set of pending transactions. It is not safe for concurrent use.
type pool struct {
	// entries is in order of arrival, and holds removed entries until compact.
	entries       []*entry
	byTransaction map[string]*entry
	accounts      map[fastpath.Sender]*account
	local, remote usage
}

func newPool() pool {
	return pool{byTransaction: map[string]*entry{}, accounts: map[fastpath.Sender]*account{}}
}

func (pool *pool) find(transaction []byte) *entry { return pool.byTransaction[string(transaction)] }

func (pool *pool) chargeUsage(entry *entry, sign int) {
	usage := &pool.remote
	if entry.isLocal {
		usage = &pool.local
	}
	usage.count += sign
	usage.bytes += sign * len(entry.transaction)
}

// add takes ownership of added.transaction. admission is nil if there are no nonces.
func (pool *pool) add(added *entry, admission *fastpath.Admission) error {
	if admission != nil {
		if err := pool.addToAccount(added, admission); err != nil {
			return err
		}
	}
	// The key shares the bytes of the transaction, which nothing modifies.
	pool.byTransaction[unsafe.String(unsafe.SliceData(added.transaction), len(added.transaction))] = added
	pool.entries = append(pool.entries, added)
	pool.chargeUsage(added, 1)
	return nil
}

func (pool *pool) addToAccount(added *entry, admission *fastpath.Admission) error {
	if existing := pool.accounts[admission.Sender]; existing != nil {
		// The balance already reflects the transactions below NextNonce.
		pool.advanceNonce(existing, admission.NextNonce)
	}
	owner := pool.accounts[admission.Sender]
	if owner == nil {
		owner = &account{sender: admission.Sender, byNonce: map[uint64]*entry{}, nextNonce: admission.NextNonce}
	}
	switch {
	case admission.Nonce < owner.nextNonce || owner.byNonce[admission.Nonce] != nil:
		return fmt.Errorf("%w: nonce %d", ErrNonceTaken, admission.Nonce)
	case admission.Cost > admission.Balance || owner.pendingCost > admission.Balance-admission.Cost:
		return fmt.Errorf("%w: they cost %d, this one %d, and the balance is %d", ErrBalanceCommitted, owner.pendingCost, admission.Cost, admission.Balance)
	}
	added.account, added.nonce, added.cost = owner, admission.Nonce, admission.Cost
	owner.byNonce[added.nonce] = added
	owner.pendingCost += added.cost
	pool.accounts[owner.sender] = owner
	return nil
}

func (pool *pool) remove(removed *entry) {
	if removed == nil || removed.isRemoved {
		return
	}
	removed.isRemoved = true
	delete(pool.byTransaction, string(removed.transaction))
	pool.chargeUsage(removed, -1)
	if owner := removed.account; owner != nil {
		owner.pendingCost -= removed.cost
		if delete(owner.byNonce, removed.nonce); len(owner.byNonce) == 0 {
			delete(pool.accounts, owner.sender)
		}
	}
}

// advanceNonce removes the transactions of owner that can no longer execute.
func (pool *pool) advanceNonce(owner *account, nextNonce uint64) {
	if nextNonce <= owner.nextNonce {
		return
	}
	owner.nextNonce = nextNonce
	for nonce, stale := range owner.byNonce {
		if nonce < nextNonce {
			pool.remove(stale)
		}
	}
}

func (pool *pool) compact() {
	pool.entries = slices.DeleteFunc(pool.entries, func(entry *entry) bool { return entry.isRemoved })
}

// selectForBlock returns transactions in order of arrival. Each arrival of a sender gives the turn
// to its next nonce, so its transactions are consecutive in nonce and stop at a gap.
func (pool *pool) selectForBlock(maxBytes int64) [][]byte {
	selected := make([][]byte, 0, len(pool.byTransaction))
	takenCounts := make(map[*account]uint64, len(pool.accounts))
	for _, candidate := range pool.entries {
		if candidate.isRemoved {
			continue
		}
		owner := candidate.account
		if owner != nil {
			if candidate = owner.byNonce[owner.nextNonce+takenCounts[owner]]; candidate == nil {
				continue
			}
			takenCounts[owner]++
		}
		if maxBytes -= int64(len(candidate.transaction) + transactionOverheadBytes); maxBytes < 0 {
			break
		}
		selected = append(selected, candidate.transaction)
	}
	return selected
}
