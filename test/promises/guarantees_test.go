//go:build integration

package promises_test

import (
	"cmp"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// TestGuaranteesNameExistingChecks keeps docs/testing/guarantees.md from citing a test or scenario that was renamed or
// deleted.
func TestGuaranteesNameExistingChecks(t *testing.T) {
	page, err := os.ReadFile("../../docs/testing/guarantees.md")
	require.NoError(t, err)
	for _, match := range regexp.MustCompile(`[ |]\*([a-z/-]+)\*`).FindAllStringSubmatch(string(page), -1) {
		if match[1] != "italics" {
			assert.FileExists(t, "../../scenarios/"+match[1]+".json")
		}
	}
	// In each cell, a package applies to the functions after it.
	for cell := range strings.SplitSeq(string(page), "|") {
		directory := "test/promises"
		for _, match := range regexp.MustCompile("(?:`([a-z0-9/]+)` )?`((?:Test|check)[A-Z]\\w+)`").FindAllStringSubmatch(
			cell, -1) {
			directory = cmp.Or(match[1], directory)
			assert.True(t, hasFunction(t, directory, match[2]), "%s has no function %s", directory, match[2])
		}
	}
}

func hasFunction(t *testing.T, directory, name string) bool {
	if !strings.HasPrefix(directory, "test/") {
		directory = "internal/" + directory
	}
	paths, err := filepath.Glob("../../" + directory + "/*_test.go")
	require.NoError(t, err)
	for _, path := range paths {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		if strings.Contains(string(text), "func "+name+"(") {
			return true
		}
	}
	return false
}
