package pool

import (
	"bytes"
	"cmp"
	"container/heap"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	abcitypes "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/app/fastpath"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/lane"
	"github.com/haltsafe/haltsafe/internal/platform/virtual"
)

const (
	// checkBatchSize is large enough for batch verification, and holds checkSlot for about 10 ms.
	checkBatchSize = 512
	// maxNonceGap bounds how far a client's nonce may be above its first absent one. It allows for requests that
	// overtake each other.
	maxNonceGap = 64
	// maxGapTransactionBytes bounds a transaction behind a nonce gap, which may never pay its fee.
	maxGapTransactionBytes = 4 << 10
	// One sender, and all transactions behind nonce gaps together, may each take 1/shareDivisor of the local limits.
	shareDivisor = 8
)

var admittedResponse = &abcitypes.ResponseCheckTx{}

func (n *noncePool) admitTransactions(
	ctx context.Context, transactions [][]byte, minPrice lane.Price, _ time.Time,
) []Result {
	results := make([]Result, 0, len(transactions))
	for part := range slices.Chunk(transactions, checkBatchSize) {
		select {
		case n.checkSlot <- struct{}{}:
			results = append(results, n.admitBatch(part, minPrice)...)
			<-n.checkSlot
		case <-ctx.Done():
			results = append(results, repeatError(ctx.Err(), len(part))...)
		}
	}
	return results
}

func (n *noncePool) admitBatch(transactions [][]byte, minPrice lane.Price) []Result {
	results, hashes := make([]Result, len(transactions)), hashTransactions(transactions)
	admissions := make([]fastpath.Admission, len(transactions))
	var unverified [][]byte
	var indexes []int
	n.receiveDeliveries()
	n.mutex.Lock()
	minPrice = max(minPrice, n.backlogPrice)
	for index, transaction := range transactions {
		results[index].Err = n.precheckSubmission(transaction, hashes[index])
		known := n.byHash.findItem(hashes[index])
		if results[index].Err == nil && n.needsLane(known) {
			results[index].Err = n.precheckPrice(transaction, minPrice)
		}
		switch {
		case results[index].Err != nil:
		case known != nil && known.isVerified: // Clients that wait for a commit repeat their transactions at other nodes.
			admissions[index] = n.recheckTransactions(transactions[index : index+1])[0]
		default:
			unverified, indexes = append(unverified, transaction), append(indexes, index)
		}
	}
	checkedHeight := n.height
	// After the refusal of a fee, a gap is expected, and the index of all items would only delay the answer.
	needsIndex := !slices.ContainsFunc(results, func(result Result) bool { return errors.Is(result.Err, ErrCongested) })
	n.mutex.Unlock()

	for offset, admission := range n.application.CheckTransactions(unverified) {
		admissions[indexes[offset]] = admission
	}
	virtual.Charge(virtual.AcceptedTransaction, len(unverified))

	n.mutex.Lock()
	defer n.mutex.Unlock()
	for index := range transactions {
		if results[index].Err != nil {
			continue
		}
		admit := func() Result {
			if admissions[index].Code == abcitypes.CodeTypeOK && n.height != checkedHeight {
				admissions[index] = n.recheckTransactions(transactions[index : index+1])[0]
			}
			return n.admitTransaction(transactions[index], hashes[index], &admissions[index], minPrice > 0)
		}
		if results[index] = admit(); errors.Is(results[index].Err, ErrNonceGap) && needsIndex {
			// Another origin may have filled the gap.
			n.mutex.Unlock()
			n.indexAllItems()
			n.mutex.Lock()
			results[index], needsIndex = admit(), false
		}
	}
	return results
}

// precheckPrice precedes the signature check, which a congested node saves.
func (n *noncePool) precheckPrice(transaction []byte, minPrice lane.Price) error {
	if minPrice == 0 {
		return nil
	}
	admission := n.recheckTransactions([][]byte{transaction})[0]
	if admission.Code != abcitypes.CodeTypeOK || computePrice(transaction, admission.Fee) >= minPrice {
		return nil
	}
	return fmt.Errorf("%w: transactions that pay as much or more fill the next blocks; retry later, or with a fee of at "+
		"least %d", ErrCongested, computeSufficientFee(transaction, minPrice))
}

// admitTransaction returns ErrDuplicate too if it takes over another origin's transaction, since that may have failed.
func (n *noncePool) admitTransaction(
	transaction []byte, hash chain.Hash, admission *fastpath.Admission, isCongested bool,
) Result {
	if admission.Code != abcitypes.CodeTypeOK {
		return Result{Response: &abcitypes.ResponseCheckTx{Code: admission.Code, Log: admission.Log}}
	}
	// An earlier transaction of the same batch may be equal.
	err := n.precheckSubmission(transaction, hash)
	if err == nil {
		err = n.checkSender(n.getAccount(admission), transaction, admission, isCongested)
	}
	if err == nil {
		err = n.reserveSpace(transaction, admission)
	}
	if err != nil {
		return Result{Err: err}
	}
	admitted, result := n.byHash.findItem(hash), Result{Err: ErrDuplicate}
	if admitted == nil {
		admitted, result = n.addItem(bytes.Clone(transaction), hash), Result{Response: admittedResponse}
	}
	n.acceptItem(admitted, computePrice(transaction, admission.Fee))
	n.indexLocalItem(admitted, admission)
	return result
}

func (n *noncePool) indexLocalItem(local *item, admission *fastpath.Admission) {
	if local.isVerified = true; local.account == nil {
		n.indexItem(local, admission)
	} else {
		local.account.countLocalItem(local)
		n.setRank(local, local.rank)
	}
}

// checkSender counts only the local items, except that any origin's can fill a gap. A transaction behind a gap
// pays nothing yet, so a congested node admits none.
func (n *noncePool) checkSender(
	owner *account, transaction []byte, admission *fastpath.Admission, isCongested bool,
) error {
	share := usage{count: n.options.MaxTransactions / shareDivisor, bytes: n.options.MaxBytes / shareDivisor}
	switch nonce := admission.Nonce; {
	case nonce < owner.nextNonce || owner.hasLocalItem(nonce):
		return fmt.Errorf("%w: nonce %d", ErrNonceTaken, nonce)
	case admission.Cost > admission.Balance || owner.localCost > admission.Balance-admission.Cost:
		return fmt.Errorf("%w: they cost %d, this one %d, and the balance is %d",
			ErrBalanceCommitted, owner.localCost, admission.Cost, admission.Balance)
	case nonce == owner.nextNonce:
	case !owner.localUsage.hasRoomFor(transaction, share):
		return fmt.Errorf("%w: %d of %d transactions and %d of %d bytes",
			ErrSenderLimit, owner.localUsage.count, share.count, owner.localUsage.bytes, share.bytes)
	case nonce <= owner.gapNonce:
	case isCongested || nonce-owner.gapNonce > maxNonceGap || len(transaction) > maxGapTransactionBytes ||
		!n.gapUsage.hasRoomFor(transaction, share):
		return fmt.Errorf("%w: nonce is %d; submit nonce %d to this node first", ErrNonceGap, nonce, owner.gapNonce)
	}
	return nil
}

// reserveSpace evicts local items of a lower rank, if they make room for transaction.
func (n *noncePool) reserveSpace(transaction []byte, admission *fastpath.Admission) error {
	remaining, limit := n.localUsage, n.getLocalLimit()
	if remaining.hasRoomFor(transaction, limit) {
		return nil
	}
	if n.evictionQueue == nil {
		n.evictionQueue = &evictionQueue{isQueued: map[rankedItem]bool{}}
		for _, local := range n.localItems {
			n.evictionQueue.addItem(local)
		}
	}
	owner, rank := n.getAccount(admission), computePrice(transaction, admission.Fee)+1
	if admission.Nonce > owner.gapNonce {
		rank = gapRank
	}
	var evicted []*item
	for !remaining.hasRoomFor(transaction, limit) {
		next := n.evictionQueue.takeItemBelow(rank)
		if next != nil {
			evicted = append(evicted, next)
		}
		if next == nil || next.account == owner && next.nonce < admission.Nonce {
			for _, kept := range evicted {
				n.evictionQueue.addItem(kept)
			}
			return n.describeFullPool()
		}
		remaining.addItem(next, -1)
	}
	for _, victim := range evicted {
		n.dropItem(victim, DropEvicted, "the mempool was full, and other transactions paid more per byte")
	}
	for _, victim := range evicted {
		n.refreshAccount(victim.account)
	}
	return nil
}

// rankedItem is obsolete once the item has another rank.
type rankedItem struct {
	*item
	queuedRank lane.Price
}

// evictionQueue is a heap of the local items: the lowest rank first, and then the highest nonce, so that no eviction
// leaves a gap. A nil queue ignores additions.
type evictionQueue struct {
	items    []rankedItem
	isQueued map[rankedItem]bool
}

func (q *evictionQueue) Len() int       { return len(q.items) }
func (q *evictionQueue) Swap(i, j int)  { q.items[i], q.items[j] = q.items[j], q.items[i] }
func (q *evictionQueue) Push(added any) { q.items = append(q.items, added.(rankedItem)) }

func (q *evictionQueue) Less(i, j int) bool {
	first, second := q.items[i], q.items[j]
	return cmp.Or(cmp.Compare(first.queuedRank, second.queuedRank), cmp.Compare(second.nonce, first.nonce),
		cmp.Compare(second.local.logKey, first.local.logKey)) < 0
}

func (q *evictionQueue) Pop() any {
	last := q.items[len(q.items)-1]
	q.items = q.items[:len(q.items)-1]
	return last
}

func (q *evictionQueue) addItem(local *item) {
	if added := (rankedItem{local, local.rank}); q != nil && local.isSubmitted() && !q.isQueued[added] {
		q.isQueued[added] = true
		heap.Push(q, added)
	}
}

// takeItemBelow returns nil if no item has a lower rank. It skips one whose nonce is used, which may have committed.
func (q *evictionQueue) takeItemBelow(rank lane.Price) *item {
	for len(q.items) > 0 && q.items[0].queuedRank < rank {
		next := heap.Pop(q).(rankedItem)
		delete(q.isQueued, next)
		if !next.isRemoved && next.rank == next.queuedRank && next.nonce >= next.account.nextNonce {
			return next.item
		}
	}
	return nil
}

// resumeItems applies no limit, and keeps items that compete for a nonce or a balance: other nodes may hold either.
func (n *noncePool) resumeItems(suspended []suspendedItem, _ int64) error {
	transactions := make([][]byte, len(suspended))
	for index, next := range suspended {
		transactions[index] = next.transaction
	}
	admissions, areCommitted := n.application.CheckTransactions(transactions), make([]bool, len(suspended))
	for index, next := range suspended {
		areCommitted[index] = n.isNonceUsed(admissions[index].Code) &&
			errors.Is(n.history.SearchBlocks(next.item.hash, next.checkedHeight+1), ErrCommitted)
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for index, next := range suspended {
		admission := &admissions[index]
		switch class := n.application.ClassifyCode(admission.Code); {
		case next.item.isRemoved:
		case admission.Code == abcitypes.CodeTypeOK:
			n.submitItem(next.item, computePrice(next.transaction, admission.Fee))
			n.indexLocalItem(next.item, admission)
		case areCommitted[index]:
			n.recentDrops.Remove(next.item.hash)
			n.removeItem(next.item)
		case class == fastpath.ClassNonceUsed:
			n.dropItem(next.item, DropNonceUsed, describeCode(admission.Code, admission.Log))
		case class == fastpath.ClassInvalid:
			n.dropItem(next.item, DropInvalid, describeCode(admission.Code, admission.Log))
		default:
			n.postponeItem(next.item, describeCode(admission.Code, admission.Log))
		}
	}
	n.logDrops()
	return nil
}
