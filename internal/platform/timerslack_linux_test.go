package platform

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const childVariable = "TIMER_SLACK_TEST_CHILD"

// The child runs in init, which has the main thread. Each execution prints a line.
func init() {
	if os.Getenv(childVariable) == "" {
		return
	}
	slack, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	deathSignal := new(int32)
	_, _, _ = unix.Syscall(unix.SYS_PRCTL, unix.PR_GET_PDEATHSIG, uintptr(unsafe.Pointer(deathSignal)), 0)
	fmt.Println(os.Getpid(), os.Args[1:], syscall.Signal(*deathSignal), int64(slack) == int64(monitorTimerSlack))
	RelaxMonitorThread()
	os.Exit(0)
}

func TestOnlyAProcessWithOneThreadExecutesAgainAndOnlyOnce(t *testing.T) {
	for variables, expectedStates := range map[string][]bool{
		"GOMAXPROCS=1": {false, true},
		"GOMAXPROCS=2": {false},
		"GOMAXPROCS=1 " + timerSlackVariable + "=":  {false, true},
		"GOMAXPROCS=1 " + timerSlackVariable + "=1": {false},
	} {
		command := exec.CommandContext(t.Context(), os.Args[0], "node", "start")
		command.Env = append(strings.Fields(variables), childVariable+"=1", "GORACE=atexit_sleep_ms=0")
		command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		output, err := command.Output()
		require.NoError(t, err)
		expected := ""
		for _, isRelaxed := range expectedStates {
			expected += fmt.Sprintln(command.Process.Pid, "[node start] killed", isRelaxed)
		}
		require.Equal(t, expected, string(output), variables)
	}
}
