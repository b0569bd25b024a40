package pool

import (
	"cmp"
	"fmt"
	"slices"

	abcitypes "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/app/fastpath"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform/virtual"
)

// gapLifetimeBlocks is how long an item waits behind a nonce gap, unless it was suspended.
const gapLifetimeBlocks = 60

// minPassCount blocks in which an item could have been precede its resend. Fewer proposers may just have restarted.
const minPassCount = 3

func (n *noncePool) skipBlocks(state *chain.State) {
	n.applyBlock(state, Block{}, false)
}

// applyBlock keeps a transaction whose nonce the block has not used, for example because the proposer put it before its
// predecessor.
func (n *noncePool) applyBlock(state *chain.State, block Block, isCurrent bool) {
	n.receiveDeliveries()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.startBlock(state, isCurrent)
	if isCurrent {
		n.countPasses(block)
	}
	n.byHash.prefetchItems(block.Hashes)
	for index, hash := range block.Hashes {
		found := n.byHash.findItem(hash)
		if found != nil && n.application.ClassifyCode(block.Results[index].Code) != fastpath.ClassSkipped {
			n.commitItem(found)
		}
	}
	n.evictionQueue = nil
	n.dropObsolete()
	n.advanceAccounts()
	n.evictExcess()
	if isCurrent {
		n.resubmitOverdue()
	}
	n.finishBlock(state, isCurrent)
	n.verifiedCount, n.indexedCount, n.backlogPrice = 0, 0, 0
	getWaitBlocks := func(waiting *item) int64 { return n.clock - waiting.rankedAt }
	if excess := n.findCongestion(n.listExecutableLocalItems, getWaitBlocks); excess != nil {
		n.backlogPrice = excess.rank
	}
}

// dropObsolete precedes refreshAccount for each account.
func (n *noncePool) dropObsolete() {
	for _, pending := range n.items {
		if pending.isRemoved {
			continue
		}
		if reason, detail := n.findExpiry(pending); reason != "" {
			n.dropWithSuccessors(pending, reason, detail)
		} else if pending.isBehindGap() && n.clock-pending.rankedAt > gapLifetimeBlocks &&
			(pending.local == nil || !pending.local.wasSuspended) {
			n.dropItem(pending, DropNonceGap,
				fmt.Sprintf("nonce %d did not arrive within %d blocks", pending.account.gapNonce, gapLifetimeBlocks))
		}
	}
}

// dropWithSuccessors also drops the later local items, unless another item has the same nonce. They would otherwise
// wait behind the gap.
func (n *noncePool) dropWithSuccessors(dropped *item, reason DropReason, detail string) {
	n.dropItem(dropped, reason, detail)
	if dropped.account == nil || dropped.local == nil {
		return
	}
	detail = fmt.Sprintf("the sender's transaction with nonce %d was dropped: %s", dropped.nonce, detail)
	for _, successor := range dropped.account.items[dropped.account.searchNonce(dropped.nonce):] {
		if !successor.isRemoved && successor.nonce == dropped.nonce {
			return
		}
		if !successor.isRemoved && successor.local != nil {
			n.dropItem(successor, DropNonceGap, detail)
		}
	}
}

// advanceAccounts applies the new state. It rechecks a sender's next item if it is local, or if the balance may have
// changed: the sender has used a nonce, or could not pay before.
func (n *noncePool) advanceAccounts() {
	virtual.Charge(virtual.PooledTransaction, len(n.accounts))
	senders, owners := make([]fastpath.Sender, 0, len(n.accounts)), make([]*account, 0, len(n.accounts))
	for sender, owner := range n.accounts {
		senders, owners = append(senders, sender), append(owners, owner)
	}
	var heads []*item
	var transactions [][]byte
	for index, nextNonce := range n.application.GetNextNonces(senders) {
		owner, headCount := owners[index], len(heads)
		hasAdvanced := nextNonce != owner.nextNonce
		if owner.isSettled && !hasAdvanced {
			continue
		}
		owner.nextNonce = nextNonce
		for _, pending := range owner.items {
			if pending.nonce > nextNonce {
				break
			}
			if pending.isRemoved {
				continue
			}
			if pending.nonce < nextNonce {
				n.dropItem(pending, DropNonceUsed, "the sender's next nonce is higher")
			} else if hasAdvanced || pending.local != nil || pending.cost > owner.balance {
				heads, transactions = append(heads, pending), append(transactions, pending.transaction)
			}
		}
		n.refreshAccount(owner)
		owner.isSettled = len(heads) == headCount && owner.localUsage.count == 0
	}
	for index, admission := range n.recheckTransactions(transactions) {
		if head := heads[index]; admission.Code == abcitypes.CodeTypeOK {
			head.account.balance, head.cost = admission.Balance, admission.Cost
		} else {
			n.dropWithSuccessors(head, DropInvalid, describeCode(admission.Code, admission.Log))
			n.refreshAccount(head.account)
		}
	}
}

// evictExcess removes the other origins' indexed items that would commit last, if the pool is half full.
func (n *noncePool) evictExcess() {
	if !n.isHalfFull() {
		return
	}
	isKept := map[*item]bool{}
	for _, kept := range n.selectItems(n.totalUsage.bytes*3/4, nil) {
		isKept[kept] = true
	}
	for _, owner := range n.accounts {
		for _, pending := range owner.items {
			if pending.local == nil && !isKept[pending] {
				n.removeItem(pending)
			}
		}
		n.refreshAccount(owner)
	}
}

// countPasses precedes the removal of the block's transactions. Afterwards, the next ones of a backlog that blocks
// take in order would look passed over.
func (n *noncePool) countPasses(block Block) {
	blockBytes := 0
	for _, transaction := range block.Transactions {
		blockBytes += len(transaction)
	}
	n.overdueBytes = max(blockBytes/2, n.maxBlockBytes/16)
	isOld := func(pending *item) bool {
		return pending.isDelivered && !pending.isRemoved && pending.rank != gapRank &&
			n.clock-pending.lastSentAt > minResendBlocks-minPassCount
	}
	if !slices.ContainsFunc(n.items, isOld) {
		return
	}
	for _, selected := range n.selectItems(n.overdueBytes, nil) {
		if isOld(selected) {
			selected.passCount = min(selected.passCount+1, 2*minPassCount)
		}
	}
}

// resubmitOverdue moves the old local items that blocks have passed over to the end of the node's stream. Unlike a
// resend, that competes for full lanes by price. A node that has not sent an item itself lets the first origin do it.
func (n *noncePool) resubmitOverdue() {
	isOverdue := func(pending *item) bool {
		passCount := uint8(minPassCount)
		if pending.local != nil && pending.local.sequence == 0 {
			passCount *= 2
		}
		return pending.isSubmitted() && pending.passCount >= passCount && pending.rank != gapRank &&
			n.clock-pending.local.submittedAt >= max(minResendBlocks, pending.local.submittedAt-pending.addedAt)
	}
	if !slices.ContainsFunc(n.localItems, isOverdue) {
		return
	}
	for _, selected := range n.selectItems(n.overdueBytes, nil) {
		if isOverdue(selected) {
			n.submitItem(selected, selected.price)
		}
	}
}

func (n *noncePool) listExecutableLocalItems() []*item {
	executable := slices.DeleteFunc(slices.Clone(n.localItems), func(local *item) bool { return local.rank == gapRank })
	slices.SortStableFunc(executable, func(first, second *item) int { return cmp.Compare(second.rank, first.rank) })
	return executable
}
