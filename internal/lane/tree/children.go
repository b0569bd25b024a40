package tree

import (
	"math"
	"time"
)

const (
	// maxChildCount bounds the children of a lane that a node invites. It accepts further repairs within its capacity.
	maxChildCount = 8
	// maxUplinkShare is the part of the uplink for all children, apart from reserved and guarded ones.
	maxUplinkShare = 0.6
	// invitedShare is the part of the capacity that a node offers. The remainder is for repairs.
	invitedShare = 0.8
	// invitedCopyCount bounds the invited children, in copies of all lanes. The mean over a network is one.
	invitedCopyCount = 2.5
	// Above maxLoad, a node serves at most overloadedCopyCount copies.
	maxLoad             = 0.85
	overloadedCopyCount = 0.75
	// evictionThreshold is the served rate, as a multiple of the capacity, above which a node evicts children.
	evictionThreshold = 1.2
	// starvationDelay is the lag from which a heavier peer displaces a reserved child, on which a subtree depends.
	starvationDelay = time.Second
	// minLaneRate is the number of bytes per second that an idle lane counts for, so that its tree is balanced too.
	minLaneRate = 4 << 10
	// fullCost is the cost of a node that serves as much as it invites, and saturationCost that of a load of 1.
	fullCost       = 80 * time.Millisecond
	saturationCost = 500 * time.Millisecond
	// A load up to freeLoad costs nothing, so that its noise moves no child.
	freeLoad = 0.6
	// A refused repair still gets up to maxRefusalBatchCount batches, from refusalUplinkShare of the uplink.
	maxRefusalBatchCount = 8
	refusalUplinkShare   = 0.1
)

// budget accounts for what a node sends to its children.
type budget struct {
	// laneRate is the sum of getRate over all lanes, and servedRate that over all children.
	laneRate, servedRate float64
	// uplinkFreeAt is when all batches that were sent will have left at the paced rate.
	uplinkFreeAt time.Duration
	// load is a moving average of mesh.Self.Load.
	load float64
	// refusalBytes is what refused repairs can still get in this maintenanceInterval.
	refusalBytes float64
}

func (l *lane) getRate() float64 { return max(l.byteRate, minLaneRate) }

func (t *Trees) sumRates() {
	t.budget.laneRate, t.budget.servedRate = 0, 0
	for _, followed := range t.lanes {
		t.budget.laneRate += followed.getRate()
		t.budget.servedRate += followed.getRate() * float64(followed.childCount)
	}
}

// computeCapacity returns the number of bytes per second that the node can serve.
func (t *Trees) computeCapacity() float64 {
	capacity := maxUplinkShare * t.mesh.Self.UplinkRate
	if t.budget.load > maxLoad {
		return min(capacity, overloadedCopyCount*t.budget.laneRate)
	}
	return capacity
}

// computeInvitedRate returns the served rate up to which the node offers slots. Few or idle lanes cost little, so they
// may have maxChildCount children.
func (t *Trees) computeInvitedRate() float64 {
	return min(invitedShare*t.computeCapacity(), max(invitedCopyCount*t.budget.laneRate, maxChildCount*minLaneRate))
}

func (t *Trees) computeCost() time.Duration {
	utilization := min(2, t.budget.servedRate/max(1, t.computeInvitedRate()))
	return time.Duration(float64(fullCost)*utilization*utilization) + computeLoadCost(t.budget.load)
}

func computeLoadCost(load float64) time.Duration {
	return time.Duration(float64(saturationCost) * math.Pow(max(0, load-freeLoad)/(1-freeLoad), 2))
}

// getReservedCount returns the number of children that need no capacity. No tree then ends at a full node, or depends
// on a single child of its owner.
func (l *lane) getReservedCount() int {
	if l.isOwn {
		return 2
	}
	return 1
}

func (t *Trees) hasSlot(followed *lane) bool {
	limit := t.computeInvitedRate()
	if followed.isOwn {
		limit = t.computeCapacity()
	}
	return followed.childCount < followed.getReservedCount() ||
		followed.childCount < maxChildCount && t.budget.servedRate+followed.getRate() <= limit
}

func (t *Trees) updateBudget(elapsed time.Duration) {
	for _, followed := range t.lanes {
		followed.byteRate += (float64(followed.unmeasuredBytes)/elapsed.Seconds() - followed.byteRate) / 4
		followed.unmeasuredBytes = 0
	}
	t.sumRates()
	t.budget.load += (t.mesh.Self.Load - t.budget.load) / 3
	allowance := refusalUplinkShare * t.mesh.Self.UplinkRate * maintenanceInterval.Seconds()
	t.budget.refusalBytes = min(0, t.budget.refusalBytes) + allowance
	// Evictions are gradual, because the load and the uplink rate are estimates.
	targetRate := max(evictionThreshold*t.computeCapacity(), t.budget.servedRate*7/8)
	for t.budget.servedRate > targetRate {
		lightest := t.findLightestChild(nil)
		if lightest == nil {
			return
		}
		t.refuseChild(lightest)
	}
}

// rankChild is the peer's power. A suspect peer ranks last, since it probably passes nothing on.
func (t *Trees) rankChild(child *edge) int64 {
	if child.peer.isSuspect(t.mesh.Now()) {
		return -1
	}
	return child.peer.Power
}

// findLightestChild returns the child with the least rank, or nil. It spares peers with HasReservedLanes, and the
// reserved children of each lane other than contested.
func (t *Trees) findLightestChild(contested *lane) (lightest *edge) {
	for _, followed := range t.lanes {
		if followed.childCount <= followed.getReservedCount() && followed != contested {
			continue
		}
		for _, child := range followed.edges {
			isEvictable := child.isChild && !child.peer.HasReservedLanes
			if isEvictable && (lightest == nil || t.rankChild(child) < t.rankChild(lightest)) {
				lightest = child
			}
		}
	}
	return lightest
}

// admitChild reports whether child gets a cursor. For a repair, it evicts a lighter child if it must.
func (t *Trees) admitChild(child *edge, isRepair bool) bool {
	if child.peer.HasReservedLanes || t.hasSlot(child.lane) {
		return true
	}
	if !isRepair || t.isUplinkBusy() {
		return false
	}
	if t.budget.servedRate+child.lane.getRate() <= t.computeCapacity() {
		return true
	}
	var contested *lane
	if t.mesh.Now()-child.lane.findRecord(child.sentTip+1).storedAt > starvationDelay {
		contested = child.lane
	}
	lightest := t.findLightestChild(contested)
	if lightest == nil || t.rankChild(lightest) >= t.rankChild(child) {
		return false
	}
	t.refuseChild(lightest)
	return true
}

func (t *Trees) handleSubscription(child *edge, tip uint64, isRepair bool, maxAge time.Duration) {
	followed := child.lane
	t.removeChild(child)
	if maxAge != 0 {
		tip = max(tip, followed.getExpiredTip())
		for tip < followed.getTip() && t.mesh.Now()-followed.findRecord(tip+1).storedAt > maxAge &&
			tip+1 < followed.getTip() {
			tip++
		}
	}
	child.sentTip = tip
	switch {
	case isRepair && followed.findRecord(tip+1) == nil:
		t.refuseChild(child)
	case t.admitChild(child, isRepair):
		child.isChild, child.isAnswerDue = true, isRepair
		followed.childCount++
		t.sumRates()
		t.forwardBatches(followed)
	default:
		for count := 0; isRepair && count < maxRefusalBatchCount && t.budget.refusalBytes > 0; count++ {
			t.budget.refusalBytes -= float64(t.sendNextBatch(child))
		}
		t.refuseChild(child)
	}
}

func (t *Trees) handleCancellation(child *edge) {
	if child.isAnswerDue {
		t.refuseChild(child)
	}
	t.removeChild(child)
}

func (t *Trees) refuseChild(child *edge) {
	t.removeChild(child)
	t.sendMessage(child.peer.Peer, 0, []byte{kindRefusal, child.lane.alias})
}

func (t *Trees) removeChild(child *edge) {
	if child.isChild {
		child.cursor = cursor{}
		child.lane.childCount--
		t.sumRates()
	}
}
