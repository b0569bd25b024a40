//go:build integration

// Package virtual_test tests the binary of scripts/build-virtual.sh, and that a release contains nothing of it.
package virtual_test

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/platform/virtual"
	"github.com/haltsafe/haltsafe/internal/testnet/checker"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

func newCommand(t *testing.T, name string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), name, arguments...)
	command.Dir = filepath.Join("..", "..")
	return command
}

// runCommand returns the standard output of a command that must succeed.
func runCommand(t *testing.T, name string, arguments ...string) string {
	command, errorOutput := newCommand(t, name, arguments...), new(bytes.Buffer)
	command.Stderr = errorOutput
	output, err := command.Output()
	require.NoError(t, err, "%s%s", errorOutput, output)
	return string(output)
}

// writeShortScenario returns the path of a scenario of 5 s, with the network and the load of faults.json.
func writeShortScenario(t *testing.T, timeline ...scenario.Event) string {
	definition, err := scenario.Read("faults.json")
	require.NoError(t, err)
	definition.Duration, definition.Timeline, definition.Expect = 5, timeline, nil
	encoded, err := json.Marshal(definition)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "scenario.json")
	require.NoError(t, os.WriteFile(path, encoded, 0o600))
	return path
}

func TestVirtualBinary(t *testing.T) {
	binary := filepath.Join(t.TempDir(), "haltsafe-virtual")
	runCommand(t, "scripts/build-virtual.sh", binary)

	t.Run("PassesAScenarioWithFaults", func(t *testing.T) {
		t.Parallel()
		output := runCommand(t, binary, "scenario", "virtual", "test/virtual/faults.json", "--machine", "small", "--json")
		var report checker.Report
		require.NoError(t, json.Unmarshal([]byte(output), &report))
		require.True(t, report.Passed)
	})

	t.Run("FailsTheSameScenarioOnOverloadedCores", func(t *testing.T) {
		t.Parallel()
		output, err := newCommand(t, binary, "scenario", "virtual", "test/virtual/faults.json",
			"--cpu", "server,executed_transaction=50ms").CombinedOutput()
		require.Error(t, err)
		require.Regexp(t, `FAIL\w* +pace`, string(output))
	})

	t.Run("MeshDeliversEveryAcceptedTransaction", func(t *testing.T) {
		t.Parallel()
		output := runCommand(t, binary, "scenario", "mesh", writeShortScenario(t), "--machine", "small", "--json")
		var report struct {
			Windows []struct{ Offered, Refused, Unanswered int }
		}
		require.NoError(t, json.Unmarshal([]byte(output), &report))
		require.Len(t, report.Windows, 1)
		require.Equal(t, 500, report.Windows[0].Offered)
		require.Zero(t, report.Windows[0].Refused+report.Windows[0].Unanswered)
	})

	t.Run("MeshReportsANodeThatReceivesNothing", func(t *testing.T) {
		t.Parallel()
		path := writeShortScenario(t, scenario.Event{Do: scenario.Pause, Who: []string{"validator:12"}})
		output, err := newCommand(t, binary, "scenario", "mesh", path).CombinedOutput()
		require.Error(t, err)
		require.Regexp(t, "lack accepted transactions.*validator-12", string(output))
	})

	t.Run("RefusesBadInput", func(t *testing.T) {
		for arguments, expected := range map[string]string{
			"smoke.json --machine large":  `--machine is "large"`,
			"smoke.json --cores 0":        "--cores is 0",
			"smoke.json --cpu pocket=1us": `CPU cost "pocket=1us"`,
			"smoke.json --cpu scale=-1":   "negative",
			"clone.json":                  `does not support the event "clone"`,
		} {
			output, err := newCommand(t, binary, strings.Fields("scenario virtual scenarios/"+arguments)...).CombinedOutput()
			require.Error(t, err)
			require.Contains(t, string(output), expected)
		}
	})

	t.Run("SharesNoModelOrCacheWithARelease", func(t *testing.T) {
		release := filepath.Join(t.TempDir(), "haltsafe")
		runCommand(t, "go", "build", "-o", release, "./cmd/haltsafe")
		virtualSymbols := strings.Join(listVirtualSymbols(t, binary), "\n")
		for _, expected := range []string{
			"virtual.validSignatures", "virtual.(*Process).reserveCore", "findOrAddResult", "runtime.virtualQuantum",
			"virtualnet.", "virtualrun.",
		} {
			require.Contains(t, virtualSymbols, expected)
		}
		require.Empty(t, listVirtualSymbols(t, release))
		require.Zero(t, unsafe.Sizeof(virtual.BatchVerdicts{}))
		require.Equal(t, unsafe.Sizeof(virtual.Cache[bool]{}.MaxCount), unsafe.Sizeof(virtual.Cache[bool]{}),
			"a cache may hold only its limit")
	})
}

var (
	virtualSymbolPattern = regexp.MustCompile(`.*(/virtual(net|run)?\.|runtime\.\w*[vV]irtual).*`)
	// These methods are stubs if their types have no field for results.
	stubSymbolPattern = regexp.MustCompile(`virtual\.(ErrKilled|\(\*BatchVerdicts\)\.\w+|\(\*Cache\[.*\]\)\.Get)$`)
)

// listVirtualSymbols returns the symbols of the CPU model, the caches and the runtime overlay in binary.
func listVirtualSymbols(t *testing.T, binary string) []string {
	symbols := virtualSymbolPattern.FindAllString(runCommand(t, "go", "tool", "nm", binary), -1)
	return slices.DeleteFunc(symbols, func(symbol string) bool {
		// Pebble has an unrelated package of the same name.
		return stubSymbolPattern.MatchString(symbol) || strings.Contains(symbol, "/pebble/v2/sstable/virtual.")
	})
}

func TestBuildRefusesAnotherGoVersion(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "go"), []byte("#!/bin/sh\necho go1.27.0\n"), 0o700))
	command := newCommand(t, "scripts/build-virtual.sh", filepath.Join(directory, "binary"))
	command.Env = append(command.Environ(), "PATH="+directory+":"+os.Getenv("PATH"))
	output, err := command.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "the Go version is go1.27.0, expected go1.26.x")
}
