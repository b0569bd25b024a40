package safety_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/proof/prooftest"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/protocol/signerpb"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
)

// newReplacement returns a fenced replica that has been told that the machines of cluster are dead.
func newReplacement(t *testing.T, cluster chain.Hash) *fixture {
	f := newClaimedFixture(t, cluster, otherMembers)
	f.applyEvent(newTakeOver(cluster, 1))
	f.applyEvent(newConfirmation(cluster, 1))
	return f
}

func TestOnlyReplacementVetoesEveryRequestOfItsKey(t *testing.T) {
	listVetoes := func(f *fixture) []protocol.Veto {
		wire := prooftest.NewChallenge(proof.Requester{Validator: publicKey, Nonce: 7})
		wire.Requests = append(wire.Requests, prooftest.NewChallenge(proof.Requester{Nonce: 9}).Requests...)
		challenge, err := proof.VerifyChallenge(f.height, chain.MustMarshal(wire))
		require.NoError(t, err)
		return f.ListReplacementVetoes(challenge)
	}
	require.Empty(t, listVetoes(newReplacement(t, ownCluster)))
	require.Empty(t, listVetoes(newClaimedFixture(t, ownCluster, runningMembers)))
	require.Empty(t, listVetoes(newClaimedFixture(t, otherCluster, otherMembers)))

	f, expected := newReplacement(t, otherCluster), []protocol.Veto{{Nonce: 7, Process: protocol.GetTag(ownCluster)}}
	require.EqualValues(t, 2, listVetoes(f)[0].MinSequence)
	f.applyEvent(f.newHaltProof())
	f.commitBlock(f.newClaim(2, ownCluster, runningMembers))
	require.Equal(t, expected, listVetoes(f), "it signs one more height in that place")
	f, _ = newResumedSource(t)
	require.Equal(t, expected, listVetoes(f))

	for nextCluster, minSequence := range map[chain.Hash]uint64{otherCluster: 3, thirdCluster: 2} {
		f = newClaimedFixture(t, otherCluster, otherMembers)
		f.commitBlock(f.newClaim(2, nextCluster, otherMembers))
		f.applyEvent(newTakeOver(otherCluster, 2))
		f.applyEvent(newConfirmation(otherCluster, 2))
		require.Equal(t, minSequence, listVetoes(f)[0].MinSequence, "claim 2 is committed, but not in force")
	}
}

// applyVeto reports whether the replica obeys a veto of its current nonce, which the key with signerName has signed.
func (f *fixture) applyVeto(signerName string, tag, minSequence uint64) bool {
	veto := protocol.Veto{Nonce: f.GetRequester().Nonce, Process: tag, MinSequence: minSequence}
	veto.Signature = signAs(signerName, veto.SignBytes(f.key))
	f.applyEvent(safety.VetoReceived{Veto: veto})
	return f.IsVetoed()
}

func TestReplacementObeysUnfencedOrHigherCluster(t *testing.T) {
	ownTag := protocol.GetTag(ownCluster)
	require.True(t, newReplacement(t, otherCluster).applyVeto("validator-1", ownTag-1, 0))
	require.True(t, newReplacement(t, otherCluster).applyVeto("validator-1", ownTag+1, 1))
	require.False(t, newReplacement(t, otherCluster).applyVeto("validator-1", ownTag-1, 2))
	require.False(t, newReplacement(t, otherCluster).applyVeto("validator-1", ownTag, 0))
	require.False(t, newReplacement(t, otherCluster).applyVeto("stranger", ownTag+1, 0))
}

// The higher cluster has disregarded the veto of this one, so both would sign if the halt proof outranked a late veto.
func TestLateVetoOfHigherFencedReplacementRevokesHaltProof(t *testing.T) {
	f := newReplacement(t, otherCluster)
	f.applyEvent(f.newHaltProof())
	require.True(t, f.describeLatest().Member)
	require.True(t, f.applyVeto("validator-1", protocol.GetTag(ownCluster)+1, 2))
	require.False(t, f.describeLatest().Member)
}

func TestReplacedClusterObeysItsReplacement(t *testing.T) {
	ownTag := protocol.GetTag(ownCluster)
	for _, tag := range []uint64{ownTag - 1, ownTag, ownTag + 1} {
		for minSequence, coversClaim := range map[uint64]bool{0: true, 1: false, 2: true} {
			restarted := newClaimedFixture(t, ownCluster, runningMembers)
			restarted.restartProcess(func(*signerpb.LogKey) {})
			for name, f := range map[string]*fixture{"restarted": restarted, "moved": newReplacement(t, ownCluster)} {
				haltProof, expected := f.newHaltProof(), coversClaim && tag != ownTag
				require.Equal(t, expected, f.applyVeto("validator-1", tag, minSequence),
					"%s, tag %d, MinSequence %d", name, tag, minSequence)
				f.applyEvent(haltProof)
				require.Equal(t, !expected, f.describeLatest().Member)
			}
		}
	}
}

func TestTargetDisregardsFencedReplacementOfItsSource(t *testing.T) {
	f, tag := newClaimedFixture(t, otherCluster, otherMembers), protocol.GetTag(thirdCluster)
	f.applyEvent(f.newHandover(f.newClaim(2, ownCluster, runningMembers), finalRetirement))
	require.False(t, f.applyVeto("validator-1", tag, 2))
	require.True(t, f.applyVeto("validator-1", tag, 3))
}
