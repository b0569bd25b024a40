package lane

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/lane/batch"
	"github.com/haltsafe/haltsafe/internal/mesh"
)

const (
	// targetLaneCount is the number of open lanes, unless fewer nodes have power.
	targetLaneCount = 24
	// maxFollowedCount leaves room for lanes that open or close, and maxLanesPerOwner for a restart.
	maxFollowedCount = 40
	maxLanesPerOwner = 2
	// termBlockCount is the number of blocks between two draws of a node's ticket.
	termBlockCount = 1800
	// resolveBlockCount is the number of blocks for which the power of an owner is cached.
	resolveBlockCount = 64
	// An owner seals a batch within busyHeartbeat of one with entries or a queue, and otherwise within idleHeartbeat.
	busyHeartbeat = 500 * time.Millisecond
	idleHeartbeat = 2 * time.Second
	// A silent lane is replaced after laneTimeout, and dropped after dropTimeout.
	laneTimeout = 5 * time.Second
	dropTimeout = 30 * time.Second
	// A lane that is dropped or not followed is ignored for ignoreDuration, and a faulty one for dropTimeout.
	ignoreDuration  = 3 * time.Second
	maxIgnoredCount = 4096
	// maxHeightLag is the number of blocks by which the owner of an open lane can be behind.
	maxHeightLag = 20
	// rateTolerance is the multiple of its share at which a lane is faulty. Nodes can disagree on the share.
	rateTolerance = 4
)

// laneView is what a node knows of a lane that it follows.
type laneView struct {
	batch.Descriptor
	power, resolvedHeight int64
	ticket                float64
	// header is that of the last batch, which arrived at heardAt. heartbeat is zero before the first batch.
	header             batchHeader
	heardAt, heartbeat time.Duration
	// excessBytes is what the lane has sealed beyond rateTolerance.
	excessBytes int
	// outstandingBytes have been submitted by this node, which prefers other lanes until avoidedUntil.
	outstandingBytes int
	avoidedUntil     time.Duration
}

func computeHeartbeat(header batchHeader, entries []Entry) time.Duration {
	if len(entries) == 0 && header.Queues == [classCount]queueState{} {
		return idleHeartbeat
	}
	return busyHeartbeat
}

// drawTicket returns an exponential variate with rate power, which all nodes compute alike. The lowest tickets are
// therefore a sample by power. Each node's terms have their own phase, so lanes change owners one at a time.
func drawTicket(node mesh.NodeID, power, height int64) float64 {
	term := (uint64(height) + uint64(binary.BigEndian.Uint32(node[:]))) / termBlockCount
	hash := sha256.Sum256(binary.BigEndian.AppendUint64(node[:], term))
	return -math.Log((float64(binary.BigEndian.Uint64(hash[:])>>12)+0.5)/(1<<52)) / float64(power)
}

// laneTable decides which lanes a node follows. The owner and the origin share it.
type laneTable struct {
	mesh      *mesh.Mesh
	transport batch.Transport
	capacity  capacity
	// views is sorted by ascending ticket.
	views        []*laneView
	ignoredUntil map[batch.LaneID]time.Duration
}

func (t *laneTable) findView(lane batch.LaneID) *laneView {
	for _, view := range t.views {
		if view.Lane == lane {
			return view
		}
	}
	return nil
}

// isEnded reports whether a lane is closing, silent, or far behind the chain.
func (t *laneTable) isEnded(view *laneView) bool {
	return view.header.IsClosing || t.mesh.Now()-view.heardAt > laneTimeout ||
		view.heartbeat > 0 && view.header.Height < t.capacity.commit.Height-maxHeightLag
}

func (t *laneTable) isOpen(view *laneView) bool { return view.heartbeat > 0 && !t.isEnded(view) }

// countOpenLanes counts those with a ticket below maxTicket, other than the node's own.
func (t *laneTable) countOpenLanes(maxTicket float64) (laneCount int) {
	for _, view := range t.views {
		if view.ticket < maxTicket && view.Lane.Owner != t.mesh.Self.ID && t.isOpen(view) {
			laneCount++
		}
	}
	return laneCount
}

// considerLane follows another node's lane if it has room for it, or can drop an ended or worse one.
func (t *laneTable) considerLane(descriptor batch.Descriptor) error {
	lane := descriptor.Lane
	if !t.capacity.hasCommit() || lane.Owner == t.mesh.Self.ID || t.mesh.Now() < t.ignoredUntil[lane] {
		return nil
	}
	power, err := t.mesh.ResolvePower(lane.Owner, descriptor.Credential)
	if err != nil {
		return fmt.Errorf("credential of lane %v: %w", lane, err)
	}
	if power == 0 {
		return nil // Any peer can omit a credential, so the lane is not ignored.
	}
	competitors := slices.DeleteFunc(slices.Clone(t.views), func(v *laneView) bool { return v.Lane.Owner != lane.Owner })
	isFull := len(competitors) >= maxLanesPerOwner
	if !isFull {
		competitors, isFull = t.views, len(t.views) >= maxFollowedCount
	}
	if isFull {
		displaced := competitors[len(competitors)-1]
		if index := slices.IndexFunc(competitors, t.isEnded); index >= 0 {
			displaced = competitors[index]
		} else if displaced.ticket <= drawTicket(lane.Owner, power, t.capacity.commit.Height) {
			t.ignoreLane(lane, ignoreDuration)
			return nil
		}
		t.dropLane(displaced.Lane)
	}
	t.followLane(descriptor, power)
	return nil
}

func (t *laneTable) followLane(descriptor batch.Descriptor, power int64) {
	t.views = append(t.views, &laneView{
		Descriptor: descriptor, power: power, resolvedHeight: t.capacity.commit.Height, heardAt: t.mesh.Now(),
	})
	t.transport.FollowLane(descriptor)
	t.rankLanes()
}

func (t *laneTable) rankLanes() {
	height := t.capacity.commit.Height
	for _, view := range t.views {
		if height >= view.resolvedHeight+resolveBlockCount {
			power, err := t.mesh.ResolvePower(view.Lane.Owner, view.Credential)
			if view.power, view.resolvedHeight = power, height; err != nil {
				view.power = 0
			}
		}
		view.ticket = drawTicket(view.Lane.Owner, view.power, height)
	}
	slices.SortStableFunc(t.views, func(a, b *laneView) int { return cmp.Compare(a.ticket, b.ticket) })
}

func (t *laneTable) dropLane(lane batch.LaneID) {
	t.transport.DropLane(lane)
	t.ignoreLane(lane, ignoreDuration)
}

// ignoreLane takes a lane that the transport does not follow.
func (t *laneTable) ignoreLane(lane batch.LaneID, duration time.Duration) {
	t.views = slices.DeleteFunc(t.views, func(view *laneView) bool { return view.Lane == lane })
	if len(t.ignoredUntil) < maxIgnoredCount {
		t.ignoredUntil[lane] = t.mesh.Now() + duration
	}
}

func (t *laneTable) expireLanes() {
	now := t.mesh.Now()
	maps.DeleteFunc(t.ignoredUntil, func(_ batch.LaneID, until time.Duration) bool { return until <= now })
	for _, view := range slices.Clone(t.views) {
		if now-view.heardAt > dropTimeout {
			t.dropLane(view.Lane)
		}
	}
}

// recordBatch returns an error if the lane exceeds its rate by more than an honest owner can.
func (t *laneTable) recordBatch(view *laneView, header batchHeader, entries []Entry) error {
	now, byteCount := t.mesh.Now(), sumBytes(entries)
	maxRate := rateTolerance * t.capacity.getConfiguredRate() / float64(t.capacity.laneCount)
	view.excessBytes = max(view.excessBytes-int(maxRate*(now-view.heardAt).Seconds()), 0) + byteCount
	if limit := maxSavedBlockCount*t.capacity.commit.CapacityBytes + batch.MaxBodyBytes; view.excessBytes > limit {
		return fmt.Errorf("lane exceeds %.0f bytes/s by %d bytes, limit is %d", maxRate, view.excessBytes, limit)
	}
	view.header, view.heardAt, view.heartbeat = header, now, computeHeartbeat(header, entries)
	t.capacity.observedBytes += byteCount
	return nil
}
