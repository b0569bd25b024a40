package link

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/testnet/conditions"
)

// simulation runs the models of several processes at one site on virtual time.
type simulation struct {
	table  *conditions.Table
	models []*model
	now    time.Duration
}

func newSimulation(processCount int, roundTrip time.Duration, lossPercent float64, megabits int64) *simulation {
	s := &simulation{table: conditions.NewPrivate(processCount)}
	for index := range processCount {
		s.table.GetProcess(index).BitsPerSecond.Store(megabits * 1e6)
		s.models = append(s.models, newModel(Config{
			Self: index, Endpoints: make([]Endpoint, processCount), RoundTrips: [][]time.Duration{{roundTrip}},
			LossPercent: lossPercent, Table: s.table,
		}))
	}
	return s
}

func (s *simulation) openStream(from, to int) *stream { return s.models[from].newStream(to, func() {}) }

func (s *simulation) runUntil(deadline time.Duration, isDone func() bool) {
	for s.now < deadline && !isDone() {
		next := deadline
		for _, model := range s.models {
			next = min(next, model.getWakeTime())
		}
		s.now = max(s.now, next)
		for _, model := range s.models {
			model.advanceTime(s.now)
		}
	}
}

func (s *simulation) sleep(duration time.Duration) {
	s.runUntil(s.now+duration, func() bool { return false })
}

// transferBytes writes byteCount bytes to each stream, and returns the time until all have been delivered.
func (s *simulation) transferBytes(byteCount int, streams ...*stream) time.Duration {
	start := s.now
	for _, written := range streams {
		written.addBytes(start, byteCount)
	}
	s.runUntil(start+time.Hour, func() bool {
		return !slices.ContainsFunc(streams, func(other *stream) bool { return other.deliveredOffset < other.writtenOffset })
	})
	return s.now - start
}

// The expected values are those of Linux's CUBIC (journal/decisions/link-capacity.md).
func TestBurstLatencyMatchesLinux(t *testing.T) {
	for _, expected := range []struct {
		kilobytes             int
		lossPercent, p50, p99 float64
	}{
		{6, 0, 202, 204}, {14, 0, 203, 206}, {40, 0, 403, 407}, {75, 0, 403, 405},
		{6, 1, 201, 821}, {14, 1, 202, 828}, {40, 1, 603, 1228}, {75, 1, 861, 1843},
	} {
		t.Run(fmt.Sprintf("%d KB with %v%% loss", expected.kilobytes, expected.lossPercent), func(t *testing.T) {
			s := newSimulation(2, 200*time.Millisecond, expected.lossPercent, 100)
			request, reply := s.openStream(0, 1), s.openStream(1, 0)
			latencies := make([]float64, 2000)
			for index := range latencies {
				latency := s.transferBytes(1000*expected.kilobytes, request) + s.transferBytes(1, reply)
				latencies[index] = 1000 * latency.Seconds()
				s.sleep(time.Second - latency)
			}
			slices.Sort(latencies)
			p50, p99 := latencies[len(latencies)/2], latencies[len(latencies)*99/100]
			t.Logf("p50 %.0f ms, p99 %.0f ms", p50, p99)
			tolerance := 0.03 + 0.17*expected.lossPercent
			require.InEpsilon(t, expected.p50, p50, tolerance)
			require.InEpsilon(t, expected.p99, p99, tolerance)
		})
	}
}

func TestCapAppliesToAllLinksTogetherInEachDirection(t *testing.T) {
	const peerCount, byteCount = 10, 2_500_000
	s := newSimulation(peerCount+1, 20*time.Millisecond, 0, 100)
	s.table.GetProcess(0).BitsPerSecond.Store(10e6)
	var outbound, inbound []*stream
	for peer := 1; peer <= peerCount; peer++ {
		outbound = append(outbound, s.openStream(0, peer))
		inbound = append(inbound, s.openStream(peer, 0))
	}
	minSeconds := peerCount * byteCount * 8 / 10e6 * (maxPayloadBytes + headerBytes) / maxPayloadBytes
	for _, streams := range [][]*stream{outbound, inbound, slices.Concat(outbound, inbound)} {
		seconds := s.transferBytes(byteCount, streams...).Seconds()
		require.Greater(t, seconds, minSeconds)
		require.Less(t, seconds, 1.25*minSeconds)
	}
}

func TestQueueDelaysOtherStreamsAndDropsAboveItsBound(t *testing.T) {
	s := newSimulation(3, 2*time.Millisecond, 0, 10)
	sendBursts := func(streamCount int) (streams []*stream) {
		for range streamCount {
			streams = append(streams, s.openStream(0, 1))
			streams[len(streams)-1].addBytes(s.now, initialWindow*maxPayloadBytes)
		}
		return streams
	}
	// Each burst occupies the uplink for 12 ms.
	sendBursts(5)
	require.InDelta(t, 61*time.Millisecond, s.transferBytes(1, s.openStream(0, 2)), float64(2*time.Millisecond))
	last := sendBursts(20)[19]
	backlog := s.table.GetProcess(0).Uplink.GetBacklog(s.now)
	require.InDelta(t, conditions.MaxQueueDelay, backlog, float64(2*time.Millisecond))
	require.Less(t, s.transferBytes(0, last), 5*time.Second)
	require.Less(t, last.slowStartThreshold, float64(initialWindow))
}

func TestWindowRestartsAfterIdling(t *testing.T) {
	const roundTrip, byteCount = 100 * time.Millisecond, 70 * maxPayloadBytes
	s := newSimulation(2, roundTrip, 0, 0)
	sender := s.openStream(0, 1)
	coldLatency := s.transferBytes(byteCount, sender)
	require.InEpsilon(t, 5*roundTrip/2, coldLatency, 0.02)
	s.sleep(roundTrip)
	require.InEpsilon(t, roundTrip/2, s.transferBytes(byteCount, sender), 0.02)
	s.sleep(5 * time.Second)
	require.InEpsilon(t, coldLatency, s.transferBytes(byteCount, sender), 0.02)
}

func TestStreamBacksOffDuringACut(t *testing.T) {
	s := newSimulation(2, 50*time.Millisecond, 0, 0)
	sender := s.openStream(0, 1)
	heal, err := s.table.AddLinkRule(conditions.LinkRule{A: []int{0}, B: []int{1}, Cut: true})
	require.NoError(t, err)
	sender.addBytes(s.now, 100)
	s.sleep(10 * time.Second)
	heal()
	// The timeout is 250 ms, so the retransmissions are at 0.25, 0.5, 1, 2, 4, 8 and 16 s.
	require.InEpsilon(t, 6*time.Second, s.transferBytes(0, sender), 0.02)
}

func BenchmarkTransferChunk(b *testing.B) {
	s := newSimulation(2, 200*time.Millisecond, 0.1, 100)
	sender := s.openStream(0, 1)
	for b.Loop() {
		s.transferBytes(11_000, sender)
	}
}
