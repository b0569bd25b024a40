//go:build integration

package promises_test

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/testnet/layout"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
	"github.com/haltsafe/haltsafe/internal/testnet/testnettest"
)

var (
	scenarioPatterns = flag.String("scenarios", "adverse/large-operator",
		"comma-separated `globs` of the files in scenarios/ to run, without .json")
	seedList = flag.String("seeds", "", "`list` of the generated scenarios to run, such as 1-50,207")
)

// TestScenariosPass runs scenario files and generated scenarios as a user does, and judges each --history file again.
// With -artifacts, a failed run keeps its scenario, history and logs.
func TestScenariosPass(t *testing.T) {
	t.Parallel()
	binary := testnettest.BuildBinary(t)
	for pattern := range strings.FieldsFuncSeq(*scenarioPatterns, func(character rune) bool { return character == ',' }) {
		paths, err := filepath.Glob("../../scenarios/" + pattern + ".json")
		require.NoError(t, err)
		require.NotEmpty(t, paths, "-scenarios %s", pattern)
		for _, path := range paths {
			t.Run(strings.TrimSuffix(filepath.Base(path), ".json"), func(t *testing.T) {
				text, err := os.ReadFile(path)
				require.NoError(t, err)
				runScenario(t, binary, text)
			})
		}
	}
	seeds, err := scenario.ParseList(*seedList)
	require.NoError(t, err)
	for _, seed := range seeds {
		t.Run("seed-"+strconv.Itoa(seed), func(t *testing.T) {
			text, err := exec.CommandContext(t.Context(), binary, "scenario", "generate", "--seed", strconv.Itoa(seed)).Output()
			require.NoError(t, err)
			runScenario(t, binary, text)
		})
	}
}

func runScenario(t *testing.T, binary string, text []byte) {
	t.Parallel()
	artifactDirectory, networkDirectory := t.ArtifactDir(), t.TempDir()
	t.Cleanup(func() {
		if t.Failed() {
			require.NoError(t, os.CopyFS(filepath.Join(artifactDirectory, "logs"),
				os.DirFS(filepath.Join(networkDirectory, "logs"))))
		} else {
			require.NoError(t, os.RemoveAll(artifactDirectory))
		}
	})
	path := filepath.Join(artifactDirectory, "scenario.json")
	historyPath := filepath.Join(artifactDirectory, "history.jsonl")
	require.NoError(t, os.WriteFile(path, text, 0o600))
	output, runErr := exec.CommandContext(t.Context(), binary, "scenario", "run", path, "--history", historyPath, "--dir",
		networkDirectory, "--keep").CombinedOutput()
	t.Logf("%s", output)
	file, err := os.Open(historyPath)
	require.NoError(t, err, "scenario run: %v", runErr)
	defer file.Close()
	history, err := readHistory(file)
	require.NoError(t, err)
	require.NotEmpty(t, history["commit"], "scenario run: %v", runErr)
	equivocators := listEquivocators(t, text, history["run"][0].Keys)
	requireNoViolation(t, checkHistory(history, equivocators))
	require.NoError(t, runErr)
	if len(equivocators) > 0 {
		// Real conflicting votes show that this check can fail.
		require.Contains(t, strings.Join(checkHistory(history, nil), "\n"), "double signature")
	}
	requireHistoryChecksCanFail(t, history)
}

// listEquivocators returns the keys that the scenario's equivocate events name. keys has validator n's at index n-1.
func listEquivocators(t *testing.T, text []byte, keys [][]byte) (equivocators [][]byte) {
	definition, err := scenario.Parse(text)
	require.NoError(t, err)
	processes, err := layout.New(definition)
	require.NoError(t, err)
	for _, event := range definition.Timeline {
		if event.Do == scenario.Equivocate {
			selected, err := processes.Select(event.Who)
			require.NoError(t, err)
			for _, process := range selected {
				equivocators = append(equivocators, keys[process.Validator-1])
			}
		}
	}
	return equivocators
}
