package catchup

import (
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/catchup/catchuppb"
	"github.com/haltsafe/haltsafe/internal/chain"
)

// A block that is requested once a peer has announced it arrives a round trip later. If the chain makes another block
// in that time, a catch-up never ends. So a distant node requests the next blocks early, and peers answer on commit.

const (
	// maxRequestLead is the number of heights above its own for which a server defers requests.
	maxRequestLead = 8
	// maxDeferralTime is below initialRequestTimeout, so that a halt counts as no peer's timeout.
	maxDeferralTime = 4 * time.Second
	// deferralPollInterval is how often a server with deferred requests reads its height.
	deferralPollInterval = 5 * time.Millisecond
)

// computeRequestLead returns for how many heights above a peer's announced one the node may ask it. That is zero
// unless the node is catching up, and its nearest useful peer is half a block interval away.
func (s *Syncer) computeRequestLead(state *chain.State) int64 {
	if !s.isCatchingUp.Load() {
		return 0
	}
	roundTrip := s.peers.getMinLatency(hasBlock(state.Height + 1))
	return min(int64(2*roundTrip/state.Params.BlockInterval()), maxRequestLead)
}

// selectSources returns the peers that hold the block of height or, if none does, those that are within lead of it.
func (t *peerTable) selectSources(height, lead int64) peerFilter {
	if lead == 0 || t.hasPeer(hasBlock(height)) {
		return hasBlock(height)
	}
	return func(status *peerStatus) bool { return status.base <= height && height <= status.height+lead }
}

// getMinLatency returns zero if no peer that passes filter has answered.
func (t *peerTable) getMinLatency(filter peerFilter) (latency time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, status := range t.peers {
		if filter(status) && status.minLatency > 0 && (latency == 0 || status.minLatency < latency) {
			latency = status.minLatency
		}
	}
	return latency
}

// isEarly reports whether queued asks for a block that this node is about to commit.
func (s *server) isEarly(queued queuedRequest) bool {
	lead := queued.request.Height - s.config.Store.Height()
	return queued.request.Kind == catchuppb.Request_BLOCK && lead > 0 && lead <= maxRequestLead &&
		time.Since(queued.arrivalTime) < maxDeferralTime
}

// takeDueRequests removes the deferred requests that are no longer early, and returns them.
func (s *server) takeDueRequests() (due []queuedRequest) {
	s.deferred = slices.DeleteFunc(s.deferred, func(queued queuedRequest) bool {
		isDue := !s.isEarly(queued)
		if isDue {
			due = append(due, queued)
		}
		return isDue
	})
	return due
}
