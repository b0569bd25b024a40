//go:build known

// Package known_test holds an expected failure for each known issue of README.md. See the README.md beside it.
package known_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/testnet/testnettest"
)

const fixedMessage = "the issue no longer shows: replace this test with an ordinary one, and update README.md"

type expectedFailure struct {
	// symptom is a regular expression for the text after "FAIL: " in the script's last line.
	symptom string
	// isRace allows a run in which the issue does not show.
	isRace bool
}

var expectedFailures = map[string]expectedFailure{
	"silent_rollback.py": {symptom: `[1-9]\d* conflicting signatures and \d+ forks`},
	"stock_vote_lost.py": {symptom: `the prevote of height \d+ has two signatures`},
	"false_launch.py":    {symptom: `[1-9]\d* slots were signed twice`},
	"restored_power.py":  {symptom: `no block within 30 s with 70% online; the chain resumed with 100%`},
	"moved_replica.py":   {symptom: `no block within 30 s with 100% online; the chain resumed after confirm-moved`},
	"block_in_flight.py": {symptom: `block \d+ was applied with 90% of the power down`, isRace: true},
}

func TestKnownIssuesShow(t *testing.T) {
	binDirectory := t.TempDir()
	require.NoError(t, os.Symlink(testnettest.BuildBinary(t), filepath.Join(binDirectory, "haltsafe")))
	cometBFT, err := filepath.Abs("../../.tools/cometbft/v0.38.27/cometbft")
	require.NoError(t, err)
	require.FileExists(t, cometBFT, "run test/stock/install.sh")
	require.NoError(t, os.Symlink(cometBFT, filepath.Join(binDirectory, "cometbft")))

	for script, expected := range expectedFailures {
		t.Run(strings.TrimSuffix(script, ".py"), func(t *testing.T) {
			t.Parallel()
			// The script has its own timeout, and must live to stop its processes.
			output, err := exec.Command("python3", "-B", script, binDirectory).CombinedOutput()
			t.Logf("%s", output)
			if err == nil && expected.isRace {
				t.Skip("the race did not occur")
			}
			require.Error(t, err, fixedMessage)
			require.Regexp(t, `(^|\n)FAIL: `+expected.symptom+`.*\n$`, string(output))
		})
	}
}

func TestEveryScriptRunsAndIsInTheReadme(t *testing.T) {
	readme, err := os.ReadFile("../../README.md")
	require.NoError(t, err)
	scripts, err := filepath.Glob("*.py")
	require.NoError(t, err)
	for _, script := range scripts {
		assert.Contains(t, expectedFailures, script)
		assert.True(t, strings.Contains(string(readme), "(test/known/"+script+")"), "README.md does not link %s", script)
	}
}
