package lane

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/lane/batch"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/stream"
)

const (
	// targetLaneCount is the number of open lanes, unless fewer nodes have power.
	targetLaneCount = 24
	// maxFollowedCount leaves room for lanes that open or close, and maxLanesPerKey for a restart.
	maxFollowedCount = 40
	maxLanesPerKey   = 2
	// An owner seals a batch within busyHeartbeat of one with entries, a queue or a lag, and else within idleHeartbeat.
	busyHeartbeat = 500 * time.Millisecond
	idleHeartbeat = 2 * time.Second
	// A silent lane is replaced after laneTimeout, and dropped after dropTimeout.
	laneTimeout = 5 * time.Second
	dropTimeout = 30 * time.Second
	// A lane that is dropped or not followed is ignored for ignoreDuration, and a faulty one for dropTimeout.
	ignoreDuration  = 3 * time.Second
	maxIgnoredCount = 4096
	// forgeryPenalty is how long the validators of an owner that has sealed a forged transaction get no lane.
	forgeryPenalty = time.Hour
	// maxHeightLag is the number of blocks by which the owner of an open lane can be behind.
	maxHeightLag = 20
	// A node assembles the blocks that it has missed from its batches, while peers retain those. Over maxCatchUpLag
	// blocks behind its peers it follows no lane, so that its link is free for whole blocks. It starts at maxJoinLag.
	maxCatchUpLag = 15
	maxJoinLag    = 3
	// After joinDelay without a lane, a node whose downlink and core have room starts at maxIdleJoinLag. It is waiting
	// for round trips, and could otherwise stay behind by as many blocks as one takes to fetch.
	maxIdleJoinLag = 12
	joinDelay      = 2 * time.Second
	maxIdleLoad    = 0.5
	// For recoveryPeriod after that, or thinPeriod with a full downlink, it opens a lane only if it knows no other. Its
	// peers would all subscribe, which delays its votes, and its busy core would delay their clients.
	recoveryPeriod = 20 * time.Second
	thinPeriod     = time.Minute
	// rateTolerance is the multiple of its share at which a lane is faulty. Nodes can disagree on the share.
	rateTolerance = 4
	// Two clocks drift apart by less than the elapsed time over driftDivisor.
	driftDivisor = 2000
	// At a minimal rate, a lag is that of a longer path. It then fades by the elapsed time over fadeDivisor.
	fadeDivisor = 10
)

// laneView is what a node knows of a lane that it follows.
type laneView struct {
	Lane batch.LaneID
	candidacy
	// header is that of the last batch, which arrived at heardAt. heartbeat is zero before the first batch.
	header             batchHeader
	heardAt, heartbeat time.Duration
	// isBehind is set if the owner was over maxHeightLag blocks behind at heardAt.
	// isOwnerGone is set if this node's connection to the owner has ended since then.
	isBehind, isOwnerGone bool
	// clockOffset is the lowest difference between a batch's arrival and its SealedAt, and lag the last one's excess.
	clockOffset, lag time.Duration
	// weight is the power for which the lane's reports count, as of the last updateWeights.
	weight int64
	// outstandingBytes have been submitted by this node, which prefers other lanes until avoidedUntil.
	outstandingBytes int
	avoidedUntil     time.Duration
	// lateEntry is the last one whose echo has timed out.
	lateEntry stream.ID
	// lateDigest is that of a submission whose reply has timed out, or zero. The reply was due at lateReplyDueAt.
	lateDigest     chain.Hash
	lateReplyDueAt time.Duration
}

func computeHeartbeat(header batchHeader, entries []Entry) time.Duration {
	if len(entries) == 0 && header.Queues == [classCount]queueState{} && header.LagPercent <= 100 {
		return idleHeartbeat
	}
	return busyHeartbeat
}

// excess is what a validator's lanes have sealed beyond rateTolerance, as of updatedAt.
type excess struct {
	byteCount int
	updatedAt time.Duration
}

// laneTable decides which lanes a node follows. The owner and the origin share it.
type laneTable struct {
	mesh      *mesh.Mesh
	transport batch.Transport
	sites     *siteTracker
	capacity  capacity
	// views is sorted by ascending ticket.
	views        []*laneView
	ignoredUntil map[batch.LaneID]time.Duration
	bannedUntil  map[chain.Address]time.Duration
	// excesses goes by validator, since an owner can open any number of lanes in turn.
	excesses map[chain.Address]excess
	// lanelessPower is the power for which no lane stands.
	lanelessPower int64
	provenHeight  int64
	recoveredAt   time.Duration
	// followedAt is the last updatePause at which the node followed any lane, or zero.
	followedAt time.Duration
	// unconfirmedSince is when the node added its oldest record that lacks a backup, or mesh.Never.
	unconfirmedSince time.Duration
}

func (t *laneTable) findView(lane batch.LaneID) *laneView {
	for _, view := range t.views {
		if view.Lane == lane {
			return view
		}
	}
	return nil
}

// isEnded reports whether a lane is closing or silent, or its owner is far behind the chain or has disconnected.
func (t *laneTable) isEnded(view *laneView) bool {
	return view.header.IsClosing || t.mesh.Now()-view.heardAt > laneTimeout || view.isBehind || view.isOwnerGone
}

// markOwnerGone lets a standby open a lane without laneTimeout. The next batch reverts it.
func (t *laneTable) markOwnerGone(peer *mesh.Peer) {
	for _, view := range t.views {
		view.isOwnerGone = view.isOwnerGone || view.Lane.Owner == peer.ID
	}
}

func (t *laneTable) isOpen(view *laneView) bool { return view.heartbeat > 0 && !t.isEnded(view) }

// listOpenLanes returns one for each validator, by rank.
func (t *laneTable) listOpenLanes() (views []*laneView) {
	for _, view := range t.views {
		if t.isOpen(view) && (len(views) == 0 || views[len(views)-1].validator != view.validator) {
			views = append(views, view)
		}
	}
	return views
}

// considerLane follows another node's lane if it has room for it, or can drop an ended or worse one.
func (t *laneTable) considerLane(descriptor batch.Descriptor) error {
	lane := descriptor.Lane
	if t.capacity.hasCommit() && len(t.views) == 0 && !t.sites.isPaused {
		t.updatePause() // A lane starts with a backlog, which a node that is behind would discard.
	}
	if !t.capacity.hasCommit() || t.sites.isPaused || lane.Owner == t.mesh.Self.ID || t.mesh.Now() < t.ignoredUntil[lane] {
		return nil
	}
	claimed := candidacy{node: lane.Owner, credential: descriptor.Credential}
	if err := claimed.updateTicket(t.mesh, &t.capacity.commit); err != nil {
		return fmt.Errorf("credential of lane %v: %w", lane, err)
	}
	if len(claimed.stakes) == 0 || t.isBanned(claimed) {
		return nil // Any peer can omit a credential, so the lane is not ignored.
	}
	competitors := slices.DeleteFunc(slices.Clone(t.views), func(view *laneView) bool {
		return view.validator != claimed.validator
	})
	isFull := len(competitors) >= maxLanesPerKey
	if !isFull {
		competitors, isFull = t.views, len(t.views) >= maxFollowedCount
	}
	if isFull {
		displaced := competitors[len(competitors)-1]
		if index := slices.IndexFunc(competitors, t.isEnded); index >= 0 {
			displaced = competitors[index]
		} else if displaced.compareRank(claimed) <= 0 {
			t.ignoreLane(lane, ignoreDuration)
			return nil
		}
		t.dropLane(displaced.Lane)
	}
	t.followLane(lane, claimed)
	return nil
}

func (t *laneTable) followLane(lane batch.LaneID, owner candidacy) {
	t.views = append(t.views, &laneView{Lane: lane, candidacy: owner, heardAt: t.mesh.Now()})
	t.transport.FollowLane(batch.Descriptor{Lane: lane, Credential: owner.credential})
	t.rankLanes()
}

func (t *laneTable) rankLanes() {
	for _, view := range t.views {
		_ = view.updateTicket(t.mesh, &t.capacity.commit) // After an error, the lane ranks last.
	}
	slices.SortStableFunc(t.views, func(a, b *laneView) int { return a.compareRank(b.candidacy) })
}

func (t *laneTable) dropLane(lane batch.LaneID) {
	t.transport.DropLane(lane)
	t.ignoreLane(lane, ignoreDuration)
}

func (t *laneTable) isBanned(owner candidacy) bool {
	return t.mesh.Now() < t.bannedUntil[owner.validator]
}

// banOwner goes by validator keys, since an owner can open a new lane, and with a new node key. It spares the node's
// own lane, whose entries the node has checked itself.
func (t *laneTable) banOwner(lane batch.LaneID) {
	forger := t.findView(lane)
	if forger == nil || lane.Owner == t.mesh.Self.ID {
		return
	}
	for _, stake := range forger.stakes {
		t.bannedUntil[stake.Validator] = t.mesh.Now() + forgeryPenalty
	}
	for _, view := range slices.Clone(t.views) {
		if view == forger || t.isBanned(view.candidacy) && view.node != t.mesh.Self.ID {
			t.dropLane(view.Lane)
		}
	}
}

// ignoreLane takes a lane that the transport does not follow.
func (t *laneTable) ignoreLane(lane batch.LaneID, duration time.Duration) {
	t.views = slices.DeleteFunc(t.views, func(view *laneView) bool { return view.Lane == lane })
	if len(t.ignoredUntil) < maxIgnoredCount {
		t.ignoredUntil[lane] = t.mesh.Now() + duration
	}
}

func (t *laneTable) updatePause() {
	blockCount := max(t.sites.estimatePeerHeight(), t.provenHeight) - t.capacity.commit.Height
	joinLag := int64(maxJoinLag)
	if len(t.views) > 0 {
		t.followedAt = t.mesh.Now()
	}
	if t.mesh.Now() >= t.followedAt+joinDelay && t.mesh.Self.Load < maxIdleLoad && !t.mesh.IsDownlinkFull() {
		joinLag = maxIdleJoinLag
	}
	t.sites.isPaused = blockCount > maxCatchUpLag || blockCount > joinLag && len(t.views) == 0
	if t.sites.isPaused {
		period := recoveryPeriod
		if t.mesh.IsDownlinkFull() {
			period = thinPeriod
		}
		t.recoveredAt = max(t.recoveredAt, t.mesh.Now()+period)
		for _, view := range t.views {
			t.transport.DropLane(view.Lane)
		}
		t.views = nil
	}
}

func (t *laneTable) expireLanes() {
	now := t.mesh.Now()
	maps.DeleteFunc(t.ignoredUntil, func(_ batch.LaneID, until time.Duration) bool { return until <= now })
	maps.DeleteFunc(t.bannedUntil, func(_ chain.Address, until time.Duration) bool { return until <= now })
	for validator := range t.excesses {
		if t.excesses[validator] = t.drainExcess(validator); t.excesses[validator].byteCount == 0 {
			delete(t.excesses, validator)
		}
	}
	for _, view := range slices.Clone(t.views) {
		if now-view.heardAt > dropTimeout {
			t.dropLane(view.Lane)
		}
	}
}

// drainExcess returns what remains of the validator's excess. None drains in a halt, in which the lanes get no credit.
func (t *laneTable) drainExcess(validator chain.Address) excess {
	now, known := t.mesh.Now(), t.excesses[validator]
	if !t.capacity.isHalted(now) || max(t.sites.estimatePeerHeight(), t.provenHeight) > t.capacity.commit.Height {
		maxRate := rateTolerance * t.capacity.getConfiguredRate() / float64(t.capacity.laneCount)
		known.byteCount = max(known.byteCount-int(maxRate*(now-known.updatedAt).Seconds()), 0)
	}
	return excess{known.byteCount, now}
}

// chargeOwner returns an error if the lane's validator exceeds its rate by more than an honest owner can. The validator
// then gets no new lane for dropTimeout.
func (t *laneTable) chargeOwner(view *laneView, byteCount int) error {
	if byteCount == 0 {
		return nil
	}
	charged := t.drainExcess(view.validator)
	charged.byteCount += byteCount
	// What an honest owner has sealed over seconds can arrive at once.
	share := min(maxConcentration/float64(t.capacity.laneCount), 1)
	backlogBytes := int(share * t.capacity.getConfiguredRate() * batch.MaxBacklogPeriod.Seconds())
	limit := maxSavedBlockCount*t.capacity.commit.CapacityBytes + batch.MaxBodyBytes + backlogBytes
	if charged.byteCount > limit {
		t.bannedUntil[view.validator] = max(t.bannedUntil[view.validator], t.mesh.Now()+dropTimeout)
		return fmt.Errorf("lane exceeds its rate by %d bytes, limit is %d", charged.byteCount, limit)
	}
	t.excesses[view.validator] = charged
	return nil
}

// recordBatch returns the error of chargeOwner.
func (t *laneTable) recordBatch(view *laneView, header batchHeader, entries []Entry) error {
	now, byteCount := t.mesh.Now(), sumBytes(entries)
	if err := t.chargeOwner(view, byteCount); err != nil {
		return err
	}
	offset := now - header.SealedAt
	divisor := time.Duration(driftDivisor)
	if t.capacity.observedRate < outlierFactor*minRateLimit {
		divisor = fadeDivisor
	}
	if view.clockOffset += (now - view.heardAt) / divisor; view.heartbeat == 0 || offset < view.clockOffset {
		view.clockOffset = offset
	}
	view.lag = offset - view.clockOffset
	view.header, view.heardAt, view.heartbeat = header, now, computeHeartbeat(header, entries)
	view.isBehind, view.isOwnerGone = header.Height < t.capacity.commit.Height-maxHeightLag, false
	t.capacity.observedBytes += byteCount
	return nil
}
