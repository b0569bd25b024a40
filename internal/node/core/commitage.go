package core

import (
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// isDecisionNew is false if other nodes may have committed the current height long ago.
func (d *Driver) isDecisionNew() bool {
	hasCommitted := func(summary statementSummary) bool { return summary.maxHeight > d.state.Height }
	return d.halt.hasCommitted && (!d.halt.isHalted(d.now) || d.halt.isSlow(d.now)) &&
		d.gate.isOpen(d.now, d.halt.interval) && d.statements.sumPower(d.state.Validators, hasCommitted) == 0
}

// EstimateCommitAge returns the time since the network committed block, which may have reached this node late. It
// uses wallTime only until the first new decision.
func (d *Driver) EstimateCommitAge(now time.Duration, wallTime time.Time, block chain.BlockID) time.Duration {
	if d.blockTimeOffset == nil {
		return wallTime.Sub(block.Timestamp())
	}
	return now - time.Duration(block.Time) - *d.blockTimeOffset
}

// ApplyCommitAge corrects status for a last commit of that age. A late block restarts the halt timeout, but without a
// recent quorum the chain is neither live nor slow.
func (d *Driver) ApplyCommitAge(now time.Duration, status Status, age time.Duration) Status {
	status.SinceCommit = max(status.SinceCommit, age)
	// The margin keeps an ordinary delay from causing refusals just before the report of a halt.
	isOverdue := min(age-expiryMargin, now-d.gate.quorumTime) > d.halt.getTimeout() && !d.gate.isOpen(now, d.halt.interval)
	if isOverdue && !status.IsHalted {
		// The time that the node took to fetch and apply its last block does not postpone the report of a halt.
		status.IsHalted = now-d.lastDecisionTime > d.halt.getTimeout() && !d.isBehind(now)
		status.IsCatchingUp, status.MayBeIsolated = !status.IsHalted, status.IsHalted
	}
	return status
}
