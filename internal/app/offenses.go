package app

import (
	"fmt"
	"math"
)

// offenseRange spans the heights of a validator's offenses. Stake is slashed once if it voted within that range.
type offenseRange struct{ EarliestHeight, LatestHeight int64 }

var emptyOffenseRange = offenseRange{notPunished, math.MinInt64}

// offenseRecord is the progress of a validator's slashes. Each of its ranges contains the one before it. Only one
// slash is pending at a time, which extends Slashed to Pending, so every stake record meets the ranges in order.
type offenseRecord struct{ Slashed, Pending, Reported offenseRange }

// reportOffense extends the range of a validator's offenses to height.
func (s *state) reportOffense(address Address, height int64) {
	record, found := s.offenses.Get(address)
	if !found {
		record = offenseRecord{emptyOffenseRange, emptyOffenseRange, emptyOffenseRange}
	}
	record.Reported = offenseRange{min(record.Reported.EarliestHeight, height), max(record.Reported.LatestHeight, height)}
	s.scheduleSlash(address, record)
}

// scheduleSlash stores record, and starts a slash for its reported offenses unless one is pending.
func (s *state) scheduleSlash(address Address, record offenseRecord) {
	if record.Slashed == record.Pending && record.Pending != record.Reported {
		record.Pending = record.Reported
		s.pendingSlashes.Put(slashKey{address, notPunished},
			s.newPendingSlash(record.Pending.EarliestHeight, record.Pending.LatestHeight > record.Slashed.LatestHeight))
	}
	s.offenses.Put(address, record)
}

func (s *state) completeSlash(key slashKey) {
	s.pendingSlashes.Remove(key)
	if record, found := s.offenses.Get(key.Validator); found {
		record.Slashed = record.Pending
		s.scheduleSlash(key.Validator, record)
	}
}

// slashScope selects the stake that voted within offenses, and that no earlier slash has reached.
type slashScope struct {
	offenses offenseRange
	// punishedHeight is the earliest offense of the earlier slashes, or notPunished.
	punishedHeight int64
}

func (s *state) getSlashScope(key slashKey, slash pendingSlash) slashScope {
	if record, found := s.offenses.Get(key.Validator); found {
		return slashScope{record.Pending, record.Slashed.EarliestHeight}
	}
	// A first slash under rules before version 4 covers all later heights.
	return slashScope{offenseRange{slash.OffenseHeight, math.MaxInt64}, key.PunishedHeight}
}

// takeLiableStake returns the part of amount, the stake of id, that is within scope, and removes the deposits of that
// part. exitHeight is the first height at which the stake no longer votes.
func (s *state) takeLiableStake(scope slashScope, id stakeID, amount uint64, exitHeight int64) uint64 {
	if exitHeight <= scope.offenses.EarliestHeight {
		return 0
	}
	// A deposit that was undelegated in its own block starts at exitHeight, and never voted.
	liableDeposits := s.deposits.removeThrough(id, min(scope.offenses.LatestHeight, exitHeight-1))
	if exitHeight > scope.punishedHeight {
		return liableDeposits
	}
	laterDeposits := s.deposits.sumAmounts(id)
	if laterDeposits > amount {
		panic(fmt.Sprintf("deposits of %+v total %d, above its stake %d", id, laterDeposits, amount))
	}
	return amount - laterDeposits
}
