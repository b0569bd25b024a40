// Package supervisor keeps child processes in the state that overlapping faults ask for, and measures them.
package supervisor

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"
)

// restartDelay separates a process's own exit from its restart, as a service manager would.
const restartDelay = time.Second

// Command describes how to start a process.
type Command struct {
	Executable string
	Arguments  []string
	// Environment is added to the supervisor's own.
	Environment []string
	// Files become descriptors 3 and up.
	Files []*os.File
	// LogPath receives standard output and standard error, across restarts.
	LogPath string
	// OnExit is called when the process ends without Stop, or fails to start again after that.
	// It runs before the restart, and must not call the Process.
	OnExit func(reason error)
}

// Process is one supervised command. It runs whenever it has no stop hold, and is
// frozen while it has a pause hold. A new Process has one stop hold.
type Process struct {
	command Command

	mutex        sync.Mutex
	stopHolds    int
	pauseHolds   int
	restartHolds int
	current      *instance // nil while the process is down
	runningSince time.Time // the last start or wake-up
	pastUsage    Usage
}

// instance is one run of the command.
type instance struct {
	process *os.Process
	// exited is closed after state is set.
	exited chan struct{}
	state  *os.ProcessState
}

// NewProcess returns a stopped process.
func NewProcess(command Command) *Process {
	return &Process{command: command, stopHolds: 1}
}

// Stop adds a stop hold, kills the process without warning, and waits for its exit.
func (process *Process) Stop() {
	process.mutex.Lock()
	defer process.mutex.Unlock()
	process.stopHolds++
	if process.current == nil {
		return
	}
	process.pastUsage.PeakBytes = process.readUsage().PeakBytes
	process.sendSignal(syscall.SIGKILL)
	<-process.current.exited
	process.forgetInstance()
}

// Start removes a stop hold, and starts the process if that was the last one.
func (process *Process) Start() error {
	process.mutex.Lock()
	defer process.mutex.Unlock()
	process.stopHolds--
	return process.startIfAllowed()
}

// Pause adds a pause hold, and returns once all of the process's threads are frozen.
func (process *Process) Pause() {
	process.mutex.Lock()
	defer process.mutex.Unlock()
	process.pauseHolds++
	if process.current != nil {
		process.sendSignal(syscall.SIGSTOP)
		process.current.waitUntilFrozen()
	}
}

// Resume removes a pause hold.
func (process *Process) Resume() {
	process.mutex.Lock()
	defer process.mutex.Unlock()
	if process.pauseHolds--; process.pauseHolds == 0 {
		process.sendSignal(syscall.SIGCONT)
		process.runningSince = time.Now()
	}
}

// SuspendRestarts leaves the process down if it exits, until ResumeRestarts.
func (process *Process) SuspendRestarts() {
	process.mutex.Lock()
	defer process.mutex.Unlock()
	process.restartHolds++
}

// ResumeRestarts undoes SuspendRestarts, and starts the process if it has exited meanwhile.
func (process *Process) ResumeRestarts() error {
	process.mutex.Lock()
	defer process.mutex.Unlock()
	if process.restartHolds--; process.restartHolds > 0 {
		return nil
	}
	return process.startIfAllowed()
}

// Signal sends a signal to the process, if it is up.
func (process *Process) Signal(signal syscall.Signal) {
	process.mutex.Lock()
	defer process.mutex.Unlock()
	process.sendSignal(signal)
}

// State is the condition of a process.
type State string

// The states of a process.
const (
	StateRunning State = "running"
	StatePaused  State = "paused"
	StateStopped State = "stopped"
)

// Status describes a process. PID and Uptime are zero if they do not apply.
type Status struct {
	State State
	PID   int
	// Uptime is the time since the last start or wake-up.
	Uptime time.Duration
}

// GetStatus returns the current status.
func (process *Process) GetStatus() Status {
	process.mutex.Lock()
	defer process.mutex.Unlock()
	switch {
	case process.current == nil:
		return Status{State: StateStopped}
	case process.pauseHolds > 0:
		return Status{State: StatePaused, PID: process.current.process.Pid}
	default:
		return Status{State: StateRunning, PID: process.current.process.Pid, Uptime: time.Since(process.runningSince)}
	}
}

func (process *Process) sendSignal(signal syscall.Signal) {
	if process.current != nil {
		_ = process.current.process.Signal(signal) // Fails only if the process has exited, which handleExit reports.
	}
}

func (process *Process) startIfAllowed() error {
	if process.stopHolds > 0 || process.current != nil {
		return nil
	}
	logFile, err := os.OpenFile(process.command.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(process.command.Executable, process.command.Arguments...)
	command.Env = append(os.Environ(), process.command.Environment...)
	command.Stdout, command.Stderr, command.ExtraFiles = logFile, logFile, process.command.Files
	// The child dies with the supervisor, and its own process group keeps the terminal's signals from it.
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	if err := command.Start(); err != nil {
		return fmt.Errorf("start %s %v: %w", process.command.Executable, process.command.Arguments, err)
	}
	started := &instance{process: command.Process, exited: make(chan struct{})}
	process.current, process.runningSince = started, time.Now()
	if process.pauseHolds > 0 {
		process.sendSignal(syscall.SIGSTOP)
	}
	go func() {
		err := command.Wait()
		started.state = command.ProcessState
		close(started.exited)
		process.handleExit(started, err)
	}()
	return nil
}

func (process *Process) handleExit(ended *instance, reason error) {
	process.mutex.Lock()
	defer process.mutex.Unlock()
	if process.current != ended {
		return
	}
	process.forgetInstance()
	if reason == nil {
		reason = errors.New("exit status 0")
	}
	process.command.OnExit(reason)
	time.AfterFunc(restartDelay, func() {
		process.mutex.Lock()
		defer process.mutex.Unlock()
		if process.restartHolds > 0 {
			return
		}
		if err := process.startIfAllowed(); err != nil {
			process.command.OnExit(err)
		}
	})
}

// forgetInstance accounts for the current instance, which has exited.
func (process *Process) forgetInstance() {
	if state := process.current.state; state != nil {
		process.pastUsage.CPU += state.UserTime() + state.SystemTime()
	}
	process.current = nil
}
