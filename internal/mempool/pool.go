package mempool

import (
	"cmp"
	"slices"
	"unsafe"

	"github.com/haltsafe/haltsafe/internal/app/fastpath"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/stream"
	"github.com/haltsafe/haltsafe/internal/stream/streamlog"
)

type entry struct {
	// holder has confirmed the latest backup, or is nil.
	holder       *holderConnection
	backupHeight int64
	// allHolders have confirmed any backup.
	allHolders  []*holderConnection
	transaction []byte
	// hash is set only for a local entry.
	hash chain.Hash
	// logKey is set for a local entry, and streamSequence too if the application has no nonces.
	logKey         streamlog.Key
	streamSequence stream.Sequence
	// sequence numbers the entries in order of arrival.
	sequence uint64
	// account is nil if the application has no nonces, and once isNonceUsed is set.
	account     *account
	nonce, cost uint64
	feePerByte  float64
	// evictionPriority is that of the last rankedEntry in an eviction queue.
	evictionPriority float64
	// gas is the GasWanted of a plain application.
	gas int64
	// isLocal is set if this node must forward the transaction until it is committed.
	isLocal bool
	// isAdopted is set for a local entry that came from an orphan. It counts against maxBackupBytes, not against the
	// limits of the pool, and is never evicted.
	isAdopted bool
	// mayLackPredecessor is set if a plain application's CheckTx may depend on a transaction that another node keeps.
	mayLackPredecessor bool
	// needsRecheck is set from a block until a plain application has checked the entry again.
	needsRecheck bool
	// isGapCharged is set while gapUsage counts the entry.
	isGapCharged bool
	// isQueued is set while the entry waits to be forwarded.
	isQueued               bool
	isNonceUsed, isRemoved bool
	// These are committed heights. gapHeight is the last one at which a nonce gap preceded the entry, and
	// executableHeight the last one at which none did. Both start at addedHeight.
	addedHeight, forwardedHeight, gapHeight, executableHeight int64
}

// isExecutable reports whether the pool holds every transaction that must precede the entry.
func (e *entry) isExecutable() bool {
	return !e.isRemoved && !e.isNonceUsed && (e.account == nil || e.nonce < e.account.gapNonce)
}

func (e *entry) hasBackup() bool { return e.holder != nil && !e.holder.isClosed.Load() }

func compareArrival(first, second *entry) int { return cmp.Compare(first.sequence, second.sequence) }

// account holds the pending transactions of one sender.
type account struct {
	sender  fastpath.Sender
	byNonce map[uint64]*entry
	// nextNonce is the latest value seen from the application, and gapNonce the first absent one from there on.
	nextNonce, gapNonce uint64
	pendingCost         uint64
	pendingBytes        int
}

type usage struct{ count, bytes int }

func (u *usage) addEntry(added *entry, sign int) {
	u.count += sign
	u.bytes += sign * len(added.transaction)
}

func (u usage) hasRoomFor(added *entry, limit usage) bool {
	return u.count < limit.count && u.bytes+len(added.transaction) <= limit.bytes
}

// partition is the local or the forwarded part of the pool. Each has its own limits.
type partition struct {
	usage
	// evictionQueue is built when the partition is full, at most once per block, and then takes each new entry.
	// Its last entry goes first.
	evictionQueue []rankedEntry
}

// pool is the set of pending transactions. It is not safe for concurrent use.
type pool struct {
	// entries is in order of arrival, and holds removed entries until compactEntries.
	entries       []*entry
	lastSequence  uint64
	byTransaction map[string]*entry
	localByHash   map[chain.Hash]*entry
	accounts      map[fastpath.Sender]*account
	local, remote partition
	// adopted and gapUsage are parts of local: the adopted entries, and the others that are behind a nonce gap.
	adopted, gapUsage usage
}

func newPool() pool {
	return pool{
		byTransaction: map[string]*entry{},
		localByHash:   map[chain.Hash]*entry{},
		accounts:      map[fastpath.Sender]*account{},
	}
}

// newMapKey shares the bytes of transaction, which must never be modified.
func newMapKey(transaction []byte) string {
	return unsafe.String(unsafe.SliceData(transaction), len(transaction))
}

func (p *pool) findEntry(transaction []byte) *entry { return p.byTransaction[string(transaction)] }

func (p *pool) getPartition(isLocal bool) *partition {
	if isLocal {
		return &p.local
	}
	return &p.remote
}

// getAccount returns the account of sender, which is not in the pool until it has an entry.
func (p *pool) getAccount(sender fastpath.Sender, nextNonce uint64) *account {
	owner := p.accounts[sender]
	if owner == nil {
		owner = &account{sender: sender, byNonce: map[uint64]*entry{}}
	}
	p.advanceNonce(owner, nextNonce)
	return owner
}

// addEntry adds a forwarded entry. See markLocal.
func (p *pool) addEntry(added *entry) {
	p.lastSequence++
	added.sequence = p.lastSequence
	p.byTransaction[newMapKey(added.transaction)] = added
	p.entries = append(p.entries, added)
	p.remote.addEntry(added, 1)
	owner := added.account
	if owner == nil {
		return
	}
	p.accounts[owner.sender] = owner
	owner.byNonce[added.nonce] = added
	owner.pendingCost += added.cost
	owner.pendingBytes += len(added.transaction)
	for owner.byNonce[owner.gapNonce] != nil {
		owner.gapNonce++
	}
}

func (p *pool) markLocal(marked *entry, isAdopted bool) {
	if marked.isAdopted = isAdopted; isAdopted {
		p.adopted.addEntry(marked, 1)
	}
	p.remote.addEntry(marked, -1)
	p.local.addEntry(marked, 1)
	marked.isLocal = true
	marked.hash = hashTransaction(marked.transaction)
	p.localByHash[marked.hash] = marked
}

// deleteEntry is the pool's part of Mempool.removeEntry.
func (p *pool) deleteEntry(removed *entry) {
	removed.isRemoved = true
	delete(p.byTransaction, string(removed.transaction))
	delete(p.localByHash, removed.hash)
	p.getPartition(removed.isLocal).addEntry(removed, -1)
	if removed.isAdopted {
		p.adopted.addEntry(removed, -1)
	}
	p.detachFromAccount(removed)
	p.updateGapUsage(removed)
}

func (p *pool) updateGapUsage(changed *entry) {
	if changed.isGapCharged {
		p.gapUsage.addEntry(changed, -1)
	}
	changed.isGapCharged = changed.isLocal && !changed.isAdopted && changed.account != nil && !changed.isExecutable()
	if changed.isGapCharged {
		p.gapUsage.addEntry(changed, 1)
	}
}

// getLimitedUsage returns what counts against the limits of a partition.
func (p *pool) getLimitedUsage(isLocal bool) usage {
	if isLocal {
		return usage{p.local.count - p.adopted.count, p.local.bytes - p.adopted.bytes}
	}
	return p.remote.usage
}

func (p *pool) detachFromAccount(detached *entry) {
	owner := detached.account
	if owner == nil {
		return
	}
	detached.account = nil
	owner.pendingCost -= detached.cost
	owner.pendingBytes -= len(detached.transaction)
	owner.gapNonce = min(owner.gapNonce, detached.nonce)
	delete(owner.byNonce, detached.nonce)
	if len(owner.byNonce) == 0 {
		delete(p.accounts, owner.sender)
	}
}

// advanceNonce marks the transactions of owner that can no longer execute. They stay in the pool until
// the block shows whether they were committed or replaced.
func (p *pool) advanceNonce(owner *account, nextNonce uint64) {
	if nextNonce <= owner.nextNonce {
		return
	}
	for nonce, obsolete := range owner.byNonce {
		if nonce < nextNonce {
			obsolete.isNonceUsed = true
			p.detachFromAccount(obsolete)
		}
	}
	owner.nextNonce = nextNonce
	owner.gapNonce = nextNonce
	for owner.byNonce[owner.gapNonce] != nil {
		owner.gapNonce++
	}
}

func (p *pool) compactEntries() {
	p.entries = slices.DeleteFunc(p.entries, func(candidate *entry) bool { return candidate.isRemoved })
	p.local.evictionQueue = nil
	p.remote.evictionQueue = nil
}

func (p *pool) listTransactions(limit int) (transactions [][]byte) {
	for _, pending := range p.entries {
		if len(transactions) >= limit {
			break
		}
		if !pending.isRemoved {
			transactions = append(transactions, pending.transaction)
		}
	}
	return transactions
}
