package safety_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/protocol/signerpb"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
)

// readRecord returns the own reply for the claim with sequence.
func (f *fixture) readRecord(sequence uint64, challenge protocol.AttesterRecord) protocol.RecordReply {
	f.shared.StoreChallenge(challenge)
	return f.ReadRecord(protocol.RecordRequest{Sequences: [2]uint64{sequence, sequence}}, challenge)
}

// newRead returns a read in which replica 1 has answered as this one.
func (f *fixture) newRead() *safety.MajorityRead {
	challenge, err := proof.VerifyChallenge(f.height, nil)
	require.NoError(f.t, err)
	own := f.readRecord(f.GetLatestGroup().GetSequence(), protocol.AttesterRecord{})
	peer := own
	peer.Index = 1
	return &safety.MajorityRead{
		Height:    f.height,
		Challenge: challenge,
		IsHalted:  true,
		Replies:   []protocol.RecordReply{own, peer},
	}
}

func TestRivalFirstClaimSilencesOnlyFencedReplicaWithoutClaim(t *testing.T) {
	rival := newFirstClaim(protocol.Machines{{9}})
	f := newFixture(t)
	require.Equal(t, protocol.StateNone, f.readRecord(0, rival).Groups[0].State)
	f.applyEvent(f.newReply(1))
	f.applyEvent(f.newReply(2))
	require.Equal(t, protocol.StateIntact, f.readRecord(0, rival).Groups[0].State)
	require.Equal(t, protocol.StateNone, f.readRecord(1, rival).Groups[0].State, "claim 1 is unknown")
	f.commitBlock(f.newClaim(1, ownCluster, restartedMembers))
	require.Equal(t, protocol.StateIntact, f.readRecord(1, rival).Groups[0].State)
}

func TestMigrationClaimIsNoRivalOfFirstClaim(t *testing.T) {
	f, first, migration := newFixture(t), newFirstClaim(protocol.Machines{{9}}), newPending(2, chain.Hash{1})
	f.readRecord(0, first)
	require.Empty(t, f.ReadRecord(protocol.RecordRequest{}, migration).Pending)
	f.readRecord(0, migration)
	require.Equal(t, migration.Pending, f.readRecord(0, first).Pending)
}

func TestVetoedContinuousMemberStillAttests(t *testing.T) {
	f := newClaimedFixture(t, ownCluster, runningMembers)
	veto := protocol.Veto{Nonce: f.GetRequester().Nonce}
	veto.Signature = signAs("a", veto.SignBytes(f.key))
	f.applyEvent(safety.VetoReceived{Veto: veto})
	require.Equal(t, protocol.StateContinuous, f.ComposeAttestation(f.newRead()).States[0])
	f.requireRefused(f.newRetirementRequest(f.newClaim(2, otherCluster, otherMembers)), "does not list this machine")
}

func TestMajorityWithSupersededProcessAttestsNothing(t *testing.T) {
	for name, testCase := range map[string]struct {
		members  []chain.ClaimMember
		named    chain.Incarnation
		expected protocol.KeyState
	}{
		"member that the peer never registered": {runningMembers, chain.Incarnation{Random: 1}, protocol.StateNone},
		"fenced, with a clone": {
			restartedMembers, chain.Incarnation{Counter: 2, Random: 1}, protocol.StateNone,
		},
		"fenced after its silence": {restartedMembers, chain.Incarnation{Counter: 2}, protocol.StateIntact},
	} {
		f := newClaimedFixture(t, ownCluster, testCase.members)
		read := f.newRead()
		read.Replies[1].Groups[0].Incarnations[0] = testCase.named
		require.Equal(t, testCase.expected, f.ComposeAttestation(read).States[0], name)
	}
}

func TestMajorityOfOmittedReplicasHasNoLowMark(t *testing.T) {
	f := newClaimedFixture(t, ownCluster, omittingMembers)
	f.restartProcess(func(stored *signerpb.LogKey) { stored.Mark = atHeight(2).ToProto() })
	require.Zero(t, f.ComposeAttestation(f.newRead()).LowMark)
}

func TestOnlySignatureThatRecordShouldHoldRevealsRollback(t *testing.T) {
	for _, testCase := range []struct {
		previousCluster chain.Hash
		members         []chain.ClaimMember
		height          int64
		expected        protocol.KeyState
	}{
		{ownCluster, restartedMembers, 4, protocol.StateRestored},
		{otherCluster, restartedMembers, 4, protocol.StateIntact},
		{ownCluster, restartedMembers, 2, protocol.StateIntact},
		{ownCluster, runningMembers, 4, protocol.StateContinuous},
	} {
		f := newClaimedFixture(t, testCase.previousCluster, restartedMembers)
		f.commitClaim(f.newClaim(2, ownCluster, testCase.members))
		observed, err := proof.VerifySignature(
			f.key,
			f.testChain.Sign(f.height.Validators(), 0, chain.Message{Position: atHeight(testCase.height)}),
		)
		require.NoError(t, err)
		read := f.newRead()
		read.Observed = observed
		require.Equal(t, testCase.expected, f.ComposeAttestation(read).States[0])
	}
}
