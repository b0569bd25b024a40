package generator

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/testnet/layout"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

// sumRunningPower returns the power of the operator, and of the outsiders that no event stops at instant.
func sumRunningPower(t *testing.T, definition *scenario.Scenario, instant scenario.Seconds) (operator, outsiders, total int64) {
	processes, err := layout.New(definition)
	require.NoError(t, err)
	isStopped, isTombstoned := map[int]bool{}, map[int]bool{}
	for _, event := range definition.ExpandTimeline() {
		selected, err := processes.Select(event.Who)
		require.NoError(t, err)
		if event.Do == scenario.Equivocate && event.At < instant {
			isTombstoned[selected[0].Validator] = true
		}
		if (event.Do == scenario.Kill || event.Do == scenario.PowerLoss) && event.At <= instant && (event.For == nil || instant < event.At+*event.For) {
			for _, process := range selected {
				isStopped[process.Validator] = true
			}
		}
	}
	for index, power := range definition.ListPowers() {
		if isTombstoned[index+1] {
			continue
		}
		if total += power; processes.Processes[index].IsOperatorNode() {
			operator += power
		} else if !isStopped[index+1] {
			outsiders += power
		}
	}
	return operator, outsiders, total
}

func TestWindowsFollowFromTheRunningPower(t *testing.T) {
	actions := map[scenario.Action]bool{}
	for seed := range int64(300) {
		generated, err := Generate(seed, 3)
		require.NoError(t, err, "seed %d", seed)
		encoded, err := json.Marshal(generated)
		require.NoError(t, err)
		definition, err := scenario.Parse(encoded)
		require.NoError(t, err, "seed %d", seed)
		for index, window := range definition.Expect {
			operator, outsiders, total := sumRunningPower(t, definition, window.From)
			require.Equal(t, window.Check == scenario.CheckLive, 3*(operator+outsiders) > 2*total, "seed %d, window %v", seed, window)
			if index == len(definition.Expect)-1 {
				require.Equal(t, scenario.CheckLive, window.Check)
				require.LessOrEqual(t, 3*outsiders, 2*total, "seed %d commits without the operator", seed)
			}
		}
		for _, event := range definition.ExpandTimeline() {
			actions[event.Do] = true
			for _, window := range definition.Expect {
				if window.Check == scenario.CheckLive && event.For != nil {
					require.False(t, event.At < window.To && event.At+*event.For > window.From, "seed %d: %v overlaps %v", seed, event, window)
				}
			}
		}
	}
	require.Len(t, actions, 17, "every event: %v", actions)
}

func TestSeedDeterminesTheScenario(t *testing.T) {
	first, err := Generate(7, 2)
	require.NoError(t, err)
	second, err := Generate(7, 2)
	require.NoError(t, err)
	require.Equal(t, first, second)
}
