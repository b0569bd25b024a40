package core

import (
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// FreshnessTracker derives from statements whether the node's state is the latest.
type FreshnessTracker struct {
	// isConfirmed is set once the node holds every block that was committed before its start. Its
	// answers then cannot precede those that it gave before a restore.
	isConfirmed bool
	// lag is a lower bound, of at most 2, of the committed blocks that the node lacks.
	lag int64
	// blockingTime is the latest time at which validators without which no block commits were at or
	// below the node's height.
	blockingTime time.Duration
	// votingTime is the latest time at which more than two thirds of the power were that, and could vote too.
	votingTime time.Duration
	// undecidedTime is the latest time at which too little power had precommitted the next block for it to commit.
	undecidedTime time.Duration
}

func (f *FreshnessTracker) observeStatements(state *chain.State, table statementTable) {
	validators := state.Validators
	f.lag = 0
	for f.lag < 2 && table.provesCommit(validators, state.Height+f.lag+1) {
		f.lag++
	}
	isBlocking := func(power int64) bool { return !validators.HasQuorum(validators.TotalPower() - power) }
	f.blockingTime = table.findThresholdTime(validators, func(summary statementSummary) time.Duration {
		return summary.getBlockingTime(state.Height)
	}, isBlocking)
	f.undecidedTime = table.findThresholdTime(validators, func(summary statementSummary) time.Duration {
		return summary.getBoundTime(state.Height)
	}, isBlocking)
	f.votingTime = table.findThresholdTime(validators, func(summary statementSummary) time.Duration {
		return min(summary.lastVotingTime, summary.getBlockingTime(state.Height))
	}, validators.HasQuorum)
}

// confirmState counts the power that had precommitted nothing above the node's height at some time
// after the start. More than two thirds rule out a higher commit even if under a third lie.
func (f *FreshnessTracker) confirmState(state *chain.State, table statementTable) {
	if f.isConfirmed {
		return
	}
	validators := state.Validators
	power := table.sumPower(validators, func(summary statementSummary) bool {
		return summary.minPrecommitBound <= state.Height
	})
	f.isConfirmed = validators.HasQuorum(power)
}
