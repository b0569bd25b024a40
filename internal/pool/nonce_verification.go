package pool

import (
	"math"
	"slices"

	abcitypes "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/app/fastpath"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/lane"
	"github.com/haltsafe/haltsafe/internal/lane/batch"
)

const (
	// verifyBatchSize is the size beyond which a batch of signatures gets hardly cheaper.
	verifyBatchSize = 4096
	// verifyAge is the age at which an item is verified although its batch is not full, and no block has needed it.
	verifyAge = 2
)

// verifyDueItems leaves the recent items of an incomplete batch to findVerified.
func (n *noncePool) verifyDueItems() {
	for n.receiveDeliveries(); n.isVerificationDue() && n.verifyNextItems(); {
	}
}

func (n *noncePool) isVerificationDue() bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	remaining := n.skipVerified()
	return len(remaining) >= verifyBatchSize || len(remaining) > 0 && n.getAge(remaining[0]) >= verifyAge
}

func (i *item) needsVerification() bool { return !i.isVerified && !i.isRemoved && !i.isSuspended() }

// skipVerified returns the items from the first that needs verification. It requires the mutex.
func (n *noncePool) skipVerified() []*item {
	for n.verifiedCount < len(n.items) && !n.items[n.verifiedCount].needsVerification() {
		n.verifiedCount++
	}
	return n.items[n.verifiedCount:]
}

// verifyItems verifies what the lanes have delivered so far.
func (n *noncePool) verifyItems() {
	for n.receiveDeliveries(); n.verifyNextItems(); {
	}
}

func (n *noncePool) verifyNextItems() (hasMore bool) {
	n.verifyMutex.Lock()
	defer n.verifyMutex.Unlock()
	return n.verifyBatch(verifyBatchSize)
}

// verifyBatch requires verifyMutex.
func (n *noncePool) verifyBatch(maxCount int) (hasMore bool) {
	taken, transactions := n.listUnverified(maxCount)
	if len(taken) == 0 {
		return false
	}
	// One forgery convicts its lane, so finding more would only cost time.
	verdicts := n.application.VerifyTransactions(transactions, 1)
	n.applyVerdicts(taken, verdicts)
	return len(verdicts) == maxCount || len(verdicts) > 0 && len(verdicts) < len(taken)
}

// findVerified first finishes the verification of these transactions, which execution would otherwise duplicate.
func (n *noncePool) findVerified(hashes []chain.Hash) []bool {
	areVerified := make([]bool, len(hashes))
	markVerified := func() (isAnyWaiting bool) {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.byHash.prefetchItems(hashes)
		for index, hash := range hashes {
			if !areVerified[index] {
				found := n.byHash.findItem(hash)
				areVerified[index] = found != nil && found.isVerified
				isAnyWaiting = isAnyWaiting || found != nil && !found.isVerified
			}
		}
		return isAnyWaiting
	}
	if n.receiveDeliveries(); markVerified() && n.options.IsCurrent() {
		for hasMore := true; hasMore; hasMore = markVerified() && hasMore {
			hasMore = n.verifyNextItems()
		}
	}
	return areVerified
}

func (n *noncePool) listUnverified(maxCount int) (unverified []*item, transactions [][]byte) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	remaining := n.skipVerified()
	capacity := min(len(remaining), maxCount)
	unverified, transactions = make([]*item, 0, capacity), make([][]byte, 0, capacity)
	for _, next := range remaining {
		if len(unverified) == maxCount {
			break
		}
		if next.needsVerification() {
			unverified, transactions = append(unverified, next), append(transactions, next.transaction)
		}
	}
	return unverified, transactions
}

func (n *noncePool) applyVerdicts(checked []*item, verdicts []bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for index, isValid := range verdicts {
		if next := checked[index]; isValid {
			next.isVerified, next.source = true, nil
		} else if !next.isRemoved {
			n.removeItem(next)
			if next.source != nil {
				n.rejectLane(*next.source)
			}
		}
	}
}

// rejectLane removes, unverified, what only a faulty lane has delivered. An honest origin submits it again.
func (n *noncePool) rejectLane(faulty batch.LaneID) {
	n.link.reportForgery(faulty)
	for _, pending := range n.items[n.verifiedCount:] {
		if !pending.isRemoved && !pending.isVerified && !pending.isRepeated && pending.source != nil &&
			*pending.source == faulty {
			n.removeItem(pending)
		}
	}
}

// checkEntries keeps the valid transactions, so that their delivery needs no second verification.
func (n *noncePool) checkEntries(entries []lane.Entry) []lane.Verdict {
	transactions, _ := listTransactions(entries)
	areValid := n.application.VerifyTransactions(transactions, math.MaxInt)
	verdicts := make([]lane.Verdict, len(entries))
	if len(areValid) < len(transactions) {
		return verdicts
	}
	hashes, admissions := hashTransactions(transactions), n.recheckTransactions(transactions)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	offset := 0
	for entryIndex, entry := range entries {
		end := offset + len(entry.Transactions)
		verdict := &verdicts[entryIndex]
		verdict.IsValid = !slices.Contains(areValid[offset:end], false)
		verdict.Price = computeEntryPrice(entry.Transactions, admissions[offset:end])
		for index := offset; verdict.IsValid && index < end; index++ {
			if known := n.byHash.findItem(hashes[index]); known != nil {
				known.isVerified = true
			} else if !n.isFull() {
				n.addItem(transactions[index], hashes[index]).isVerified = true
			}
		}
		offset = end
	}
	return verdicts
}

// computeEntryPrice returns the lowest price of the transactions that can pay, spread over the bytes of all.
func computeEntryPrice(transactions [][]byte, admissions []fastpath.Admission) lane.Price {
	price, paidBytes, totalBytes := maxPrice, 0, 0
	for index, transaction := range transactions {
		if totalBytes += len(transaction); admissions[index].Code == abcitypes.CodeTypeOK {
			price, paidBytes = min(price, computePrice(transaction, admissions[index].Fee)), paidBytes+len(transaction)
		}
	}
	return lane.Price(scaleAmount(uint64(price), uint64(paidBytes), uint64(max(totalBytes, 1))))
}
