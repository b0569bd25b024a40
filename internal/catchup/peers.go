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
	// timeoutPenalty is the load that a timeout counts as, which makes its peer the last choice.
	timeoutPenalty = 1000
)

type peerStatus struct {
	id p2p.ID
	// base is zero until the peer has answered.
	base, height   int64
	suspendedUntil time.Time
	// load counts outstanding requests, and timeoutCount the unanswered ones since the last prompt delivery.
	load, timeoutCount int
	// deliveryTime and latency describe the last response with a block or a chunk.
	deliveryTime time.Time
	latency      time.Duration
}

// recordResponse keeps the timeouts of a slow link, whose next request would otherwise expire again.
func (s *peerStatus) recordResponse(response *catchuppb.Response, latency time.Duration) {
	s.base = response.Base
	s.height = max(s.height, response.Height)
	if !isDelivery(response) {
		return
	}
	s.deliveryTime = time.Now()
	s.latency = latency
	if latency < promptLatency {
		s.timeoutCount = 0
	}
}

func isDelivery(response *catchuppb.Response) bool {
	return len(response.Block)+len(response.Chunk) > 0
}

// peerTable holds what connected peers claim to have.
type peerTable struct {
	mutex sync.Mutex
	peers map[p2p.ID]*peerStatus
	// heightSignal reports that a peer's height has risen.
	heightSignal chan struct{}
}

func newPeerTable() *peerTable {
	return &peerTable{peers: map[p2p.ID]*peerStatus{}, heightSignal: make(chan struct{}, 1)}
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

func isAnyPeer(*peerStatus) bool { return true }

func (f peerFilter) without(excluded ...p2p.ID) peerFilter {
	return func(status *peerStatus) bool { return f(status) && !slices.Contains(excluded, status.id) }
}

// listPeers returns the peers that pass filter and are not suspended, the least loaded and fastest first.
// Equal ones are in random order.
func (t *peerTable) listPeers(filter peerFilter) []p2p.ID {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now, ranks := time.Now(), map[p2p.ID]float64{}
	for peer, status := range t.peers {
		if filter(status) && !now.Before(status.suspendedUntil) {
			rank := status.load + timeoutPenalty*status.timeoutCount + int(status.latency/busyLatency)
			ranks[peer] = float64(rank) + rand.Float64()
		}
	}
	return slices.SortedFunc(maps.Keys(ranks), func(a, b p2p.ID) int { return cmp.Compare(ranks[a], ranks[b]) })
}

func (t *peerTable) countPeers(filter peerFilter) int { return len(t.listPeers(filter)) }

// needsSnapshot reports whether every usable peer that is past height has pruned it.
func (t *peerTable) needsSnapshot(height int64) bool {
	return t.countPeers(hasBlock(height)) == 0 && t.countPeers(hasPruned(height)) > 0
}
