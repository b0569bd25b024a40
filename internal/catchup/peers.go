package catchup

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/haltsafe/haltsafe/internal/catchup/catchuppb"
	"github.com/haltsafe/haltsafe/internal/p2p"
)

const (
	// shortSuspension follows a refusal or a timeout, longSuspension data that cannot be used.
	shortSuspension = time.Second
	longSuspension  = 10 * time.Second
	// busyDuration follows a refusal by the peer's budget.
	busyDuration = 400 * time.Millisecond
	// timeoutPenalty is the latency that a timeout counts as, which makes its peer the last choice.
	timeoutPenalty = time.Hour
	// A block takes about slowStartRoundTrips on an idle connection, and transferTime on the link.
	slowStartRoundTrips = 5
	transferTime        = 50 * time.Millisecond
	// latencyLifetime is how long a measured latency counts.
	latencyLifetime = 30 * time.Second
	// A node that is behind asks the probedPeerCount nearest peers for their heights, at most every probeInterval. It
	// passes over those that were silent or behind within probeSuspension.
	probedPeerCount = 16
	probeInterval   = 250 * time.Millisecond
	probeSuspension = 4 * time.Second
)

type peerStatus struct {
	id p2p.ID
	// base is zero until the peer has answered.
	base, height int64
	// A peer that is over its budget gets no request for a block before busyUntil.
	suspendedUntil, busyUntil time.Time
	// isInitialized is set if the peer has answered, and its application has the state of its height.
	isInitialized bool
	// load counts outstanding requests, and timeoutCount the unanswered ones since the last prompt delivery.
	load, timeoutCount int
	// deliveryTime is that of the last response with a block or a chunk, and headTime that of the peer's last block.
	deliveryTime, headTime, probeTime time.Time
	// loadTime is when load last rose from zero.
	loadTime time.Time
	// latency is what the last delivery, or an overdue one, has shown at latencyTime.
	latency     time.Duration
	latencyTime time.Time
	// minLatency is that of the fastest response, or zero. Unlike the connection's round trip, it includes any proxy's.
	minLatency time.Duration
}

// recordResponse keeps the timeouts of a slow link, whose next request would otherwise expire again.
func (s *peerStatus) recordResponse(response *catchuppb.Response, latency time.Duration) {
	s.base, s.isInitialized = response.Base, !response.LacksApplicationState
	s.height = max(s.height, response.Height)
	s.headTime = time.Unix(0, response.HeadTime)
	s.minLatency = min(latency, cmp.Or(s.minLatency, latency))
	if !isDelivery(response) {
		return
	}
	s.deliveryTime = time.Now()
	s.latency = latency
	s.latencyTime = s.deliveryTime
	if latency < promptLatency {
		s.timeoutCount = 0
	}
}

func isDelivery(response *catchuppb.Response) bool {
	return len(response.Block)+len(response.Chunk) > 0
}

// peerTable holds what connected peers claim to have.
type peerTable struct {
	getRoundTrip func(p2p.ID) time.Duration

	mutex sync.Mutex
	peers map[p2p.ID]*peerStatus
	// heightSignal reports that a peer's height has risen.
	heightSignal chan struct{}
}

func newPeerTable(getRoundTrip func(p2p.ID) time.Duration) *peerTable {
	return &peerTable{
		getRoundTrip: getRoundTrip, peers: map[p2p.ID]*peerStatus{}, heightSignal: make(chan struct{}, 1),
	}
}

func (t *peerTable) setHeight(peer p2p.ID, height int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.peers[peer] == nil {
		t.peers[peer] = &peerStatus{id: peer}
	}
	if status := t.peers[peer]; height > status.height {
		status.height = height
		select {
		case t.heightSignal <- struct{}{}:
		default:
		}
	}
}

func (t *peerTable) updatePeer(peer p2p.ID, update func(*peerStatus)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if status := t.peers[peer]; status != nil {
		update(status)
	}
}

func (t *peerTable) removePeer(peer p2p.ID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.peers, peer)
}

func (t *peerTable) suspend(peer p2p.ID, duration time.Duration) {
	t.updatePeer(peer, func(status *peerStatus) {
		if until := time.Now().Add(duration); until.After(status.suspendedUntil) {
			status.suspendedUntil = until
		}
	})
}

func (t *peerTable) getMaxHeight() int64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var height int64
	for _, status := range t.peers {
		height = max(height, status.height)
	}
	return height
}

// getHeadTime returns the time of the latest block that any peer has reported.
func (t *peerTable) getHeadTime() (latest time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, status := range t.peers {
		if status.headTime.After(latest) {
			latest = status.headTime
		}
	}
	return latest
}

// peerFilter selects the peers that can serve a request.
type peerFilter func(*peerStatus) bool

func hasBlock(height int64) peerFilter {
	return func(status *peerStatus) bool { return status.base <= height && height <= status.height }
}

func hasPruned(height int64) peerFilter {
	return func(status *peerStatus) bool { return height < status.base && height < status.height }
}

func isAbove(height int64) peerFilter {
	return func(status *peerStatus) bool { return status.height > height }
}

func isPeer(peer p2p.ID) peerFilter {
	return func(status *peerStatus) bool { return status.id == peer }
}

func isAnyPeer(*peerStatus) bool { return true }

func (f peerFilter) without(excluded ...p2p.ID) peerFilter {
	return func(status *peerStatus) bool { return f(status) && !slices.Contains(excluded, status.id) }
}

// estimateLatency returns how long a delivery would take if it were requested now.
func (t *peerTable) estimateLatency(now time.Time, status *peerStatus) time.Duration {
	latency := slowStartRoundTrips*t.getRoundTrip(status.id) + transferTime
	if now.Sub(status.latencyTime) < latencyLifetime {
		latency = max(latency, status.latency)
	}
	// A peer that has failed stays connected for seconds, and must not get every request.
	if status.load > 0 && !status.loadTime.IsZero() {
		latency = max(latency, min(now.Sub(status.loadTime), now.Sub(status.deliveryTime)))
	}
	return latency + time.Duration(status.load)*max(transferTime, latency/requestsPerPeer)
}

// rankPeers returns the peers that pass filter and are not suspended, by ascending cost. It requires the mutex.
func (t *peerTable) rankPeers(filter peerFilter, getCost func(*peerStatus) time.Duration) []p2p.ID {
	now, costs := time.Now(), map[p2p.ID]time.Duration{}
	for peer, status := range t.peers {
		if filter(status) && !now.Before(status.suspendedUntil) {
			// The random part spreads the nodes of a site over similar peers.
			costs[peer] = getCost(status) + rand.N(transferTime)
		}
	}
	return slices.SortedFunc(maps.Keys(costs), func(a, b p2p.ID) int { return cmp.Compare(costs[a], costs[b]) })
}

// listPeers returns the peers that pass filter and are not suspended, those that would deliver soonest first.
func (t *peerTable) listPeers(filter peerFilter) []p2p.ID {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	return t.rankPeers(filter, func(status *peerStatus) time.Duration {
		return t.estimateLatency(now, status) + timeoutPenalty*time.Duration(status.timeoutCount)
	})
}

// takeProbeTargets returns the nearest peers that may hold later blocks than this node, at height, knows of.
func (t *peerTable) takeProbeTargets(height int64) (targets []p2p.ID) {
	maxHeight := t.getMaxHeight()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	mayBeAhead := func(status *peerStatus) bool {
		return status.height >= height && status.base > 0 || now.Sub(status.probeTime) >= probeSuspension
	}
	nearest := t.rankPeers(mayBeAhead, func(status *peerStatus) time.Duration { return t.getRoundTrip(status.id) })
	for _, peer := range nearest[:min(len(nearest), probedPeerCount)] {
		if status := t.peers[peer]; status.height < maxHeight {
			status.probeTime = now
			targets = append(targets, peer)
		}
	}
	return targets
}

// countPeers returns the length of listPeers.
func (t *peerTable) countPeers(filter peerFilter) (count int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	for _, status := range t.peers {
		if filter(status) && !now.Before(status.suspendedUntil) {
			count++
		}
	}
	return count
}

// hasPeer reports whether any peer passes filter, even a suspended one.
func (t *peerTable) hasPeer(filter peerFilter) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.ContainsFunc(slices.Collect(maps.Values(t.peers)), filter)
}

// needsSnapshot reports whether every usable peer that is past height has pruned it.
func (t *peerTable) needsSnapshot(height int64) bool {
	return t.countPeers(hasBlock(height)) == 0 && t.countPeers(hasPruned(height)) > 0
}
