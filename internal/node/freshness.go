package node

import (
	"sync/atomic"
	"time"
)

// freshnessDelay is longer than the time for which gossip presumes that everyone is reachable, and
// than a peer that is ahead takes to say so.
const freshnessDelay = 3 * time.Second

// freshness tracks whether the node knows that it did not start from an old disk.
type freshness struct {
	wallStartTime time.Time
	// isConfirmed never falls again: from then on the node is at worst a lagging one.
	isConfirmed atomic.Bool
	// lastDoubt is the uptime of the last sign that the node is behind or isolated. It requires the mutex.
	lastDoubt time.Duration
}

// checkFreshness confirms the state given a block that was proposed after the start, or else given more
// than a third of the power in reach, which includes a signer of every commit, with no peer ahead.
// It requires the mutex.
func (node *node) checkFreshness() {
	if node.freshness.isConfirmed.Load() {
		return
	}
	state, reachable, hasCommitted := node.height.state, node.gossip.GetReachable(), node.commitTime.Load() != 0
	power := state.Validators.SumPower(reachable)
	if index, found := state.Validators.IndexOf(node.address); found && reachable.Has(index) {
		power -= state.Validators.At(index).Power
	}
	if !state.Validators.ExceedsOneThird(power) || node.isCatchingUp {
		node.freshness.lastDoubt = node.getUptime()
	}
	isNewBlock := hasCommitted && state.LastBlockID.Timestamp().After(node.freshness.wallStartTime)
	node.freshness.isConfirmed.Store(isNewBlock || node.getUptime()-node.freshness.lastDoubt > freshnessDelay)
}
