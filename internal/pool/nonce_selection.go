package pool

import (
	"maps"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/lane"
	"github.com/haltsafe/haltsafe/internal/platform/virtual"
)

// maxReapSignatures bounds what a proposal waits for. A busy node leaves the other transactions to the next proposer.
const maxReapSignatures = 512

func (n *noncePool) reapItems(maxBytes int) (transactions [][]byte, hashes []chain.Hash) {
	if n.receiveDeliveries(); n.verifyMutex.TryLock() {
		n.verifyBatch(maxReapSignatures)
		n.verifyMutex.Unlock()
	}
	n.indexItems(0)
	tips := n.link.getSpreadTips()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	selected := n.selectItems(maxBytes, tips)
	transactions, hashes = make([][]byte, len(selected)), make([]chain.Hash, len(selected))
	for index, next := range selected {
		transactions[index], hashes[index] = next.transaction, next.hash
	}
	return transactions, hashes
}

// selectItems returns the items of the highest ranks that can execute, until they reach maxBytes. The last one may
// exceed that, so that a large one is never skipped. They are in order of arrival, which keeps a batch's transactions
// together in a proposal, except that each sender's are in nonce order. It takes linear time.
func (n *noncePool) selectItems(maxBytes int, tips lane.SpreadTips) (selected []*item) {
	virtual.Charge(virtual.PooledTransaction, len(n.items))
	minRank, remainingBytes := findMinRank(n.markCandidates(tips), maxBytes)
	for _, arrived := range n.items {
		if !arrived.isCandidate {
			continue
		}
		// Its successors that have arrived earlier follow it.
		arrived.isCandidate, arrived.isReached = false, true
		for owner := arrived.account; owner.selectedCount < len(owner.items); owner.selectedCount++ {
			next := owner.items[owner.selectedCount]
			if next.isCandidate || next.isReached && (next.rank < minRank || next.rank == minRank && remainingBytes <= 0) {
				break
			}
			if next.isReached {
				if selected = append(selected, next); next.rank == minRank {
					remainingBytes -= next.getBlockBytes()
				}
			}
		}
	}
	return selected
}

// markCandidates marks one delivered item for each consecutive nonce that its sender can pay for. It returns their
// size by rank.
func (n *noncePool) markCandidates(tips lane.SpreadTips) (bytesByRank map[lane.Price]int) {
	bytesByRank = map[lane.Price]int{}
	for _, owner := range n.accounts {
		nonce, balance := owner.nextNonce, owner.balance
		owner.selectedCount = 0
		for _, next := range owner.items {
			next.isCandidate = next.nonce == nonce && next.isDelivered && next.cost <= balance && tips.Includes(next.firstBatch)
			if next.isReached = false; next.isCandidate {
				nonce, balance = nonce+1, balance-next.cost
				bytesByRank[next.rank] += next.getBlockBytes()
			}
		}
	}
	return bytesByRank
}

// findMinRank returns the lowest rank that gets a part of maxBytes, and that part.
func findMinRank(bytesByRank map[lane.Price]int, maxBytes int) (minRank lane.Price, remainingBytes int) {
	for _, rank := range slices.Backward(slices.Sorted(maps.Keys(bytesByRank))) {
		if bytesByRank[rank] >= maxBytes {
			return rank, maxBytes
		}
		maxBytes -= bytesByRank[rank]
	}
	return gapRank, 0
}
