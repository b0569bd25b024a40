package lane

import (
	"fmt"
	"math"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/lane/batch"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/stream"
)

// tickInterval is the time between two updates of the rates and the ownership.
const tickInterval = 500 * time.Millisecond

// Lanes is one node's state. It implements Service and batch.Listener.
type Lanes struct {
	// OnBlockLimit gets the bytes of transactions that the quorum's links receive within a round. A larger block would
	// time out, which wastes its download.
	OnBlockLimit func(maxBytes int64)

	table     *laneTable
	owner     *owner
	origin    *origin
	pool      Pool
	tickTimer *mesh.Timer
}

// New returns a node's lanes, with a new incarnation of its stream. It registers mesh.ProtocolLanes.
func New(node *mesh.Mesh, pool Pool, newTransport func(batch.Listener) batch.Transport) *Lanes {
	table := &laneTable{
		mesh: node, sites: newSiteTracker(node), unconfirmedSince: mesh.Never,
		capacity:     capacity{laneCount: 1, concentration: 1, congestedRate: math.Inf(1)},
		ignoredUntil: map[batch.LaneID]time.Duration{}, bannedUntil: map[chain.Address]time.Duration{},
		excesses: map[chain.Address]excess{},
	}
	table.sites.onRemovedPeer = table.markOwnerGone
	l := &Lanes{OnBlockLimit: func(int64) {}, table: table, pool: pool}
	l.owner = &owner{
		laneTable: table, pool: pool, deliverBatch: l.deliverBatch, queues: laneQueues{capacity: &table.capacity},
	}
	l.origin = &origin{
		outbox: outbox{laneTable: table, owner: l.owner, byID: map[stream.ID]*outgoingEntry{}},
		pool:   pool, stream: stream.NewOrigin(node.Random.Uint64()), prices: map[stream.Sequence]Price{},
		auditBlockCount: minAuditBlockCount, quota: quota{incarnations: map[uint64]bool{}}, onFlush: func() {},
	}
	l.owner.timer, l.origin.timer = node.NewTimer(l.owner.flushQueues), node.NewTimer(l.origin.flushEntries)
	l.tickTimer = node.NewTimer(l.handleTick)
	table.transport = newTransport(l)
	return l
}

// SetProvenHeight reports a height that the network has committed. On a full link, the statuses that would show it wait
// behind batches.
func (l *Lanes) SetProvenHeight(height int64) { l.table.provenHeight = height }

// IsPaused reports whether the node is so far behind that it follows no lane.
func (l *Lanes) IsPaused() bool { return l.table.sites.isPaused }

// updatePause lets clients wait for a lane anew once the node follows the lanes again.
func (l *Lanes) updatePause() {
	wasPaused := l.IsPaused()
	if l.table.updatePause(); wasPaused && !l.IsPaused() {
		l.origin.laneWaitEnd = l.table.mesh.Now() + maxLaneWait
	}
}

func (l *Lanes) handleTick() {
	l.table.expireLanes()
	l.updatePause()
	l.table.updateWeights()
	measured := l.table.measureStrain()
	l.owner.reportLag(measured.ownLag)
	l.table.capacity.updateRates(measured, l.table.mesh.Now())
	l.origin.quota.handleTick(!l.table.capacity.isNearlyFull())
	l.checkCongestion()
	l.owner.updateOwnership()
	l.origin.updateLaneWait(l.table.listCandidates())
	l.table.capacity.laneCount = max(len(l.table.listOpenLanes()), 1)
	l.table.capacity.updateConcentration(l.table.mesh.Self.Slowdown)
	l.tickTimer.Reset(tickInterval)
}

// Status is a node's view of the lanes.
type Status struct {
	OpenCount, ActiveCount int
	IsOwner                bool
	// IsCutOff is set while submissions get ErrCutOff. Clients that wait for acceptance should then be told so too.
	IsCutOff bool
	// RateLimit and ObservedRate are in bytes per second, for all lanes together.
	RateLimit, ObservedRate float64
}

// GetStatus returns the node's current view.
func (l *Lanes) GetStatus() Status {
	l.origin.refreshAdmission()
	status := Status{IsOwner: l.owner.hasOpenLane(), IsCutOff: l.origin.isCutOff}
	if limits := &l.table.capacity; limits.hasCommit() {
		status.OpenCount, status.ActiveCount = limits.laneCount, l.table.countActiveLanes()
		status.RateLimit, status.ObservedRate = limits.rateLimit, limits.observedRate
	}
	return status
}

func (l *Lanes) GetMinPrice() (Price, error) { return l.origin.getMinPrice() }

func (l *Lanes) AppendTransaction(transaction []byte, price Price) stream.Sequence {
	return l.origin.appendTransaction(transaction, price)
}

func (l *Lanes) GetSpreadTips() SpreadTips {
	tips := SpreadTips{}
	for _, view := range l.table.views {
		tips[view.Lane], _ = l.table.transport.GetSpreadTip(view.Lane, l.table.isCurrent)
	}
	return tips
}

func (l *Lanes) ReportForgedBatch(lane batch.LaneID) { l.table.banOwner(lane) }

func (l *Lanes) RemoveTransaction(sequence stream.Sequence) {
	l.origin.stream.Remove(sequence)
	delete(l.origin.prices, sequence)
}

func (l *Lanes) HandleCommit(commit Commit) {
	if commit.CapacityBytes <= 0 || commit.BlockInterval <= 0 {
		panic(fmt.Sprintf("commit is %+v, expected a positive capacity and interval", commit))
	}
	if !l.table.capacity.hasCommit() {
		l.owner.occupiedAt = l.table.mesh.Now()
		l.tickTimer.Reset(0)
	}
	l.table.capacity.applyCommit(commit, l.table.mesh.Now())
	l.raiseCongestedRate()
	l.table.sites.recordCommit(commit.Height)
	if l.IsPaused() { // Clients return as soon as the node has caught up, which can be long after its last lane.
		l.updatePause()
	}
	l.table.rankLanes()
	l.origin.auditStream()
}

func (l *Lanes) HandleLane(descriptor batch.Descriptor) error {
	return l.table.considerLane(descriptor)
}

func (l *Lanes) HandleLaneFault(lane batch.LaneID, _ error) { l.table.ignoreLane(lane, dropTimeout) }

func (l *Lanes) HandleBatch(received *batch.Batch) error {
	header, entries, err := decodeBatchBody(received.GetBody())
	if err != nil {
		return err
	}
	return l.deliverBatch(received.Reference, header, entries)
}

func (l *Lanes) deliverBatch(source batch.Reference, header batchHeader, entries []Entry) error {
	if err := l.table.recordBatch(l.table.findView(source.Lane), header, entries); err != nil || len(entries) == 0 {
		return err
	}
	l.pool.DeliverEntries(source, entries)
	for _, entry := range entries {
		l.origin.quota.recordDelivery(entry, l.origin.byID[entry.ID] != nil)
	}
	if l.origin.recordEchoes(source, entries) {
		l.HandleReplicaTips(source.Lane)
	}
	return nil
}

func (l *Lanes) HandleReplicaTips(lane batch.LaneID) {
	l.origin.completeEntries(lane)
	l.origin.acceptTransactions()
}

// HandleSubmission ignores a malformed payload, since the last hop has not read it.
func (l *Lanes) HandleSubmission(lane batch.LaneID, isStaked bool, route batch.Route, payload []byte) {
	header, entries, err := decodeMessage[submissionHeader](payload)
	if err != nil || len(payload) > maxEntriesBytes || len(entries) > 1 && sumBytes(entries) > targetSubmissionBytes {
		return
	}
	reply := replyHeader{Digest: computeDigest(lane, header, entries)}
	if lane == l.owner.tip.Lane && l.owner.queueEntries(getStakeClass(isStaked), entries, header.Price, false) {
		reply.Signature = l.table.mesh.Sign(reply.getSignBytes(l.table.mesh))
	}
	l.table.transport.SendReply(lane, route, encodeMessage(reply, nil))
}

func (l *Lanes) HandleReply(lane batch.LaneID, payload []byte) {
	if reply, _, err := decodeMessage[replyHeader](payload); err == nil {
		l.origin.applyReply(l.table.findView(lane), reply)
		l.origin.acceptTransactions()
	}
}
