package lane

import (
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/mesh"
)

const (
	// targetLag is about the queue of one router. Beyond it, links drop packets and connections stall for seconds.
	targetLag = 120 * time.Millisecond
	// maxLagSample bounds what one lane adds to the mean.
	maxLagSample = time.Second
	// lowerMedianShare selects the lower of two equal halves.
	lowerMedianShare = 0.499
	// The lanes also count as late while blocks take slowInterval of their time, and proposals leave out maxSpreadDelay of
	// over one lane in heldDivisor. A distant region is then too far behind to show in this node's own lag.
	slowInterval   = 1.1
	maxSpreadDelay = 1500 * time.Millisecond
	heldDivisor    = 7
	// While peers catch up, the others serve them with their spare time, which is no load of the lanes. It counts as
	// servingLoad for each part of the peers that is behind, up to maxServingLoad.
	servingLoad    = 0.6
	maxServingLoad = 0.1
)

// strain is what a node measures of the time that the lanes take.
type strain struct {
	// load is the lowest utilization that a quorum does not exceed.
	load float64
	// These tell how much later than at best the lanes arrive, in multiples of the target. The median grows with a queue
	// at any link or core, and the mean also with packet loss on single connections.
	// ownLag is this node's median, and medianLag the lowest that a quorum's medians do not exceed.
	ownLag, medianLag, meanLag float64
}

func (t *laneTable) measureStrain() strain {
	measured := strain{load: t.measureQuorumLoad()}
	var lags []mesh.Sample[float64]
	target := targetLag
	if !t.capacity.isLosingPace() { // On a shared host, no node's own load shows that the processors are saturated.
		target = t.mesh.Self.ScaleBackgroundPeriod(target)
	}
	target += t.mesh.GetSchedulingDelay()
	for _, view := range t.listOpenLanes() {
		// The last sample of an idle lane precedes a burst.
		if t.mesh.Now()-view.heardAt <= tickInterval && view.Lane.Owner != t.mesh.Self.ID {
			lag := float64(min(view.lag, maxLagSample)) / float64(target)
			lags = append(lags, mesh.Sample[float64]{Value: lag, Power: t.getSampleWeight(view)})
		}
	}
	for _, lag := range lags {
		if t.mesh.Self.Slowdown < 1 { // Otherwise the lag is that of the processor, and more lanes would add to it.
			measured.meanLag += lag.Value / float64(1+len(lags))
		}
	}
	measured.medianLag, measured.ownLag = t.findQuorumLag(), mesh.FindQuantile(lags, lowerMedianShare)
	if t.isChainWaitingForLanes() {
		measured.medianLag = max(measured.medianLag, 1/maxDecrease)
	}
	return measured
}

// updateWeights gives each open lane the power that its owner proves, and counts each key once. The best ranked lanes
// are a sample by power, so each also stands for a part of the power without a lane. Any validator can open a further
// one.
func (t *laneTable) updateWeights() {
	for _, view := range t.views {
		view.weight = 0
	}
	views, isCounted, remainingPower := t.listOpenLanes(), map[chain.Address]bool{}, t.mesh.Self.TotalPower
	for _, view := range views {
		for _, stake := range view.stakes {
			if !isCounted[stake.Validator] {
				isCounted[stake.Validator], view.weight, remainingPower = true, view.weight+stake.Power, remainingPower-stake.Power
			}
		}
	}
	t.lanelessPower = max(remainingPower, 0)
	for index, view := range views[:min(len(views), targetLaneCount)] {
		part := t.lanelessPower / int64(targetLaneCount-index)
		view.weight, t.lanelessPower = view.weight+part, t.lanelessPower-part
	}
}

// getSampleWeight is for a quantile among some of the lanes, which no single one should decide. It is the same for most
// lanes, but a validator with little power adds little.
func (t *laneTable) getSampleWeight(view *laneView) int64 {
	return max(min(view.weight, t.mesh.Self.TotalPower/maxFollowedCount), 1)
}

// findQuorumLag returns the highest report of the owners if they are no quorum. An owner cannot go by its own lag,
// which its own lane does not cause.
func (t *laneTable) findQuorumLag() float64 {
	var reports []mesh.Sample[uint8]
	var highest uint8
	for _, view := range t.listOpenLanes() {
		reports = append(reports, mesh.Sample[uint8]{Value: view.header.LagPercent, Power: view.weight})
		highest = max(highest, view.header.LagPercent)
	}
	reports = append(reports, mesh.Sample[uint8]{Value: highest, Power: t.lanelessPower})
	return float64(mesh.FindQuantile(reports, mesh.QuorumShare)) / 100
}

// isChainWaitingForLanes is false while the chain keeps its pace, so a minority cannot lower the rate by its reports.
func (t *laneTable) isChainWaitingForLanes() bool {
	if t.capacity.meanInterval <= slowInterval {
		return false
	}
	views, heldCount := t.listOpenLanes(), 0
	for _, view := range views {
		if _, delay := t.transport.GetSpreadTip(view.Lane, t.isCurrent); delay > t.mesh.Self.ScaleDuration(maxSpreadDelay) {
			heldCount++
		}
	}
	return heldCount > len(views)/heldDivisor
}

// isCurrent reports whether peer follows the chain, as of its last status.
func (t *laneTable) isCurrent(peer *mesh.Peer) bool {
	return t.sites.peers[peer.Index].height >= t.capacity.commit.Height-maxJoinLag
}

// measureQuorumLoad samples the node and its usable peers. One that catches up is busy at any rate of the lanes.
func (t *laneTable) measureQuorumLoad() float64 {
	loads := []mesh.Sample[float64]{{Value: t.mesh.Self.Load, Power: t.mesh.Self.Power}}
	var lagCount float64
	for _, peer := range t.mesh.GetPeers() {
		switch {
		case !peer.IsUsable():
		case !t.isCurrent(peer):
			lagCount++
		default:
			loads = append(loads, mesh.Sample[float64]{Value: peer.Load, Power: peer.Power})
		}
	}
	spareLoad := min(servingLoad*lagCount/(lagCount+float64(len(loads))), maxServingLoad)
	return max(mesh.FindQuantile(loads, mesh.QuorumShare)-spareLoad, 0)
}
