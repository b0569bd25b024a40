package core

import (
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// Evidence of a quorum is renewed at an age of one block interval plus renewalMargin, and expires at
// one block interval plus expiryMargin.
const (
	renewalMargin = 750 * time.Millisecond
	expiryMargin  = 1500 * time.Millisecond
)

// CommitGate delays a decided block until a quorum is known to have been active just now. Precommits
// can be of any age: signers return them in the middle of an outage, and the chain must stay halted
// then. The delay costs nothing, because the next block needs that quorum too.
type CommitGate struct {
	// quorumTime is the latest time at which more than two thirds of the power could vote.
	quorumTime time.Duration
	// sampleTime is the arrival time of a quorum's statements, and sampleDelay their age on arrival.
	sampleTime, sampleDelay time.Duration
	// pathDelay is the lower of the last two samples' delays. Over slow links every statement is old on
	// arrival, but a quorum that has stopped cannot yield two samples.
	pathDelay time.Duration
}

func newCommitGate() CommitGate { return CommitGate{quorumTime: never, sampleTime: never} }

// observeCommits keeps a chain at full pace free of statements: a quorum signs each block about an
// interval after the previous one, however late this node receives them.
func (g *CommitGate) observeCommits(now time.Duration, blockCount int64, interval time.Duration) {
	if g.quorumTime != never {
		g.quorumTime = min(now, g.quorumTime+time.Duration(blockCount)*interval)
	}
}

// observeStatements also accepts a quorum of the next validator set, which is all that the chain needs
// in order to continue: a validator that leaves the set may stop right after its last precommit.
func (g *CommitGate) observeStatements(now time.Duration, state *chain.State, table statementTable) {
	getVotingTime := func(summary statementSummary) time.Duration { return summary.lastVotingTime }
	statedTime := max(
		table.findThresholdTime(state.Validators, getVotingTime, state.Validators.HasQuorum),
		table.findThresholdTime(state.NextValidators, getVotingTime, state.NextValidators.HasQuorum),
	)
	g.quorumTime = max(g.quorumTime, statedTime)
	if statedTime > g.sampleTime {
		delay := now - statedTime
		g.pathDelay = min(g.sampleDelay, delay)
		g.sampleTime = now
		g.sampleDelay = delay
	}
}

func (g *CommitGate) isOpen(now, interval time.Duration) bool {
	return now-g.quorumTime <= max(interval+expiryMargin, 2*g.pathDelay)
}

func (g *CommitGate) getRenewalTime(interval time.Duration) time.Duration {
	return g.quorumTime + interval + renewalMargin
}
