package runner

import (
	"github.com/haltsafe/haltsafe/internal/testnet/conditions"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

// armTrigger returns a function that reports whether the trigger's next moment has come.
func (r *run) armTrigger(trigger scenario.Trigger) (hasFired func() bool) {
	table, definition := r.network.Table, r.network.Manifest.Scenario
	var readProgress func() int64
	switch trigger {
	case scenario.OnCommit:
		readProgress = table.DecidedHeight().Load
	case scenario.OnKeyReleased:
		readProgress = table.ReleasedKeyCount().Load
	default:
		powers, numbers := definition.ListPowers(), definition.Operator.ListValidators()
		readProgress = func() int64 { return findMajorityRound(table, trigger, numbers, powers) }
	}
	initial := readProgress()
	return func() bool { return readProgress() > initial }
}

// findMajorityRound returns the round in which validators with over half the power of
// those in numbers were last handed the vote, as a conditions.PackRound value, or 0.
func findMajorityRound(table *conditions.Table, vote scenario.Trigger, numbers []int, powers []int64) int64 {
	var totalPower int64
	powerByRound := map[int64]int64{}
	for _, number := range numbers {
		process := table.GetProcess(number - 1)
		round := process.Precommit.Load()
		if vote == scenario.OnPrevote {
			round = process.Prevote.Load()
		}
		powerByRound[round] += powers[number-1]
		totalPower += powers[number-1]
	}
	for round, power := range powerByRound {
		if 2*power > totalPower {
			return round
		}
	}
	return 0
}
