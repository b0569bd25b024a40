package core

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform/virtual"
)

const (
	// UnknownBound is the PrecommitBound of a node that cannot read its key's record.
	UnknownBound int64 = -1
	// never precedes every time. Ages that are computed from it do not overflow.
	never time.Duration = math.MinInt64 / 2
	// maxSummaryLists covers the current and next validator sets of two states.
	maxSummaryLists = 4
)

// Statement is what a validator's node has signed about itself. The caller verifies the signature.
type Statement struct {
	Validator chain.Address
	// Height is the node's last committed height.
	Height int64
	// PrecommitBound is a height above which the key has precommitted no block, or UnknownBound.
	PrecommitBound int64
	CanVote        bool
	// SignedAfter is a proven lower bound of the time of signing, on the receiver's clock.
	SignedAfter time.Duration
	// BoundExpiry is set only in an own statement, which must be signed with an unknown bound after that time.
	BoundExpiry time.Duration
}

// statementSummary merges the statements of one validator, which may run several nodes.
type statementSummary struct {
	lastSeenTime, lastVotingTime, lastReadyTime     time.Duration
	maxHeight, minPrecommitBound, maxPrecommitBound int64
	// lastLowerBoundTime is that of the latest statement with a bound below maxPrecommitBound.
	lastLowerBoundTime time.Duration
	delay              delayEstimate
}

// getBlockingTime returns the latest time at which the validator stated, from its signer, that its key has not moved
// past the height after committedHeight. A node's own height proves nothing, since the key may have another node.
func (s statementSummary) getBlockingTime(committedHeight int64) time.Duration {
	if s.maxHeight > committedHeight || s.maxPrecommitBound > committedHeight+1 {
		return never
	}
	return s.lastReadyTime
}

// getBoundTime returns the latest time at which the validator stated that its key has precommitted no block above
// committedHeight. A later poll supersedes that, but not the looser bound of the key's other node in the same poll.
func (s statementSummary) getBoundTime(committedHeight int64) time.Duration {
	blockingTime := s.getBlockingTime(committedHeight)
	switch {
	case s.maxPrecommitBound <= committedHeight:
		return blockingTime
	case s.lastReadyTime-s.lastLowerBoundTime > pollDuration:
		return never
	}
	return min(blockingTime, s.lastLowerBoundTime)
}

func (s *statementSummary) addBound(statement Statement, confirmationTime time.Duration) {
	if statement.PrecommitBound > s.maxPrecommitBound {
		s.maxPrecommitBound = statement.PrecommitBound
		s.lastLowerBoundTime = s.lastReadyTime
	} else if statement.PrecommitBound < s.maxPrecommitBound {
		s.lastLowerBoundTime = max(s.lastLowerBoundTime, statement.SignedAfter)
	}
	s.lastReadyTime = max(s.lastReadyTime, statement.SignedAfter)
	if statement.SignedAfter >= confirmationTime {
		s.minPrecommitBound = min(s.minPrecommitBound, max(statement.PrecommitBound, statement.Height))
	}
}

var emptySummary = statementSummary{
	lastSeenTime: never, lastVotingTime: never, lastReadyTime: never, lastLowerBoundTime: never,
	minPrecommitBound: math.MaxInt64,
}

// statementTable holds the statements that were signed after the node's start.
type statementTable struct {
	summaries map[chain.Address]*statementSummary
	// lists has the elements of summaries in the order of a validator set, by its hash. Each batch of statements
	// makes several passes over them.
	lists map[chain.Hash][]*statementSummary
}

func newStatementTable() statementTable {
	return statementTable{map[chain.Address]*statementSummary{}, map[chain.Hash][]*statementSummary{}}
}

func (t statementTable) getSummary(validator chain.Address) *statementSummary {
	summary := t.summaries[validator]
	if summary == nil {
		summary = new(emptySummary)
		t.summaries[validator] = summary
	}
	return summary
}

func (t statementTable) listSummaries(validators *chain.ValidatorSet) []*statementSummary {
	list := t.lists[validators.Hash()]
	if list == nil {
		for index := range validators.Len() {
			list = append(list, t.getSummary(validators.At(index).Address))
		}
		if len(t.lists) == maxSummaryLists {
			clear(t.lists)
		}
		t.lists[validators.Hash()] = list
	}
	virtual.Charge(virtual.TableLookup, len(list))
	return list
}

// addStatement takes a bound that was signed from confirmationTime on as read after the node's start.
func (t statementTable) addStatement(now, confirmationTime, resumeTime time.Duration, statement Statement) {
	summary := t.getSummary(statement.Validator)
	summary.lastSeenTime = max(summary.lastSeenTime, statement.SignedAfter)
	// The age of an earlier statement includes this node's own pause, which is no link delay.
	if statement.SignedAfter >= resumeTime {
		summary.delay.addStatement(now, statement.SignedAfter)
	}
	summary.maxHeight = max(summary.maxHeight, statement.Height)
	if statement.CanVote {
		summary.lastVotingTime = max(summary.lastVotingTime, statement.SignedAfter)
	}
	if statement.PrecommitBound >= 0 {
		summary.addBound(statement, confirmationTime)
	}
}

func (t statementTable) raiseVotingTime(validator chain.Address, votingTime time.Duration) {
	summary := t.getSummary(validator)
	summary.lastVotingTime = max(summary.lastVotingTime, votingTime)
}

func (t statementTable) removeFormerValidators(state *chain.State) {
	previousCount := len(t.summaries)
	maps.DeleteFunc(t.summaries, func(validator chain.Address, _ *statementSummary) bool {
		_, isCurrent := state.Validators.IndexOf(validator)
		_, isNext := state.NextValidators.IndexOf(validator)
		return !isCurrent && !isNext
	})
	if len(t.summaries) < previousCount {
		clear(t.lists)
	}
}

func (t statementTable) sumPower(validators *chain.ValidatorSet, matches func(statementSummary) bool) (power int64) {
	for index, summary := range t.listSummaries(validators) {
		if matches(*summary) {
			power += validators.At(index).Power
		}
	}
	return power
}

// provesCommit reports whether more than a third of the power, and so an honest validator, has committed height.
func (t statementTable) provesCommit(validators *chain.ValidatorSet, height int64) bool {
	return validators.ExceedsOneThird(t.sumPower(validators, func(summary statementSummary) bool {
		return summary.maxHeight >= height
	}))
}

// findThresholdTime returns the latest time at or after which getTime places sufficient power, or never.
func (t statementTable) findThresholdTime(
	validators *chain.ValidatorSet, getTime func(statementSummary) time.Duration, isSufficient func(power int64) bool,
) time.Duration {
	type sample struct {
		time  time.Duration
		power int64
	}
	// Statements are dated by a few waves, so most neighbors have one time.
	var samples []sample
	for index, summary := range t.listSummaries(validators) {
		added := sample{getTime(*summary), validators.At(index).Power}
		if last := len(samples) - 1; last >= 0 && samples[last].time == added.time {
			samples[last].power += added.power
		} else {
			samples = append(samples, added)
		}
	}
	slices.SortFunc(samples, func(first, second sample) int { return cmp.Compare(second.time, first.time) })
	var power int64
	for _, current := range samples {
		power += current.power
		if isSufficient(power) {
			return current.time
		}
	}
	return never
}
