package safety_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
)

var thirdCluster = chain.Hash{3}

func newTakeOver(cluster chain.Hash, sequence uint64) safety.TakeOverOrdered {
	return safety.TakeOverOrdered{Scope: protocol.StatementScope{ClusterID: cluster, Sequence: sequence}}
}

func newConfirmation(cluster chain.Hash, sequence uint64) safety.MoveConfirmed {
	return safety.MoveConfirmed{Members: runningMembers, Scope: newTakeOver(cluster, sequence).Scope}
}

func TestStatementsCoverOneClusterAndOneClaim(t *testing.T) {
	takeOver, confirmation := newTakeOver(otherCluster, 1), newConfirmation(otherCluster, 1)
	for name, events := range map[string][]safety.Event{
		"no take-over":                      {confirmation},
		"confirmation before the take-over": {confirmation, takeOver},
		"confirmation of the own cluster":   {takeOver, newConfirmation(ownCluster, 1)},
		"confirmation for another claim":    {takeOver, newConfirmation(otherCluster, 0)},
		"take-over from a third cluster":    {newTakeOver(thirdCluster, 1), newConfirmation(thirdCluster, 1), confirmation},
		"take-over for another claim":       {newTakeOver(otherCluster, 0), confirmation},
	} {
		f := newClaimedFixture(t, otherCluster, otherMembers)
		for _, event := range events {
			f.applyEvent(event)
		}
		require.False(t, f.describeLatest().Listed, name)
		f.applyEvent(takeOver)
		f.applyEvent(confirmation)
		require.True(t, f.describeLatest().Listed, name)

		f.commitClaim(f.newClaim(2, otherCluster, otherMembers))
		require.False(t, f.describeLatest().Listed || f.IsTakingOver(f.GetLatestGroup()), name)
	}
}

func TestConfirmationAboutLostClusterDoesNotCoverOwnMachines(t *testing.T) {
	f := newClaimedFixture(t, ownCluster, movedMembers)
	f.applyEvent(newTakeOver(otherCluster, 1))
	f.applyEvent(newConfirmation(otherCluster, 1))
	require.False(t, f.describeLatest().Listed)
	f.applyEvent(newConfirmation(ownCluster, 1))
	require.True(t, f.describeLatest().Listed)
}

func TestStatementsAboutLostTargetLastThroughItsClaim(t *testing.T) {
	for _, committed := range []string{"the handover's claim", "another claim", "a claim without a handover"} {
		f := newClaimedFixture(t, otherCluster, otherMembers)
		claim := f.newClaim(2, thirdCluster, movedMembers)
		f.applyEvent(newTakeOver(thirdCluster, 1))
		require.Empty(t, f.applyEvent(safety.MigrationSigned{Claim: claim}).Notices)
		if committed != "a claim without a handover" {
			f.applyEvent(f.newHandover(claim, finalRetirement))
			require.Equal(t, protocol.ProvenanceRestored, f.GetProvenance())
			require.False(t, f.readRecord(1, protocol.AttesterRecord{}).IsLeaving, "it attests in the target's place")
			require.False(t, f.describeLatest().Listed)
			f.applyEvent(newConfirmation(thirdCluster, 1))
			require.True(t, f.describeLatest().Listed)
		}
		if committed == "another claim" {
			claim = f.newClaim(2, thirdCluster, otherMembers)
		}
		f.commitClaim(claim)
		require.Equal(t, committed == "the handover's claim", f.IsTakingOver(f.GetLatestGroup()), committed)
	}
}

func TestConfirmationDoesNotCoverNextClaimOfAnotherCluster(t *testing.T) {
	f := newClaimedFixture(t, ownCluster, movedMembers)
	f.commitBlock(f.newClaim(2, otherCluster, otherMembers))
	f.applyEvent(newConfirmation(ownCluster, 2))
	f.applyEvent(f.newHaltProof())
	require.True(t, f.GetGroupAt(4).IsMember())
	require.False(t, f.describeLatest().Member)
}

func TestMovedMemberEndsTakeOverAndKeepsOldIdentity(t *testing.T) {
	f := newClaimedFixture(t, ownCluster, movedMembers)
	f.applyEvent(newTakeOver(ownCluster, 1))
	f.applyEvent(newConfirmation(ownCluster, 1))
	f.applyEvent(f.newHaltProof())
	require.False(t, f.IsTakingOver(f.GetLatestGroup()))
	f.commitBlock(f.newClaim(2, ownCluster, runningMembers))
	require.Equal(t, movedMembers[0].Identity, f.GetRequester().Identity, "it signs one more height in that place")
}

func TestVetoedReplicaGetsNoPeerProofFromResumedPeers(t *testing.T) {
	f := newClaimedFixture(t, ownCluster, restartedMembers)
	veto := protocol.Veto{Nonce: f.GetRequester().Nonce}
	veto.Signature = signAs("a", veto.SignBytes(f.key))
	for _, event := range []safety.Event{safety.VetoReceived{Veto: veto}, f.newReply(1), f.newReply(2)} {
		f.applyEvent(event)
	}
	require.False(t, f.describeLatest().Member)
	for index := 1; index < protocol.MaxReplicas; index++ {
		reply := f.newReply(index)
		reply.Continuous = true
		f.applyEvent(reply)
	}
	require.True(t, f.describeLatest().Member && !f.IsVetoed(), "continuous peers prove that it has replaced the other")
}
