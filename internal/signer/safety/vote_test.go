package safety_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/protocol/signerpb"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
)

func TestZeroDecisionAllowsNothing(t *testing.T) {
	require.False(t, safety.Decision{}.IsAllowed())
}

func TestAcceptingRefusedRequestPanics(t *testing.T) {
	f := newClaimedFixture(t, ownCluster, runningMembers)
	require.Panics(t, func() { f.AcceptRequest(f.newRequest(4, 0, chain.StepPrevote, blockX)) }, "unproven height")
	f.acceptPrevote(3)
	require.Panics(t, func() { f.acceptPrevote(3) })
}

func TestRecordDropsOnlyOldIssuedEntries(t *testing.T) {
	f := newClaimedFixture(t, ownCluster, runningMembers)
	f.issuePrevote(3)
	f.acceptPrevote(4)
	f.acceptPrevote(6)
	require.Nil(t, f.FindEntry(atHeight(3)))
	require.NotNil(t, f.FindEntry(atHeight(4)))
	require.Zero(t, f.GetProtectionState().Lock, "a prevote does not lock")
	require.Len(t, f.ToProto().Votes, 1)
}

func TestNilPrecommitNeedsNoPolka(t *testing.T) {
	f := newClaimedFixture(t, ownCluster, runningMembers)
	var certificates []*proof.Certificate
	for _, encoded := range []protocol.Certificate{f.testChain.NewPolka(0, blockX), f.testChain.OpenRound(1)} {
		certificate, err := proof.VerifyCertificate(f.height, encoded)
		require.NoError(t, err)
		require.True(t, f.shared.AddCertificate(certificate))
		require.False(t, f.shared.AddCertificate(certificate))
		certificates = append(certificates, certificate)
	}
	require.True(t, f.CheckRequest(f.newRequest(3, 0, chain.StepPrecommit, noBlock)).IsAllowed())
	f.commitBlock()
	f.commitBlock()
	require.False(t, f.shared.AddCertificate(certificates[0]))
}

func TestAcknowledgementCountsOnlyWithinGroup(t *testing.T) {
	f := newClaimedFixture(t, ownCluster, runningMembers)
	vote := newAcknowledgement(f.newRequest(3, 0, chain.StepPrevote, blockX))
	require.True(t, f.IsWithinGroup(senderB, vote))
	toClone, underOtherClaim := *vote, *vote
	toClone.To.Random++
	underOtherClaim.Sequence++
	require.False(t, f.IsWithinGroup(senderB, &toClone))
	require.False(t, f.IsWithinGroup(senderB, &underOtherClaim))

	vote.Issued = true
	f.BeginQuery(atHeight(4))
	keyHolder := senderB
	keyHolder.IsKeyHolder = true
	require.Nil(t, f.NoteQueryAnswer(keyHolder, vote))
}

func TestLeavingDropsOnlyOpenVotes(t *testing.T) {
	f := newClaimedFixture(t, ownCluster, runningMembers)
	f.issuePrevote(3)
	open, _ := f.acceptPrevote(4)
	f.applyEvent(safety.Fenced{})
	require.False(t, f.NoteDurable(open))
	require.NotNil(t, f.FindEntry(atHeight(3)))
}

func TestVoteUnderClaimEndsMissingSignature(t *testing.T) {
	f := newClaimedFixture(t, ownCluster, runningMembers)
	f.noteMissing(atHeight(2))
	require.Equal(t, protocol.StateContinuous, f.describeLatest().State)
	for height := int64(3); height <= 4; height++ {
		_, effects := f.acceptPrevote(height)
		require.Equal(t, height == 3, effects.MustSave)
	}
	f.restartProcess(nil)
	require.Equal(t, protocol.StateIntact, f.describeLatest().State)
}

func TestLastUnissuedVoteSurvivesRestarts(t *testing.T) {
	f := newClaimedFixture(t, ownCluster, runningMembers)
	entry, _ := f.acceptPrevote(3)
	f.restartProcess(nil)
	f.restartProcess(nil)
	require.Contains(t, f.ListRecentVotes(), lease.Vote{Message: entry.Message})
	f.applyEvent(
		safety.Initialized{
			Initialize: &protocol.Initialize{
				Members: runningMembers,
				History: &protocol.ProtectionState{HighWaterMark: atHeight(4)},
			},
		},
	)
	require.Nil(t, f.GetLastVote())
}

func TestSingleReplicaReplaysVotesAsIssued(t *testing.T) {
	state, skip := safety.NewKeyState(&safety.Process{Count: 1}, 1), newMessage(1, 0, chain.StepSkip, noBlock)
	state.ReplayIssued(atHeight(1))
	for range 2 {
		require.NoError(t, state.ReplayVote(&signerpb.LogVote{Message: skip.ToProto()}))
	}
	require.True(t, state.FindEntry(skip.Position).IsIssued())
}
