package app

import (
	"fmt"
	"math"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// offenseRange spans the heights of a validator's offenses. Stake is slashed once if it voted within that
// range or, while the validator has an offenseList, at one of its heights.
type offenseRange struct{ EarliestHeight, LatestHeight int64 }

var emptyOffenseRange = offenseRange{notPunished, math.MinInt64}

// offenseRecord is the progress of a validator's slashes. Each of its ranges contains the one before it. Only one
// slash is pending at a time, which extends Slashed to Pending, so every stake record meets the ranges in order.
type offenseRecord struct{ Slashed, Pending, Reported offenseRange }

// offenseList has the first Count heights of a validator's offenses. It is the application's copy of
// chain.EvidenceSubject.ListedHeights for all of the validator's keys, and so overflows no later than those.
type offenseList struct {
	Heights [chain.MaxListedOffenses]int64
	// Count is zero after an overflow.
	Count uint8
	// HasChanged is set until a slash for the whole list has started.
	HasChanged bool
}

func (l *offenseList) addHeight(height int64) {
	switch {
	case slices.Contains(l.Heights[:l.Count], height):
		return
	case int(l.Count) == len(l.Heights):
		*l = offenseList{}
	default:
		l.Heights[l.Count] = height
		l.Count++
	}
	l.HasChanged = true
}

// findLatestHeight returns the highest height up to maxHeight that counts as an offense, if the range includes it.
func (l *offenseList) findLatestHeight(maxHeight int64) int64 {
	if l.Count == 0 {
		return maxHeight
	}
	latest := int64(math.MinInt64)
	for _, height := range l.Heights[:l.Count] {
		if height <= maxHeight {
			latest = max(latest, height)
		}
	}
	return latest
}

// reportOffense extends the range of a validator's offenses to height.
func (s *state) reportOffense(address Address, height int64) {
	record, found := s.offenses.Get(address)
	if !found {
		record = offenseRecord{emptyOffenseRange, emptyOffenseRange, emptyOffenseRange}
	}
	if list, _ := s.offenseLists.Get(address); s.Rules >= chain.RulesV5 && (!found || list.Count > 0) {
		list.addHeight(height)
		s.offenseLists.Put(address, list)
	}
	record.Reported = offenseRange{min(record.Reported.EarliestHeight, height), max(record.Reported.LatestHeight, height)}
	s.scheduleSlash(address, record)
}

// scheduleSlash stores record, and starts a slash for its reported offenses unless one is pending.
func (s *state) scheduleSlash(address Address, record offenseRecord) {
	key := slashKey{address, notPunished}
	list, hasList := s.offenseLists.Get(address)
	if _, isPending := s.pendingSlashes.Get(key); !isPending && (record.Pending != record.Reported || list.HasChanged) {
		record.Pending = record.Reported
		s.pendingSlashes.Put(key,
			s.newPendingSlash(record.Pending.EarliestHeight, record.Pending.LatestHeight > record.Slashed.LatestHeight))
		if list.HasChanged = false; hasList {
			s.offenseLists.Put(address, list)
		}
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
	list           offenseList
}

func (s *state) newSlashScope(address Address, offenses offenseRange, punishedHeight int64) slashScope {
	list, _ := s.offenseLists.Get(address)
	return slashScope{offenses, punishedHeight, list}
}

func (s *state) getSlashScope(key slashKey, slash pendingSlash) slashScope {
	if record, found := s.offenses.Get(key.Validator); found {
		return s.newSlashScope(key.Validator, record.Pending, record.Slashed.EarliestHeight)
	}
	// A first slash under rules before version 4 covers all later heights.
	return s.newSlashScope(key.Validator, offenseRange{slash.OffenseHeight, math.MaxInt64}, key.PunishedHeight)
}

// takeLiableStake returns the part of amount, the stake of id, that is within scope, and removes the deposits of that
// part. exitHeight is the first height at which the stake no longer votes.
func (s *state) takeLiableStake(scope slashScope, id stakeID, amount uint64, exitHeight int64) uint64 {
	if exitHeight <= scope.offenses.EarliestHeight {
		return 0
	}
	// A deposit that was undelegated in its own block starts at exitHeight, and never voted.
	liableDeposits := s.deposits.removeThrough(id,
		scope.list.findLatestHeight(min(scope.offenses.LatestHeight, exitHeight-1)))
	if exitHeight > scope.punishedHeight {
		return liableDeposits
	}
	laterDeposits := s.deposits.sumAmounts(id)
	if laterDeposits > amount {
		panic(fmt.Sprintf("deposits of %+v total %d, above its stake %d", id, laterDeposits, amount))
	}
	return amount - laterDeposits
}
