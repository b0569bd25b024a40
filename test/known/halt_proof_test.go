//go:build known

package known_test

import (
	"slices"
	"testing"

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

// The test plays the two nodes, which hear all validators but not each other, so that no race decides.
// Rules version 5 ends this: see TestCloneThatHearsNoVetoGetsNoGrant in internal/signer/replication.
func TestCloneThatHearsNoVetoSignsTwiceUnderEarlierRules(t *testing.T) {
	world, key := signertest.NewWorld(t), signertest.NewKey("validator-1", false)
	world.Chain = prooftest.NewChain(chaintest.NewChainWithRules(signertest.RulesWithoutWindows, 1))
	world.PinTrustRoot(world.Chain.State)
	var proposals []chain.Message
	world.CheckSignature = func(message chain.Message) { proposals = append(proposals, message) }
	cluster := world.NewCluster("main", 1, true, key)
	original := cluster.Replicas[0]
	clone := cluster.Start(0, original.Machine, original.Disk, "")

	const firstOpenRound = 2
	for name, process := range map[string]*signertest.Process{"X": original, "Y": clone} {
		connection := process.Open(func(*protocol.ReplicaFrame) {})
		process.Send(connection, &protocol.NodeFrame{
			Key: key.ID(), HeightProofs: [][]byte{world.Chain.EncodeHeight(1)},
			Control: &protocol.NodeControl{Hello: &protocol.Hello{GenesisHash: world.Chain.State.GenesisHash}},
		})
		status := process.GetKeyStatus(world.Now, key.ID())
		challenge := prooftest.NewChallenge(
			proof.Requester{Validator: key.PublicKey, Identity: status.ProofIdentity, Nonce: status.Nonce})
		challenge.Requests[0].FirstClaims = []*proofpb.FirstClaim{proofenc.EncodeFirstClaim(*status.FirstClaim)}
		answers := world.Chain.Attest(challenge, prooftest.NewAttestation(protocol.StateContinuous, chain.Position{}))
		request := protocol.VoteRequest{ID: 1}
		request.Position = chain.Position{Height: 1, Round: firstOpenRound, Step: chain.StepProposal}
		request.Block, request.ProofOfLockRound = chaintest.NewBlockID(name), -1
		process.Send(connection, &protocol.NodeFrame{
			Key: key.ID(), Certificates: []protocol.Certificate{world.Chain.OpenRound(firstOpenRound)},
			Evidence: &protocol.Evidence{
				Kind: protocol.EvidenceHalt, Height: 1, Nonce: status.Nonce,
				Encoded: world.Chain.EncodeEvidence(answers, protocol.Certificate{}),
			},
			Requests: []protocol.VoteRequest{request},
		})
		world.Settle()
	}
	require.Len(t, slices.Compact(proposals), 2, fixedMessage)
}

// One operator has silently rolled back three clusters of 20%, and 10% lag. The 30% that could tell are unreachable.
// spec/haltproof.pml with GROUP_BY_CLUSTER has the double vote that follows from such a proof.
func TestUnnamedClustersOfOneOperatorCompleteHaltProof(t *testing.T) {
	getVerdict := func(operators ...uint64) proof.Verdict {
		tally := proof.Tally{
			{Validator: chain.Validator{Power: 10}, Operator: 8, State: protocol.StateContinuous},
			{Validator: chain.Validator{Power: 30}, Operator: 9},
		}
		for _, operator := range operators {
			tally = append(tally,
				proof.Member{Validator: chain.Validator{Power: 20}, Operator: operator, State: protocol.StateIntact})
		}
		return tally.SumPowers().GetVerdict()
	}
	require.Equal(t, proof.Insufficient, getVerdict(1, 1, 1), "with one --operator name")
	require.Equal(t, proof.SufficientAfterGrace, getVerdict(1, 2, 3), fixedMessage)
}
