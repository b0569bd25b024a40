package lease

import (
	"crypto/sha256"
	"fmt"
	"math/bits"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// Copies without a lease cannot hear each other, so two tagged claims for one slot would be two signatures. They first
// hold an election, with precommits whose bytes are equal for every copy. Each period has one height for tagged claims
// and two pairs of heights for election votes. An epoch votes at one height of each pair, and drops out when a commit
// has a vote at the other, so each vote halves the rivals. A cluster whose replicas all run release 0.5.0 ends it
// early with a nonce claim.
const (
	periodLength = 5
	// electionVoteCount makes a tie as unlikely as equal tags.
	electionVoteCount = 20
	// incumbencyLength is the number of heights after a tagged precommit within which no election can end.
	incumbencyLength = Length + (electionVoteCount/2-2)*periodLength
	// ClaimLength is about the number of blocks after which a key that has lost its tag has a lease by a whole election.
	ClaimLength = Length + (electionVoteCount/2+2)*periodLength

	// electionTimeOffset is the least by which a vote's timestamp follows the time of the previous block.
	electionTimeOffset = 30 * time.Second
	// timingCommitCount is the number of commits from which a vote's timestamp is derived.
	timingCommitCount = 5
	// electionNanosecond is the fraction of a second that marks an election vote's timestamp.
	electionNanosecond = 500_000_001
	// minStallDuration is below the time that an operator needs for a resume.
	minStallDuration = 3 * time.Second
)

// Election is what the commits show of the copies' election votes. Its lists are in descending order of height, and
// followed by zero values.
type Election struct {
	// Commits are the latest without a tagged precommit. A node may be some blocks behind another's RPC.
	Commits [timingCommitCount + 3]ElectionCommit `json:"commits,omitzero"`
	// Votes are the latest with an election vote. The second of a pair and the first after a gap do not count.
	Votes [3 * electionVoteCount]ElectionCommit `json:"votes,omitzero"`
	// StalledHeight is the last block at which the chain has stayed unusually long.
	StalledHeight int64 `json:"stalled_height,omitempty"`
}

// ElectionCommit is the part of a Commit that an election needs.
type ElectionCommit struct {
	Height        int64 `json:"height,omitempty"`
	NextBlockTime int64 `json:"next_block_time,omitempty,string"`
	IsNil         bool  `json:"nil,omitempty"`
}

func (e Election) merge(other Election) Election {
	mergeCommits(e.Commits[:], other.Commits[:])
	mergeCommits(e.Votes[:], other.Votes[:])
	e.StalledHeight = max(e.StalledHeight, other.StalledHeight)
	return e
}

// mergeCommits leaves the latest of both lists in commits.
func mergeCommits(commits, others []ElectionCommit) {
	for _, other := range others {
		if earlier := selectCommits(commits, other.Height); len(earlier) > 0 && earlier[0].Height < other.Height {
			copy(earlier[1:], earlier)
			earlier[0] = other
		}
	}
}

// selectCommits returns those up to lastHeight.
func selectCommits(commits []ElectionCommit, lastHeight int64) []ElectionCommit {
	for len(commits) > 0 && commits[0].Height > lastHeight {
		commits = commits[1:]
	}
	return commits
}

// IsElectionVote reports whether the precommit has the timestamp of an election, and so no tag.
func (p Precommit) IsElectionVote() bool {
	return p.IsPresent && p.Timestamp%int64(time.Second) == electionNanosecond
}

// IsTagged reports whether the precommit is present, and neither an election vote nor a nonce claim.
func (p Precommit) IsTagged() bool { return !p.isAbsence() && !IsNonceClaimTimestamp(p.Timestamp) }

// isAbsence reports whether the commit counts towards a claim.
func (p Precommit) isAbsence() bool { return !p.IsPresent || p.IsElectionVote() }

// getVoteTimestamp allows for a slow chain. It takes the shorter of two durations, because one may be a halt.
func getVoteTimestamp(commits []ElectionCommit) int64 {
	latest, middle, earliest := commits[0].NextBlockTime, commits[2].NextBlockTime, commits[4].NextBlockTime
	timestamp := time.Duration(latest+2*min(latest-middle, middle-earliest)) + electionTimeOffset
	return int64(timestamp.Truncate(time.Second)) + electionNanosecond
}

// getScheduleIndex omits a part of every fourth period, and rarely another. Otherwise a rotation of proposers could
// give every claim's commit to one that does not wait for the key's precommit.
func getScheduleIndex(height int64) int64 {
	index := height + height/101
	return index + index/(4*periodLength-1)
}

func isClaimHeight(height int64) bool { return getScheduleIndex(height)%periodLength == 0 }

// getPair returns the index of the pair that has height, which is no claim height, and 0 or 1 for its part in it.
func getPair(height int64) (index, part int64) {
	scheduleIndex := getScheduleIndex(height)
	offset := scheduleIndex%periodLength - 1
	return scheduleIndex/periodLength*2 + offset/2, offset % 2
}

func (e Epoch) isVotingHeight(height int64) bool {
	index, part := getPair(height)
	return int64(sha256.Sum256(fmt.Append(nil, uint64(e), index))[0]%2) == part
}

// countVotes returns the number of the latest votes, from firstHeight on, that are all at heights of the epoch. The
// epoch is a candidate at height unless a rival's vote precedes them with no long gap since.
func (e Epoch) countVotes(votes []ElectionCommit, firstHeight, height int64) (count int, isCandidate bool) {
	hasGap := false
	for index, vote := range votes {
		if vote.Height < firstHeight {
			break
		}
		hasGap = hasGap || height-vote.Height > Length+1
		height = vote.Height
		// Only the first vote of a pair counts, or two rivals would both drop out.
		if _, part := getPair(height); part == 1 && index+1 < len(votes) && votes[index+1].Height == height-1 {
			continue
		}
		// Every copy may cast the first vote after a gap.
		if !hasRecentVote(selectCommits(votes, height-2), height) {
			continue
		}
		if !e.isVotingHeight(height) {
			return count, hasGap
		}
		count++
	}
	return count, true
}

// hasRecentVote reports whether one of votes is in the Length commits that decide a precommit at height.
func hasRecentVote(votes []ElectionCommit, height int64) bool {
	return len(votes) > 0 && votes[0].Height > 0 && height-votes[0].Height <= Length+1
}

// allowsKind reports whether a precommit without a lease at height may be for nil (isNil) or for a block. It decides
// from votes, which every copy knows, so that not even two copies that tie sign a double vote.
//
// A copy on release 0.2.0 holds no election. It claims at each even height after Length commits without any
// precommit of the key, and may then sign either kind at the next height.
func (t Terms) allowsKind(votes []ElectionCommit, height int64, isNil bool) bool {
	switch period := getScheduleIndex(height) / periodLength; {
	case height%2 != 0 && !hasRecentVote(selectCommits(votes, height-3), height):
		return false
	case !hasRecentVote(votes, height):
		if !isNilIndex(height / 2) {
			return !isNil
		}
		// That release's first claim of an absence is for a block at any height.
		firstHeight := height - Length - 3
		return isNil && t.Absent.First <= firstHeight && !hasRecentVote(votes, height-2)
	case isClaimHeight(height) && t.isIncumbent(height):
		return true
	case isClaimHeight(height) && period%2 == 1 && isNilIndex(period/2+1):
		// Some claims have the other kind, because a rotation of proposers can make a node late at every claim height.
		return isNil != votes[0].IsNil
	}
	// A precommit has the kind of the last vote, or the other kind at the last two heights before a gap.
	return isNil == (votes[0].IsNil != (height-votes[0].Height >= Length))
}

// isNilIndex reserves one of at most 6 indexes for a node that gets blocks too late to precommit them. The sequence has
// no period, so no rotation of proposers can make a node late at exactly the other heights.
func isNilIndex(index int64) bool { return index%2 == 0 && bits.OnesCount64(uint64(index))%2 == 1 }

// decideClaim returns what epoch may sign in place of message without a lease. The Length commits without a tagged
// precommit show that no copy has a lease for the height: the next commit can give one only from the height after it.
// isShortened is Holder.canShortenElection.
func (t Terms) decideClaim(epoch Epoch, message chain.Message, isShortened bool) (chain.Message, bool) {
	height, election := message.Height, t.Election
	commits, votes := selectCommits(election.Commits[:], height-2), selectCommits(election.Votes[:], height-2)
	if message.Step != chain.StepPrecommit || height <= Length+1 || len(commits) < timingCommitCount ||
		commits[timingCommitCount-1].Height != height-1-timingCommitCount ||
		!t.Absent.Contains(height-Length-1) || !t.Absent.Contains(height-2) {
		return message, false
	}
	// An operator may have resumed another copy during the stall, which only the commits after it can show.
	if height <= election.StalledHeight+2 {
		return message, false
	}
	// A timestamp before the node's may precede the block's time. As the median, it would make the next block invalid.
	// This also refuses a copy that has not seen a long stall, because it was stopped or behind.
	timestamp := getVoteTimestamp(commits)
	if message.Block.Time > timestamp {
		return message, false
	}
	isIncumbent := t.isIncumbent(height)
	if isShortened && !isIncumbent && t.isNonceClaimHeight(votes, height) {
		message.Block.Time = timestamp - electionNanosecond + nonceClaimNanosecond
		return message, message.Block.IsNil() == t.LastPrecommit.IsNil
	}
	isExpectedKind := t.allowsKind(votes, height, message.Block.IsNil())
	if isClaimHeight(height) {
		// A copy on release 0.2.0 could claim at the even height after the last one that a vote covers.
		excludesNextClaim := height%2 == 0 || hasRecentVote(votes, height+1)
		mayClaim := isIncumbent || t.hasWonElection(epoch, height)
		return epoch.stampMessage(message), isExpectedKind && excludesNextClaim && mayClaim
	}
	message.Block.Time = timestamp
	return message, isExpectedKind && (isIncumbent || t.isVoteDue(epoch, votes, height, isShortened))
}

// isVoteDue affects only the length of an election: any copy may cast any vote.
func (t Terms) isVoteDue(epoch Epoch, votes []ElectionCommit, height int64, isShortened bool) bool {
	_, isCandidate := epoch.countVotes(votes, t.Absent.First, height)
	isOwnTurn := isCandidate && (epoch.isVotingHeight(height) || !hasRecentVote(votes, height))
	if isShortened {
		return preparesNonceClaim(votes, height) || isOwnTurn && lacksOddVotes(votes)
	}
	return isOwnTurn
}

// isStall reports whether duration at one block is over twice the longest interval between the blocks of commits.
func isStall(duration time.Duration, commits []Commit) bool {
	limit := minStallDuration
	for index := 1; index < len(commits); index++ {
		limit = max(limit, 2*time.Duration(commits[index].NextBlockTime-commits[index-1].NextBlockTime))
	}
	return duration > limit
}
