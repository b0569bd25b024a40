//go:build integration

// Package install_test runs the binary as a user who installed it, away from any checkout.
package install_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func runCommand(t *testing.T, directory string, environment []string, name string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), name, arguments...)
	command.Dir, command.Env = directory, append(os.Environ(), environment...)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s %v: %s", name, arguments, output)
	return string(output)
}

func findRepository(t *testing.T) string {
	repository, err := filepath.Abs("../..")
	require.NoError(t, err)
	return repository
}

func checkInstalledBinary(t *testing.T, binary string) {
	directory := t.TempDir()
	require.Regexp(t, `^haltsafe \d+\.\d+\.\d+ .* build v\d`, runCommand(t, directory, nil, binary, "version"))
	require.Contains(t, runCommand(t, directory, nil, binary, "completion", "bash"), "__start_haltsafe")
	output := runCommand(t, directory, nil, binary, "localnet", "up", "--validators", "4", "--dir", "network", "--rpc",
		"127.0.0.1:0", "--duration", "15s")
	require.Contains(t, output, "height 3 ")
}

func TestReleaseArchiveRunsLocalnet(t *testing.T) {
	directory := t.TempDir()
	runCommand(t, directory, nil, filepath.Join(findRepository(t), "scripts", "release.sh"), ".", runtime.GOARCH)
	runCommand(t, directory, nil, "sh", "-c",
		"sha256sum --check SHA256SUMS && tar --strip-components=1 -xzf haltsafe-*.tar.gz")
	require.FileExists(t, filepath.Join(directory, "scenarios", "smoke.json"))
	checkInstalledBinary(t, filepath.Join(directory, "haltsafe"))
}

func TestInstallFromGitURLRunsLocalnet(t *testing.T) {
	checkout, binaries := filepath.Join(t.TempDir(), "checkout"), t.TempDir()
	runCommand(t, binaries, nil, "git", "clone", "file://"+findRepository(t), checkout)
	runCommand(t, checkout, []string{"GOBIN=" + binaries}, "go", "install", "-buildvcs=true", "./cmd/haltsafe")
	require.NoError(t, os.RemoveAll(checkout))
	checkInstalledBinary(t, filepath.Join(binaries, "haltsafe"))
}
