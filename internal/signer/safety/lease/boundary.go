package lease

import (
	"cmp"
	"math"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// RecentVoteCount is the number of slots that a resume can open again: one round, and the precommit before it.
const RecentVoteCount = 4

// Ballot orders the rival votes of one slot, as in Paxos: of those in the logs of a majority, only the highest can have
// been released. It is twice the number of the epoch in which the replica accepted the vote, plus one if a peer had
// accepted it first. Zero, that of a claim or of an older log, is unordered. spec/stockslot.pml models the rules.
type Ballot uint64

const (
	// BallotRestored stands for a vote from a restored log, which its replica may have replaced since.
	BallotRestored Ballot = 1
	// BallotIssued stands for a vote that a majority is known to have held durably.
	BallotIssued Ballot = math.MaxUint64
)

// NewBallot returns the ballot of a vote that a key holder accepts from a node or a resume.
func NewBallot(epochNumber uint64) Ballot { return Ballot(2 * epochNumber) }

// GetEpochNumber is the inverse of NewBallot.
func (b Ballot) GetEpochNumber() uint64 { return uint64(b / 2) }

// ToReplicated returns the ballot of the same vote on a second replica.
func (b Ballot) ToReplicated() Ballot { return b | min(b, 1) }

// IsReplicated reports whether two replicas have accepted the vote.
func (b Ballot) IsReplicated() bool { return b%2 == 1 }

// Vote is a message in a replica's record.
type Vote struct {
	chain.Message
	Ballot Ballot `json:"ballot,string"`
}

// RecentVotes are in ascending position, and followed by zero values.
type RecentVotes [RecentVoteCount]Vote

// LogSummary is the end of one replica's record of a key.
type LogSummary struct {
	HighWaterMark chain.Position `json:"mark,omitzero"`
	Votes         RecentVotes    `json:"votes,omitzero"`
	// IsIntact means that the log has no sign of a restore, and that it last held a lease on this machine.
	IsIntact bool `json:"intact,omitempty"`
	// IsUnleased means that the log has no sign of a restore, and has held no lease since the key was generated or
	// arrived with its history.
	IsUnleased bool `json:"unleased,omitempty"`
	// IsRecovering means that no commit has a precommit from after the key's last recovery.
	IsRecovering bool `json:"recovering,omitempty"`
}

// isComplete reports whether the log itself shows no loss of a vote.
func (l LogSummary) isComplete() bool { return (l.IsIntact || l.IsUnleased) && !l.IsRecovering }

// Boundary closes every slot up to HighWaterMark.
type Boundary struct {
	HighWaterMark chain.Position `json:"mark,omitzero"`
	// Votes, in ascending position and followed by zero values, may still be signed. A stock node cannot skip a vote,
	// so a chain that needs one of these would otherwise stay halted.
	Votes [RecentVoteCount]chain.Message `json:"votes,omitzero"`
	// ShownLock is that of the Halt.
	ShownLock Polka `json:"shown_lock,omitzero"`
}

func (b Boundary) countVotes() int {
	return len(slices.DeleteFunc(b.Votes[:], func(vote chain.Message) bool { return vote.Height == 0 }))
}

// merge prefers the higher mark, and then more votes.
func (b Boundary) merge(other Boundary) Boundary {
	b.ShownLock = b.ShownLock.Merge(other.ShownLock)
	other.ShownLock = b.ShownLock
	if b != other && cmp.Or(other.HighWaterMark.Compare(b.HighWaterMark), other.countVotes()-b.countVotes()) > 0 {
		return other
	}
	return b
}

// Logs has the logs of some of a cluster's ReplicaCount replicas, in the order of their indexes.
type Logs struct {
	Summaries      []LogSummary
	ReplicaCount   int
	LacksKeyHolder bool
	// HasWitness means that the cluster is known to have one.
	HasWitness bool
	// HasOnlyKeyHolders means that the cluster is known to have no witness.
	HasOnlyKeyHolders bool
}

func (l Logs) isMajority() bool { return 2*len(l.Summaries) > l.ReplicaCount }

func getLater(first, second chain.Position) chain.Position {
	return slices.MaxFunc([]chain.Position{first, second}, chain.Position.Compare)
}

func (l Logs) findHighestMark() (mark chain.Position) {
	for _, log := range l.Summaries {
		mark = getLater(mark, log.HighWaterMark)
	}
	return mark
}

// ListRecentSlots returns the last slots at height that a log has used, in ascending order.
func (l Logs) ListRecentSlots(height int64) (slots []chain.Position) {
	for _, log := range l.Summaries {
		slots = append(slots, log.HighWaterMark)
		for _, vote := range log.Votes {
			slots = append(slots, vote.Position)
		}
	}
	slots = slices.DeleteFunc(slots, func(slot chain.Position) bool { return slot.Height != height })
	slices.SortFunc(slots, chain.Position.Compare)
	slots = slices.Compact(slots)
	return slots[max(0, len(slots)-RecentVoteCount):]
}

// listVotes also reports whether a majority of the logs tell what their replicas have accepted in slot. One whose mark
// has passed the slot without a vote does not: the mark can come from a peer.
func (l Logs) listVotes(slot chain.Position) (votes []Vote, isComplete bool) {
	unusedCount := 0
	for _, log := range l.Summaries {
		if log.HighWaterMark.Compare(slot) < 0 {
			unusedCount++
		}
		for _, vote := range log.Votes {
			if vote.Position == slot && slot.Height > 0 {
				votes = append(votes, vote)
			}
		}
	}
	return votes, 2*(len(votes)+unusedCount) > l.ReplicaCount
}

// isRefuted reports whether a majority of the logs show that their replicas have not accepted rival in its epoch.
// A log whose mark has passed the slot without a vote does not, even if intact: its predecessor may have had the vote.
func (l Logs) isRefuted(rival Vote) bool {
	refutationCount := 0
	for _, log := range l.Summaries {
		hasOtherVote := slices.ContainsFunc(log.Votes[:], func(vote Vote) bool {
			return vote.Position == rival.Position && vote.Ballot == rival.Ballot && vote.Message != rival.Message
		})
		if hasOtherVote || log.IsIntact && log.HighWaterMark.Compare(rival.Position) < 0 {
			refutationCount++
		}
	}
	return 2*refutationCount > l.ReplicaCount
}

func (l LogSummary) hasVoteAt(slot chain.Position) bool {
	return slices.ContainsFunc(l.Votes[:], func(vote Vote) bool { return vote.Position == slot })
}

// mayLoseToTie reports whether the winner of a tie may outrank vote. Without a witness, that includes a replicated
// vote: the logs may have lost both votes of a later epoch's tie.
func (l Logs) mayLoseToTie(vote Vote) bool {
	return !vote.Ballot.IsReplicated() || l.HasOnlyKeyHolders && vote.Ballot != BallotIssued
}

// MayHideRival reports whether a restored log may have lost a tied vote that outranks vote. That matters once a third
// key holder has closed the slot because of the tie.
func (l Logs) MayHideRival(vote Vote) bool {
	return l.mayLoseToTie(vote) && slices.ContainsFunc(l.Summaries, func(log LogSummary) bool {
		return !log.IsIntact && !slices.Contains(log.Votes[:], vote)
	})
}

// ChooseVote returns a recorded vote whose signature cannot be the second of slot.
func (l Logs) ChooseVote(slot chain.Position) (Vote, bool) {
	votes, isComplete := l.listVotes(slot)
	if len(votes) == 0 {
		return Vote{}, false
	}
	// Equal ballots are those of key holders that have split the slot. The first wins, since each other one logs its
	// own vote as issued before it releases it. An absent key holder may have released either, and so may a third one
	// that has lost its log.
	best := slices.MaxFunc(votes, func(first, second Vote) int { return cmp.Compare(first.Ballot, second.Ballot) })
	isUndecided := slices.ContainsFunc(votes, func(rival Vote) bool {
		isSplit := rival.Ballot == best.Ballot && !best.Ballot.IsReplicated()
		mayHaveWon := l.LacksKeyHolder || l.HasOnlyKeyHolders && !l.isRefuted(rival)
		return rival.Message != best.Message && (rival.Ballot == 0 || isSplit && mayHaveWon)
	})
	isClosed := func(log LogSummary) bool { return log.HighWaterMark.Compare(slot) >= 0 && !log.hasVoteAt(slot) }
	isUndecided = isUndecided || l.HasOnlyKeyHolders && l.MayHideRival(best) && slices.ContainsFunc(l.Summaries, isClosed)
	// A peer proof passes on every decided vote. So a log without one has skipped the slot, unless its replica is the
	// third key holder of a split.
	hasOnlySkips := l.isMajority() && best.Ballot > BallotRestored && (!l.mayLoseToTie(best) || l.HasWitness)
	return best, best.Ballot == BallotIssued || (isComplete || hasOnlySkips) && !isUndecided
}

// planBoundary closes what the key may have signed at height, and opens the recorded votes that are safe. shown is the
// key's highest vote on the network. hasGap means that a vote above it stays closed, so that the chain may stay halted.
func planBoundary(all, intact Logs, height int64, shown chain.Position) (boundary Boundary, hasGap bool) {
	boundary.HighWaterMark = getLater(all.findHighestMark(), shown)
	if !intact.isMajority() {
		// No RPC shows a proposal, and a round can do without one.
		proposal := chain.Position{Height: height, Step: chain.StepProposal}
		if boundary.HighWaterMark.Height == height && boundary.HighWaterMark.Step == chain.StepPrecommit {
			proposal.Round = boundary.HighWaterMark.Round + 1
		}
		boundary.HighWaterMark = getLater(boundary.HighWaterMark, proposal)
	}
	open := boundary.Votes[:0]
	for _, slot := range all.ListRecentSlots(height) {
		logs := all
		if votes, isComplete := intact.listVotes(slot); isComplete && len(votes) > 0 {
			logs = intact
		}
		isShown := slot.Compare(shown) <= 0
		if vote, found := logs.ChooseVote(slot); found && (!isShown || intact.isMajority()) {
			open = append(open, vote.Message)
		} else if !isShown && slot.Step != chain.StepProposal {
			hasGap = true
		}
	}
	return boundary, hasGap
}
