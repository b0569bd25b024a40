package mempool

import (
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// A holder keeps the copies for the later proposer until the earlier one's block shows which are still needed, for at
// most maxDeferralIntervals block intervals. That halves what a proposer receives and checks.
const maxDeferralIntervals = 2

// isDeferrable is false for an application without nonces, whose CheckTx may need to see every transaction in order.
func (m *Mempool) isDeferrable(destination chain.Address, index, count int) bool {
	return m.checker != nil && index > 0 && index == count-1 && !slices.Contains(m.nextProposers, destination)
}

// ObserveProposal takes the transactions of a valid block that is not decided yet. It discards their deferred copies,
// and sends the next proposer its others.
func (m *Mempool) ObserveProposal(transactions [][]byte) {
	proposers := m.options.GetUpcomingProposers(1)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.hasProposal = true
	m.nextProposers = proposers
	m.discardDeferred(transactions)
	m.expediteDeferred(func(destination chain.Address) bool { return slices.Contains(proposers, destination) })
}

func (f *forwarding) discardDeferred(included [][]byte) {
	if len(f.outgoing) == 0 {
		return
	}
	isIncluded := make(map[string]bool, len(included))
	for _, transaction := range included {
		isIncluded[newMapKey(transaction)] = true
	}
	for target, queue := range f.outgoing {
		if target.isDeferred {
			queue.transactions = slices.DeleteFunc(queue.transactions, func(transaction []byte) bool {
				return isIncluded[string(transaction)]
			})
		}
	}
}

func (f *forwarding) expediteDeferred(matches func(destination chain.Address) bool) {
	for target, queue := range f.outgoing {
		if target.isDeferred && matches(target.destination) {
			queue.dueTime = time.Now()
			f.scheduleFlush(queue.dueTime)
		}
	}
}
