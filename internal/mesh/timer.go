package mesh

import (
	"math"
	"slices"
	"sort"
	"time"
)

// Never is later than every deadline.
const Never = time.Duration(math.MaxInt64)

// Timer calls a function in the event loop, once for each time that it is set.
type Timer struct {
	mesh     *Mesh
	callback func()
	deadline time.Duration
}

// NewTimer returns a stopped timer.
func (m *Mesh) NewTimer(callback func()) *Timer { return &Timer{m, callback, Never} }

// IsSet reports whether the timer has yet to fire.
func (t *Timer) IsSet() bool { return t.deadline != Never }

// Reset makes the timer fire after delay, in place of any other time. With a delay of zero it fires after the current
// events, and before their flush.
func (t *Timer) Reset(delay time.Duration) {
	t.Stop()
	t.deadline = t.mesh.now + max(delay, 0)
	timers := t.mesh.timers
	index := sort.Search(len(timers), func(index int) bool { return timers[index].deadline > t.deadline })
	t.mesh.timers = slices.Insert(timers, index, t)
}

// FireWithin is Reset, unless the timer is set to fire earlier.
func (t *Timer) FireWithin(delay time.Duration) {
	if t.mesh.now+delay < t.deadline {
		t.Reset(delay)
	}
}

// Stop cancels the call.
func (t *Timer) Stop() {
	if t.IsSet() {
		index := slices.Index(t.mesh.timers, t)
		t.mesh.timers, t.deadline = slices.Delete(t.mesh.timers, index, index+1), Never
	}
}

func (m *Mesh) fireTimers() {
	for len(m.timers) > 0 && m.timers[0].deadline <= m.now {
		timer := m.timers[0]
		timer.Stop()
		timer.callback()
	}
}
