package platform

import (
	"os/exec"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOnlyTheChildKeepsTheMonitorTimerSlack(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var output []byte
	require.NoError(t, StartWithRelaxedThreads(func() (err error) {
		output, err = exec.CommandContext(t.Context(), "cat", "/proc/self/timerslack_ns").Output()
		return err
	}))
	require.Equal(t, "2000000\n", string(output))
	slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	require.NoError(t, err)
	require.EqualValues(t, defaultTimerSlack, slack)
}
