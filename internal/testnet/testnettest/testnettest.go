// Package testnettest starts localnets of real processes from tests.
package testnettest

import (
	"context"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/testnet/localnet"
)

const (
	startTimeout = 3 * time.Minute
	// logTailBytes is how much of each process's log a failed test prints.
	logTailBytes = 2000
)

// Start starts a localnet and returns when every key signs and every node answers. It stops when the test ends.
func Start(t testing.TB, options localnet.Options) *localnet.Network {
	t.Helper()
	if options.Executable == "" {
		options.Executable = BuildBinary(t)
	}
	network, err := localnet.Start(options)
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			PrintLogs(t, network.Directory.Join("logs"))
		}
		require.NoError(t, network.Stop())
	})
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	require.NoError(t, network.WaitUntilServing(ctx))
	return network
}

// commitLinesPattern matches consecutive log lines of commits, and captures the last.
var commitLinesPattern = regexp.MustCompile(`(?m)(^.* INFO committed height=.*\n)+`)

// PrintLogs adds the end of each file in directory to the test's output, with only the last of consecutive commits.
func PrintLogs(t testing.TB, directory string) {
	t.Helper()
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	for _, entry := range entries {
		content, err := os.ReadFile(filepath.Join(directory, entry.Name()))
		require.NoError(t, err)
		content = commitLinesPattern.ReplaceAll(content, []byte("$1"))
		t.Logf("%s:\n%s", entry.Name(), content[max(len(content)-logTailBytes, 0):])
	}
}
