package supervisor

import (
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func startSleepingProcess(t *testing.T) (*Process, chan error) {
	exits := make(chan error, 4)
	process := NewProcess(Command{
		Executable: "sleep", Arguments: []string{"600"}, LogPath: filepath.Join(t.TempDir(), "log"),
		OnExit: func(reason error) { exits <- reason },
	})
	require.NoError(t, process.Start())
	t.Cleanup(process.Stop)
	return process, exits
}

func TestOverlappingStopsRestartAfterTheLast(t *testing.T) {
	process, exits := startSleepingProcess(t)
	firstPID := process.GetStatus().PID
	process.Stop()
	process.Stop()
	require.ErrorIs(t, syscall.Kill(firstPID, 0), syscall.ESRCH)
	require.NoError(t, process.Start())
	require.Equal(t, StateStopped, process.GetStatus().State)
	require.NoError(t, process.Start())
	require.Equal(t, StateRunning, process.GetStatus().State)
	require.Empty(t, exits)
	require.Positive(t, process.GetUsage().PeakBytes)
}

func TestOverlappingPausesWakeAfterTheLast(t *testing.T) {
	process, _ := startSleepingProcess(t)
	entry, err := procfs.NewProc(process.GetStatus().PID)
	require.NoError(t, err)
	process.Pause()
	process.Pause()
	process.Resume()
	require.False(t, isThreadActive(entry))
	process.Resume()
	require.True(t, isThreadActive(entry))
}

func TestOwnExitIsReportedAndFollowedByRestart(t *testing.T) {
	process, exits := startSleepingProcess(t)
	process.Signal(syscall.SIGTERM)
	require.ErrorContains(t, <-exits, "terminated")
	require.Eventually(t, func() bool { return process.GetStatus().State == StateRunning }, time.Minute,
		10*time.Millisecond)

	process.SuspendRestarts()
	process.Signal(syscall.SIGTERM)
	require.Error(t, <-exits)
	time.Sleep(restartDelay + 200*time.Millisecond)
	require.Equal(t, StateStopped, process.GetStatus().State)
	require.NoError(t, process.ResumeRestarts())
	require.Equal(t, StateRunning, process.GetStatus().State)
}

func TestProfileSignalsDoNotEndProcessWithoutHandler(t *testing.T) {
	process, exits := startSleepingProcess(t)
	for _, signal := range []syscall.Signal{syscall.SIGUSR1, syscall.SIGUSR2, syscall.SIGTERM} {
		process.Signal(signal)
	}
	require.ErrorContains(t, <-exits, "terminated")
}
