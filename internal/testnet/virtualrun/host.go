//go:build virtualtime

package virtualrun

import (
	"bytes"
	"errors"
	"io"
	"os"
	"runtime"
	"runtime/pprof"
	"time"

	"golang.org/x/sys/unix"
)

const gibibyte = 1 << 30

type hostUsage struct {
	wallTime, cpuTime    time.Duration
	liveBytes, peakBytes int64
}

// readHostUsage reads the real clock, which package time hides in virtual time.
func readHostUsage() hostUsage {
	var now unix.Timespec
	var usage unix.Rusage
	// Both calls fail only for invalid arguments.
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now)
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage)
	return hostUsage{
		wallTime: time.Duration(now.Nano()), cpuTime: time.Duration(usage.Utime.Nano() + usage.Stime.Nano()),
		liveBytes: readMetric(liveHeapMetric), peakBytes: usage.Maxrss << 10,
	}
}

// printHostUsage prints the real cost of the last usageInterval.
func printHostUsage(output io.Writer, previous, current hostUsage) {
	printLine(output, "host: %.2f wall s and %.2f CPU s per virtual s, live heap %.1f GiB, peak RSS %.1f GiB",
		float64(current.wallTime-previous.wallTime)/float64(usageInterval),
		float64(current.cpuTime-previous.cpuTime)/float64(usageInterval),
		float64(current.liveBytes)/gibibyte, float64(current.peakBytes)/gibibyte)
}

// hostProfiles does nothing if prefix is empty.
type hostProfiles struct {
	prefix       string
	cpu, heap    bytes.Buffer
	maxLiveBytes int64
}

func startHostProfiles(prefix string) (*hostProfiles, error) {
	profiles := &hostProfiles{prefix: prefix}
	if prefix == "" {
		return profiles, nil
	}
	runtime.MemProfileRate = 4 << 20
	// An unusable prefix fails before the run.
	if err := profiles.writeFiles(); err != nil {
		return nil, err
	}
	return profiles, pprof.StartCPUProfile(&profiles.cpu)
}

// captureLargestHeap replaces the heap profile if liveBytes is the largest so far. It writes the file at once, since a
// run that exhausts the memory does not end.
func (p *hostProfiles) captureLargestHeap(liveBytes int64) {
	if p.prefix != "" && liveBytes > p.maxLiveBytes {
		p.maxLiveBytes = liveBytes
		p.heap.Reset()
		_ = pprof.WriteHeapProfile(&p.heap) // A bytes.Buffer returns no error.
		_ = p.writeHeapFile()               // writeFiles repeats this, and returns the error.
	}
}

func (p *hostProfiles) writeHeapFile() error {
	return os.WriteFile(p.prefix+".heap", p.heap.Bytes(), 0o600)
}

func (p *hostProfiles) writeFiles() error {
	if p.prefix == "" {
		return nil
	}
	pprof.StopCPUProfile()
	return errors.Join(os.WriteFile(p.prefix+".cpu", p.cpu.Bytes(), 0o600), p.writeHeapFile())
}
