package pool

import (
	"context"
	"sync"

	abcitypes "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/app/fastpath"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/lane"
	"github.com/haltsafe/haltsafe/internal/lane/batch"
	"github.com/haltsafe/haltsafe/internal/platform/virtual"
)

const (
	// indexAge is the age at which any node checks a transaction against the state. Most commit before.
	indexAge = 3
	// indexBatchSize bounds the checks of one critical section.
	indexBatchSize = 1024
)

// NonceApplication is an application whose transactions have signatures, nonces and fees.
type NonceApplication interface {
	Application
	fastpath.BatchChecker
	fastpath.Verifier
	ClassifyCode(code uint32) fastpath.CodeClass
}

// nonceFields are those of an item in a noncePool.
type nonceFields struct {
	// source is the lane that has first delivered an unverified item, or nil. isRepeated is set after a further delivery.
	source     *batch.LaneID
	isRepeated bool
	// account is set once the item is indexed, and so are the fields below.
	account     *account
	nonce, cost uint64
	price       lane.Price
	// rank is gapRank behind a nonce gap, and otherwise 1 plus the lowest price of the item and its predecessors.
	rank lane.Price
	// rankedAt is the clock when the item last entered or left a gap.
	rankedAt   int64
	isVerified bool
	// isDeferred is set if the state has refused the item before indexAge. Its origin may have been ahead.
	isDeferred bool
	// During selectItems, an item that can execute has isCandidate until the scan reaches it, and then isReached.
	isCandidate, isReached bool
}

// noncePool is the policy for a NonceApplication. Nonces give the order, so it ignores the links between entries.
//
// Every node verifies each signature once. It reads the state and indexes an item by sender only if it is the origin,
// is about to propose, or the item has reached indexAge. Most items therefore cost one entry in ledger.byHash.
type noncePool struct {
	*ledger
	application NonceApplication
	// verifyMutex is held while the delivered items are verified, and is taken before the ledger's.
	verifyMutex sync.Mutex
	// checkSlot admits one client's check at a time, so a flood of submissions takes at most one core.
	checkSlot chan struct{}

	accounts map[fastpath.Sender]*account
	// The first verifiedCount items need no verification, and the first indexedCount no index.
	verifiedCount, indexedCount int
	// gapUsage counts the local items behind a nonce gap.
	gapUsage usage
	// overdueBytes is the size of a block whose transactions the last one should have taken.
	overdueBytes int
	// backlogPrice is the lowest that the local backlog admits.
	backlogPrice lane.Price
	// evictionQueue is built when the local limits are reached, at most once per block.
	evictionQueue *evictionQueue
}

func newNoncePool(items *ledger, application NonceApplication) *noncePool {
	items.link.hasNonces = true
	return &noncePool{
		ledger: items, application: application, checkSlot: make(chan struct{}, 1), accounts: map[fastpath.Sender]*account{},
	}
}

func (*noncePool) lockForCommit() (unlock func()) { return func() {} }

func (n *noncePool) checkTransaction(ctx context.Context, transaction []byte) Result {
	return callCheckTx(ctx, n.application, transaction, abcitypes.CheckTxType_New)
}

// processItems leaves the processor to a node that catches up: blocks bring it the same transactions.
func (n *noncePool) processItems(_ context.Context, isProposer bool) {
	if !n.options.IsCurrent() {
		n.receiveDeliveries()
		return
	}
	if isProposer {
		n.indexAllItems()
	} else {
		n.verifyDueItems()
		n.indexItems(indexAge)
	}
}

// indexAllItems makes the accounts complete.
func (n *noncePool) indexAllItems() {
	n.verifyItems()
	n.indexItems(0)
}

func (n *noncePool) receiveDeliveries() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	count := 0
	for _, delivered := range n.link.takeDeliveries() {
		source, hashes := &delivered.source.Lane, delivered.hashes
		n.byHash.prefetchItems(hashes)
		for _, entry := range delivered.entries {
			areObsolete := n.findObsolete(entry)
			for index, transaction := range entry.Transactions {
				known := n.byHash.findItem(hashes[index])
				if known != nil {
					known.markDelivered(delivered.source, n.clock)
					known.isRepeated, known.passCount = true, 0
				} else if !n.isFull() && (areObsolete == nil || !areObsolete[index]) {
					added := n.addItem(transaction, hashes[index])
					added.markDelivered(delivered.source, n.clock)
					added.source, added.acceptedHeight = source, entry.Height
				}
			}
			hashes = hashes[len(entry.Transactions):]
		}
		count += len(delivered.hashes)
	}
	virtual.Charge(virtual.PooledTransaction, count)
}

// findObsolete spares a late entry the verification of what has committed. It returns nil for any other entry.
func (n *noncePool) findObsolete(entry lane.Entry) (areObsolete []bool) {
	if entry.Height+1 >= n.height {
		return nil
	}
	for _, admission := range n.recheckTransactions(entry.Transactions) {
		areObsolete = append(areObsolete, n.isNonceUsed(admission.Code))
	}
	return areObsolete
}

func (n *noncePool) isNonceUsed(code uint32) bool {
	return n.application.ClassifyCode(code) == fastpath.ClassNonceUsed
}

func (n *noncePool) recheckTransactions(transactions [][]byte) []fastpath.Admission {
	if len(transactions) == 0 {
		return nil
	}
	virtual.Charge(virtual.CheckedTransaction, len(transactions))
	return n.application.RecheckTransactions(transactions)
}

// indexItems adds the verified items of at least minAge to their accounts.
func (n *noncePool) indexItems(minAge int64) {
	for n.indexNextItems(minAge) {
	}
}

func (n *noncePool) indexNextItems(minAge int64) (hasMore bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	var taken []*item
	var transactions [][]byte
	for ; n.indexedCount < len(n.items) && len(taken) < indexBatchSize; n.indexedCount++ {
		next := n.items[n.indexedCount]
		if next.isRemoved || next.account != nil || next.isSuspended() || next.isDeferred && n.getAge(next) < indexAge {
			continue
		}
		if !next.isVerified || n.getAge(next) < minAge {
			break
		}
		taken, transactions = append(taken, next), append(transactions, next.transaction)
	}
	for index, admission := range n.recheckTransactions(transactions) {
		switch checked := taken[index]; {
		case admission.Code == abcitypes.CodeTypeOK:
			n.indexItem(checked, &admission)
		case n.getAge(checked) < indexAge && !n.isNonceUsed(admission.Code):
			checked.isDeferred = true
		default:
			n.removeItem(checked)
		}
	}
	return len(taken) == indexBatchSize
}

func (n *noncePool) findMissingNonce(hash chain.Hash) *uint64 {
	findNonce := func() *uint64 {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		if found := n.byHash.findItem(hash); found != nil && found.isBehindGap() {
			return new(found.account.gapNonce)
		}
		return nil
	}
	if findNonce() == nil {
		return nil
	}
	n.indexAllItems() // Another origin may have filled the gap.
	return findNonce()
}
