package app

import (
	"math"
	"slices"

	"github.com/haltsafe/haltsafe/internal/app/table"
)

// deposit is a part of a delegation or unbonding that has not been slashed, and did not vote below StartHeight.
type deposit struct {
	StartHeight int64
	Amount      uint64
}

// stakeID names a delegation, or with IsUnbonding the unbonding with Sequence.
type stakeID struct {
	Delegation  delegationKey
	IsUnbonding bool
	Sequence    uint64
}

func newDelegationID(key delegationKey) stakeID { return stakeID{Delegation: key} }
func newUnbondingID(sequence uint64) stakeID    { return stakeID{IsUnbonding: true, Sequence: sequence} }

type depositKey struct {
	Stake stakeID
	Index uint64
}

// indexRange holds the indexes from First up to, but not including, End.
type indexRange struct{ First, End uint64 }

// depositQueues holds the deposits of each delegation and unbonding, in ascending order of StartHeight. Stake outside
// any deposit counts as having voted at every earlier height. A queue has at most one deposit for each block of one
// unbonding period.
type depositQueues struct {
	entries table.Typed[depositKey, deposit]
	ranges  table.Typed[stakeID, indexRange]
}

func newDepositQueues() depositQueues {
	return depositQueues{table.NewTyped[depositKey, deposit](), table.NewTyped[stakeID, indexRange]()}
}

func (q depositQueues) setRange(id stakeID, indexes indexRange) {
	if indexes.First == indexes.End {
		q.ranges.Remove(id)
	} else {
		q.ranges.Put(id, indexes)
	}
}

// appendDeposit requires that no deposit of id starts after added.
func (q depositQueues) appendDeposit(id stakeID, added deposit) {
	indexes, _ := q.ranges.Get(id)
	if newest, found := q.entries.Get(depositKey{id, indexes.End - 1}); found && newest.StartHeight == added.StartHeight {
		added.Amount += newest.Amount
	} else {
		indexes.End++
	}
	q.entries.Put(depositKey{id, indexes.End - 1}, added)
	q.setRange(id, indexes)
}

// moveNewest moves the newest deposits of source, up to a total of amount, to the empty queue of target.
func (q depositQueues) moveNewest(source, target stakeID, amount uint64) {
	indexes, _ := q.ranges.Get(source)
	var moved []deposit
	for amount > 0 && indexes.First < indexes.End {
		key := depositKey{source, indexes.End - 1}
		newest, _ := q.entries.Get(key)
		part := min(amount, newest.Amount)
		moved, amount = append(moved, deposit{newest.StartHeight, part}), amount-part
		if newest.Amount -= part; newest.Amount > 0 {
			q.entries.Put(key, newest)
		} else {
			q.entries.Remove(key)
			indexes.End--
		}
	}
	q.setRange(source, indexes)
	for _, entry := range slices.Backward(moved) {
		q.appendDeposit(target, entry)
	}
}

// removeThrough removes the deposits of id that start at or below height, and returns their total.
func (q depositQueues) removeThrough(id stakeID, height int64) (total uint64) {
	indexes, _ := q.ranges.Get(id)
	for ; indexes.First < indexes.End; indexes.First++ {
		oldest, _ := q.entries.Get(depositKey{id, indexes.First})
		if oldest.StartHeight > height {
			break
		}
		total += oldest.Amount
		q.entries.Remove(depositKey{id, indexes.First})
	}
	q.setRange(id, indexes)
	return total
}

func (q depositQueues) removeQueue(id stakeID) { q.removeThrough(id, math.MaxInt64) }

func (q depositQueues) sumAmounts(id stakeID) (total uint64) {
	indexes, _ := q.ranges.Get(id)
	for index := indexes.First; index < indexes.End; index++ {
		entry, _ := q.entries.Get(depositKey{id, index})
		total += entry.Amount
	}
	return total
}
