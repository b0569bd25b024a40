package link

import (
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// scheduler runs a process's model in real time, and flushes all of its connections from one goroutine and one timer.
// It uses a timerfd because Go's timers round up to a millisecond, twice the round trip inside a site.
type scheduler struct {
	timer *os.File
	raw   syscall.RawConn

	// mutex guards the fields below, and every stream.
	mutex sync.Mutex
	model *model
	// flushable holds the connections with delivered bytes that are not in their sockets yet.
	flushable []*connection
	// closing holds the connections whose end is still in flight.
	closing map[*connection]bool
	// wakeTime is the timer's expiry. It stays in the past until run has finished its pass.
	wakeTime time.Duration
	// applySetting passes setting to the timer. Both are fields, so that arming allocates nothing.
	setting      unix.ItimerSpec
	applySetting func(descriptor uintptr)
}

// readMonotonicClock reads CLOCK_MONOTONIC without a system call. Package time hides its value,
// which processes need to share their link queues.
//
//go:linkname readMonotonicClock runtime.nanotime
func readMonotonicClock() int64

func newScheduler(config Config) (*scheduler, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create timerfd: %w", err)
	}
	s := &scheduler{
		timer: os.NewFile(uintptr(descriptor), "timerfd"),
		model: newModel(config), closing: map[*connection]bool{}, wakeTime: never,
	}
	if s.raw, err = s.timer.SyscallConn(); err != nil {
		return nil, fmt.Errorf("access timerfd: %w", err)
	}
	s.applySetting = s.setTimer
	go s.run()
	return s, nil
}

// updateModel calls update under the mutex, with the model at the present.
func (s *scheduler) updateModel(update func(now time.Duration)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Duration(readMonotonicClock())
	s.model.advanceTime(now)
	update(now)
	wakeTime := s.model.getWakeTime()
	if len(s.flushable) > 0 {
		wakeTime = now
	}
	if wakeTime < s.wakeTime {
		s.wakeTime = wakeTime
		s.armTimer(wakeTime - now)
	}
}

func (s *scheduler) armTimer(delay time.Duration) {
	// A zero value would disarm the timer.
	s.setting.Value = unix.NsecToTimespec(int64(max(delay, 1)))
	// Control fails only after the timer is closed, when nothing is delivered any more.
	_ = s.raw.Control(s.applySetting)
}

// setTimer uses a raw call, which does not wake the runtime's monitor thread.
func (s *scheduler) setTimer(descriptor uintptr) {
	_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, descriptor, 0, uintptr(unsafe.Pointer(&s.setting)), 0, 0, 0)
	if errno != 0 {
		panic(fmt.Sprintf("arm timerfd for %v: %v", time.Duration(s.setting.Value.Nano()), errno))
	}
}

func (s *scheduler) close() error {
	// Closing the timer waits for run to return.
	err := s.timer.Close()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for pending := range s.closing {
		_ = pending.Conn.Close() // Its owner has already seen Close succeed.
	}
	return err
}

// run returns when the timer is closed.
func (s *scheduler) run() {
	var batch []*connection
	takeBatch := func(time.Duration) {
		batch, s.flushable = s.flushable, batch[:0]
		if len(batch) == 0 {
			s.wakeTime = never
		}
	}
	// Read calls the function whenever the timer expires. Arming resets the expiry count, so it is never read.
	_ = s.raw.Read(func(uintptr) bool {
		for s.updateModel(takeBatch); len(batch) > 0; s.updateModel(takeBatch) {
			for _, due := range batch {
				due.flush()
			}
		}
		return false
	})
}
