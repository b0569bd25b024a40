package tree

import (
	"encoding/binary"
	"time"
)

const (
	// JoinPeriod is how far before FollowLane a lane's batches start, and how far back they resume after a gap.
	JoinPeriod = 3 * time.Second
	// raceMargin is the time for a candidate to send its backlog. After that and a round trip, the next batch decides.
	raceMargin = 20 * time.Millisecond
)

// subscription is the state of this node's last request over an edge.
type subscription struct {
	// activeAt is the time of the request or of the last batch since, and endedAt is zero before the first end.
	activeAt, endedAt time.Duration
	// raceStartedAt is the arrival of the first batch that the candidate can have sent without delay, or zero.
	raceStartedAt time.Duration
	// isRepair is set if the peer had claimed a batch after subscribedTip.
	isRepair bool
	// maySkip is set if the first batch need not follow the tip.
	maySkip bool
	// omitsBacklog is set if the peer starts at its tip, while the parent delivers the batches before that.
	omitsBacklog bool
	// decisiveAt is the time from which a new batch decides the race.
	decisiveAt time.Duration
}

// shouldOmitBacklog reports whether the parent is late but still delivers, and a backlog could take long over e. With
// packet loss, a distant connection carries little more than one lane, so it would never catch up.
func (e *edge) shouldOmitBacklog(now time.Duration) bool {
	return e.isBacklogRequested(now) || e.hasSlot && e.lane.parent != nil &&
		now-e.lane.advancedAt < e.peer.getAnswerTimeout() && (!e.isRepair || e.getLead() > repairDelay/2) &&
		e.isWindowLimited()
}

// subscribeAt makes source the candidate of a lane that has none.
func (t *Trees) subscribeAt(source *edge, isRepair bool) {
	followed, now := source.lane, t.mesh.Now()
	var maxAge time.Duration
	if followed.last == nil {
		maxAge = now - followed.followedAt + JoinPeriod
	} else if source.requiresSkip() {
		maxAge = max(JoinPeriod, now-source.awaitedSince+JoinPeriod/2) // Nothing since the return is skipped.
	}
	if source.isBypass() {
		t.bypassAt = min(max(t.bypassAt, now-bypassBurstCount*bypassInterval), now) + bypassInterval
	}
	followed.candidate = source
	source.peer.sourceCount++
	source.subscription = subscription{
		activeAt: now, decisiveAt: now + source.peer.RoundTrip + raceMargin, isRepair: isRepair, maySkip: maxAge != 0,
	}
	if maxAge == 0 && source.shouldOmitBacklog(now) {
		maxAge, source.omitsBacklog = time.Millisecond, true
		source.decisiveAt += max(0, source.getLead())
	}
	request := binary.BigEndian.AppendUint64([]byte{kindSubscription, followed.alias}, followed.getTip())
	t.sendMessage(source.peer.Peer, 0, appendDuration(append(request, encodeBool(isRepair)), maxAge))
	if isRepair {
		t.Counters.RepairCount++
		t.timeoutShare *= 15.0 / 16
		source.openClaim(now)
		followed.repairTimer.FireWithin(source.peer.getAnswerTimeout())
	} else {
		t.Counters.TrialCount++
	}
}

// cancelSubscription does nothing unless source is a parent or a candidate. It tells even a peer that has ended the
// subscription itself, since that end can refer to an earlier request.
func (t *Trees) cancelSubscription(source *edge, maxDelay time.Duration) {
	followed := source.lane
	switch source {
	case followed.parent:
		followed.parent = nil
	case followed.candidate:
		followed.candidate = nil
	default:
		return
	}
	source.peer.sourceCount--
	// A late answer may still start a lane, since its bytes have been spent.
	source.endedAt, source.maySkip = t.mesh.Now(), source.maySkip && followed.last == nil
	t.sendMessage(source.peer.Peer, maxDelay, []byte{kindCancellation, followed.alias})
	followed.repairTimer.FireWithin(0)
}

// cancelBlockedSources ends the subscriptions whose omitted backlog does not arrive, so that a repair can request it.
func (t *Trees) cancelBlockedSources() {
	for _, followed := range t.lanes {
		for _, early := range followed.earlyArrivals {
			source := early.source
			if source.omitsBacklog && t.mesh.Now()-followed.advancedAt > source.peer.getAnswerTimeout() &&
				!source.isBacklogRequested(t.mesh.Now()) {
				t.cancelSubscription(source, 0)
			}
		}
	}
}

func (t *Trees) handleRefusal(source *edge) {
	source.isExcused = true
	if source.isSource() {
		t.Counters.RefusalCount++
		source.hasSlot = false
		if source.isClaimOpen {
			source.peer.addPenalty(failurePenalty, t.mesh.Now())
		}
		t.cancelSubscription(source, lazyDelay)
	}
}

// decideRace follows each batch from source, which arrived lag after the first copy. It keeps the parent or the
// candidate.
func (t *Trees) decideRace(source *edge, lag time.Duration) {
	followed, now := source.lane, t.mesh.Now()
	parent, candidate := followed.parent, followed.candidate
	if candidate == nil || parent == nil || !source.isSource() {
		if source == candidate {
			t.promoteCandidate(followed)
		}
		return
	}
	if now-lag < candidate.decisiveAt || source != candidate && candidate.hasEarlyArrival() {
		return
	}
	if candidate.raceStartedAt == 0 {
		candidate.raceStartedAt = now - lag
	}
	handicap := candidate.computeHandicap()
	if source == candidate && lag <= handicap {
		t.Counters.SwitchCount++
		t.cancelSubscription(parent, 0)
		t.promoteCandidate(followed)
	} else if now-candidate.raceStartedAt >= handicap {
		if !candidate.isRepair || candidate.isClaimOpen {
			candidate.peer.addPenalty(failurePenalty, now)
		}
		t.cancelSubscription(candidate, 0)
	}
}

func (t *Trees) promoteCandidate(followed *lane) {
	followed.parent, followed.candidate = followed.candidate, nil
	// The leads were measured against the former parent.
	gain := max(0, followed.parent.getLead())
	for _, other := range followed.edges {
		other.leads = [2]time.Duration{other.leads[0] - gain, other.leads[1] - gain}
	}
}
