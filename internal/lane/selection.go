package lane

import (
	"math"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/lane/batch"
	"github.com/haltsafe/haltsafe/internal/mesh"
)

const (
	// Origins fill the best ranked lanes, each to activeUtilization of its share and at most to maxActiveRate, which a
	// distant connection with packet loss carries. The other lanes only seal heartbeats.
	minActiveCount    = 4
	activeUtilization = 0.7
	maxActiveRate     = 80 << 10
	// An origin takes the best of choiceCount random lanes. The best of all would be the same one for every origin.
	choiceCount = 3
	// spillDelay is the queue delay beyond which an origin draws among all lanes.
	spillDelay = 100 * time.Millisecond
	// queueWeight makes an origin leave a near lane before its queue is as long as the path to a distant one.
	queueWeight = 3
	// A lane gets no submission once its heartbeat is late by heartbeatMargin.
	heartbeatMargin = 500 * time.Millisecond
	// A node is cut off if no batch has arrived for silenceTimeout, although minMissedCount heartbeats were due.
	silenceTimeout = 800 * time.Millisecond
	minMissedCount = 3
)

// candidate is a lane to which an origin can submit.
type candidate struct {
	*laneView
	queue     queueState
	roundTrip time.Duration
	// replicationDelay estimates how long it takes to learn of a copy in another site.
	replicationDelay time.Duration
}

func (t *laneTable) countActiveLanes() int {
	rate := min(activeUtilization*t.capacity.getLaneRate(), maxActiveRate)
	return min(max(int(math.Ceil(t.capacity.observedRate/rate)), minActiveCount), t.capacity.laneCount)
}

func (t *laneTable) getOwnClass() stakeClass { return getStakeClass(t.mesh.Self.Power > 0) }

// isStandalone reports whether the node commits without any peer, and has none for a copy.
func (t *laneTable) isStandalone() bool {
	return isQuorum(t.mesh.Self.Power, t.mesh.Self.TotalPower) && t.sites.findReplicaRoundTrip() == mesh.Never
}

// isReplicated reports whether a batch is at a node in another site, or where there is none, at any other node.
func (t *laneTable) isReplicated(echo batch.Reference) bool {
	remoteTip, peerTip := t.transport.GetReplicaTips(echo.Lane)
	return echo.Sequence <= remoteTip || echo.Sequence <= peerTip && !t.sites.hasOtherSite() || t.isStandalone()
}

// areLanesSilent detects a cut about a second before the peers become unusable. A recent status shows that only
// the owners are lost.
func (t *laneTable) areLanesSilent() bool {
	now, missedCount := t.mesh.Now(), 0
	for _, view := range t.views {
		switch silence := now - view.heardAt; {
		case view.Lane.Owner == t.mesh.Self.ID || !t.isOpen(view):
		case silence < silenceTimeout:
			return false
		case silence > view.heartbeat+silenceTimeout-busyHeartbeat:
			missedCount++
		}
	}
	return missedCount >= minMissedCount && now-t.sites.heardAt >= silenceTimeout
}

// listCandidates returns the usable lanes by rank, and none if the node is cut off. Avoided lanes are omitted, unless
// there is no other.
func (t *laneTable) listCandidates() []candidate {
	now, replicaRoundTrip := t.mesh.Now(), t.sites.findReplicaRoundTrip()
	if t.isStandalone() {
		replicaRoundTrip = 0
	} else if replicaRoundTrip == mesh.Never || t.areLanesSilent() {
		return nil
	}
	var preferred, avoided []candidate
	for _, view := range t.listOpenLanes() {
		pathDelay, hasRoute := time.Duration(0), true
		if view.Lane.Owner != t.mesh.Self.ID {
			pathDelay, hasRoute = t.transport.GetPathDelay(view.Lane)
		}
		if !hasRoute {
			continue
		}
		next := candidate{view, view.header.Queues[t.getOwnClass()], 2 * pathDelay, 2 * pathDelay}
		if next.roundTrip < replicaRoundTrip { // The owner is in this site, so only the batch makes a copy.
			next.replicationDelay = replicaRoundTrip + min(replicaRoundTrip, maxSealPeriod)
		}
		if view.Lane.Owner == t.mesh.Self.ID && t.capacity.isNearlyIdle() { // Other owners acknowledge at once.
			next.replicationDelay += batchSpacing
		}
		if now < view.avoidedUntil || now > view.heardAt+view.heartbeat+heartbeatMargin {
			avoided = append(avoided, next)
		} else {
			preferred = append(preferred, next)
		}
	}
	if len(preferred) == 0 {
		return avoided
	}
	return preferred
}

// estimateQueueDelay adds this node's own submissions to the announced delay, which lags behind a burst.
func (t *laneTable) estimateQueueDelay(lane candidate) time.Duration {
	return lane.queue.getDelay() + computeTransferTime(lane.outstandingBytes, t.capacity.getLaneRate())
}

// selectLane returns the lane for a submission with the given price, if any has room for it.
func (t *laneTable) selectLane(candidates []candidate, price Price) (selected candidate, isFound bool) {
	available := slices.DeleteFunc(slices.Clone(candidates), func(lane candidate) bool {
		return lane.outstandingBytes > t.capacity.computeLaneBytes(maxQueueDelay) ||
			price < lane.queue.MinPrice && t.estimateQueueDelay(lane) > maxQueueDelay
	})
	if len(available) == 0 {
		return candidate{}, false
	}
	selected = t.drawBestLane(available[:min(t.countActiveLanes(), len(available))])
	if t.estimateQueueDelay(selected) > spillDelay {
		selected = t.drawBestLane([]candidate{selected, t.drawBestLane(available)})
	}
	return selected, true
}

// computeCost counts the queue twice if the owner is in this site, because the acceptance then waits for it too.
func (t *laneTable) computeCost(lane candidate) time.Duration {
	queueCost := queueWeight * t.estimateQueueDelay(lane)
	if lane.replicationDelay > lane.roundTrip {
		queueCost *= 2
	}
	return lane.replicationDelay + queueCost
}

// drawBestLane reorders lanes.
func (t *laneTable) drawBestLane(lanes []candidate) (best candidate) {
	bestCost := mesh.Never
	for index := range min(choiceCount, len(lanes)) {
		drawnIndex := index + t.mesh.Random.IntN(len(lanes)-index)
		lanes[index], lanes[drawnIndex] = lanes[drawnIndex], lanes[index]
		if cost := t.computeCost(lanes[index]); cost < bestCost {
			best, bestCost = lanes[index], cost
		}
	}
	return best
}

// computeLanePrice returns the price that over a third of the candidates admit. Raising it takes two thirds of
// the owners.
func computeLanePrice(candidates []candidate) Price {
	prices := make([]Price, len(candidates))
	for index, lane := range candidates {
		prices[index] = lane.queue.MinPrice
	}
	slices.Sort(prices)
	return prices[len(prices)/3]
}
