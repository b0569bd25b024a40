//go:build virtualtime

package virtual

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// timeSlice is the time after which the Go scheduler preempts a goroutine.
const timeSlice = 10 * time.Millisecond

// Process is a goroutine with its descendants and timers, and the cores that they share.
type Process struct {
	cancel     context.CancelFunc
	costFactor float64
	isKilled   atomic.Bool
	// exited is closed after exitErr is set.
	exited  chan struct{}
	exitErr error

	// workTimes is in nanoseconds.
	workTimes                             [WorkKindCount]atomic.Int64
	packetCount, sentBytes, receivedBytes atomic.Int64

	mutex    sync.Mutex
	resumed  sync.Cond
	isPaused bool
	// idleTimes holds the time at which each core finishes its queued work.
	idleTimes []time.Duration
	usedTime  time.Duration
}

// Machine describes the cores of one Process.
type Machine struct {
	CoreCount int
	// CostFactor multiplies all Costs.
	CostFactor float64
}

// StartProcess calls run in a new Process. Kill cancels ctx, and run must then return.
func StartProcess(machine Machine, run func(ctx context.Context) error) *Process {
	ctx, cancel := context.WithCancel(context.Background())
	process := &Process{
		cancel: cancel, costFactor: machine.CostFactor, idleTimes: make([]time.Duration, machine.CoreCount),
		exited: make(chan struct{}),
	}
	process.resumed.L = &process.mutex
	go func() {
		getGoroutineState().process = process
		defer close(process.exited)
		defer process.Kill() // Its remaining goroutines must have no effect.
		process.exitErr = run(ctx)
	}()
	return process
}

// Wait returns the result of the process's function.
func (p *Process) Wait() error {
	<-p.exited
	return p.exitErr
}

// Kill makes all further I/O of the process fail, and cancels its context.
func (p *Process) Kill() {
	p.isKilled.Store(true)
	p.cancel()
	p.SetPaused(false)
}

// SetPaused blocks or releases each goroutine at its next Charge. Timers still expire during a pause.
func (p *Process) SetPaused(isPaused bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isPaused = isPaused
	p.resumed.Broadcast()
}

// Usage is what was charged so far.
type Usage struct {
	CPU time.Duration
	// WorkTimes divides CPU by Work. Unlike CPU, it includes the time slices that are not queued yet.
	WorkTimes [WorkKindCount]time.Duration
	// PacketCount totals both directions.
	PacketCount, SentBytes, ReceivedBytes int64
}

// SumUsage returns the total usage of processes.
func SumUsage(processes ...*Process) (total Usage) {
	for _, process := range processes {
		process.mutex.Lock()
		total.CPU += process.usedTime
		process.mutex.Unlock()
		for work := range total.WorkTimes {
			total.WorkTimes[work] += time.Duration(process.workTimes[work].Load())
		}
		total.PacketCount += process.packetCount.Load()
		total.SentBytes += process.sentBytes.Load()
		total.ReceivedBytes += process.receivedBytes.Load()
	}
	return total
}

// addWork records cost, and returns its duration on the process's cores.
func (p *Process) addWork(work Work, cost time.Duration) time.Duration {
	duration := time.Duration(p.costFactor * float64(cost))
	p.workTimes[work].Add(int64(duration))
	return duration
}

// execute models Go's scheduler: a first-in, first-out run queue, with preemption after timeSlice.
// Waits are rounded down to the quantum, so that short work on an idle core costs no goroutine switch.
func (p *Process) execute(state *goroutineState, duration time.Duration) {
	for {
		now, length := p.reserveCore(state, duration)
		duration -= length
		if wait := (state.sliceEnd - now).Truncate(quantum); wait > 0 {
			time.Sleep(wait)
			p.mutex.Lock()
			p.waitWhilePaused()
			p.mutex.Unlock()
		}
		if duration == 0 {
			return
		}
		// The goroutines that were queued behind this slice may wake others, which also precede its next one.
		time.Sleep(quantum)
	}
}

// reserveCore queues at most one time slice of duration, and returns its length.
func (p *Process) reserveCore(state *goroutineState, duration time.Duration) (now, length time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.waitWhilePaused()
	now = time.Duration(time.Now().UnixNano())
	idleTime := &p.idleTimes[slices.Index(p.idleTimes, slices.Min(p.idleTimes))]
	start, runLength := state.sliceEnd, state.sliceLength
	switch {
	case runLength == timeSlice: // The goroutine was preempted.
		start, runLength = max(*idleTime, start, now-quantum), 0
	case start < now || runLength == 0: // It has blocked since its last slice.
		start, runLength = max(*idleTime, now), 0
	}
	length = min(duration, timeSlice-runLength)
	*idleTime = max(*idleTime, start) + length
	p.usedTime += length
	state.sliceEnd, state.sliceLength = start+length, runLength+length
	return now, length
}

// waitWhilePaused requires the mutex.
func (p *Process) waitWhilePaused() {
	for p.isPaused {
		p.resumed.Wait()
	}
}
