package generator

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/testnet/layout"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

// isLasting reports whether event is one that the chain must tolerate through a live window.
func isLasting(event scenario.Event) bool {
	return event.For != nil && *event.For > episodeLength
}

func stopsOutsiders(event scenario.Event) bool {
	return event.Do == scenario.Kill && strings.HasPrefix(event.Who[0], scenario.SelectValidator)
}

// sumConnectedPower returns, at instant, the running power of the operator and of the outsiders that can reach it,
// and the power that a partition separates from it.
func sumConnectedPower(
	t *testing.T, definition *scenario.Scenario, instant scenario.Seconds,
) (operator, outsiders, separated, total int64) {
	processes, err := layout.New(definition)
	require.NoError(t, err)
	isStopped, isSeparated, isTombstoned := map[int]bool{}, map[int]bool{}, map[int]bool{}
	for _, event := range definition.ExpandTimeline() {
		selected, err := processes.Select(slices.Concat(event.Who, event.B))
		require.NoError(t, err)
		isActive := (!isLasting(event) || stopsOutsiders(event)) && event.At <= instant &&
			(event.For == nil || instant < event.At+*event.For)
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
	actions, hasExactQuorum, operatorNeededCount := map[scenario.Action]bool{}, false, 0
	for seed := range int64(300) {
		generated, err := Generate(seed, 3)
		require.NoError(t, err, "seed %d", seed)
		encoded, err := json.Marshal(generated)
		require.NoError(t, err)
		definition, err := scenario.Parse(encoded)
		require.NoError(t, err, "seed %d", seed)
		require.Equal(t, scenario.CheckRecovered, definition.Expect[len(definition.Expect)-1].Check)
		for _, window := range definition.Expect {
			// Processes only return during a window, so it has the least power at its start and the most at its end.
			instant := window.From
			if window.Check == scenario.CheckHalted {
				instant = window.To - 0.1
			}
			operator, outsiders, separated, total := sumConnectedPower(t, definition, instant)
			hasQuorum := 3*max(operator+outsiders, separated) > 2*total
			switch window.Check {
			case scenario.CheckHalted:
				isRefusal := strings.Contains(definition.About, fmt.Sprintf("threshold at %v s", window.To-episodeLength))
				require.Equal(t, isRefusal, hasQuorum, "seed %d, window %v", seed, window)
			case scenario.CheckRecovered:
				require.Equal(t, total, operator+outsiders, "seed %d, window %v", seed, window)
			default:
				require.True(t, hasQuorum, "seed %d, window %v", seed, window)
				if 3*outsiders <= 2*total {
					operatorNeededCount++
				}
				hasExactQuorum = hasExactQuorum || operator+outsiders == 2*total/3+1
			}
		}
		for _, event := range definition.ExpandTimeline() {
			actions[event.Do] = true
			for _, window := range definition.Expect {
				if window.Check == scenario.CheckLive && event.For != nil && !isLasting(event) {
					require.False(t, event.At < window.To && event.At+*event.For > window.From, "seed %d: %v overlaps %v", seed, event,
						window)
				}
			}
		}
	}
	require.Len(t, actions, 19, "every event: %v", actions)
	require.True(t, hasExactQuorum)
	require.Greater(t, operatorNeededCount, 300, "live windows that need the operator")
}

// The figures are those of docs/design/fault-model.md.
func TestResumptionFollowsTheThresholds(t *testing.T) {
	for _, expected := range []struct {
		operatorPower, minOnlinePower int64
		restored                      scenario.List
	}{{300, 667, nil}, {400, 734, nil}, {287, 811, scenario.List{1}}, {660, 997, scenario.List{1}}} {
		b := &builder{powers: []int64{expected.operatorPower}, operator: scenario.List{1}, totalPower: 1000}
		for !b.canResume(expected.restored) {
			b.powers = append(b.powers, 1)
			b.outsiders = append(b.outsiders, len(b.powers))
		}
		require.Equal(t, expected.minOnlinePower, expected.operatorPower+b.sumPower(b.outsiders))
	}
}

func TestSeedDeterminesTheScenario(t *testing.T) {
	first, err := Generate(7, 2)
	require.NoError(t, err)
	second, err := Generate(7, 2)
	require.NoError(t, err)
	require.Equal(t, first, second)
}
