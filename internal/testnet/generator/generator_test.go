package generator

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/testnet/layout"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

// isLasting reports whether event is one that the chain must tolerate through a live window.
func isLasting(event scenario.Event) bool { return event.For != nil && *event.For > episodeLength }

// sumConnectedPower returns, at instant, the running power of the operator and of the outsiders that can reach it,
// and the power that a partition separates from it.
func sumConnectedPower(t *testing.T, definition *scenario.Scenario, instant scenario.Seconds) (operator, outsiders, separated, total int64) {
	processes, err := layout.New(definition)
	require.NoError(t, err)
	isStopped, isSeparated, isTombstoned := map[int]bool{}, map[int]bool{}, map[int]bool{}
	for _, event := range definition.ExpandTimeline() {
		selected, err := processes.Select(slices.Concat(event.Who, event.B))
		require.NoError(t, err)
		isActive := !isLasting(event) && event.At <= instant && (event.For == nil || instant < event.At+*event.For)
		for _, process := range selected {
			switch {
			case event.Do == scenario.Equivocate && event.At < instant:
				isTombstoned[process.Validator] = true
			case isActive && event.Do == scenario.Cut:
				isSeparated[process.Validator] = true
			case isActive && (event.Do == scenario.Kill || event.Do == scenario.PowerLoss):
				isStopped[process.Validator] = true
			}
		}
	}
	for index, power := range definition.ListPowers() {
		if isTombstoned[index+1] {
			continue
		}
		switch total += power; {
		case isStopped[index+1]:
		case processes.Processes[index].IsOperatorNode():
			operator += power
		case isSeparated[index+1]:
			separated += power
		default:
			outsiders += power
		}
	}
	return operator, outsiders, separated, total
}

func TestWindowsFollowFromTheRunningPower(t *testing.T) {
	actions, hasExactQuorum := map[scenario.Action]bool{}, false
	for seed := range int64(300) {
		generated, err := Generate(seed, 3)
		require.NoError(t, err, "seed %d", seed)
		encoded, err := json.Marshal(generated)
		require.NoError(t, err)
		definition, err := scenario.Parse(encoded)
		require.NoError(t, err, "seed %d", seed)
		for index, window := range definition.Expect {
			// Processes only return during a window, so a live one has the least power at its start, and a halted one the most at its end.
			instant := map[string]scenario.Seconds{scenario.CheckLive: window.From, scenario.CheckHalted: window.To - 0.1}[window.Check]
			operator, outsiders, separated, total := sumConnectedPower(t, definition, instant)
			require.Equal(t, window.Check == scenario.CheckLive, 3*max(operator+outsiders, separated) > 2*total, "seed %d, window %v", seed, window)
			if index == len(definition.Expect)-1 {
				require.Equal(t, scenario.CheckLive, window.Check)
				require.LessOrEqual(t, 3*outsiders, 2*total, "seed %d commits without the operator", seed)
				hasExactQuorum = hasExactQuorum || operator+outsiders == 2*total/3+1
			}
		}
		for _, event := range definition.ExpandTimeline() {
			actions[event.Do] = true
			for _, window := range definition.Expect {
				if window.Check == scenario.CheckLive && event.For != nil && !isLasting(event) {
					require.False(t, event.At < window.To && event.At+*event.For > window.From, "seed %d: %v overlaps %v", seed, event, window)
				}
			}
		}
	}
	require.Len(t, actions, 17, "every event: %v", actions)
	require.True(t, hasExactQuorum)
}

func TestSeedDeterminesTheScenario(t *testing.T) {
	first, err := Generate(7, 2)
	require.NoError(t, err)
	second, err := Generate(7, 2)
	require.NoError(t, err)
	require.Equal(t, first, second)
}
