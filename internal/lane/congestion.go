package lane

import (
	"math"

	"github.com/haltsafe/haltsafe/internal/mesh"
)

const (
	// Voters are congested while over one part in congestedDivisor of the power has a full downlink.
	congestedDivisor = 10
	// Each commit multiplies congestedRate by fastIncrease, or by slowIncrease while voters are congested. It always
	// rises, so a false report slows a live chain only for a while.
	fastIncrease = 2
	slowIncrease = 1.05
	// A block takes backlogFactor times what the lanes admit, so that a backlog shrinks.
	backlogFactor = 2
)

// hasCongestedVoters samples the power of node and its peers.
func hasCongestedVoters(node *mesh.Mesh) bool {
	congestedPower, totalPower := int64(0), node.Self.Power
	if node.IsDownlinkFull() {
		congestedPower = node.Self.Power
	}
	for _, peer := range node.GetPeers() {
		if totalPower += peer.Power; peer.HasFullDownlink {
			congestedPower += peer.Power
		}
	}
	return congestedPower > totalPower/congestedDivisor
}

// checkCongestion lowers the rate and the saved credit to their minimum if the chain may be waiting for congested
// voters. A live chain leaves them behind instead.
func (l *Lanes) checkCongestion() {
	if limits := &l.table.capacity; limits.isHalted(l.table.mesh.Now()) && hasCongestedVoters(l.table.mesh) {
		limits.blockCredit = min(limits.blockCredit, minRateLimit*limits.commit.BlockInterval.Seconds())
		l.setCongestedRate(minRateLimit)
	}
}

// raiseCongestedRate follows each commit.
func (l *Lanes) raiseCongestedRate() {
	rate := l.table.capacity.congestedRate
	if hasCongestedVoters(l.table.mesh) {
		rate *= slowIncrease
	} else {
		rate *= fastIncrease
	}
	if rate >= l.table.capacity.getConfiguredRate() {
		rate = math.Inf(1)
	}
	l.setCongestedRate(rate)
}

func (l *Lanes) setCongestedRate(rate float64) {
	limits := &l.table.capacity
	limits.congestedRate, limits.rateLimit = rate, min(limits.rateLimit, rate)
	l.OnBlockLimit(int64(min(backlogFactor*rate*limits.commit.BlockInterval.Seconds(), math.MaxInt32)))
}
