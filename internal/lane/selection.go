package lane

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/lane/batch"
	"github.com/haltsafe/haltsafe/internal/mesh"
)

const (
	// Origins fill the best ranked lanes, each to activeUtilization of its share and at most to maxActiveRate. The
	// other lanes only seal heartbeats. A distant connection with packet loss carries less, so a mean lag of the
	// target divides that rate by 1 + lagWeight.
	minActiveCount    = 4
	activeUtilization = 0.7
	maxActiveRate     = 80 << 10
	lagWeight         = 3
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
	// needsEcho is set unless the owner's acknowledgement proves a copy in another site, where there is one.
	needsEcho bool
}

func (t *laneTable) countActiveLanes() int { return t.countNeededLanes(t.capacity.concentration) }

// countNeededLanes returns the number of lanes that carry the observed rate if each seals shareCount shares.
func (t *laneTable) countNeededLanes(shareCount float64) int {
	limits := &t.capacity
	rate := min(activeUtilization*limits.rateLimit/float64(limits.laneCount), maxActiveRate/(1+lagWeight*limits.meanLag))
	return min(max(int(math.Ceil(limits.observedRate/(shareCount*rate))), minActiveCount), limits.laneCount)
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

// isSiteIsolated detects a cut around the node's site, whose own lanes continue. The last peer in another site becomes
// unusable only a status interval after the first.
func (t *laneTable) isSiteIsolated() bool {
	now, missedCount := t.mesh.Now(), 0
	if now-t.capacity.committedAt < max(t.capacity.commit.BlockInterval, time.Second)*3/2 ||
		now-t.sites.heardAt < t.mesh.Self.ScaleDuration(silenceTimeout) {
		return false
	}
	for _, peer := range t.mesh.GetPeers() {
		if peer.IsProvenRemote() && !peer.IsUsable() {
			missedCount++
		}
	}
	return missedCount >= minMissedCount
}

// listCandidates returns the usable lanes by rank, and none if the node is cut off. Avoided lanes are omitted, unless
// there is no other.
func (t *laneTable) listCandidates() []candidate {
	now, hasOtherSite := t.mesh.Now(), t.sites.hasOtherSite()
	if !t.isStandalone() && (t.sites.findReplicaRoundTrip() == mesh.Never || t.areLanesSilent() || t.isSiteIsolated()) {
		return nil
	}
	var preferred, avoided []candidate
	for _, view := range t.listOpenLanes() {
		next := candidate{laneView: view, queue: view.header.Queues[t.getOwnClass()], needsEcho: true}
		if view.Lane.Owner != t.mesh.Self.ID {
			roundTrip, isOwnerRemote, hasRoute := t.transport.GetPath(view.Lane)
			if !hasRoute {
				continue
			}
			next.roundTrip, next.needsEcho = roundTrip, hasOtherSite && !isOwnerRemote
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
func (t *laneTable) selectLane(candidates []candidate, price Price, isBulk bool) (selected candidate, isFound bool) {
	available := slices.DeleteFunc(slices.Clone(candidates), func(lane candidate) bool {
		return lane.outstandingBytes > t.capacity.computeLaneBytes(maxQueueDelay) ||
			price < lane.queue.MinPrice && t.estimateQueueDelay(lane) > maxQueueDelay
	})
	if len(available) == 0 {
		return candidate{}, false
	}
	chooseLane := t.drawBestLane
	if isBulk {
		chooseLane = t.findBulkLane
	}
	selected = chooseLane(available[:min(t.countActiveLanes(), len(available))])
	if t.estimateQueueDelay(selected) > spillDelay {
		selected = chooseLane([]candidate{selected, chooseLane(available)})
	}
	return selected, true
}

// computeCost counts the queue twice and adds the seal period if the acceptance must wait for the batch.
func (t *laneTable) computeCost(lane candidate) time.Duration {
	cost := queueWeight * t.estimateQueueDelay(lane)
	if lane.needsEcho {
		cost = 2*cost + t.computeSealPeriod()
	}
	return lane.roundTrip + cost
}

func (t *laneTable) findBulkLane(lanes []candidate) candidate {
	return slices.MinFunc(lanes, func(a, b candidate) int {
		return cmp.Compare(t.computeBulkCost(a), t.computeBulkCost(b))
	})
}

// computeBulkCost estimates when a further submission would be accepted. A client waits for the slowest one, and with
// packet loss each submission, this one included, takes about another round trip.
func (t *laneTable) computeBulkCost(lane candidate) time.Duration {
	roundTripCount := 3 + float64(lane.outstandingBytes)/targetSubmissionBytes
	cost := time.Duration(roundTripCount*float64(lane.roundTrip)) + t.estimateQueueDelay(lane)
	if lane.needsEcho {
		cost += t.computeSealPeriod() + time.Duration(roundTripCount*float64(t.sites.findReplicaRoundTrip()))
	}
	return cost
}

// computeSealPeriod ignores the concentration, which would otherwise save no batch.
func (t *laneTable) computeSealPeriod() time.Duration {
	return t.mesh.Self.ScaleDuration(min(time.Duration(t.countNeededLanes(1))*batchSpacing, maxSealPeriod))
}

// drawBestLane reorders lanes. It draws more than choiceCount while the best one needs an echo, unless the load
// needs all lanes.
func (t *laneTable) drawBestLane(lanes []candidate) (best candidate) {
	bestCost := mesh.Never
	for index := range lanes {
		if index >= choiceCount && (!best.needsEcho || best.queue.MinPrice > 0 || t.capacity.isNearlyFull()) {
			break
		}
		drawnIndex := index + t.mesh.Random.IntN(len(lanes)-index)
		lanes[index], lanes[drawnIndex] = lanes[drawnIndex], lanes[index]
		if cost := t.computeCost(lanes[index]); cost < bestCost {
			best, bestCost = lanes[index], cost
		}
	}
	return best
}

// computeLanePrice returns the price that over a third of the candidates admit, by weight. Raising it takes two thirds
// of the owners.
func (t *laneTable) computeLanePrice(candidates []candidate) Price {
	prices := make([]mesh.Sample[Price], len(candidates))
	for index, lane := range candidates {
		prices[index] = mesh.Sample[Price]{Value: lane.queue.MinPrice, Power: t.getSampleWeight(lane.laneView)}
	}
	return mesh.FindQuantile(prices, 1.0/3)
}
