package link

import (
	"container/heap"
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// scheduler flushes all of a process's connections from one goroutine and one timer.
// It uses a timerfd because Go's timers round up to a millisecond, twice the round trip inside a site.
type scheduler struct {
	start time.Time
	timer *os.File
	raw   syscall.RawConn

	mutex sync.Mutex
	queue deliveryQueue
	// isFlushing defers arming the timer to the end of the current pass.
	isFlushing bool
}

type delivery struct {
	due        time.Duration
	connection *connection
}

func newScheduler() (*scheduler, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create timerfd: %w", err)
	}
	scheduler := &scheduler{start: time.Now(), timer: os.NewFile(uintptr(descriptor), "timerfd")}
	if scheduler.raw, err = scheduler.timer.SyscallConn(); err != nil {
		return nil, fmt.Errorf("access timerfd: %w", err)
	}
	go scheduler.run()
	return scheduler, nil
}

func (scheduler *scheduler) getTime() time.Duration { return time.Since(scheduler.start) }

// schedule arranges one call of connection.flush at due.
func (scheduler *scheduler) schedule(due time.Duration, connection *connection) {
	scheduler.mutex.Lock()
	defer scheduler.mutex.Unlock()
	isEarliest := len(scheduler.queue) == 0 || due < scheduler.queue[0].due
	heap.Push(&scheduler.queue, delivery{due, connection})
	if isEarliest && !scheduler.isFlushing {
		scheduler.armTimer(due)
	}
}

func (scheduler *scheduler) armTimer(due time.Duration) {
	// A zero value would disarm the timer.
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(due-scheduler.getTime(), 1)))}
	// Control fails only after the timer is closed, when nothing is delivered any more.
	_ = scheduler.raw.Control(func(descriptor uintptr) {
		// A raw call does not wake the runtime's monitor thread; see package rawsocket.
		if _, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, descriptor, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0); errno != 0 {
			panic(fmt.Sprintf("arm timerfd for %v: %v", due, errno))
		}
	})
}

func (scheduler *scheduler) close() error {
	// Closing the timer waits for run to return.
	err := scheduler.timer.Close()
	scheduler.mutex.Lock()
	defer scheduler.mutex.Unlock()
	for _, pending := range scheduler.queue {
		_ = pending.connection.Conn.Close() // Its owner may have closed it already.
	}
	return err
}

// run returns when the timer is closed.
func (scheduler *scheduler) run() {
	// Read calls the function whenever the timer expires. Arming resets the expiry count, so it is never read.
	_ = scheduler.raw.Read(func(uintptr) bool {
		for connection := scheduler.popDueConnection(); connection != nil; connection = scheduler.popDueConnection() {
			connection.flush()
		}
		return false
	})
}

// popDueConnection returns the next connection to flush, or arms the timer and returns nil.
func (scheduler *scheduler) popDueConnection() *connection {
	scheduler.mutex.Lock()
	defer scheduler.mutex.Unlock()
	scheduler.isFlushing = len(scheduler.queue) > 0 && scheduler.queue[0].due <= scheduler.getTime()
	if scheduler.isFlushing {
		connection := scheduler.queue[0].connection
		heap.Pop(&scheduler.queue)
		return connection
	}
	if len(scheduler.queue) > 0 {
		scheduler.armTimer(scheduler.queue[0].due)
	}
	return nil
}

// deliveryQueue implements heap.Interface, earliest first.
type deliveryQueue []delivery

func (queue *deliveryQueue) Len() int           { return len(*queue) }
func (queue *deliveryQueue) Less(i, j int) bool { return (*queue)[i].due < (*queue)[j].due }
func (queue *deliveryQueue) Swap(i, j int)      { (*queue)[i], (*queue)[j] = (*queue)[j], (*queue)[i] }
func (queue *deliveryQueue) Push(item any)      { *queue = append(*queue, item.(delivery)) }

func (queue *deliveryQueue) Pop() any {
	last := len(*queue) - 1
	(*queue)[last] = delivery{}
	*queue = (*queue)[:last]
	return nil
}
