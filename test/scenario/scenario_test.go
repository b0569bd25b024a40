// Package scenario_test runs scenarios and localnets through the haltsafe command, as users do.
package scenario_test

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/testnet/checker"
	"github.com/haltsafe/haltsafe/internal/testnet/history"
	"github.com/haltsafe/haltsafe/internal/testnet/testnettest"
)

// runCommand returns the standard output of a command, and logs its standard error.
func runCommand(t *testing.T, binary string, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(t.Context(), binary, arguments...)
	var errorOutput bytes.Buffer
	command.Stderr = &errorOutput
	output, err := command.Output()
	if errorOutput.Len() > 0 {
		t.Logf("haltsafe %v:\n%s", arguments, &errorOutput)
	}
	return output, err
}

// runForReport runs a command that prints a report, and verifies that its exit code agrees with the verdict.
func runForReport(t *testing.T, binary string, arguments ...string) *checker.Report {
	output, err := runCommand(t, binary, append(arguments, "--json")...)
	report := new(checker.Report)
	require.NoError(t, json.Unmarshal(output, report), "exit: %v", err)
	require.Equal(t, report.Passed, err == nil, "exit: %v", err)
	return report
}

// expectedFailures has the symptom of each scenario that fails in some runs because of a bug in docs/known-issues.md.
var expectedFailures = map[string]*regexp.Regexp{
	"liveness/bare-quorum-slow-links": regexp.MustCompile(`^live from [\d.]+ to [\d.]+ s: no commit for 3\d\.\d s after`),
}

// runScenario requires that a file of scenarios/ passes. It skips the test if the only failure is an expected one.
func runScenario(t *testing.T, binary, name string, arguments ...string) *checker.Report {
	directory := t.TempDir()
	defer func() {
		if t.Failed() {
			testnettest.PrintLogs(t, filepath.Join(directory, "logs"))
		}
	}()
	path := filepath.Join("..", "..", "scenarios", name+".json")
	report := runForReport(t, binary, append([]string{"scenario", "run", path, "--dir", directory, "--keep"},
		arguments...)...)
	require.NoError(t, report.WriteText(t.Output()))
	if symptom := expectedFailures[name]; symptom != nil && len(report.Failures) == 1 &&
		symptom.MatchString(report.Failures[0]) {
		t.Skipf("expected failure: %s", report.Failures[0])
	}
	require.Empty(t, report.Failures)
	return report
}

func TestSmokePassesAndItsHistoryExposesPlantedViolations(t *testing.T) {
	t.Parallel()
	binary, historyPath := testnettest.BuildBinary(t), filepath.Join(t.TempDir(), "history.jsonl")
	report := runScenario(t, binary, "smoke", "--history", historyPath)
	require.Equal(t, report, runForReport(t, binary, "scenario", "check", historyPath))

	var signature history.Signature
	var commit history.Commit
	handlers := history.Handlers{}
	history.AddHandler(handlers, func(record history.Signature) error { signature = record; return nil })
	history.AddHandler(handlers, func(record history.Commit) error { commit = record; return nil })
	require.NoError(t, history.ReadLines([]string{historyPath}, handlers.Dispatch))
	message, err := signature.DecodeMessage()
	require.NoError(t, err)
	message.Block = chain.BlockID{Hash: chain.Hash{1}, PartsHash: chain.Hash{1}, PartCount: 1}
	signature.SignBytes, commit.BlockHash = message.SignBytes("haltsafe-localnet"), chain.Hash{1}

	plantedDirectory := t.TempDir()
	writer, err := history.NewWriter(plantedDirectory, "planted")
	require.NoError(t, err)
	require.NoError(t, writer.Append(signature, commit))
	require.NoError(t, writer.Close())
	planted := runForReport(t, binary, "scenario", "check", historyPath, plantedDirectory)
	require.False(t, planted.Passed)
	require.Equal(t, []int{1, 1}, []int{planted.ConflictingSignatures, planted.Forks})
}

func writeJSONFile(t *testing.T, value any) string {
	content, err := json.Marshal(value)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "file.json")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return path
}
