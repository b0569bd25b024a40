package catchup

import (
	"math/rand/v2"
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
	// base is zero until the peer has answered.
	base, height   int64
	suspendedUntil time.Time
	// load counts outstanding requests, and timeoutCount the unanswered ones since the last prompt delivery.
	load, timeoutCount int
}

// recordResponse keeps the timeouts of a slow link, whose next request would otherwise expire again.
func (status *peerStatus) recordResponse(response *catchuppb.Response, latency time.Duration) {
	status.base, status.height = response.Base, max(status.height, response.Height)
	if len(response.Block)+len(response.Chunk) > 0 && latency < initialRequestTimeout/2 {
		status.timeoutCount = 0
	}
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

func (table *peerTable) setHeight(peer p2p.ID, height int64) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.peers[peer] == nil {
		table.peers[peer] = &peerStatus{}
	}
	if status := table.peers[peer]; height > status.height {
		status.height = height
		select {
		case table.heightSignal <- struct{}{}:
		default:
		}
	}
}

func (table *peerTable) updatePeer(peer p2p.ID, update func(*peerStatus)) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if status := table.peers[peer]; status != nil {
		update(status)
	}
}

func (table *peerTable) removePeer(peer p2p.ID) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	delete(table.peers, peer)
}

func (table *peerTable) suspend(peer p2p.ID, duration time.Duration) {
	table.updatePeer(peer, func(status *peerStatus) {
		if until := time.Now().Add(duration); until.After(status.suspendedUntil) {
			status.suspendedUntil = until
		}
	})
}

func (table *peerTable) getMaxHeight() int64 {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	var height int64
	for _, status := range table.peers {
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

// selectPeer returns a random one of the least loaded peers that pass filter, and how many do.
func (table *peerTable) selectPeer(filter peerFilter) (selected p2p.ID, candidateCount int) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	now, lowestRank := time.Now(), 0.0
	for peer, status := range table.peers {
		if !filter(status) || now.Before(status.suspendedUntil) {
			continue
		}
		if rank := float64(status.load+timeoutPenalty*status.timeoutCount) + rand.Float64(); candidateCount == 0 || rank < lowestRank {
			selected, lowestRank = peer, rank
		}
		candidateCount++
	}
	return selected, candidateCount
}

// needsSnapshot reports whether every usable peer that is past height has pruned it.
func (table *peerTable) needsSnapshot(height int64) bool {
	_, holderCount := table.selectPeer(hasBlock(height))
	_, prunedCount := table.selectPeer(hasPruned(height))
	return holderCount == 0 && prunedCount > 0
}
