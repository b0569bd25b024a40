package app

import "github.com/haltsafe/haltsafe/internal/chain"

// The engine's state lists every key that had power within the evidence period, and must fit one message to a
// signer. Keys therefore enter the set at a limited rate: entriesPerPeriod in each unbonding period from a budget
// that all share, and as many again reserved in proportion to power, so that nobody can exhaust another's.
const entriesPerPeriod = chain.MaxActiveValidators

// sharedBudget is the key of entryBudgets that no validator has.
var sharedBudget Address

// chargeEntry reports whether a key of entry may join a set with totalPower in this block.
func (s *state) chargeEntry(entry *candidate, totalPower int64) bool {
	reservedCost := (totalPower + entry.power - 1) / entry.power
	isAllowed := s.chargeBudget(sharedBudget, 1) ||
		reservedCost <= entriesPerPeriod && s.chargeBudget(entry.address, reservedCost)
	s.IsSetProvisional = s.IsSetProvisional || !isAllowed
	return isAllowed
}

// chargeBudget takes cost tokens from a bucket of entriesPerPeriod. A bucket is stored as the time at which it is
// full again, in units of 1/entriesPerPeriod blocks.
func (s *state) chargeBudget(budget Address, cost int64) bool {
	now, period := s.Height*entriesPerPeriod, s.Params.UnbondingBlocks
	refillTime, _ := s.entryBudgets.Get(budget)
	refillTime = max(refillTime, now) + cost*period
	if refillTime > now+entriesPerPeriod*period {
		return false
	}
	s.entryBudgets.Put(budget, refillTime)
	return true
}
