// Package tree gets each batch of each lane once to each node of a mesh, and carries submissions to the lanes' owners.
//
// A node announces the lanes that it follows, and subscribes to each at one peer, its parent. Every status tells which
// batches the sender retains, and how long ago it received the last. A node subscribes at a second peer, the
// candidate, if that holds a batch that is overdue (a repair) or would deliver earlier (a trial). It then keeps
// whichever of the two delivers first. Only signatures and deliveries are trusted; a status is a hint.
//
// The package is pure, and runs in the event loop of a mesh.Mesh.
package tree

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/haltsafe/haltsafe/internal/lane/batch"
	"github.com/haltsafe/haltsafe/internal/mesh"
)

const (
	// MaxLaneCount bounds the lanes that a node follows.
	MaxLaneCount = 64
	// MaxCredentialBytes bounds the credential of a descriptor.
	MaxCredentialBytes = 128 << 10
	// maintenanceInterval is the period of rate measurement, eviction, expiry and trials.
	maintenanceInterval = 500 * time.Millisecond
	// reportInterval is the period of Listener.HandleLane for one lane. The reports end when the peer's tip has not
	// risen for stallTimeout, or nodes would make each other follow a dead lane forever.
	reportInterval = time.Second
	stallTimeout   = 5 * time.Second
	// A node remembers the tip of up to maxDroppedCount dropped lanes, each for droppedLifetime.
	droppedLifetime = 5 * time.Minute
	maxDroppedCount = 4096
	// statusGap is the mean time between two statuses of a node, to any peers. A missing batch shows in the next
	// status of any peer, so the time to detect it does not depend on the number of peers.
	statusGap = 40 * time.Millisecond
	// lazyDelay is the delay of messages for which no peer waits.
	lazyDelay = time.Second
)

// Counters hold totals since the start of the node.
type Counters struct {
	// BatchCount and BatchBytes cover the batches that were passed to the Listener, and DepthSum their hop counts.
	BatchCount, BatchBytes, DepthSum int64
	// DuplicateBytes is the size of the batches that were received and discarded.
	DuplicateBytes int64
	// RepairCount and TrialCount count subscriptions, and SwitchCount those that replaced a parent.
	RepairCount, TrialCount, SwitchCount int64
	// RefusalCount counts the subscriptions that a peer refused or ended, and TimeoutCount the unanswered ones.
	RefusalCount, TimeoutCount int64
	// GapCount counts the times that a lane continued after batches that no peer retained.
	GapCount int64
}

// droppedLane keeps a dead lane from circulating. Each node that follows it again announces it again, and with a full
// table it also displaces another lane.
type droppedLane struct {
	tip       uint64
	expiresAt time.Duration
}

// Trees is one node's part of all trees. It implements batch.Transport and mesh.Protocol.
type Trees struct {
	Counters Counters

	mesh     *mesh.Mesh
	listener batch.Listener
	// lanes are the followed ones, in the order of FollowLane.
	lanes     []*lane
	lanesByID map[batch.LaneID]*lane
	// droppedLanes are reported again only once a peer offers a batch after their tip.
	droppedLanes map[batch.LaneID]droppedLane
	// neighbors is indexed by mesh.Peer.Index.
	neighbors []*neighbor
	store     store
	budget    budget

	maintenanceTimer, pacingTimer, reportTimer *mesh.Timer
	maintainedAt                               time.Duration
	// duplicateShare is the recent share of duplicates among the received bytes, measured up to measuredCounters.
	duplicateShare   float64
	measuredCounters Counters
	// timeoutShare is the recent share of timeouts among the repairs.
	timeoutShare float64
	// trialLimiter bounds the trials.
	trialLimiter *rate.Limiter
	// bypassAt is the earliest time of the next bypass.
	bypassAt time.Duration
	// progressedAt is the last time at which a new batch arrived, or a withholder was disconnected.
	progressedAt time.Duration
}

// New registers the protocol with node.
func New(node *mesh.Mesh, listener batch.Listener) *Trees {
	t := newUnregistered(node, listener)
	node.Register(mesh.ProtocolTrees, t)
	return t
}

func newUnregistered(node *mesh.Mesh, listener batch.Listener) *Trees {
	t := &Trees{
		mesh: node, listener: listener, lanesByID: map[batch.LaneID]*lane{}, droppedLanes: map[batch.LaneID]droppedLane{},
		trialLimiter: rate.NewLimiter(trialsPerSecond, trialBurstCount),
	}
	t.pacingTimer, t.reportTimer = node.NewTimer(t.advanceCursors), node.NewTimer(t.reportLanes)
	t.maintenanceTimer = node.NewTimer(t.runMaintenance)
	t.maintenanceTimer.Reset(maintenanceInterval)
	return t
}

func (t *Trees) AddPeer(peer *mesh.Peer) {
	for len(t.neighbors) <= peer.Index {
		t.neighbors = append(t.neighbors, nil)
	}
	t.neighbors[peer.Index] = &neighbor{Peer: peer, routeLabel: uint16(t.mesh.Random.Uint32())}
	for _, followed := range t.lanes {
		t.sendAnnouncement(peer, followed)
	}
	t.mesh.SetStatusInterval(t.computeStatusInterval())
}

func (t *Trees) RemovePeer(peer *mesh.Peer) {
	for _, removed := range t.neighbors[peer.Index].edges {
		if removed != nil {
			t.removeEdge(removed)
		}
	}
	t.neighbors[peer.Index] = nil
	t.mesh.SetStatusInterval(t.computeStatusInterval())
}

func (t *Trees) computeStatusInterval() time.Duration {
	return time.Duration(len(t.mesh.GetPeers())) * t.mesh.Self.ScaleDuration(statusGap)
}

func (t *Trees) FollowLane(descriptor batch.Descriptor) {
	if t.lanesByID[descriptor.Lane] != nil || len(t.lanes) == MaxLaneCount ||
		len(descriptor.Credential) > MaxCredentialBytes {
		panic(fmt.Sprintf("lane %v is followed already, or its credential of %d bytes or the %d other lanes exceed a limit",
			descriptor.Lane, len(descriptor.Credential), len(t.lanes)))
	}
	followed := &lane{Descriptor: descriptor, followedAt: t.mesh.Now()}
	followed.repairTimer = t.mesh.NewTimer(func() { t.repairLane(followed) })
	followed.requestTimer = t.mesh.NewTimer(func() { t.requestBatches(followed) })
	for slices.ContainsFunc(t.lanes, func(other *lane) bool { return other.alias == followed.alias }) {
		followed.alias++
	}
	t.lanes, t.lanesByID[descriptor.Lane] = append(t.lanes, followed), followed
	t.sumRates()
	for _, peer := range t.mesh.GetPeers() {
		t.sendAnnouncement(peer, followed)
		if announced := t.neighbors[peer.Index].findEdge(descriptor.Lane); announced != nil {
			followed.attachEdge(announced)
		}
	}
	// A lane of this node that a peer knows already is from before a restart.
	followed.isOwn = descriptor.Lane.Owner == t.mesh.Self.ID && len(followed.edges) == 0
}

func (t *Trees) DropLane(id batch.LaneID) {
	dropped := t.lanesByID[id]
	if dropped == nil {
		return
	}
	delete(t.lanesByID, id)
	if earlier, isKnown := t.droppedLanes[id]; isKnown || len(t.droppedLanes) < maxDroppedCount {
		t.droppedLanes[id] = droppedLane{max(earlier.tip, dropped.getTip()), t.mesh.Now() + droppedLifetime}
	}
	t.lanes = deleteElement(t.lanes, dropped)
	t.sumRates()
	dropped.repairTimer.Stop()
	dropped.requestTimer.Stop()
	t.store.removeLane(dropped)
	isStalled := t.mesh.Now()-max(dropped.followedAt, dropped.advancedAt) > stallTimeout
	for _, peer := range t.mesh.GetPeers() {
		maxDelay := mesh.MaxStatusInterval
		if edge := t.neighbors[peer.Index].findEdge(id); edge != nil && !isStalled && (edge.isChild || edge.isSource()) {
			maxDelay = 0 // Only these peers wait for a batch, or send one.
		}
		t.sendMessage(peer, maxDelay, []byte{kindWithdrawal, dropped.alias})
	}
	for _, detached := range dropped.edges {
		if detached.isSource() {
			detached.peer.sourceCount--
		}
		detached.awaitedTip, detached.claim = 0, claim{}
		detached.lane, detached.subscription, detached.cursor = nil, subscription{}, cursor{}
		detached.reportAt = t.mesh.Now() + reportInterval
	}
}

func (t *Trees) runMaintenance() {
	now := t.mesh.Now()
	t.maintenanceTimer.Reset(maintenanceInterval)
	t.mesh.SetStatusInterval(t.computeStatusInterval())
	t.store.expireRecords(now)
	maps.DeleteFunc(t.droppedLanes, func(_ batch.LaneID, dropped droppedLane) bool { return dropped.expiresAt <= now })
	t.updateBudget(now - t.maintainedAt)
	t.maintainedAt = now
	t.measureDuplicates()
	t.disconnectWithholders()
	t.cancelBlockedSources()
	t.startTrials()
	t.reportLanes()
}

func deleteElement[Element comparable](elements []Element, deleted Element) []Element {
	return slices.DeleteFunc(elements, func(element Element) bool { return element == deleted })
}
