package node

import (
	"sync/atomic"
	"time"
)

// freshness tracks whether the node knows that it holds every block that was committed before its start.
type freshness struct {
	wallStartTime time.Time
	// isConfirmed never falls again: from then on the node is at worst a lagging one.
	isConfirmed atomic.Bool
}

// checkFreshness confirms the state given a block that was proposed after the start, or else given
// witnesses with more than a third of the power, without which the next height had no commit.
// It requires the mutex.
func (n *node) checkFreshness() {
	state := n.height.State
	if n.freshness.isConfirmed.Load() || n.signing.history.Mark.Height > n.height.getNumber() {
		return
	}
	isNewBlock := n.commitTime.Load() != 0 && state.LastBlockID.Timestamp().After(n.freshness.wallStartTime)
	// A confirmed node that has not noticed the halt yet would report a live chain.
	isWitnessed := n.isHalted() && state.Validators.ExceedsOneThird(state.Validators.SumPower(n.gossip.GetWitnesses()))
	n.freshness.isConfirmed.Store(isNewBlock || isWitnessed)
}

// isWitness reports whether the key has precommitted no block at the current height or above. The
// node's own disk cannot show that, since it may be old. The signer can, while it is unfenced, and
// during a halt the session keeps reading its record back. It requires the mutex.
func (n *node) isWitness(isSignerReady bool) bool {
	height, history := n.height.getNumber(), n.signing.history
	mayBeLocked := history.Lock.Height >= height || history.Burn.Height >= height && history.Burn.LockUnknown
	return isSignerReady && n.signing.hasRecord && n.isHalted() && history.Mark.Height <= height && !mayBeLocked
}
