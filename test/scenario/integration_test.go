//go:build integration

package scenario_test

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/haltsafe/haltsafe/internal/testnet/checker"
	"github.com/haltsafe/haltsafe/internal/testnet/history"
	"github.com/haltsafe/haltsafe/internal/testnet/layout"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
	"github.com/haltsafe/haltsafe/internal/testnet/testnettest"
)

func TestSmallScenariosPass(t *testing.T) {
	t.Parallel()
	binary := testnettest.BuildBinary(t)
	// What each report must show, beyond the scenario's own checks.
	reportChecks := map[string]func(*testing.T, *checker.Report){
		"partition": func(t *testing.T, report *checker.Report) {
			// The cut can stop the commit that triggers it from reaching the other side.
			var height int
			_, err := fmt.Sscanf(report.Windows[0].Summary, "halted at height %d", &height)
			require.NoError(t, err)
			require.Regexp(t, fmt.Sprintf(`16 nodes report the halt, at heights \[(%d )?%d\]`, height-1, height),
				report.Windows[0].Summary)
		},
		"partition-settled": func(t *testing.T, report *checker.Report) {
			require.Regexp(t, `16 nodes report the halt, at heights \[\d+\]`, report.Windows[0].Summary)
		},
		"split-votes": func(t *testing.T, report *checker.Report) { require.Positive(t, report.SignRefused) },
		"equivocation": func(t *testing.T, report *checker.Report) {
			require.Positive(t, report.EquivocationCount)
			require.Equal(t, scenario.List{1, 5, 9}, report.Tombstoned)
		},
		"liveness/equivocate-in-halt": func(t *testing.T, report *checker.Report) {
			require.Positive(t, report.EquivocationCount)
			require.Equal(t, scenario.List{2}, report.Tombstoned)
		},
		"misbehavior/false-reachability":       requireMisbehavior,
		"misbehavior/false-attestation":        requireMisbehavior,
		"misbehavior/flood-challenges":         requireMisbehavior,
		"misbehavior/forge-proofs":             requireMisbehavior,
		"recovery/restore-with-false-attester": requireMisbehavior,
		"misbehavior/withhold":                 requireMisbehavior,
		"misbehavior/bad-shards":               requireMisbehavior,
		"misbehavior/invalid-transactions":     requireMisbehavior,
		"misbehavior/reorder-transactions":     requireMisbehavior,

		"stale-read": nil, "liveness/fast-clock-start": nil, "liveness/probe-lock": nil,
		"liveness/bare-quorum-slow-links":    nil,
		"recovery/everyone-restarts-in-halt": nil, "recovery/large-operator-rollback": nil,
		"recovery/one-lost-one-wiped": nil, "recovery/restore-and-restart": nil, "recovery/restore-in-cold-start": nil,
		"adverse/interrupted-recovery": nil, "adverse/migration-in-cold-start": nil,
		"quorum-boundary": nil, "power-loss": nil, "two-sites": nil, "clone": nil, "damaged-state": nil,
		"migration": nil, "migration-interrupted": nil, "migration-halted": nil, "migration-source-crash": nil,
	}
	runLongestFirst(t, slices.Sorted(maps.Keys(reportChecks)), func(t *testing.T, name string) {
		historyPath := filepath.Join(t.TempDir(), "history.jsonl")
		if report := runScenario(t, binary, name, "--history", historyPath); reportChecks[name] != nil {
			reportChecks[name](t, report)
		}
		if name == "partition" {
			requireEqualHeightsOnEachSide(t, historyPath)
		}
	})
}

// runLongestFirst runs a subtest for each scenario, -parallel at a time. T.Parallel would start them in any order, and
// a long one that starts last runs alone for minutes.
func runLongestFirst(t *testing.T, names []string, run func(t *testing.T, name string)) {
	durations := map[string]scenario.Seconds{}
	for _, name := range names {
		plan, err := scenario.Read(filepath.Join("..", "..", "scenarios", name+".json"))
		require.NoError(t, err)
		durations[name] = plan.Duration
	}
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(durations[b], durations[a]) })
	var subtests errgroup.Group
	subtests.SetLimit(flag.Lookup("test.parallel").Value.(flag.Getter).Get().(int))
	for _, name := range names {
		subtests.Go(func() error {
			t.Run(name, func(t *testing.T) { run(t, name) })
			return nil
		})
	}
	require.NoError(t, subtests.Wait())
}

// requireMisbehavior requires that the scenario's behavior really happened.
func requireMisbehavior(t *testing.T, report *checker.Report) {
	require.Len(t, report.Misbehavior, 1)
	for behavior, count := range report.Misbehavior {
		require.Positive(t, count, behavior)
	}
}

// requireEqualHeightsOnEachSide requires that a commit that was in flight at the scenario's first event, a cut,
// reaches every node on a side where one node has it.
func requireEqualHeightsOnEachSide(t *testing.T, historyPath string) {
	var run history.Run
	latestStatuses := map[string]history.Status{}
	handlers := history.Handlers{}
	history.AddHandler(handlers, func(record history.Run) error { run = record; return nil })
	history.AddHandler(handlers, func(record history.Status) error {
		if record.Halted && record.Time > latestStatuses[record.Node].Time {
			latestStatuses[record.Node] = record
		}
		return nil
	})
	require.NoError(t, history.ReadLines([]string{historyPath}, handlers.Dispatch))
	processes, err := layout.New(run.Scenario)
	require.NoError(t, err)
	cut := run.Scenario.Timeline[0]
	for _, side := range [][]string{cut.A, cut.B} {
		selected, err := processes.Select(side)
		require.NoError(t, err)
		nodesByHeight := map[int64][]string{}
		for _, process := range selected {
			if process.IsNode() {
				require.Contains(t, latestStatuses, process.Name)
				height := latestStatuses[process.Name].Height
				nodesByHeight[height] = append(nodesByHeight[height], process.Name)
			}
		}
		require.Len(t, nodesByHeight, 1, "halted heights on side %v", side)
	}
}
