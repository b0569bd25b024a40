package simulator

import (
	"math/rand/v2"
	"time"
)

// host is one process. Its tasks run only in the incarnation that they were scheduled for.
type host struct {
	id   int
	name string
	site site
	isUp bool
	// generation increases with every start and stop.
	generation             int
	pausedUntil, stoppedAt time.Duration
}

type task struct {
	at       time.Duration
	sequence uint64
	// host is nil for a task of the simulation itself.
	host       *host
	generation int
	run        func()
}

func (f *task) isBefore(second *task) bool {
	return f.at < second.at || (f.at == second.at && f.sequence < second.sequence)
}

// scheduler is the virtual clock, with the only source of randomness.
type scheduler struct {
	now       time.Duration
	random    *rand.Rand
	sequence  uint64
	taskCount int64
	// queue is a binary min-heap. container/heap would allocate for every task.
	queue []task
}

// scheduleOn runs action on owner after delay, unless owner has stopped by then.
func (s *scheduler) scheduleOn(owner *host, delay time.Duration, action func()) {
	next := task{at: s.now + max(delay, 0), host: owner, run: action}
	if owner != nil {
		next.generation = owner.generation
	}
	s.pushTask(next)
}

func (s *scheduler) schedule(delay time.Duration, action func()) {
	s.scheduleOn(nil, delay, action)
}

func (s *scheduler) pushTask(next task) {
	s.sequence++
	next.sequence = s.sequence
	s.queue = append(s.queue, next)
	queue, index := s.queue, len(s.queue)-1
	for parent := (index - 1) / 2; index > 0 && next.isBefore(&queue[parent]); index, parent = parent, (parent-1)/2 {
		queue[index] = queue[parent]
	}
	queue[index] = next
}

func (s *scheduler) popTask() task {
	queue := s.queue
	first, last := queue[0], queue[len(queue)-1]
	queue[len(queue)-1] = task{}
	queue = queue[:len(queue)-1]
	s.queue = queue
	index := 0
	for child := 1; child < len(queue); index, child = child, 2*child+1 {
		if child+1 < len(queue) && queue[child+1].isBefore(&queue[child]) {
			child++
		}
		if !queue[child].isBefore(&last) {
			break
		}
		queue[index] = queue[child]
	}
	if len(queue) > 0 {
		queue[index] = last
	}
	return first
}

// runUntil runs tasks until isDone holds, and returns false if timeout passes first. isDone may be nil.
func (s *scheduler) runUntil(timeout time.Duration, isDone func() bool) bool {
	deadline := s.now + timeout
	for isDone == nil || !isDone() {
		if len(s.queue) == 0 || s.queue[0].at > deadline {
			s.now = deadline
			return false
		}
		next := s.popTask()
		s.now = next.at
		switch owner := next.host; {
		case owner != nil && (!owner.isUp || owner.generation != next.generation):
		case owner != nil && owner.pausedUntil > s.now:
			next.at = owner.pausedUntil
			s.pushTask(next)
		default:
			s.taskCount++
			next.run()
		}
	}
	return true
}

func (s *scheduler) runFor(duration time.Duration) { s.runUntil(duration, nil) }

// drawPercent returns true with the given probability.
func (s *scheduler) drawPercent(percent int) bool {
	return percent > 0 && s.random.IntN(100) < percent
}

// drawDuration returns a uniform duration from low to high.
func (s *scheduler) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(s.random.Int64N(int64(high-low)+1))
}

func (s *scheduler) drawMilliseconds(choices ...int) time.Duration {
	return time.Duration(drawElement(s, choices)) * time.Millisecond
}

func drawElement[T any](scheduler *scheduler, elements []T) T {
	return elements[scheduler.random.IntN(len(elements))]
}

// timer is the single wake-up of a state machine, in which a new deadline replaces the old one.
type timer struct{ deadline, queuedAt time.Duration }

// setTimer calls fire on owner at deadline, or never if deadline is zero.
func (s *scheduler) setTimer(owner *host, timer *timer, deadline time.Duration, fire func()) {
	timer.deadline = deadline
	if deadline == 0 || (timer.queuedAt != 0 && timer.queuedAt <= deadline) {
		return
	}
	timer.queuedAt = deadline
	// The minimum delay lets time pass even if a machine keeps asking for a deadline that is over.
	s.scheduleOn(owner, max(deadline-s.now, 100*time.Microsecond), func() {
		if timer.queuedAt != deadline {
			return
		}
		timer.queuedAt = 0
		if timer.deadline != 0 && timer.deadline <= s.now {
			timer.deadline = 0
			fire()
		} else {
			s.setTimer(owner, timer, timer.deadline, fire)
		}
	})
}

func (h *host) String() string { return h.name }
