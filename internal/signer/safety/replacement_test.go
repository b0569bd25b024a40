package safety_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/proof/prooftest"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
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
	require.NotZero(t, listVetoes(f)[0].MinSequence)
	f.applyEvent(f.newHaltProof())
	f.commitBlock(f.newClaim(2, ownCluster, runningMembers))
	require.Equal(t, expected, listVetoes(f), "it signs one more height in that place")
	f, _ = newResumedSource(t)
	require.Equal(t, expected, listVetoes(f))
}

func TestReplacementObeysUnfencedOrHigherCluster(t *testing.T) {
	ownTag := protocol.GetTag(ownCluster)
	isVetoed := func(dead chain.Hash, signer string, tag, minSequence uint64) bool {
		f := newReplacement(t, dead)
		veto := protocol.Veto{Nonce: f.GetRequester().Nonce, Process: tag, MinSequence: minSequence}
		veto.Signature = signAs(signer, veto.SignBytes(f.key))
		f.applyEvent(safety.VetoReceived{Veto: veto})
		return f.IsVetoed()
	}
	require.True(t, isVetoed(otherCluster, "validator-1", ownTag-1, 0))
	require.True(t, isVetoed(otherCluster, "validator-1", ownTag+1, 2))
	require.False(t, isVetoed(otherCluster, "validator-1", ownTag-1, 2))
	require.False(t, isVetoed(otherCluster, "validator-1", ownTag, 0))
	require.False(t, isVetoed(otherCluster, "stranger", ownTag+1, 0))
	require.False(t, isVetoed(ownCluster, "validator-1", ownTag+1, 0))
}
