package app

import "github.com/haltsafe/haltsafe/internal/chain"

const (
	// maxSlashedRecords bounds the delegations and unbondings that one block slashes. Each has events, and a
	// block's results must fit one stored record and one message.
	maxSlashedRecords = 50_000
	// maxRepeatedRecords is the part of those for further offenses of tombstoned validators, whose evidence costs the
	// offender nothing.
	maxRepeatedRecords = 1000
	// readsPerSlashedRecord is how many records of any validator a slash can read in the time of slashing one.
	readsPerSlashedRecord = 32
)

// computeSlashCost returns the budget that a slash of slashedCount records uses, if it has read readCount to find them.
func (s *state) computeSlashCost(slashedCount, readCount int) int {
	if s.Rules < chain.RulesV5 {
		return slashedCount
	}
	return slashedCount + readCount/readsPerSlashedRecord
}

// advanceSlashes does one block's work on the pending slashes.
func (s *state) advanceSlashes() {
	if s.Rules < chain.RulesV5 {
		s.continueSlashes(maxSlashedRecords)
		return
	}
	budget := s.continueSlashesInTurn(maxSlashedRecords, s.isFirstSlash)
	s.continueSlashesInTurn(min(budget, maxRepeatedRecords), func(slashKey) bool { return true })
}

func (s *state) isFirstSlash(key slashKey) bool {
	record, found := s.offenses.Get(key.Validator)
	return key.PunishedHeight == notPunished && (!found || record.Slashed == emptyOffenseRange)
}

// continueSlashesInTurn returns the rest of budget. It starts at another slash in each block, so that no offender can
// keep that of another pending.
func (s *state) continueSlashesInTurn(budget int, isSelected func(slashKey) bool) int {
	var keys []slashKey
	for key := range s.pendingSlashes.Select(nil) {
		keys = append(keys, key)
	}
	for index := range keys {
		key := keys[(s.Height+int64(index))%int64(len(keys))]
		for budget > 0 && isSelected(key) {
			slash, isPending := s.pendingSlashes.Get(key)
			if !isPending {
				break
			}
			budget = s.continueSlash(key, slash, budget)
		}
	}
	return budget
}

func (s *state) continueSlashes(budget int) {
	for budget > 0 && s.pendingSlashes.Len() > 0 {
		for key, slash := range s.pendingSlashes.Select(nil) {
			budget = s.continueSlash(key, slash, budget)
			break // It may have been removed.
		}
	}
}
