package core

import (
	"math"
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
	// olderBlockCount is the number of blocks to come that may predate the statements behind quorumTime.
	olderBlockCount int64
	// quorumTime is the latest time at which more than two thirds of the power could vote.
	quorumTime time.Duration
	// surplus is the time between the blocks since the last statements that takeCredit has not credited yet.
	surplus time.Duration
	// pathDelay is the time that the statements of that quorum take to arrive.
	pathDelay time.Duration
}

// delayEstimate measures how old one validator's statements are on arrival. Over a slow link all of them are old. A
// validator that was paused answers old challenges too, but cannot yield two old samples in a row.
type delayEstimate struct {
	// A sample begins at sampleTime, with a statement that was signed after the previous sample began.
	sampleTime time.Duration
	// latest and previous are the lowest ages in the last two samples.
	latest, previous time.Duration
}

func (e *delayEstimate) addStatement(now, signedAfter time.Duration) {
	if signedAfter > e.sampleTime {
		*e = delayEstimate{sampleTime: now, latest: now - signedAfter, previous: e.latest}
	}
	e.latest = min(e.latest, now-signedAfter)
}

func (e *delayEstimate) getDelay() time.Duration { return min(e.latest, e.previous) }

func newCommitGate() CommitGate { return CommitGate{quorumTime: never} }

// takeCredit returns the interval for observeCommits, which is shorter while the blocks' times show that the chain is
// making up a delay. After a long blockDuration, the block may have followed the last statements at once. A wrong
// clock can only lower the credit, which costs a poll.
func (g *CommitGate) takeCredit(blockDuration, interval time.Duration) time.Duration {
	if blockDuration > stallIntervalCount*interval {
		g.surplus = 0
		return 0
	}
	credit := min(interval, blockDuration+g.surplus)
	g.surplus = min(interval, blockDuration+g.surplus-credit)
	return credit
}

// observeCommits keeps a chain at full pace free of statements: a quorum signs each block about an
// interval after the previous one, however late this node receives them. Blocks that arrive together count as one,
// because a chain that is behind its schedule commits several in one interval.
func (g *CommitGate) observeCommits(now time.Duration, blockCount int64, interval time.Duration) {
	olderCount := min(blockCount, g.olderBlockCount)
	g.olderBlockCount -= olderCount
	if g.quorumTime != never && blockCount > olderCount {
		g.quorumTime = min(now, g.quorumTime+interval)
	} else {
		g.surplus = 0
	}
}

// observeRecordedPrecommit keeps a slow chain free of statements, which would slow it further. The node's own
// precommit, which it received at receiveTime, serves as a nonce: a quorum has signed the block that records it, a
// whole height later.
func (g *CommitGate) observeRecordedPrecommit(now, receiveTime, interval time.Duration) {
	g.quorumTime = max(g.quorumTime, min(now, receiveTime+interval*3/2))
}

// observeStatements also accepts a quorum of the next validator set, which is all that the chain needs
// in order to continue: a validator that leaves the set may stop right after its last precommit.
func (g *CommitGate) observeStatements(state *chain.State, table statementTable, lag int64) {
	getVotingTime := func(summary statementSummary) time.Duration { return summary.lastVotingTime }
	latestTime := never
	for _, validators := range []*chain.ValidatorSet{state.Validators, state.NextValidators} {
		if latestTime != never && validators.Hash() == state.Validators.Hash() {
			break
		}
		statedTime := table.findThresholdTime(validators, getVotingTime, validators.HasQuorum)
		if statedTime <= latestTime {
			continue
		}
		latestTime = statedTime
		// Negation makes the threshold the lowest delay within which a quorum answers.
		g.pathDelay = -table.findThresholdTime(validators, func(summary statementSummary) time.Duration {
			if summary.lastVotingTime < statedTime {
				return never
			}
			return -summary.delay.getDelay()
		}, validators.HasQuorum)
	}
	if latestTime > g.quorumTime {
		g.olderBlockCount = lag + 1
		if lag > 1 {
			g.olderBlockCount = math.MaxInt64 // The lag is only a lower bound.
		}
	}
	g.quorumTime = max(g.quorumTime, latestTime)
}

func (g *CommitGate) isOpen(now, interval time.Duration) bool {
	return now-g.quorumTime <= max(interval+expiryMargin, 2*g.pathDelay)
}

func (g *CommitGate) getRenewalTime(interval time.Duration) time.Duration {
	return g.quorumTime + interval + renewalMargin
}
