package replication_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofenc"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofpb"
	"github.com/haltsafe/haltsafe/internal/signer/proof/prooftest"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

// requestSignedGrant returns nil if process signs no request for the window at index of height 1.
func requestSignedGrant(process *signertest.Process, index int32) *protocol.GrantRequest {
	windows := &protocol.WindowRange{First: protocol.Window{Height: 1, Index: index}}
	result := connectNode(process).sendControl(protocol.NodeControl{SignGrant: windows})
	hasRequest := func(control *protocol.ReplicaControl) bool { return control.GrantRequest != nil }
	return result.findControl(hasRequest).GrantRequest
}

// collectGrant shows process the answer of attester, who has 90% of the power, to its request for a window.
func collectGrant(t *testing.T, process, attester *signertest.Process, index int32) {
	world, request := process.Cluster.World, requestSignedGrant(process, index)
	challenge := &proofpb.Challenge{Requests: []*proofpb.AttestationRequest{
		{Validator: request.Validator[:], Grants: []*proofpb.GrantRequest{proofenc.EncodeGrantRequest(*request)}},
	}}
	result := connectNode(attester).sendControl(protocol.NodeControl{Challenge: newChallengeRequest(world, challenge)})
	world.Advance(100 * time.Millisecond)
	attesterIndex, isValidator := world.Chain.State.Validators.IndexOf(attester.Cluster.Keys[0].PublicKey.Address())
	require.True(t, isValidator)
	entries := []proof.Entry{{Attestation: result.getAttestation(), AttesterIndex: attesterIndex, Source: challenge}}
	sendFrame(process, testKey, protocol.NodeFrame{Evidence: &protocol.Evidence{
		Kind: protocol.EvidenceGrant, Height: 1, Encoded: world.Chain.EncodeEvidence(entries, protocol.Certificate{}),
	}})
}

// The test plays the two nodes, which hear the attester but not each other.
func TestCloneThatHearsNoVetoGetsNoGrant(t *testing.T) {
	world := signertest.NewWorld(t)
	world.Chain = prooftest.NewChain(chaintest.NewChain(1, 9))
	cluster := world.NewCluster("main", 1, true, testKey)
	attesters := world.NewCluster("attester", 1, true, signertest.NewKey("validator-2", false))
	world.Settle()
	world.Chain.Genesis.Validators[0].Claim = newClaim(cluster, testKey)
	world.Chain = prooftest.NewChain(world.Chain.Chain)
	world.PinTrustRoot(world.Chain.State)
	original := cluster.Replicas[0]
	clone := cluster.Start(0, original.Machine, original.Disk, "")
	showHeight(original, clone, attesters.Replicas[0])
	require.Nil(t, requestSignedGrant(clone, 1), "the clone is fenced")

	status := getStatus(clone)
	requester := proof.Requester{Validator: testKey.PublicKey, Identity: status.ProofIdentity, Nonce: status.Nonce}
	answers := world.Chain.Attest(prooftest.NewChallenge(requester),
		prooftest.NewAttestation(protocol.StateContinuous, chain.Position{}))
	sendFrame(clone, testKey, protocol.NodeFrame{Evidence: &protocol.Evidence{
		Kind: protocol.EvidenceHalt, Height: 1, Nonce: status.Nonce,
		Encoded: world.Chain.EncodeEvidence(answers, protocol.Certificate{}),
	}})
	require.True(t, isMember(clone))
	requireOnlySigner := func(round int32, signer, other *signertest.Process) {
		t.Helper()
		requireUnsigned(t, ask(other, newVote(1, round, chain.StepProposal, blockY)))
		requireSigned(t, signer, newVote(1, round, chain.StepProposal, blockX))
	}
	requireOnlySigner(2, original, clone)

	collectGrant(t, clone, attesters.Replicas[0], 1)
	showHeight(attesters.Restart(0, nil, ""))
	collectGrant(t, original, attesters.Replicas[0], 1)
	requireOnlySigner(3, clone, original)
	require.Contains(t, ask(original, newPrevote(1, 4, noBlock)).getReply().Reason, "needs a grant")

	collectGrant(t, original, attesters.Replicas[0], 2)
	collectGrant(t, clone, attesters.Replicas[0], 2)
	requireOnlySigner(5, original, clone)
}
