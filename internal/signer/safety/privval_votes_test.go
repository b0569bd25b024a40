package safety_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/protocol/signerpb"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
)

// The ballots of epoch number 5 are 10 and 11.
const joinedEpochNumber = 5

func newStockVote(block chain.BlockID, ballot lease.Ballot) lease.Vote {
	return lease.Vote{Message: newMessage(3, 0, chain.StepPrevote, block), Ballot: ballot}
}

// startWithVote returns a fenced stock key whose log has vote, unless that is zero.
func startWithVote(t *testing.T, vote lease.Vote, isWitness, isRestored bool) *fixture {
	f := &fixture{t: t, key: protocol.Key{PublicKey: publicKey, Stock: true}, isWitness: isWitness}
	stored := &signerpb.LogKey{Initialized: true, Restored: isRestored}
	if vote.Height > 0 {
		stored.Votes = []*signerpb.LogVote{{Message: vote.ToProto(), Ballot: uint64(vote.Ballot)}}
	}
	f.startProcess(runningMembers[0], stored)
	return f
}

func (f *fixture) joinPeers(votes ...lease.Vote) {
	f.joinPeersWith(protocol.ProvenanceComplete, votes...)
}

// joinPeersWith gives the first peer's log firstProvenance.
func (f *fixture) joinPeersWith(firstProvenance protocol.Provenance, votes ...lease.Vote) {
	for index, vote := range votes {
		reply := f.newReply(index + 1)
		reply.Provenance = []protocol.Provenance{firstProvenance, protocol.ProvenanceComplete}[index]
		reply.StockJoin = protocol.StockJoin{Epoch: 1, EpochNumber: joinedEpochNumber, Votes: lease.RecentVotes{vote}}
		reply.ProtectionState.HighWaterMark = vote.Position
		if vote.Ballot.GetEpochNumber() == joinedEpochNumber {
			reply.EpochMark = vote.Position
		}
		f.applyEvent(reply)
	}
}

func TestPeerProofAdoptsOnlyVoteThatMayBeReleased(t *testing.T) {
	var none lease.Vote
	x := func(ballot lease.Ballot) lease.Vote { return newStockVote(blockX, ballot) }
	y := func(ballot lease.Ballot) lease.Vote { return newStockVote(blockY, ballot) }
	invalid := x(8)
	invalid.POLRound = 1
	for name, setup := range map[string]struct {
		own, first, second, expected lease.Vote
		isWitness, isRestored        bool
	}{
		"only the witness has it":          {second: x(11), expected: x(11)},
		"issued in an earlier epoch":       {first: x(lease.BallotIssued), expected: x(11)},
		"dropped in an earlier epoch":      {own: y(6), first: x(8), expected: x(9)},
		"the witness has decided a split":  {first: y(10), second: x(11), expected: x(11)},
		"own vote has lost":                {own: y(10), first: x(10), second: x(11), expected: x(11)},
		"own vote has reached no peer":     {own: y(10), expected: y(10)},
		"own vote is of an earlier epoch":  {own: y(8), expected: y(8)},
		"third key holder in a split":      {first: x(10), second: y(10), expected: none},
		"witness decides a split":          {first: x(10), second: y(10), isWitness: true, expected: x(11)},
		"witness keeps its decision":       {y(11), x(10), y(10), y(11), true, false},
		"restored witness decides again":   {y(11), x(10), y(10), x(11), true, true},
		"own ballot equals that of a peer": {own: y(9), first: x(9), expected: y(9)},
		"own vote splits with a peer's":    {own: y(10), first: x(10), expected: x(11)},
		"invalid":                          {first: invalid, expected: none},
	} {
		t.Run(name, func(t *testing.T) {
			f := startWithVote(t, setup.own, setup.isWitness, setup.isRestored)
			f.joinPeers(setup.first, setup.second)
			isAccepted := setup.expected.Ballot.GetEpochNumber() == joinedEpochNumber
			require.Equal(t, isAccepted, f.FindEntry(atHeight(3)) != nil)
			f.restartProcess(nil)
			require.Equal(t, lease.RecentVotes{setup.expected}, f.ListRecentVotes())
			require.EqualValues(t, joinedEpochNumber, f.GetEpochNumber())
		})
	}
}

func TestRetiredKeyAdoptsNoVote(t *testing.T) {
	f := startWithVote(t, lease.Vote{}, false, false)
	f.applyEvent(safety.LeaseReleased{})
	f.joinPeers(newStockVote(blockX, 10), newStockVote(blockX, 11))
	require.Zero(t, f.ListRecentVotes())
}

func TestBoundaryOpensNoSlotOnWitnessOrAfterPredecessor(t *testing.T) {
	resumed := safety.Resumed{Boundary: lease.Boundary{HighWaterMark: atHeight(3)}}
	resumed.Boundary.Votes[0] = newStockVote(blockX, 0).Message
	witness := startWithVote(t, lease.Vote{}, true, false)
	witness.joinPeers(lease.Vote{}, lease.Vote{})
	require.Empty(t, witness.applyEvent(resumed).Accepted)

	successor := startWithVote(t, lease.Vote{}, false, false)
	successor.joinPeers(newStockVote(blockX, 10), newStockVote(blockY, 10))
	require.Empty(t, successor.applyEvent(resumed).Accepted)

	resumed.Boundary.Votes[0].POLRound = 1
	require.Empty(t, newStockFixture(t).applyEvent(resumed).Accepted, "the vote is invalid")
}

func TestResumeOpensSlotsOfVoteThatNoMajorityHeld(t *testing.T) {
	f := startWithVote(t, newStockVote(blockX, 8), false, false)
	f.joinPeers(lease.Vote{}, lease.Vote{})
	isAllowed := func(height int64, step chain.Step) bool {
		return f.CheckRequest(f.newRequest(height, 0, step, blockY)).IsAllowed()
	}
	require.False(t, isAllowed(3, chain.StepPrevote))
	f.applyEvent(safety.Resumed{Boundary: lease.Boundary{HighWaterMark: atHeight(1)}})
	require.False(t, isAllowed(2, chain.StepPrevote))
	f.applyEvent(safety.Resumed{
		Boundary: lease.Boundary{HighWaterMark: chain.Position{Height: 3, Step: chain.StepProposal}},
	})
	f.applyEvent(safety.Resumed{Boundary: lease.Boundary{HighWaterMark: atHeight(1)}})
	require.False(t, isAllowed(3, chain.StepProposal))
	require.True(t, isAllowed(3, chain.StepPrevote))
}

func TestOnlyVoteUnderLeaseHasBallot(t *testing.T) {
	f := startWithVote(t, lease.Vote{}, false, false)
	f.joinPeers(lease.Vote{}, lease.Vote{})
	claim, _ := f.AcceptRequest(f.newRequest(2, 0, chain.StepPrecommit, blockX))
	require.Zero(t, claim.GetBallot())
	require.Zero(t, f.NewJoinReply(f.GetLatestGroup(), senderB.Incarnation).EpochMark)
	f.applyEvent(safety.LeaseAcquired{})
	leased, _ := f.AcceptRequest(f.newRequest(4, 0, chain.StepPrevote, blockX))
	require.EqualValues(t, 10, leased.GetBallot())
	require.Equal(t, leased.Position, f.NewJoinReply(f.GetLatestGroup(), senderB.Incarnation).EpochMark)
}

func TestRestoredPeerCountsOnlyForThisEpoch(t *testing.T) {
	for ballot, expected := range map[lease.Ballot]lease.Vote{8: newStockVote(blockY, 7), 10: newStockVote(blockX, 11)} {
		f := startWithVote(t, lease.Vote{}, true, false)
		f.joinPeersWith(protocol.ProvenanceRestored, newStockVote(blockX, ballot), newStockVote(blockY, 6))
		require.Equal(t, lease.RecentVotes{expected}, f.ListRecentVotes())
	}
}

func TestIssuedVoteKeepsItsSlot(t *testing.T) {
	f := startWithVote(t, newStockVote(blockX, 8), false, false)
	f.restartProcess(func(stored *signerpb.LogKey) { stored.Votes[0].Issued = true })
	f.joinPeers(newStockVote(blockY, 10), newStockVote(blockY, 11))
	require.Equal(t, lease.RecentVotes{newStockVote(blockX, lease.BallotIssued)}, f.ListRecentVotes())
}

func TestAdoptedPrecommitIsLateUnlessIssued(t *testing.T) {
	precommit := newMessage(3, 0, chain.StepPrecommit, blockX)
	prevote := lease.Vote{Message: newMessage(3, 1, chain.StepPrevote, blockY), Ballot: 11}
	for ballot, isLate := range map[lease.Ballot]bool{11: true, lease.BallotIssued: false} {
		f := startWithVote(t, lease.Vote{}, false, false)
		f.joinPeers(lease.Vote{Message: precommit, Ballot: ballot}, prevote)
		entry := f.FindEntry(precommit.Position)
		require.Equal(t, isLate, entry.IsLatePrecommit(), "ballot=%d", ballot)
		own := f.GetLatestGroup().GetIncarnations()[0]
		f.NoteAcknowledged(senderB, &protocol.PeerVote{AcceptRequest: entry.AcceptRequest, To: own, Durable: true}, entry)
		require.True(t, f.NoteDurable(entry) && f.TryIssue(entry))
		require.False(t, entry.IsLatePrecommit(), "ballot=%d", ballot)
	}
}
