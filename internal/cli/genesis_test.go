package cli

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGenesisCreateRefusesWhatNoNodeCouldStartFrom(t *testing.T) {
	const validator = "alice:iojj3XQJ8ZX9UtstPLpdcspnCb8dlBIb83SIAbQPb1w=:10"
	path := filepath.Join(t.TempDir(), "genesis.json")
	createGenesis := func(arguments ...string) error {
		root := newRootCommand()
		root.SetArgs(append([]string{"genesis", "create", path, "--chain-id", "demo"}, arguments...))
		return root.ExecuteContext(t.Context())
	}
	for expected, arguments := range map[string][]string{
		"occurs twice": {
			"--validator", validator, "--account", exampleAddress + "=1", "--account", exampleAddress + "=2",
		},
		"total supply exceeds": {"--validator", validator, "--account", exampleAddress + "=18446744073709551615"},
		"at most 32 bytes":     {"--validator", strings.Repeat("a", 30) + validator},
	} {
		require.ErrorContains(t, createGenesis(arguments...), expected)
		require.NoFileExists(t, path)
	}
	require.NoError(t, createGenesis("--validator", validator, "--account", exampleAddress+"=1"))
	require.FileExists(t, path)
}
