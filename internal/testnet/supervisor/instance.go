package supervisor

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Instance is one run of a command.
type Instance interface {
	// Wait returns the reason for the exit. It is called once.
	Wait() error
	SendSignal(syscall.Signal)
	// WaitUntilFrozen returns when SIGSTOP has reached every thread, or the instance is gone.
	WaitUntilFrozen()
	// GetPID returns zero if the instance is no operating-system process.
	GetPID() int
	// ReadUsage may be called before and after the exit.
	ReadUsage() Usage
}

// Starter starts an instance. logFile stays open until Wait has returned.
type Starter func(logFile *os.File) (Instance, error)

// childProcess is an Instance that the operating system runs.
type childProcess struct {
	command   *exec.Cmd
	exitState atomic.Pointer[os.ProcessState]
}

func (c Command) startChildProcess(logFile *os.File) (Instance, error) {
	command := exec.Command(c.Executable, c.Arguments...)
	command.Env = append(os.Environ(), c.Environment...)
	command.Stdout, command.Stderr, command.ExtraFiles = logFile, logFile, c.Files
	// The child dies with the supervisor, and its own process group keeps the terminal's signals from it.
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	if err := startWithBlockedUserSignals(command); err != nil {
		return nil, fmt.Errorf("start %s %v: %w", c.Executable, c.Arguments, err)
	}
	return &childProcess{command: command}, nil
}

// startWithBlockedUserSignals keeps SIGUSR1 and SIGUSR2 pending until the child handles them. They would otherwise end
// a child that is still starting. The child inherits the mask of this thread.
func startWithBlockedUserSignals(command *exec.Cmd) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var blocked, previous unix.Sigset_t
	blocked.Val[0] = 1<<(unix.SIGUSR1-1) | 1<<(unix.SIGUSR2-1)
	if err := unix.PthreadSigmask(unix.SIG_BLOCK, &blocked, &previous); err != nil {
		return err
	}
	return errors.Join(command.Start(), unix.PthreadSigmask(unix.SIG_SETMASK, &previous, nil))
}

func (c *childProcess) Wait() error {
	err := c.command.Wait()
	c.exitState.Store(c.command.ProcessState)
	return err
}

func (c *childProcess) SendSignal(signal syscall.Signal) {
	_ = c.command.Process.Signal(signal) // Fails only if the process has exited, which Wait reports.
}

func (c *childProcess) GetPID() int { return c.command.Process.Pid }

// ReadUsage takes the peak from /proc, because the one in rusage includes the supervisor's own from before exec.
// A process whose /proc entry is unreadable has just exited, and its CPU time appears once Wait has returned.
func (c *childProcess) ReadUsage() (usage Usage) {
	if state := c.exitState.Load(); state != nil {
		return Usage{CPU: state.UserTime() + state.SystemTime()}
	}
	entry, err := procfs.NewProc(c.GetPID())
	if err != nil {
		return usage
	}
	if stat, err := entry.Stat(); err == nil {
		usage.CPU = time.Duration(stat.CPUTime() * float64(time.Second))
	}
	if status, err := entry.NewStatus(); err == nil {
		usage.PeakBytes = int64(status.VmHWM)
	}
	return usage
}

func (c *childProcess) WaitUntilFrozen() {
	for {
		threads, err := procfs.AllThreads(c.GetPID())
		if err != nil || !slices.ContainsFunc(threads, isThreadActive) {
			return
		}
		time.Sleep(time.Millisecond)
	}
}

func isThreadActive(thread procfs.Proc) bool {
	stat, err := thread.Stat()
	return err == nil && !slices.Contains([]string{"T", "t", "Z", "X"}, stat.State)
}
