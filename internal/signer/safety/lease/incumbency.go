package lease

// The incumbent is the one epoch that may claim with its tag without an election. It stays so while no other copy can
// have won an election. A nonce claim can win earlier, and the last incumbent may skip its commit. So the winner
// becomes the incumbent only after incumbencyLength heights of one lease.

// isIncumbent reports whether no other copy can claim with its tag at height: too few heights have passed for an
// election, or every commit since is known, and too few of them have a vote.
func (t Terms) isIncumbent(height int64) bool {
	hasNoRival := t.Absent.First == t.IncumbentHeight+1 && t.Absent.Contains(height-2) &&
		t.Election.Votes[electionVoteCount-1].Height < t.Absent.First
	return t.IncumbentHeight > 0 && (height <= t.IncumbentHeight+incumbencyLength || hasNoRival)
}

// hasWonElection reports whether the commits up to height-2 show that epoch has.
func (t Terms) hasWonElection(epoch Epoch, height int64) bool {
	voteCount, _ := epoch.countVotes(selectCommits(t.Election.Votes[:], height-2), t.Absent.First, height)
	return t.Absent.Contains(height-2) && voteCount >= electionVoteCount
}

// confersIncumbency reports whether the tagged precommit of epoch in the commit of height makes it the incumbent.
func (t Terms) confersIncumbency(epoch Epoch, height int64) bool {
	hasOutlastedRivals := t.Held.Contains(height) && height > t.Held.First+incumbencyLength
	return t.isIncumbent(height) || hasOutlastedRivals || t.isUnbounded() ||
		height <= max(t.FirstLeaseEnd, t.ResumedLeaseEnd) || t.hasWonElection(epoch, height)
}

// IsNonIncumbentHolder reports whether the epoch's last precommit has not made it the incumbent. Release 0.4.0 would
// take it for that, and must not inherit such a lease. The terms of that release have no LastPrecommit.
func (t Terms) IsNonIncumbentHolder() bool {
	return t.LastPrecommit.Height > 0 && t.TaggedHeight > 0 && !t.isIncumbent(t.TaggedHeight)
}
