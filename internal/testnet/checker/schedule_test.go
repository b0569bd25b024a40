package checker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/testnet/history"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

func TestWindowsFollowRecordedEventTimes(t *testing.T) {
	// The sample commits at 1-10 s and at 31-40 s. A step is a scheduled time and a delay.
	type steps [][2]scenario.Seconds
	for _, testCase := range []struct {
		name     string
		steps    steps
		from, to scenario.Seconds
		expected string
	}{
		{"late kill", steps{{2.5, 7.7}, {29, 0}}, 5, 29, ""},
		{"punctual kill", steps{{2.5, 0}, {29, 0}}, 5, 29, "height 6 committed"},
		{"commit after a late kill", steps{{2.5, 4}, {29, 0}}, 5, 29, "height 10 committed"},
		{"late step before a punctual kill", steps{{1, 1.4}, {2.5, 0}, {29, 0}}, 9, 29, "height 10 committed"},
		{"kill that is late on one host", steps{{2.5, 0}, {2.5, 7.7}, {29, 0}}, 5, 29, ""},
		{"commit before a late restart", steps{{10, 0}, {29, 3}}, 12, 29, "height 11 committed"},
		{"restart that is late on one host", steps{{10, 0}, {29, 3}, {29, 0}}, 12, 29, ""},
		{"end stays before the restart", steps{{2.5, 7.7}, {30, 0}}, 5, 29, ""},
		{"very late event", steps{{0, 10.1}, {29, 0}}, 5, 29, "was 10.1 s late"},
		{"no time remains", steps{{10, 9}, {20, 0}}, 12, 20, "late events left no time"},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			sample := newSample()
			sample.scenario.Expect = []scenario.Expectation{{Check: "halted", From: testCase.from, To: testCase.to}}
			for _, step := range testCase.steps {
				sample.records = append(sample.records, history.Event{
					Time: computeTime(float64(step[0] + step[1])), Schedule: &history.Schedule{At: step[0], Delay: step[1].Duration()},
				})
			}
			failures := sample.check(t).Failures
			if testCase.expected == "" {
				require.Empty(t, failures)
				return
			}
			require.NotEmpty(t, failures)
			require.Contains(t, failures[0], testCase.expected)
		})
	}
}

func TestResumptionCountsFromRecordedRestart(t *testing.T) {
	sample := newSample()
	sample.records = append(sample.records,
		history.Event{Time: computeTime(30.5), Schedule: &history.Schedule{At: 29, Delay: 1.5e9}})
	require.Equal(t, []Resume{{new(0.5), new(3.5)}}, sample.check(t).Resume)
}

func TestLateWipeExcusesNoCommitAfterAPunctualKill(t *testing.T) {
	sample := newSample()
	sample.scenario.Expect = []scenario.Expectation{{Check: "halted", From: 5, To: 29}}
	for _, schedule := range []history.Schedule{{At: 2.5}, {At: 4, Delay: 7e9, CannotHalt: true}, {At: 29}} {
		sample.records = append(sample.records, history.Event{Schedule: &schedule})
	}
	require.Contains(t, sample.check(t).Failures, "halted from 5 to 29 s: height 6 committed at 6.0 s")
}
