//go:build integration

// Package mutation_test shows that the safety and liveness tests can fail. It removes one rule at a
// time from the production source, through a build overlay, and requires the expected violation.
package mutation_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// edit replaces the only occurrence of original in a file under internal/.
type edit struct{ file, original, replacement string }

// mutant must make the tests that match run, in packagePath under internal/, fail with violation in their output.
type mutant struct {
	name             string
	edits            []edit
	packagePath, run string
	violation        string
}

func TestRemovedRuleIsDetected(t *testing.T) {
	root, err := filepath.Abs("../../internal")
	require.NoError(t, err)
	for _, mutant := range mutants {
		t.Run(mutant.name, func(t *testing.T) {
			t.Parallel()
			command := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-count=1", "-failfast",
				"-overlay", writeOverlay(t, applyEdits(t, root, mutant.edits)), "-run", mutant.run, "./"+mutant.packagePath)
			command.Dir = root
			output, err := command.CombinedOutput()
			require.Error(t, err, "the mutant survived")
			require.Contains(t, string(output), "--- FAIL", "the mutant does not build")
			require.Contains(t, string(output), mutant.violation)
		})
	}
}

// applyEdits returns the changed files by path.
func applyEdits(t *testing.T, root string, edits []edit) map[string][]byte {
	files := map[string][]byte{}
	for _, edit := range edits {
		path := filepath.Join(root, edit.file)
		if files[path] == nil {
			source, err := os.ReadFile(path)
			require.NoError(t, err)
			files[path] = source
		}
		source := string(files[path])
		require.Equal(t, 1, strings.Count(source, edit.original),
			"occurrences of %q in %s; if the rule has moved, update the mutant", edit.original, edit.file)
		files[path] = []byte(strings.Replace(source, edit.original, edit.replacement, 1))
	}
	return files
}

// writeOverlay returns the path of a file for go build's -overlay flag, which replaces files.
func writeOverlay(t *testing.T, files map[string][]byte) string {
	directory, replacements := t.TempDir(), map[string]string{}
	for path, content := range files {
		replacements[path] = filepath.Join(directory, fmt.Sprintf("%d.go", len(replacements)))
		require.NoError(t, os.WriteFile(replacements[path], content, 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	overlayPath := filepath.Join(directory, "overlay.json")
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}
