//go:build virtualtime

package virtual

import (
	"context"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"
)

// IsEnabled is true in a binary from scripts/virtual-go.sh.
const IsEnabled = true

// DefaultQuantum is a resolution of the clock that is well below a round trip between sites.
const DefaultQuantum = 500 * time.Microsecond

// epoch is the wall time at which a run starts. It must not precede the genesis time.
var epoch = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// The state of the current run.
var (
	runMutex sync.Mutex
	// quantum is the resolution of the clock. Only the work of one quantum runs in parallel on the host.
	quantum      time.Duration
	currentCosts atomic.Pointer[Costs]
	clientDialer dialFunc
)

// goroutineState has the layout of virtualState in scripts/virtual-runtime.go.in.
type goroutineState struct {
	// process is inherited through go statements and time.AfterFunc.
	process *Process
	// sliceEnd and sliceLength describe the goroutine's current time slice.
	sliceEnd, sliceLength time.Duration
}

//go:linkname getVirtualState runtime.getVirtualState
func getVirtualState() unsafe.Pointer

//go:linkname runInVirtualTime runtime.runInVirtualTime
func runInVirtualTime(quantum int64, run func())

func getGoroutineState() *goroutineState { return (*goroutineState)(getVirtualState()) }

// Run calls run in virtual time, and returns its error. The clock stops afterwards, and remaining goroutines stay
// blocked. Concurrent calls run one after the other.
func Run(clockQuantum time.Duration, run func() error) (err error) {
	runMutex.Lock()
	defer runMutex.Unlock()
	defer SetClientDialer(nil)
	quantum = clockQuantum
	SetCosts(Costs{})
	// A wait for a channel from outside the bubble is not durable, so it stops the clock.
	finished, neverClosed := make(chan struct{}), make(chan struct{})
	go runInVirtualTime(int64(quantum), func() {
		// This also follows runtime.Goexit, which a failed test assertion calls. After a panic the program must crash.
		defer func() {
			if value := recover(); value != nil {
				panic(value)
			}
			close(finished)
			<-neverClosed
		}()
		time.Sleep(time.Until(epoch))
		err = run()
	})
	<-finished
	return err
}

// SetCosts applies to all later work of the run. Until its first call, work takes no time.
func SetCosts(costs Costs) { currentCosts.Store(&costs) }

// SetClientDialer replaces the dialer of the RPC clients that the run creates later.
func SetClientDialer(dial dialFunc) { clientDialer = dial }

// GetClientDialer returns the argument of SetClientDialer, or nil.
func GetClientDialer() dialFunc { return clientDialer }

// GetThreadCount returns the core count of the calling goroutine's Process, or else GOMAXPROCS.
func GetThreadCount() int {
	if process := getGoroutineState().process; process != nil {
		return len(process.idleTimes)
	}
	return runtime.GOMAXPROCS(0)
}

// IsKilled reports whether the calling goroutine belongs to a killed Process, which must not have further effects.
func IsKilled() bool {
	process := getGoroutineState().process
	return process != nil && process.isKilled.Load()
}

// Charge blocks until the calling goroutine's Process has executed count units of work, and while it is paused.
func Charge(work Work, count int) {
	if state := getGoroutineState(); state.process != nil {
		state.process.execute(state, state.process.addWork(work, currentCosts.Load()[work]*time.Duration(count)))
	}
}

// ChargeTransfer is Charge for one socket call that sends or receives bytes in packetCount packets.
func ChargeTransfer(sentBytes, receivedBytes, packetCount int) {
	state := getGoroutineState()
	process, costs := state.process, currentCosts.Load()
	if process == nil {
		return
	}
	process.sentBytes.Add(int64(sentBytes))
	process.receivedBytes.Add(int64(receivedBytes))
	process.packetCount.Add(int64(packetCount))
	process.execute(state, process.addWork(SocketCall, costs[SocketCall])+
		process.addWork(Packet, costs[Packet]*time.Duration(packetCount))+
		process.addWork(SocketKilobyte, costs[SocketKilobyte]*time.Duration(sentBytes+receivedBytes)>>10))
}

// GetChargedTime returns the CPU time of the calling goroutine's Process, or zero outside of one.
func GetChargedTime() time.Duration {
	if process := getGoroutineState().process; process != nil {
		return SumUsage(process).CPU
	}
	return 0
}
