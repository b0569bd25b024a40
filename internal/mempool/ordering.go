package mempool

import (
	"cmp"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/haltsafe/haltsafe/internal/mempool/mempoolpb"
	"github.com/haltsafe/haltsafe/internal/p2p"
)

const (
	shortHashSize = 8
	// maxOrderedTransactions exceeds the forwarded transactions that a pool holds.
	maxOrderedTransactions = 1 << 17
)

// shortHash is the start of a transaction's hash. A collision can change only the order.
type shortHash [shortHashSize]byte

func computeShortHash(transaction []byte) shortHash {
	hash := hashTransaction(transaction)
	return shortHash(hash[:])
}

// chainTail holds the latest entry that this node has taken over from one origin.
type chainTail struct{ last *entry }

// ordering keeps each origin's order of arrival for an application without nonces. A holder forwards new transactions
// while their origin resends older ones, so each names its predecessor, and a proposer checks it only after that one.
type ordering struct {
	lastLocal, lastForeign *entry
	// predecessors holds the latest statement of a peer about each transaction.
	predecessors *simplelru.LRU[shortHash, shortHash]
	// resolved holds the transactions that need no waiting for: those that are in the pool, refused or committed.
	// The value is false for those in the pool.
	resolved *simplelru.LRU[shortHash, bool]
	// deferred holds forwarded transactions by their missing predecessor, until the next block.
	deferred      map[shortHash][][]byte
	deferredBytes int
}

func (o *ordering) initializeOrdering() {
	// NewLRU fails only for a size below 1.
	o.predecessors, _ = simplelru.NewLRU[shortHash, shortHash](maxOrderedTransactions, nil)
	o.resolved, _ = simplelru.NewLRU[shortHash, bool](maxOrderedTransactions, nil)
	o.deferred = map[shortHash][][]byte{}
}

// skipRemoved returns local or its nearest predecessor that is still pending, or nil.
func skipRemoved(local *entry) *entry {
	pending := local
	for pending != nil && pending.isRemoved {
		pending = pending.predecessor
	}
	return pending
}

// linkPredecessor keeps the origins apart: a transaction of another may commit early, which would release its
// successor. It requires the mutex.
func (m *Mempool) linkPredecessor(local *entry) {
	if m.checker != nil {
		return
	}
	held := m.backups.findBackup(m.backups.origins[orphanOrigin], local.transaction)
	if local.isForeign = local.isAdopted && held != nil && !held.isOwn; local.isForeign {
		// The stated predecessor may be refused, dropped or lost while earlier ones are pending.
		tail := cmp.Or(held.tail, &chainTail{})
		local.predecessor = cmp.Or(m.localByShortHash[held.predecessor], tail.last)
		tail.last, m.lastForeign = local, local
	} else {
		local.predecessor, m.lastLocal = skipRemoved(m.lastLocal), local
		// The client may have failed over from the origin. A transaction can name only one predecessor.
		if local.predecessor == nil && !local.isAdopted {
			m.lastForeign = skipRemoved(m.lastForeign)
			local.predecessor = m.lastForeign
		}
	}
	m.localByShortHash[shortHash(local.hash[:])] = local
}

// getPredecessorHash returns zero if no predecessor of a local entry is pending.
func (e *entry) getPredecessorHash() shortHash {
	if e.predecessor = skipRemoved(e.predecessor); e.predecessor == nil {
		return shortHash{}
	}
	return shortHash(e.predecessor.hash[:])
}

func (m *Mempool) encodePredecessors(transactions [][]byte) (encoded []byte) {
	if m.checker != nil {
		return nil
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, transaction := range transactions {
		var predecessor shortHash
		if known := m.findEntry(transaction); known == nil || !known.isLocal {
			predecessor, _ = m.predecessors.Peek(computeShortHash(transaction))
		} else {
			predecessor = known.getPredecessorHash()
		}
		encoded = append(encoded, predecessor[:]...)
	}
	return encoded
}

func (m *Mempool) storePredecessors(from p2p.ID, batch *mempoolpb.Batch) {
	if m.checker != nil || len(batch.Predecessors) != shortHashSize*len(batch.Transactions) {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for index, transaction := range batch.Transactions {
		predecessor := shortHash(batch.Predecessors[index*shortHashSize:])
		m.predecessors.Add(computeShortHash(transaction), predecessor)
		if held := m.backups.findBackup(m.backups.origins[from], transaction); held != nil && batch.BackupId != 0 {
			held.predecessor = predecessor
		}
	}
}

// lacksPredecessor requires the mutex, as do the functions below.
func (m *Mempool) lacksPredecessor(transaction []byte) bool {
	if m.checker != nil {
		return false
	}
	predecessor, _ := m.predecessors.Peek(computeShortHash(transaction))
	return predecessor != shortHash{} && !m.resolved.Contains(predecessor)
}

// deferTransaction may drop transaction, which its origin repeats.
func (m *Mempool) deferTransaction(transaction []byte) {
	if m.deferredBytes += len(transaction) + transitOverheadBytes; m.deferredBytes <= maxInboxBlocks*m.maxBlockBytes {
		predecessor, _ := m.predecessors.Peek(computeShortHash(transaction))
		m.deferred[predecessor] = append(m.deferred[predecessor], transaction)
	}
}

func (m *Mempool) releaseSuccessors(checked []byte, isRefused bool) {
	hash := computeShortHash(checked)
	m.resolved.Add(hash, isRefused)
	if successors := m.deferred[hash]; successors != nil {
		delete(m.deferred, hash)
		m.addReceived(successors, m.height+1)
	}
}

// markFinal takes transactions that are committed, or that their origin has dropped.
func (m *Mempool) markFinal(transactions ...[]byte) {
	if m.checker == nil {
		for _, transaction := range transactions {
			m.resolved.Add(computeShortHash(transaction), true)
		}
	}
}

// advanceOrdering follows a block or a skip, after which the origins repeat what was deferred.
func (m *Mempool) advanceOrdering(committed [][]byte, isSkip bool) {
	if m.checker != nil {
		return
	}
	clear(m.deferred)
	m.deferredBytes = 0
	if isSkip {
		m.resolved.Purge()
	}
	m.markFinal(committed...)
	// A repetition of a pending transaction is not checked again, so the commits must not evict it.
	for _, pending := range m.entries {
		if !pending.isRemoved {
			m.resolved.Add(computeShortHash(pending.transaction), false)
		}
	}
}

// expireRemote makes the successors of a forwarded entry expire too. They would precede its next copy.
func (m *Mempool) expireRemote(expired *entry) {
	if m.checker == nil {
		m.resolved.Remove(computeShortHash(expired.transaction))
	}
	m.removeEntry(expired)
}

// getPendingPredecessor returns the predecessor of held at its origin, or zero if that is committed or refused.
func (m *Mempool) getPendingPredecessor(held *backup) shortHash {
	if isFinal, _ := m.resolved.Peek(held.predecessor); isFinal {
		return shortHash{}
	}
	return held.predecessor
}

// orderOrphans puts each orphan after its predecessor, since a new holder gets the newest transaction first. It omits
// those whose predecessor is only at another node, for gapLifetimeBlocks: that node may have dropped or lost it.
func (m *Mempool) orderOrphans(due []orphan) (ordered []orphan) {
	hashes, isDue, isLocal := make([]shortHash, len(due)), map[shortHash]bool{}, map[shortHash]bool{}
	for index, candidate := range due {
		hashes[index] = computeShortHash(candidate.transaction)
		isDue[hashes[index]] = true
	}
	for hash := range m.localByHash {
		isLocal[shortHash(hash[:])] = true
	}
	successors, isOrdered := map[shortHash][]int{}, make([]bool, len(due))
	tails := map[shortHash]*chainTail{}
	appendWithSuccessors := func(first int) {
		tail := cmp.Or(tails[due[first].held.predecessor], due[first].held.tail, &chainTail{})
		for queue := []int{first}; len(queue) > 0; queue = queue[1:] {
			if index := queue[0]; !isOrdered[index] {
				isOrdered[index], isDue[hashes[index]], isLocal[hashes[index]] = true, false, true
				due[index].held.tail = cmp.Or(due[index].held.tail, tail)
				tails[hashes[index]] = due[index].held.tail
				ordered, queue = append(ordered, due[index]), append(queue, successors[hashes[index]]...)
			}
		}
	}
	hasTimedOut := func(candidate orphan) bool { return m.height-candidate.held.addedHeight > gapLifetimeBlocks }
	for index, candidate := range due {
		predecessor := m.getPendingPredecessor(candidate.held)
		if !isDue[candidate.held.predecessor] &&
			(predecessor == shortHash{} || isLocal[predecessor] || hasTimedOut(candidate)) {
			appendWithSuccessors(index)
		} else {
			successors[candidate.held.predecessor] = append(successors[candidate.held.predecessor], index)
		}
	}
	// The statements of several origins can form a cycle.
	for index, candidate := range due {
		if hasTimedOut(candidate) {
			appendWithSuccessors(index)
		}
	}
	return ordered
}
