//go:build integration

package scenario_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/testnet/checker"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
	"github.com/haltsafe/haltsafe/internal/testnet/testnettest"
)

func TestSmallScenariosPass(t *testing.T) {
	binary := testnettest.BuildBinary(t)
	// What each report must show, beyond the scenario's own checks.
	for name, checkReport := range map[string]func(*testing.T, *checker.Report){
		"partition": func(t *testing.T, report *checker.Report) {
			// The cut can stop the commit that triggers it from reaching the other side.
			var height int
			_, err := fmt.Sscanf(report.Windows[0].Summary, "halted at height %d", &height)
			require.NoError(t, err)
			require.Regexp(t, fmt.Sprintf(`16 nodes report the halt, at heights \[(%d )?%d\]`, height-1, height), report.Windows[0].Summary)
		},
		"partition-settled": func(t *testing.T, report *checker.Report) {
			require.Regexp(t, `16 nodes report the halt, at heights \[\d+\]`, report.Windows[0].Summary)
		},
		"split-votes": func(t *testing.T, report *checker.Report) { require.Positive(t, report.SignRefused) },
		"equivocation": func(t *testing.T, report *checker.Report) {
			require.Positive(t, report.EquivocationCount)
			require.Equal(t, scenario.List{1, 5, 9}, report.Tombstoned)
		},
		"quorum-boundary": nil, "power-loss": nil, "two-sites": nil, "clone": nil, "damaged-state": nil,
		"migration": nil, "migration-interrupted": nil, "migration-halted": nil, "migration-source-crash": nil,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if report := runScenario(t, binary, name); checkReport != nil {
				checkReport(t, report)
			}
		})
	}
}
