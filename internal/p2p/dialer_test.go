package p2p

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform/overload"
)

// dialSimulation runs the dialer of one node of a large network on a fake clock. An ID's first byte is its rank.
type dialSimulation struct {
	book          addressBook
	connected     map[ID]bool
	overloadDelay time.Duration
	dialCount     int
}

type dialOutcome int

const (
	outcomeConnected dialOutcome = iota
	outcomeRefused
	outcomeHandshakePending
)

func newDialSimulation() *dialSimulation {
	s := &dialSimulation{connected: map[ID]bool{}}
	s.book.getValidators = func() *chain.ValidatorSet { return nil }
	s.book.seedDialedAt = time.Now()
	for rank := range byte(2 * maxRelayCount) {
		s.book.addConfigured(ID{rank}, "", false)
	}
	return s
}

func (s *dialSimulation) run(duration time.Duration, getOutcome func(rank int) dialOutcome) {
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); {
		dials, _ := s.book.planDials(dialPolicy{
			now: time.Now(), relayCount: maxRelayCount, intervalScale: maxIntervalScale, overloadDelay: s.overloadDelay,
			hasFewRelays: len(s.connected) < minRelaysForRateLimit,
			getLink:      func(id ID) (bool, bool) { return s.connected[id], true },
		})
		s.dialCount += len(dials)
		for _, planned := range dials {
			s.completeDial(planned, getOutcome(int(planned.entry.ID[0])))
		}
		time.Sleep(tickInterval / 10)
	}
}

func (s *dialSimulation) completeDial(planned plannedDial, outcome dialOutcome) {
	var err error = syscall.ECONNREFUSED
	if outcome != outcomeRefused {
		s.book.beginHandshake(planned)
		err = nil
	}
	if outcome == outcomeConnected {
		s.connected[planned.entry.ID] = true
	}
	if outcome != outcomeHandshakePending {
		s.book.recordResult(planned.entry.ID, err)
		s.book.endDial(planned.entry)
	}
}

// failRanks gives outcome to count relays, and connects to all other nodes.
func failRanks(firstRank, count int, outcome dialOutcome) func(int) dialOutcome {
	return func(rank int) dialOutcome {
		if firstRank <= rank && rank < firstRank+count {
			return outcome
		}
		return outcomeConnected
	}
}

func TestLimitRedialRateAndFindRelaysThatReturnTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const failedCount = 32
		s := newDialSimulation()
		s.run(time.Minute, failRanks(0, failedCount, outcomeRefused))
		require.GreaterOrEqual(t, len(s.connected), maxRelayCount)
		s.dialCount = 0
		s.run(time.Minute, failRanks(0, failedCount, outcomeRefused))
		require.LessOrEqual(t, s.dialCount, 6*60)

		s.book.recordResult(ID{0}, nil)
		s.run(2*time.Second, failRanks(0, 0, outcomeRefused))
		for rank := range byte(failedCount) {
			require.True(t, s.connected[ID{rank}], "rank %d", rank)
		}
	})
}

func TestDialNoReplacementForRelayThatIsSlowAfterItsStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slowCount = maxRelayCount - maxActiveDials
		s := newDialSimulation()
		s.run(time.Second, failRanks(maxActiveDials, slowCount, outcomeRefused))
		s.run(dormantRedialInterval+time.Minute, failRanks(maxActiveDials, slowCount, outcomeHandshakePending))
		require.Less(t, len(s.connected), maxActiveDials+slowCount/3)
	})
}

func TestDialPastPausedRelays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newDialSimulation()
		s.run(2*slowHandshakeThreshold, failRanks(0, maxActiveDials, outcomeHandshakePending))
		require.Len(t, s.connected, maxRelayCount-maxActiveDials)
	})
}

func TestReplaceRelaysSlowlyDuringOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newDialSimulation()
		s.overloadDelay = overload.MaxDelay
		s.run(time.Minute, failRanks(maxRelayCount/2, maxRelayCount/2, outcomeRefused))
		require.InDelta(t, maxRelayCount/2+7, len(s.connected), 1)
	})
}

func TestIgnoreFewSlowPeersInQueueDelay(t *testing.T) {
	var meter queueDelayMeter
	for range 2 * minSampledPeers {
		meter.addSample(ID{0}, time.Second)
	}
	require.Zero(t, meter.measureDelay(), "one peer has one sample")
	for index := range byte(minSampledPeers) {
		meter.addSample(ID{index}, time.Second)
	}
	require.Equal(t, time.Second, meter.measureDelay())
	for index := range byte(minSampledPeers) {
		meter.addSample(ID{1: 1 + index}, 0)
	}
	require.Zero(t, meter.measureDelay())
}
