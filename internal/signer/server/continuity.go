package server

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxClockStep is above a leap second, and below the time that it takes to save and load a machine's memory.
	maxClockStep = 2 * time.Second

	// DefaultVMClockPath is the page through which a hypervisor reports that it has loaded a snapshot. Linux
	// defines its layout in vmclock-abi.h.
	DefaultVMClockPath      = "/dev/vmclock0"
	vmClockMagic            = "VCLK"
	vmClockGenerationOffset = 104
)

// restartError makes Run discard the replica's memory, and build a new one from the log.
type restartError struct {
	reason string
	// isRestore means that the log may have been reverted as well.
	isRestore bool
}

func (e *restartError) Error() string { return e.reason }

// continuityMonitor detects that this process may have been resumed from a memory snapshot.
type continuityMonitor struct {
	readWallClock func() time.Time
	started       time.Time
	// initialOrigin and lastOrigin are the wall time of started, as the clocks implied it then and at the last check.
	initialOrigin, lastOrigin time.Time

	vmClockPage []byte
	generation  uint64
}

func newContinuityMonitor(readWallClock func() time.Time, vmClockPage []byte) *continuityMonitor {
	monitor := &continuityMonitor{readWallClock: readWallClock, started: time.Now(), vmClockPage: vmClockPage}
	monitor.initialOrigin = monitor.readOrigin()
	monitor.lastOrigin = monitor.initialOrigin
	monitor.generation = monitor.readGeneration()
	return monitor
}

// mapVMClock returns the page of the vmclock device at path. The caller unmaps it.
func mapVMClock(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	magic := make([]byte, len(vmClockMagic))
	if _, err := file.Read(magic); err != nil || string(magic) != vmClockMagic {
		return nil, errors.Join(fmt.Errorf("%s starts with %q, expected %q", path, magic, vmClockMagic), err)
	}
	return unix.Mmap(int(file.Fd()), 0, os.Getpagesize(), unix.PROT_READ, unix.MAP_SHARED)
}

func (m *continuityMonitor) readGeneration() uint64 {
	if m.vmClockPage == nil {
		return 0
	}
	return atomic.LoadUint64((*uint64)(unsafe.Pointer(&m.vmClockPage[vmClockGenerationOffset])))
}

// readOrigin repeats a reading during which the thread was descheduled, because that would look like a step.
func (m *continuityMonitor) readOrigin() time.Time {
	for {
		elapsed := time.Since(m.started)
		wallTime := m.readWallClock().Round(0)
		if time.Since(m.started)-elapsed < maxClockStep/20 {
			return wallTime.Add(-elapsed)
		}
	}
}

// checkContinuity makes no system call, so it can run before every output.
func (m *continuityMonitor) checkContinuity() *restartError {
	if m.readGeneration() != m.generation {
		return &restartError{reason: "the hypervisor has loaded this machine from a snapshot", isRestore: true}
	}
	origin := m.readOrigin()
	step := origin.Sub(m.lastOrigin)
	m.lastOrigin = origin
	// A resumed machine corrects its clock forwards. A step that only reverses earlier ones is no evidence.
	if step > maxClockStep && origin.Sub(m.initialOrigin).Abs() > maxClockStep {
		return &restartError{reason: fmt.Sprintf("the wall clock has jumped ahead by %v", step.Round(time.Second))}
	}
	return nil
}
