//go:build integration

// Package spec_test checks the Promela models in /spec with spin.
package spec_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// holds is the violation of a model that must pass.
const holds = ""

// modelCheck expects that the model, with the space-separated defines, violates exactly the named property.
type modelCheck struct{ name, defines, violation string }

func runChecks(t *testing.T, model string, checks []modelCheck) {
	t.Parallel()
	for _, check := range checks {
		t.Run(check.name, func(t *testing.T) {
			t.Parallel()
			output := runVerifier(t, model+".pml", strings.Fields(check.defines))
			if check.violation != holds {
				_, violated, _ := strings.Cut(output, "assertion violated")
				violated, _, _ = strings.Cut(violated, "\n")
				require.Contains(t, violated, check.violation, output)
				return
			}
			require.Contains(t, output, "errors: 0")
			require.NotContains(t, output, "Search not completed")
			require.NotContains(t, output, "max search depth too small")
		})
	}
}

// runVerifier searches the model's whole state space, up to the first violation.
func runVerifier(t *testing.T, fileName string, defines []string) string {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(filepath.Join("..", "..", "spec"))))
	source := readSource(t, directory, fileName)
	generate := []string{"spin"}
	for _, define := range defines {
		name, _, _ := strings.Cut(define, "=")
		require.Contains(t, source, name)
		generate = append(generate, "-D"+define)
	}
	var output []byte
	for _, arguments := range [][]string{
		append(generate, "-a", fileName),
		{"gcc", "-O1", "-w", "-DSAFETY", "-DNOREDUCE", "-DMEMLIM=2048", "-o", "pan", "pan.c"},
		{filepath.Join(directory, "pan"), "-E", "-m400000", "-w22"},
	} {
		command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
		command.Dir = directory
		var err error
		output, err = command.CombinedOutput()
		require.NoError(t, err, "%v (test/spec/install.sh installs spin): %s", arguments, output)
	}
	return string(output)
}

var includePattern = regexp.MustCompile(`#include "(.+)"`)

// readSource returns the text of a model and of the files that it includes.
func readSource(t *testing.T, directory, fileName string) string {
	content, err := os.ReadFile(filepath.Join(directory, fileName))
	require.NoError(t, err)
	source := string(content)
	for _, match := range includePattern.FindAllStringSubmatch(source, -1) {
		source += readSource(t, directory, match[1])
	}
	return source
}
