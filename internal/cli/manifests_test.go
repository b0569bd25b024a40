package cli

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestManifestsUseExistingFlags(t *testing.T) {
	paths, err := filepath.Glob("../../deploy/kubernetes/*.yaml")
	require.NoError(t, err)
	require.Len(t, paths, 2)
	for _, path := range paths {
		manifest, err := os.ReadFile(path)
		require.NoError(t, err)
		list := regexp.MustCompile(`args:\n((?: +- .*\n)+)`).FindSubmatch(manifest)[1]
		command, flags, err := newRootCommand().Find(strings.Fields(strings.ReplaceAll(string(list), " - ", " ")))
		require.NoError(t, err)
		require.Equal(t, "start", command.Name())
		require.NoError(t, command.ParseFlags(flags))
		require.NoError(t, command.ValidateRequiredFlags())
	}
}
