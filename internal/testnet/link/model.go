package link

import (
	"container/heap"
	"math"
	"math/bits"
	"math/rand/v2"
	"time"

	"github.com/haltsafe/haltsafe/internal/testnet/conditions"
)

const (
	// jitterWindow is how long one jitter draw applies to all traffic toward a site, as a queue on the
	// shared path would. A broadcast then costs one timer expiry per site instead of one per peer.
	jitterWindow = 2 * time.Millisecond
	// Arrivals are rounded to a power of two below 1/16 of their delay, and at most to maxQuantum, for the same reason.
	maxQuantum time.Duration = 1 << 20

	never time.Duration = math.MaxInt64
)

// model is a discrete-event simulation of the packets that one process sends. It reads no clock and has no lock.
type model struct {
	Config
	random *rand.Rand
	paths  []path // indexed by destination site
	// now is the real time. It is ahead of an event that is handled late.
	now time.Duration
	// An acknowledgement needs a wake-up only while some stream is backlogged. Otherwise it is handled late.
	timers, acknowledgements eventQueue
	backloggedCount          int
}

type path struct {
	delay  time.Duration // one way, with the current jitter draw
	expiry time.Duration // of the current jitter draw
}

func newModel(config Config) *model {
	return &model{
		Config: config, paths: make([]path, len(config.RoundTrips)),
		random: rand.New(rand.NewPCG(uint64(config.Seed), uint64(config.Self))),
	}
}

// advanceTime handles the events up to now, each at its own time.
func (m *model) advanceTime(now time.Duration) {
	m.now = now
	for {
		queue := &m.timers
		if m.acknowledgements.getNextTime() < queue.getNextTime() {
			queue = &m.acknowledgements
		}
		if queue.getNextTime() > now {
			return
		}
		next := queue.events[0]
		heap.Pop(queue)
		next.handle(next.due)
	}
}

// getWakeTime returns when advanceTime must be called next.
func (m *model) getWakeTime() time.Duration {
	if m.backloggedCount > 0 {
		return min(m.timers.getNextTime(), m.acknowledgements.getNextTime())
	}
	return m.timers.getNextTime()
}

// drawDelay returns the propagation delay of what leaves for peer at now.
func (m *model) drawDelay(now time.Duration, peer int) time.Duration {
	_, extraDelay := m.Table.GetLinkState(m.Self, peer)
	if m.RoundTrips == nil {
		return extraDelay
	}
	path := &m.paths[m.Endpoints[peer].Site]
	if now >= path.expiry {
		factor := 1 + m.JitterPercent/100*(2*m.random.Float64()-1)
		path.delay = time.Duration(float64(m.getBaseDelay(peer)) * factor)
		path.expiry = now + jitterWindow
	}
	return path.delay + extraDelay
}

func (m *model) drawLoss() bool { return m.LossPercent > 0 && 100*m.random.Float64() < m.LossPercent }

// getReturnDelay returns the delay of an acknowledgement from peer. It waits in the queues, but is never dropped.
func (m *model) getReturnDelay(peer int) time.Duration {
	_, extraDelay := m.Table.GetLinkState(peer, m.Self)
	return m.getBaseDelay(peer) + extraDelay +
		m.Table.GetProcess(peer).Uplink.GetBacklog(m.now) + m.Table.GetProcess(m.Self).Downlink.GetBacklog(m.now)
}

// crossUplink sets the arrival time and the fate of a packet that is sent at sendTime.
func (m *model) crossUplink(sendTime, delay time.Duration, sent *packet) {
	process := m.Table.GetProcess(m.Self)
	sent.arrival = sendTime
	departure, isQueued := queuePacket(sendTime, &process.Uplink, process.BitsPerSecond.Load(), *sent)
	sent.arrival = departure + delay
	sent.isDropped = !isQueued || m.drawLoss()
}

// crossDownlink returns when peer receives a packet, if it does.
func (m *model) crossDownlink(peer int, arrived packet) (departure time.Duration, isReceived bool) {
	if arrived.isDropped || m.isCut(m.Self, peer) {
		return 0, false
	}
	process := m.Table.GetProcess(peer)
	return queuePacket(m.now, &process.Downlink, process.BitsPerSecond.Load(), arrived)
}

func queuePacket(now time.Duration, queue *conditions.LinkQueue, bitRate int64, added packet) (time.Duration, bool) {
	if bitRate == 0 {
		return added.arrival, true
	}
	bitCount := 8 * (added.end - added.start + headerBytes)
	return queue.AddPacket(now, added.arrival, time.Duration(bitCount*int64(time.Second)/bitRate))
}

func roundEventTime(now, due time.Duration) time.Duration {
	return due.Round(min(1<<bits.Len64(uint64(due-now)/32), maxQuantum))
}

type event struct {
	due time.Duration
	// sequence keeps the order of events with equal times.
	sequence uint64
	handle   func(due time.Duration)
}

// eventQueue implements heap.Interface, earliest first.
type eventQueue struct {
	events       []event
	lastSequence uint64
}

func (q *eventQueue) addEvent(due time.Duration, handle func(time.Duration)) {
	q.lastSequence++
	q.events = append(q.events, event{due, q.lastSequence, handle}) // heap.Push would allocate.
	heap.Fix(q, len(q.events)-1)
}

func (q *eventQueue) getNextTime() time.Duration {
	if len(q.events) == 0 {
		return never
	}
	return q.events[0].due
}

func (q *eventQueue) Len() int      { return len(q.events) }
func (q *eventQueue) Swap(i, j int) { q.events[i], q.events[j] = q.events[j], q.events[i] }
func (q *eventQueue) Push(item any) { q.events = append(q.events, item.(event)) }

func (q *eventQueue) Less(i, j int) bool {
	first, second := &q.events[i], &q.events[j]
	return first.due < second.due || first.due == second.due && first.sequence < second.sequence
}

func (q *eventQueue) Pop() any {
	last := len(q.events) - 1
	q.events[last] = event{}
	q.events = q.events[:last]
	return nil
}
