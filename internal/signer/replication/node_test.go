package replication_test

import (
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofenc"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofpb"
	"github.com/haltsafe/haltsafe/internal/signer/proof/prooftest"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/replication"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

// testNode is a node's connection that stays open.
type testNode struct {
	process    *signertest.Process
	key        signertest.Key
	connection replication.ConnectionID
	// last collects the frames since the last one that was sent. status is the last that has arrived.
	last   *exchange
	status *protocol.KeyStatus
}

func newHello(world *signertest.World) *protocol.Hello {
	return &protocol.Hello{GenesisHash: world.Chain.State.GenesisHash}
}

// connectNode subscribes a node of the cluster's first key, which reports a halt at the chain's height.
func connectNode(process *signertest.Process) *testNode {
	node := &testNode{process: process, key: process.Cluster.Keys[0]}
	node.connection = process.Open(func(frame *protocol.ReplicaFrame) {
		node.last.frames = append(node.last.frames, frame)
		if frame.Control != nil && frame.Control.Status != nil {
			node.status = frame.Control.Status
		}
	})
	node.sendReport(protocol.Report{Halted: true})
	return node
}

func (n *testNode) sendFrame(frame protocol.NodeFrame) *exchange {
	n.last = &exchange{}
	frame.Key = n.key.ID()
	n.process.Send(n.connection, &frame)
	n.process.Cluster.World.Settle()
	return n.last
}

func (n *testNode) sendControl(control protocol.NodeControl) *exchange {
	return n.sendFrame(protocol.NodeFrame{Control: &control})
}

// sendReport sends report with the chain's height and its proof.
func (n *testNode) sendReport(report protocol.Report) *exchange {
	world := n.process.Cluster.World
	report.Height = world.Chain.GetHeight()
	frame := newHeightFrame(world)
	frame.Control = &protocol.NodeControl{Hello: newHello(world), Report: &report}
	return n.sendFrame(frame)
}

func getRequester(process *signertest.Process) proof.Requester {
	status := getStatus(process)
	requester := proof.Requester{
		Validator: status.Key.PublicKey, ClusterID: status.Replica.ClusterID, Index: process.Index,
		Count: status.Replica.Count, Identity: status.ProofIdentity, Nonce: status.Nonce,
	}
	if handover := status.Migration.Handover; handover != nil {
		requester.Handover = handover.Claim
	}
	return requester
}

// newChallenge returns a challenge with the request of process, and its pending first claim.
func newChallenge(process *signertest.Process) *proofpb.Challenge {
	challenge := prooftest.NewChallenge(getRequester(process))
	if claim := getStatus(process).FirstClaim; claim != nil {
		challenge.Requests[0].FirstClaims = []*proofpb.FirstClaim{proofenc.EncodeFirstClaim(*claim)}
	}
	return challenge
}

func newChallengeRequest(world *signertest.World, challenge *proofpb.Challenge) *protocol.ChallengeRequest {
	return &protocol.ChallengeRequest{
		Height: world.Chain.GetHeight(), Encoded: chain.MustMarshal(challenge), Halted: true,
		NextValidatorsHash: world.Chain.State.NextValidators.Hash(),
	}
}

func (n *testNode) sendChallenge(challenge *proofpb.Challenge) *exchange {
	return n.sendControl(protocol.NodeControl{Challenge: newChallengeRequest(n.process.Cluster.World, challenge)})
}

func (e *exchange) getAttestation() *protocol.Attestation {
	return e.findControl(func(control *protocol.ReplicaControl) bool { return control.Attestation != nil }).Attestation
}

func (e *exchange) getVetoes() []protocol.Veto {
	return e.findControl(func(control *protocol.ReplicaControl) bool { return control.Vetoes != nil }).Vetoes
}

// newHaltFrame returns evidence that every validator is continuous, in round of the chain's height, and holds pending.
func newHaltFrame(
	world *signertest.World, challenge *proofpb.Challenge, nonce uint64, round int32, pending ...protocol.PendingClaim,
) protocol.NodeFrame {
	height := world.Chain.GetHeight()
	attestation := prooftest.NewAttestation(protocol.StateContinuous, newPrevote(height, round, noBlock).Position)
	attestation.Pending = pending
	var opening protocol.Certificate
	if round > 0 {
		opening = world.Chain.OpenRound(round)
	}
	frame := newHeightFrame(world)
	frame.Evidence = &protocol.Evidence{
		Kind: protocol.EvidenceHalt, Height: height, Nonce: nonce,
		Encoded: world.Chain.EncodeEvidence(world.Chain.Attest(challenge, attestation), opening),
	}
	return frame
}

// proveHalt sends each of processes a halt proof at round of the chain's height.
func proveHalt(round int32, processes ...*signertest.Process) {
	for _, process := range processes {
		node := connectNode(process)
		node.sendFrame(newHaltFrame(process.Cluster.World, newChallenge(process), getStatus(process).Nonce, round))
	}
}

// newLockFrame returns evidence that every validator is past the precommit of round, and locked on block there.
func newLockFrame(world *signertest.World, round int32, block chain.BlockID) protocol.NodeFrame {
	height := world.Chain.GetHeight()
	attestation := prooftest.NewAttestation(protocol.StateContinuous, newPrecommit(height, round, block).Position)
	attestation.LockRound = round
	frame := newHeightFrame(world)
	frame.Evidence = &protocol.Evidence{
		Kind:   protocol.EvidenceLock,
		Height: height,
		Round:  round,
		Encoded: world.Chain.EncodeEvidence(
			world.Chain.Attest(prooftest.NewChallenge(), attestation),
			world.Chain.NewPolka(round, block),
		),
	}
	return frame
}
