package platform

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/haltsafe/haltsafe/internal/platform/virtual"
)

// A process is busy once it uses over busyCPUShare of a cpuSampleInterval, and for busyHoldTime more.
const (
	cpuSampleInterval = 250 * time.Millisecond
	busyCPUShare      = 0.4
	busyHoldTime      = 3 * time.Second
)

// threadAdapter gives a process with one processor a second thread while it is busy. The kernel then preempts a long
// computation at once, whereas on a single thread each step of a vote waits for the Go scheduler's time slice of 10 ms.
// But a mostly idle process would wake that thread for each packet. See journal/decisions/cpu-per-block.md.
type threadAdapter struct {
	mutex sync.Mutex
	// setThreadCount is nil before start. Only a change of the count stops the world.
	setThreadCount func(int) int
	busyUntil      time.Time
	holderCount    int
}

var processThreads threadAdapter

// AdaptThreadCount gives a process with one thread a second one while it is busy, until ctx ends. It does not block.
func AdaptThreadCount(ctx context.Context) {
	if runtime.GOMAXPROCS(0) == 1 {
		processThreads.start(ctx, ReadCPUTime, runtime.GOMAXPROCS)
	}
}

// GetProcessorCount returns the CPU seconds that the process can use in a second. A second thread adds none.
func GetProcessorCount() int { return min(virtual.GetThreadCount(), runtime.NumCPU()) }

// HoldSecondThread makes the process count as busy until release is called.
func HoldSecondThread() (release func()) {
	processThreads.updateThreadCount(1, true)
	return func() { processThreads.updateThreadCount(-1, true) }
}

func (a *threadAdapter) start(ctx context.Context, readCPUTime func() time.Duration, setThreadCount func(int) int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.setThreadCount = setThreadCount
	go func() {
		for {
			restoreTimerSlack() // A thread that waits for the runtime's timers soon runs this goroutine.
			startTime, startCPUTime := time.Now(), readCPUTime()
			if !Sleep(ctx, cpuSampleInterval) {
				return
			}
			a.updateThreadCount(0, float64(readCPUTime()-startCPUTime) > busyCPUShare*float64(time.Since(startTime)))
		}
	}()
}

func (a *threadAdapter) updateThreadCount(addedHolderCount int, isBusy bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.holderCount += addedHolderCount; isBusy {
		a.busyUntil = time.Now().Add(busyHoldTime)
	}
	switch {
	case a.setThreadCount == nil:
	case a.holderCount > 0 || time.Now().Before(a.busyUntil):
		a.setThreadCount(2)
	default:
		a.setThreadCount(1)
	}
}
