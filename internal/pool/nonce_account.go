package pool

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"github.com/haltsafe/haltsafe/internal/app/fastpath"
	"github.com/haltsafe/haltsafe/internal/lane"
)

const (
	// A price is the fee for priceUnitBytes, which no transaction exceeds. So each higher fee has a higher price.
	priceUnitBytes = 1 << 20
	// maxPrice leaves room for a rank, and for a price above it.
	maxPrice lane.Price = math.MaxUint64 - 2
	gapRank  lane.Price = 0
)

// scaleAmount returns amount * factor / divisor, rounded down, and at most math.MaxUint64.
func scaleAmount(amount, factor, divisor uint64) uint64 {
	high, low := bits.Mul64(amount, factor)
	if high >= divisor {
		return math.MaxUint64
	}
	quotient, _ := bits.Div64(high, low, divisor)
	return quotient
}

func computePrice(transaction []byte, fee uint64) lane.Price {
	return min(lane.Price(scaleAmount(fee, priceUnitBytes, uint64(len(transaction)))), maxPrice)
}

// computeSufficientFee returns the lowest fee with which transaction has price.
func computeSufficientFee(transaction []byte, price lane.Price) uint64 {
	fee := scaleAmount(uint64(price), uint64(len(transaction)), priceUnitBytes)
	if computePrice(transaction, fee) < price {
		fee++
	}
	return fee
}

// account holds the indexed items of one sender.
type account struct {
	sender fastpath.Sender
	// items is sorted by compareNonces. Different origins may have accepted different items with one nonce.
	items []*item
	// nextNonce and balance are the latest values seen from the application. gapNonce is the first absent nonce.
	nextNonce, gapNonce, balance uint64
	// localUsage and localCost cover the local items from nextNonce on.
	localUsage usage
	localCost  uint64
	// selectedCount items are selected or passed over, during selectItems.
	selectedCount int
	// isSettled is set while only a higher nonce in the application can change the account.
	isSettled bool
}

func compareNonces(first, second *item) int {
	return cmp.Or(cmp.Compare(first.nonce, second.nonce), cmp.Compare(second.price, first.price))
}

// searchNonce returns the index of the first item with at least nonce.
func (a *account) searchNonce(nonce uint64) int {
	index, _ := slices.BinarySearchFunc(a.items, nonce, func(pending *item, nonce uint64) int {
		return cmp.Compare(pending.nonce, nonce)
	})
	return index
}

func (a *account) hasLocalItem(nonce uint64) bool {
	for index := a.searchNonce(nonce); index < len(a.items) && a.items[index].nonce == nonce; index++ {
		if a.items[index].local != nil {
			return true
		}
	}
	return false
}

func (a *account) countLocalItem(counted *item) {
	if counted.local != nil && counted.nonce >= a.nextNonce {
		a.isSettled = false
		a.localUsage.addItem(counted, 1)
		a.localCost += min(counted.cost, math.MaxUint64-a.localCost)
	}
}

func (i *item) isBehindGap() bool { return i.account != nil && i.nonce > i.account.gapNonce }

// getAccount returns the account of a valid transaction's sender, which is not in the pool until it has an item.
func (n *noncePool) getAccount(admission *fastpath.Admission) *account {
	owner := n.accounts[admission.Sender]
	if owner == nil {
		owner = &account{sender: admission.Sender, nextNonce: admission.NextNonce, gapNonce: admission.NextNonce}
	} else if admission.NextNonce > owner.nextNonce {
		// The application is ahead. The items with used nonces stay until applyBlock shows whether they have committed.
		owner.nextNonce = admission.NextNonce
		n.refreshAccount(owner)
	}
	owner.balance, owner.isSettled = admission.Balance, false
	return owner
}

func (n *noncePool) indexItem(indexed *item, admission *fastpath.Admission) {
	owner := n.getAccount(admission)
	if len(owner.items) == 0 {
		n.accounts[owner.sender] = owner
	}
	indexed.account, indexed.nonce, indexed.cost = owner, admission.Nonce, admission.Cost
	indexed.price, indexed.rankedAt = computePrice(indexed.transaction, admission.Fee), indexed.addedAt
	index := len(owner.items)
	if index > 0 && compareNonces(owner.items[index-1], indexed) > 0 {
		index, _ = slices.BinarySearchFunc(owner.items, indexed, compareNonces)
	}
	owner.items = slices.Insert(owner.items, index, indexed)
	owner.countLocalItem(indexed)
	if indexed.nonce > owner.gapNonce {
		n.setRank(indexed, gapRank)
	} else {
		n.rankItems(owner, index, true)
	}
	if indexed.rank != gapRank {
		indexed.rankedAt = indexed.addedAt
	}
}

// rankItems ranks the items from start on, which no gap precedes, and finds the gap. After an insertion, it stops at
// the first later item that does not change.
func (n *noncePool) rankItems(owner *account, start int, isInsertion bool) {
	nonce, rank := owner.nextNonce, maxPrice+1
	if start > 0 && owner.items[start-1].nonce >= nonce {
		nonce, rank = owner.items[start-1].nonce+1, owner.items[start-1].rank
	}
	for offset, next := range owner.items[start:] {
		if next.nonce > nonce {
			rank = gapRank
		} else if next.nonce >= owner.nextNonce {
			nonce, rank = next.nonce+1, min(rank, next.price+1)
		}
		if isInsertion && offset > 0 && next.rank == rank {
			nonce = max(nonce, owner.gapNonce)
			break
		}
		n.setRank(next, rank)
	}
	owner.gapNonce = nonce
}

func (n *noncePool) setRank(ranked *item, rank lane.Price) {
	if (ranked.rank == gapRank) != (rank == gapRank) {
		ranked.rankedAt = n.clock
	}
	ranked.rank = rank
	if ranked.local != nil {
		n.chargeGap(ranked, rank == gapRank)
		n.evictionQueue.addItem(ranked)
	}
}

func (n *noncePool) chargeGap(local *item, isCharged bool) {
	if local.local.isGapCharged {
		n.gapUsage.addItem(local, -1)
	}
	if local.local.isGapCharged = isCharged; isCharged {
		n.gapUsage.addItem(local, 1)
	}
}

// refreshAccount must follow each change of nextNonce, and each removal of an indexed item.
func (n *noncePool) refreshAccount(owner *account) {
	owner.localUsage, owner.localCost = usage{}, 0
	owner.items = slices.DeleteFunc(owner.items, func(pending *item) bool {
		if !pending.isRemoved {
			owner.countLocalItem(pending)
		} else if pending.local != nil {
			n.chargeGap(pending, false)
		}
		return pending.isRemoved
	})
	n.rankItems(owner, 0, false)
	if len(owner.items) == 0 {
		delete(n.accounts, owner.sender)
	}
}
