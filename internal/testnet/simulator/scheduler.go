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

func (first *task) isBefore(second *task) bool {
	return first.at < second.at || (first.at == second.at && first.sequence < second.sequence)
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
func (scheduler *scheduler) scheduleOn(owner *host, delay time.Duration, action func()) {
	next := task{at: scheduler.now + max(delay, 0), host: owner, run: action}
	if owner != nil {
		next.generation = owner.generation
	}
	scheduler.pushTask(next)
}

func (scheduler *scheduler) schedule(delay time.Duration, action func()) {
	scheduler.scheduleOn(nil, delay, action)
}

func (scheduler *scheduler) pushTask(next task) {
	scheduler.sequence++
	next.sequence = scheduler.sequence
	scheduler.queue = append(scheduler.queue, next)
	queue, index := scheduler.queue, len(scheduler.queue)-1
	for parent := (index - 1) / 2; index > 0 && next.isBefore(&queue[parent]); index, parent = parent, (parent-1)/2 {
		queue[index] = queue[parent]
	}
	queue[index] = next
}

func (scheduler *scheduler) popTask() task {
	queue := scheduler.queue
	first, last := queue[0], queue[len(queue)-1]
	queue[len(queue)-1] = task{}
	queue = queue[:len(queue)-1]
	scheduler.queue = queue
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
func (scheduler *scheduler) runUntil(timeout time.Duration, isDone func() bool) bool {
	deadline := scheduler.now + timeout
	for isDone == nil || !isDone() {
		if len(scheduler.queue) == 0 || scheduler.queue[0].at > deadline {
			scheduler.now = deadline
			return false
		}
		next := scheduler.popTask()
		scheduler.now = next.at
		switch owner := next.host; {
		case owner != nil && (!owner.isUp || owner.generation != next.generation):
		case owner != nil && owner.pausedUntil > scheduler.now:
			next.at = owner.pausedUntil
			scheduler.pushTask(next)
		default:
			scheduler.taskCount++
			next.run()
		}
	}
	return true
}

func (scheduler *scheduler) runFor(duration time.Duration) { scheduler.runUntil(duration, nil) }

// drawPercent returns true with the given probability.
func (scheduler *scheduler) drawPercent(percent int) bool {
	return percent > 0 && scheduler.random.IntN(100) < percent
}

// drawDuration returns a uniform duration from low to high.
func (scheduler *scheduler) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(scheduler.random.Int64N(int64(high-low)+1))
}

func (scheduler *scheduler) drawMilliseconds(choices ...int) time.Duration {
	return time.Duration(drawElement(scheduler, choices)) * time.Millisecond
}

func drawElement[T any](scheduler *scheduler, elements []T) T {
	return elements[scheduler.random.IntN(len(elements))]
}

// timer is the single wake-up of a state machine, in which a new deadline replaces the old one.
type timer struct{ deadline, queuedAt time.Duration }

// setTimer calls fire on owner at deadline, or never if deadline is zero.
func (scheduler *scheduler) setTimer(owner *host, timer *timer, deadline time.Duration, fire func()) {
	timer.deadline = deadline
	if deadline == 0 || (timer.queuedAt != 0 && timer.queuedAt <= deadline) {
		return
	}
	timer.queuedAt = deadline
	// The minimum delay lets time pass even if a machine keeps asking for a deadline that is over.
	scheduler.scheduleOn(owner, max(deadline-scheduler.now, 100*time.Microsecond), func() {
		if timer.queuedAt != deadline {
			return
		}
		timer.queuedAt = 0
		if timer.deadline != 0 && timer.deadline <= scheduler.now {
			timer.deadline = 0
			fire()
		} else {
			scheduler.setTimer(owner, timer, timer.deadline, fire)
		}
	})
}

func (host *host) String() string { return host.name }
