package supervisor

import (
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/procfs"
)

// Usage is what all runs of a process have consumed.
type Usage struct {
	CPU time.Duration
	// PeakBytes is the largest resident set.
	PeakBytes int64
}

// GetUsage returns the usage so far.
func (p *Process) GetUsage() Usage {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.readUsage()
}

// readUsage takes the peak from /proc, because the one in rusage includes the supervisor's own from before exec.
// A process whose /proc entry is unreadable has just exited, and forgetInstance will add its CPU time.
func (p *Process) readUsage() Usage {
	usage := p.pastUsage
	if p.current == nil {
		return usage
	}
	entry, err := procfs.NewProc(p.current.process.Pid)
	if err != nil {
		return usage
	}
	if stat, err := entry.Stat(); err == nil {
		usage.CPU += time.Duration(stat.CPUTime() * float64(time.Second))
	}
	if status, err := entry.NewStatus(); err == nil {
		usage.PeakBytes = max(usage.PeakBytes, int64(status.VmHWM))
	}
	return usage
}

// waitUntilFrozen returns when SIGSTOP has reached every thread, or the process is gone.
func (i *instance) waitUntilFrozen() {
	for {
		threads, err := procfs.AllThreads(i.process.Pid)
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

// HostCPU is the CPU time of the whole machine since it started, in seconds.
type HostCPU struct{ Busy, Total float64 }

// ReadHostCPU reads /proc/stat.
func ReadHostCPU() (HostCPU, error) {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return HostCPU{}, err
	}
	stat, err := fileSystem.Stat()
	if err != nil {
		return HostCPU{}, fmt.Errorf("read host CPU time: %w", err)
	}
	cpu := stat.CPUTotal
	busy := cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal
	return HostCPU{Busy: busy, Total: busy + cpu.Idle + cpu.Iowait}, nil
}
