package tree

import (
	"cmp"
	"time"

	"github.com/haltsafe/haltsafe/internal/mesh"
)

const (
	// repairDelay is how long a parent may take to deliver a batch that another peer has reported.
	repairDelay      = 150 * time.Millisecond
	duplicateBackoff = 10
	// skipDelay is how long after a new connection a node waits for others, whose peers may retain its next batch,
	// before it continues after a gap.
	skipDelay = 2 * time.Second
	// answerTimeout is how long a peer may take to answer a request, besides two round trips.
	answerTimeout = 400 * time.Millisecond
	// lossyWindowBytes is about the congestion window of TCP at a packet loss of 1%.
	lossyWindowBytes = 12 << 10
	// A node starts one bypass in each bypassInterval, after a burst. When a lane is late in a whole region, all of its
	// nodes would otherwise fill their distant connections with copies. The limit ends after a stall of maxBypassDelay.
	bypassInterval   = 4 * time.Second
	bypassBurstCount = 2
	maxBypassDelay   = 1500 * time.Millisecond
	// While its downlink is full, a node starts no trial, and replaces a source only after maxCongestedDelay without a
	// batch. The late ones are on their way.
	maxCongestedDelay = 4 * time.Second
	// A node above saturatedLoad does the same, since they wait for its core.
	saturatedLoad = 0.97
	// maxHandicap bounds the delay that a peer can gain by reporting a low load.
	maxHandicap = 60 * time.Millisecond
	// retryDelay is the time between the end of a subscription and a repair over the same edge. The other two apply
	// to a repair at a suspect peer, and to a trial.
	suspectRetryDelay = time.Second
	retryDelay        = 250 * time.Millisecond
	trialRetryDelay   = 10 * time.Second
	// minTrialGain is the expected gain that justifies a trial's duplicates.
	minTrialGain = 30 * time.Millisecond
	// maxTrialCount bounds the trials in each maintenanceInterval.
	maxTrialCount = 2
	// After a burst that builds the trees, trials are rare: on a busy host or a lossy link, noise always promises a gain.
	// Those that relieve a busy parent are exempt.
	trialBurstCount = 24
	trialsPerSecond = 0.5
)

func (n *neighbor) getAnswerTimeout() time.Duration { return 2*n.RoundTrip + answerTimeout }

func (e *edge) isSource() bool { return e == e.lane.parent || e == e.lane.candidate }

// requiresSkip reports whether the peer no longer retains the batch after this node's tip.
func (e *edge) requiresSkip() bool { return e.lane.last != nil && e.expiredTip > e.lane.getTip() }

// isWindowLimited reports whether packet loss can keep the connection from carrying the lane and a backlog.
func (e *edge) isWindowLimited() bool {
	return e.lane.byteRate*e.peer.RoundTrip.Seconds() > lossyWindowBytes/2
}

// isBypass reports whether a subscription would use a distant connection although the parent is near.
func (e *edge) isBypass() bool {
	parent := e.lane.parent
	return e.isWindowLimited() && parent != nil && parent.peer.IsUsable() && !parent.isWindowLimited() && !parent.isAhead()
}

// isIndependent reports whether the peer seems not to get its batches through this node.
func (e *edge) isIndependent() bool {
	return !e.isChild && (e.getLead()+e.peer.RoundTrip/2 >= 0 || e.tip > 0 && e.hopCount <= e.lane.path.hopCount)
}

func (e *edge) hasEndedWithin(period, now time.Duration) bool {
	return e.endedAt != 0 && now < e.endedAt+period
}

// computeCost adds a share of the round trip for each lane on the connection. A lost packet delays all of them by a
// round trip, and halves their common congestion window.
func (e *edge) computeCost() time.Duration {
	laneCount := e.peer.sourceCount
	if !e.isSource() {
		laneCount++
	}
	return e.peer.cost + e.peer.RoundTrip*time.Duration(laneCount)/4
}

// computeHandicap returns how much later than the parent the peer may deliver, and still replace it. Otherwise a busy
// node near the owner would never lose a child.
func (e *edge) computeHandicap() time.Duration {
	return min(maxHandicap, max(0, computeLoadCost(e.lane.parent.peer.Load)-computeLoadCost(e.peer.Load)))
}

func (e *edge) relievesParent() bool {
	return e.lane.parent.peer.Load > maxLoad && e.computeHandicap() == maxHandicap
}

// scaleByDuplicates lengthens a timeout, because further subscriptions only add to the queues that cause duplicates.
func (t *Trees) scaleByDuplicates(timeout time.Duration) time.Duration {
	return max(t.mesh.Self.ScaleDuration(timeout), time.Duration(float64(timeout)*(1+duplicateBackoff*t.duplicateShare)))
}

// computeRepairTime returns when a repair may start over an edge that is ahead.
func (t *Trees) computeRepairTime(source *edge) time.Duration {
	delay := t.scaleByDuplicates(repairDelay)
	repairAt := source.awaitedSince
	if parent := source.lane.parent; parent != nil && parent.peer.IsUsable() {
		repairAt += delay
	}
	if current := cmp.Or(source.lane.candidate, source.lane.parent); current != nil &&
		(t.mesh.IsDownlinkFull() || t.mesh.Self.Load > saturatedLoad && current.peer.IsUsable()) {
		repairAt = max(repairAt, min(t.mesh.Now()+repairDelay, current.activeAt+maxCongestedDelay))
	}
	if source.isBypass() {
		repairAt = max(repairAt, min(t.bypassAt, source.lane.advancedAt+maxBypassDelay))
	}
	if !source.hasSlot {
		repairAt += delay
	}
	if source.requiresSkip() {
		// The other peers get a status interval to report the next batch.
		repairAt = max(repairAt+t.computeStatusInterval(), source.announcedAt+skipDelay)
	}
	if source.peer.isSuspect(t.mesh.Now()) {
		// The tip can be false, so it counts only while the lane does not advance.
		return max(max(repairAt, source.lane.advancedAt+delay)+delay, source.endedAt+suspectRetryDelay)
	}
	return max(repairAt, source.endedAt+retryDelay)
}

// repairLane subscribes at the best peer that has an overdue batch. A lane without a source does not wait for one.
func (t *Trees) repairLane(followed *lane) {
	if followed.isOwn {
		return
	}
	t.requestBatches(followed)
	now, repairAt := t.mesh.Now(), mesh.Never
	isEligible := func(e *edge) bool { return !e.isSource() && e.isAhead() && e.peer.IsUsable() }
	for _, other := range followed.edges {
		if isEligible(other) {
			repairAt = min(repairAt, t.computeRepairTime(other))
		}
	}
	if candidate := followed.candidate; candidate != nil && candidate.hasEarlyArrival() {
		repairAt = max(repairAt, max(followed.advancedAt, followed.requestedAt)+candidate.peer.getAnswerTimeout())
	} else if candidate != nil && candidate.isRepair {
		repairAt = max(repairAt, candidate.activeAt+t.scaleByDuplicates(candidate.peer.getAnswerTimeout()))
	}
	switch {
	case repairAt <= now:
		if parent := followed.parent; parent != nil && parent.isAhead() {
			parent.peer.addPenalty(timeoutPenalty, now)
		}
		if candidate := followed.candidate; candidate != nil {
			if candidate.isClaimOpen {
				t.Counters.TimeoutCount++
				t.timeoutShare += 1.0 / 16
				candidate.peer.addPenalty(timeoutPenalty, now)
			}
			t.cancelSubscription(candidate, 0)
		}
		// The cancellation can postpone the repair time of every edge. It has scheduled the next attempt.
		if source := t.selectSource(followed, func(e *edge) bool {
			return isEligible(e) && !e.hasEndedWithin(retryDelay, now) &&
				(!e.requiresSkip() && !e.isBypass() || t.computeRepairTime(e) <= now)
		}); source != nil {
			t.subscribeAt(source, true)
		}
	case repairAt != mesh.Never:
		followed.repairTimer.FireWithin(repairAt - now)
	case followed.parent == nil && followed.candidate == nil:
		if source := t.selectSource(followed, func(e *edge) bool {
			return e.peer.IsUsable() && e.hasSlot && !e.hasEndedWithin(trialRetryDelay, now) && !e.requiresSkip() &&
				e.isIndependent()
		}); source != nil {
			t.subscribeAt(source, false)
		}
	}
}

// selectSource returns the eligible edge with the least expected delay, or nil.
func (t *Trees) selectSource(followed *lane, isEligible func(*edge) bool) (best *edge) {
	now, leastDelay := t.mesh.Now(), mesh.Never
	unprovenDelay := minTrialGain + time.Duration(t.timeoutShare*float64(4*answerTimeout))
	for _, other := range followed.edges {
		if !isEligible(other) {
			continue
		}
		// A peer can claim any lead, so only a proven one gains by it.
		delay := other.computeCost() - other.getLead()
		if !other.peer.hasDeliveredWithin(provenPeriod, now) {
			// Each open subscription counts again, so that the lanes probe different peers at one time.
			delay = max(delay, other.computeCost()) + unprovenDelay*time.Duration(1+other.peer.sourceCount)
		}
		if !other.hasSlot {
			delay += maxLead
		}
		if other.peer.isSuspect(now) {
			delay += 2 * maxLead
		}
		if other.hasEndedWithin(trialRetryDelay, now) {
			// The peer that failed last comes last, so that a few peers cannot take all attempts.
			delay += (other.endedAt + trialRetryDelay - now) / 10
		}
		if other.requiresSkip() {
			delay += RetentionPeriod
		}
		if delay < leastDelay {
			best, leastDelay = other, delay
		}
	}
	return best
}

// startTrials subscribes over the edges that promise the most gain against their lanes' parents.
func (t *Trees) startTrials() {
	if t.mesh.IsDownlinkFull() || t.mesh.Self.Load > saturatedLoad {
		return
	}
	now := t.mesh.Now()
	for range maxTrialCount {
		var best *edge
		bestGain, hasBudget := t.scaleByDuplicates(minTrialGain), t.trialLimiter.TokensAt(t.mesh.GetClock()) >= 1
		for _, followed := range t.lanes {
			if followed.parent == nil || followed.candidate != nil {
				continue
			}
			parentCost := followed.parent.computeCost()
			for _, other := range followed.edges {
				gain := other.getLead() + parentCost - other.computeCost()
				if gain > bestGain && other != followed.parent && other.hasSlot && !other.requiresSkip() &&
					(hasBudget || other.relievesParent()) &&
					other.isIndependent() && other.getLead()+other.computeHandicap() > 0 &&
					other.peer.IsUsable() && !other.peer.isSuspect(now) &&
					!other.hasEndedWithin(trialRetryDelay, now) && (!other.isBypass() || t.bypassAt+bypassInterval <= now) {
					best, bestGain = other, gain
				}
			}
		}
		if best == nil {
			return
		}
		t.trialLimiter.AllowN(t.mesh.GetClock(), 1)
		t.subscribeAt(best, false)
	}
}

func (t *Trees) measureDuplicates() {
	duplicateBytes := float64(t.Counters.DuplicateBytes - t.measuredCounters.DuplicateBytes)
	batchBytes := float64(t.Counters.BatchBytes - t.measuredCounters.BatchBytes)
	t.duplicateShare += (duplicateBytes/max(1, duplicateBytes+batchBytes) - t.duplicateShare) / 4
	t.measuredCounters = t.Counters
}
