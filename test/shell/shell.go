// Package shell runs commands as a user would, including the code blocks of the
// manual, so that a test fails when a documented procedure stops working.
package shell

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/keystore"
	"github.com/haltsafe/haltsafe/internal/signer/server"
	"github.com/haltsafe/haltsafe/internal/testnet/link"
	"github.com/haltsafe/haltsafe/internal/testnet/testnettest"
)

const (
	waitTimeout  = 2 * time.Minute
	pollInterval = 100 * time.Millisecond
)

var codeBlockPattern = regexp.MustCompile("(?s)```sh\n(.*?)```")

// Shell is a working directory with haltsafe on the path and a passphrase file.
type Shell struct {
	Directory string
	// GetHost returns a loopback address that no other test uses.
	GetHost func(index int) string

	t            *testing.T
	environment  []string
	processCount int
}

// New returns a shell. If the test fails, it prints the logs of its background processes.
func New(t *testing.T, executable string) *Shell {
	subnet, err := link.ReserveSubnet()
	require.NoError(t, err)
	// Not t.TempDir, whose path can be too long for a Unix socket.
	directory, err := os.MkdirTemp("", "haltsafe-")
	require.NoError(t, err)
	shell := &Shell{
		Directory: directory, GetHost: func(index int) string { return subnet.GetAddress(index).String() }, t: t,
		environment: os.Environ(),
	}
	require.NoError(t, os.Mkdir(shell.Join("logs"), 0o700))
	t.Cleanup(func() {
		if t.Failed() {
			testnettest.PrintLogs(t, shell.Join("logs"))
		}
		require.NoError(t, os.RemoveAll(directory))
		require.NoError(t, subnet.Close())
	})
	_, err = keystore.GenerateSecretFile(shell.Join("passphrase"))
	require.NoError(t, err)
	shell.Export(keystore.PassphraseFileVariable, shell.Join("passphrase"))
	shell.Export(server.PlatformUUIDVariable, "test")
	shell.Export(server.StateHomeVariable, shell.Join("state"))
	shell.Export("PATH", filepath.Dir(executable)+":"+os.Getenv("PATH"))
	return shell
}

// Join returns a path below the working directory.
func (s *Shell) Join(elements ...string) string {
	return filepath.Join(s.Directory, filepath.Join(elements...))
}

// Export sets an environment variable for later commands.
func (s *Shell) Export(name, value string) {
	s.environment = append(s.environment, name+"="+value)
}

func (s *Shell) newCommand(script string) *exec.Cmd {
	command := exec.Command("bash", "-euc", script)
	command.Dir, command.Env = s.Directory, s.environment
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

// Try runs script and returns its trimmed standard output. An error includes its standard error.
func (s *Shell) Try(script string) (string, error) {
	var standardError strings.Builder
	command := s.newCommand(script)
	command.Stderr = &standardError
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%s: %w: %s%s", script, err, output, &standardError)
	}
	return strings.TrimSpace(string(output)), err
}

// Run is Try for a script that must succeed.
func (s *Shell) Run(script string) string {
	s.t.Helper()
	output, err := s.Try(script)
	require.NoError(s.t, err)
	return output
}

// Start runs one command in the background, until the end of the test or a call of kill, which sends SIGKILL.
func (s *Shell) Start(name, commandLine string) (kill func()) {
	return s.StartWithStopSignal(name, commandLine, syscall.SIGKILL)
}

// StartWithStopSignal is Start for a command that is ended by stopSignal. stop returns when the process has exited.
func (s *Shell) StartWithStopSignal(name, commandLine string, stopSignal syscall.Signal) (stop func()) {
	s.processCount++
	log, err := os.Create(s.Join("logs", fmt.Sprintf("%02d-%s", s.processCount, name)))
	require.NoError(s.t, err)
	defer log.Close()
	command := s.newCommand("exec " + commandLine)
	command.Stdout, command.Stderr = log, log
	require.NoError(s.t, command.Start())
	stop = sync.OnceFunc(func() {
		_ = command.Process.Signal(stopSignal)
		_ = command.Wait()
	})
	s.t.Cleanup(stop)
	return stop
}

// ReadCodeBlocks returns the shell code blocks under a second-level heading of a page in docs/.
func ReadCodeBlocks(t *testing.T, page, heading string) (blocks []string) {
	paths, err := filepath.Glob(filepath.Join("..", "..", "docs", "*", page))
	require.NoError(t, err)
	require.Len(t, paths, 1, "pages named %s", page)
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	_, section, found := strings.Cut(string(content), "\n## "+heading+"\n")
	require.True(t, found, "%s has no heading %q", page, heading)
	section, _, _ = strings.Cut(section, "\n## ")
	for _, match := range codeBlockPattern.FindAllStringSubmatch(section, -1) {
		blocks = append(blocks, match[1])
	}
	return blocks
}

// WaitUntil polls condition, and fails the test after a generous timeout.
func WaitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	WaitWithTimeout(t, description, waitTimeout, condition)
}

// WaitWithTimeout is WaitUntil for a condition that needs many blocks.
func WaitWithTimeout(t *testing.T, description string, timeout time.Duration, condition func() bool) {
	t.Helper()
	start := time.Now()
	for !condition() {
		require.Less(t, time.Since(start), timeout, "timeout waiting until %s", description)
		time.Sleep(pollInterval)
	}
	// Otherwise these lines would precede a failed assertion.
	if testing.Verbose() {
		t.Logf("%s after %v", description, time.Since(start).Round(pollInterval))
	}
}
