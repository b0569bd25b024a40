package runner

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/testnet/conditions"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

func TestPlanStepsEndsEventsBeforeOthersStart(t *testing.T) {
	events := []scenario.Event{
		{At: 1, Do: scenario.Kill, For: new(scenario.Seconds(9))},
		{At: 2, Do: scenario.Snapshot},
		{At: 10, Do: scenario.Cut, For: new(scenario.Seconds(0))},
		{At: 10, Do: scenario.Probe},
	}
	describeSteps := func(elapsed time.Duration) (descriptions []string) {
		for _, step := range planSteps(events, elapsed) {
			descriptions = append(descriptions, fmt.Sprintf("%v %s end=%t", step.at, step.occurrence.event.Do, step.isEnd))
		}
		return descriptions
	}
	require.Equal(t, []string{
		"1 kill end=false", "2 snapshot end=false", "10 kill end=true", "10 cut end=false", "10 cut end=true",
		"10 probe end=false",
	}, describeSteps(0))
	// A host that starts again applies the kill that is still in force, but takes no second snapshot.
	require.Equal(t, []string{"1 kill end=false", "10 kill end=true"}, describeSteps(8 * time.Second)[:2])
}

func TestVoteTriggerNeedsOverHalfThePowerInOneRound(t *testing.T) {
	table, err := conditions.Create(4)
	require.NoError(t, err)
	numbers, powers, round := []int{2, 3, 4}, []int64{100, 20, 10, 10}, conditions.PackRound(7, 1)
	table.GetProcess(0).Prevote.Store(round)
	table.GetProcess(1).Prevote.Store(round)
	table.GetProcess(2).Prevote.Store(conditions.PackRound(7, 0))
	require.Zero(t, findMajorityRound(table, scenario.OnPrevote, numbers, powers))
	table.GetProcess(2).Prevote.Store(round)
	require.Equal(t, round, findMajorityRound(table, scenario.OnPrevote, numbers, powers))
	require.Zero(t, findMajorityRound(table, scenario.OnPrecommit, numbers, powers))
}

func TestScheduleDelayExcludesTriggerTimeout(t *testing.T) {
	events := []scenario.Event{{At: 15, Do: scenario.Kill, On: scenario.OnPrevote, For: new(scenario.Seconds(20))}}
	kill := planSteps(events, 0)[0].occurrence
	require.Zero(t, kill.getSchedule(false, 18*time.Second).Delay)
	require.Equal(t, 5*time.Second, kill.getSchedule(false, 23*time.Second).Delay)
	require.Equal(t, time.Second, kill.getSchedule(true, 36*time.Second).Delay)
	repeated := planSteps(events, 30*time.Second)[0].occurrence
	require.Nil(t, repeated.getSchedule(false, 30*time.Second))
	require.EqualValues(t, 35, repeated.getSchedule(true, 35*time.Second).At)
}

func TestScheduleMarksStepsThatCannotHalt(t *testing.T) {
	steps := planSteps([]scenario.Event{
		{At: 10, Do: scenario.Kill, For: new(scenario.Seconds(20))}, {At: 13, Do: scenario.Wipe},
	}, 0)
	for index, expected := range []bool{false, true, true} {
		require.Equal(t, expected, steps[index].occurrence.getSchedule(steps[index].isEnd, 0).CannotHalt, "step %d", index)
	}
}
