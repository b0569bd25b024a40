package scenario_test

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/testnet/control"
	"github.com/haltsafe/haltsafe/internal/testnet/supervisor"
	"github.com/haltsafe/haltsafe/internal/testnet/testnettest"
)

const (
	waitTimeout  = 2 * time.Minute
	pollInterval = 200 * time.Millisecond
)

func isThreadLimit(variable string) bool { return strings.HasPrefix(variable, "GOMAXPROCS=") }

// startLocalnet returns the command and its output so far, once a block has been printed.
func startLocalnet(t *testing.T, binary, directory string) (*exec.Cmd, string) {
	output, err := os.Create(filepath.Join(t.TempDir(), "output"))
	require.NoError(t, err)
	defer output.Close()
	command := exec.CommandContext(t.Context(), binary, "localnet", "up", "--validators", "4", "--tx-per-s", "20", "--rpc",
		"127.0.0.1:0", "--dir", directory)
	command.Stdout, command.Stderr = output, output
	command.Env = slices.DeleteFunc(os.Environ(), isThreadLimit)
	require.NoError(t, command.Start())
	var content []byte
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		content, err = os.ReadFile(output.Name())
		require.NoError(t, err)
		require.Contains(t, string(content), " transactions\n")
	}, waitTimeout, pollInterval)
	return command, string(content)
}

func runForStatus(t *testing.T, binary, directory string, arguments ...string) (status control.Status) {
	output, err := runCommand(t, binary, slices.Concat([]string{"localnet"}, arguments,
		[]string{"--json", "--dir", directory})...)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(output, &status))
	return status
}

func requireProcessesEnd(t *testing.T, status control.Status) {
	for _, process := range status.Processes {
		require.Eventually(t, func() bool {
			entry, err := procfs.NewProc(process.PID)
			if err != nil {
				return true
			}
			stat, err := entry.Stat()
			return err != nil || stat.State == "Z"
		}, waitTimeout, pollInterval, process.Name)
	}
}

func TestLocalnetTransfersSurvivesFaultsAndCleansUp(t *testing.T) {
	t.Parallel()
	binary, directory := testnettest.BuildBinary(t), filepath.Join(t.TempDir(), "localnet")
	command, output := startLocalnet(t, binary, directory)

	// The printed transfer and query work as they stand, with the node behind the RPC address down.
	status := runForStatus(t, binary, directory, "fault", "power_loss", "site:dc-a")
	require.Equal(t, supervisor.StateStopped, status.Processes[0].State)
	var answer []byte
	for line := range strings.Lines(output) {
		if words := strings.Fields(line); len(words) > 1 &&
			words[0] == "haltsafe" && (words[1] == "tx" || words[1] == "query") {
			var err error
			answer, err = runCommand(t, binary, append(words[1:], "--json")...)
			require.NoError(t, err, line)
		}
	}
	require.Regexp(t, `"balance": "?100\b`, string(answer))
	require.Empty(t, runForStatus(t, binary, directory, "fault", "heal").Faults)

	_, err := runCommand(t, binary, "localnet", "up", "--rpc", "127.0.0.1:0", "--dir", directory)
	require.Error(t, err, "a second localnet must not take the directory")
	status = runForStatus(t, binary, directory, "status")
	require.NoError(t, command.Process.Signal(syscall.SIGINT))
	require.NoError(t, command.Wait())
	require.NoDirExists(t, directory)
	requireProcessesEnd(t, status)
}

func TestChildrenDieWithAKilledSupervisor(t *testing.T) {
	t.Parallel()
	binary, directory := testnettest.BuildBinary(t), t.TempDir()
	command, _ := startLocalnet(t, binary, directory)
	status := runForStatus(t, binary, directory, "fault", "pause", "signer")
	require.NoError(t, command.Process.Kill())
	require.Error(t, command.Wait())
	requireProcessesEnd(t, status)
}

func TestOnlyOperatorReplicasChooseTheirThreadCount(t *testing.T) {
	t.Parallel()
	binary, directory := testnettest.BuildBinary(t), t.TempDir()
	command, _ := startLocalnet(t, binary, directory)
	var unlimitedNames []string
	for _, process := range runForStatus(t, binary, directory, "status").Processes {
		entry, err := procfs.NewProc(process.PID)
		require.NoError(t, err)
		variables, err := entry.Environ()
		require.NoError(t, err)
		if !slices.ContainsFunc(variables, isThreadLimit) {
			unlimitedNames = append(unlimitedNames, process.Name)
		}
	}
	require.ElementsMatch(t, []string{"signer-main-a", "signer-main-b", "signer-main-w"}, unlimitedNames)
	require.NoError(t, command.Process.Signal(syscall.SIGINT))
	require.NoError(t, command.Wait())
}

func TestLocalnetRefusesADirectoryWithOtherFiles(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "notes.txt")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	output, err := exec.CommandContext(t.Context(), testnettest.BuildBinary(t), "localnet", "up", "--rpc", "127.0.0.1:0",
		"--dir", filepath.Dir(path)).CombinedOutput()
	require.Error(t, err)
	require.True(t, bytes.Contains(output, []byte("is not empty")), "%s", output)
	require.FileExists(t, path)
}
