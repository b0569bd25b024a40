package session_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/session/recovery/recoverypb"
)

func TestRestartedNodeReadsBackVotesLockAndCertificates(t *testing.T) {
	network, first := startLiveNetwork(t, 1)
	validators := network.view.State.Validators
	skips := chain.Certificate{network.chain.SignGroup(validators, network.newMessage(0, chain.StepSkip, noBlock))}
	polka := network.chain.SignGroup(validators, network.newMessage(1, chain.StepPrevote, blockX))
	prevote := first.sign(protocol.SignRequest{Message: polka.Message, ProofOfLockRound: -1, RoundCertificate: skips})
	precommit := first.sign(protocol.SignRequest{
		Message: network.newMessage(1, chain.StepPrecommit, blockX), RoundCertificate: skips, Polka: polka,
	})

	first.restartWithSigner("")
	network.settle()
	require.False(t, first.GetStatus().Ready)
	require.Equal(t, []chain.SignedMessage{prevote.Signed, precommit.Signed}, first.record.Issued)
	require.Equal(t, blockX, first.record.Lock.Block)
	require.Equal(t, validators.TrimToQuorum(polka), first.record.Polka)
	require.Equal(t, skips, first.record.RoundCertificate)
	require.Equal(t, network.view.LastCommit.Message, first.record.Commit.Message)
}

func TestLockOfMinorityIsNotReadBack(t *testing.T) {
	network, first := startLiveNetwork(t, 3)
	isolated := first.cluster.Replicas[0]
	first.restart(isolated)
	network.Isolate(isolated)
	require.Zero(t, first.vote(0, chain.StepPrecommit, blockX).Outcome)
	require.Equal(t, blockX, first.getStatus().Lock.Block)

	first.restart(first.cluster.Replicas...)
	network.run(3 * time.Second)
	require.NotEqual(t, blockX, first.record.Lock.Block)
}

func TestSplitSlotIsReportedAsClosed(t *testing.T) {
	network, primary := startLiveNetwork(t, 3)
	a, b := primary.cluster.Replicas[0], primary.cluster.Replicas[1]
	primary.cluster.Replicas[2].Stop()
	primary.restart(a)
	standby := network.addNode(primary.cluster, b)
	network.Isolate(a)
	primary.vote(0, chain.StepPrevote, blockX)
	standby.vote(0, chain.StepPrevote, noBlock)
	network.IsHeld = nil
	network.run(time.Second)
	requireOutcome(t, protocol.OutcomeClosed, primary.findResult(network.newMessage(0, chain.StepPrevote, blockX)))
	requireOutcome(t, protocol.OutcomeSigned, standby.vote(0, chain.StepSkip, noBlock))
}

func TestLostForwardIsRepeated(t *testing.T) {
	network, first := startLiveNetwork(t, 3)
	network.Connect()
	require.Zero(t, first.vote(0, chain.StepPrevote, blockX).Outcome)
	network.InFlight = nil
	network.IsHeld = nil
	network.run(300 * time.Millisecond)
	requireOutcome(t, protocol.OutcomeSigned, first.findResult(network.newMessage(0, chain.StepPrevote, blockX)))
}

func TestSteadyStateSendsOneFramePerVoteAndKeyHolder(t *testing.T) {
	network, first := startLiveNetwork(t, 3)
	first.Sign(network.Now, protocol.SignRequest{
		Message: network.newMessage(0, chain.StepPrevote, blockX), LastCommit: network.view.LastCommit,
	})
	require.Len(t, first.Flush().Frames, 2)
}

func TestOnlyFourNodesUploadUnasked(t *testing.T) {
	network, first := startLiveNetwork(t, 1)
	var last *node
	for range 4 {
		last = network.addNode(first.cluster, first.cluster.Replicas...)
	}
	network.settle()
	polka := network.chain.SignGroup(network.view.State.Validators, network.newMessage(0, chain.StepPrevote, blockX))
	request := protocol.SignRequest{
		Message: network.newMessage(0, chain.StepPrecommit, blockX), LastCommit: network.view.LastCommit, Polka: polka,
	}
	last.Sign(network.Now, request)
	require.Empty(t, last.Flush().Frames[0].Frame.Certificates)
	requireOutcome(t, protocol.OutcomeSigned, last.sign(request))
}

func TestFarFutureRequestIsRefusedAndSigningContinues(t *testing.T) {
	_, first := startLiveNetwork(t, 1)
	request := protocol.SignRequest{
		Message: chain.Message{Position: chain.Position{Height: 1e9, Step: chain.StepPrevote}},
	}
	requireOutcome(t, protocol.OutcomeRefused, first.sign(request))
	requireOutcome(t, protocol.OutcomeSigned, first.vote(0, chain.StepPrevote, blockX))
}

func TestRestoredClusterClaimsOnLiveChain(t *testing.T) {
	network, first := startLiveNetwork(t, 3)
	backup := first.backUpSigner()
	network.commitBlocks(66)
	first.restartWithSigner("copied", backup...)
	broadcastCount := network.broadcastCount
	require.Equal(t, 2, network.commitBlocks(6),
		"one block to notice, one that the claim is too late for, and two until it is in force")
	require.Equal(t, broadcastCount, network.broadcastCount, "a live chain gives no attestations")

	status := first.getStatus()
	require.Equal(t, protocol.StateContinuous, status.State)
	require.Equal(t, "the key was fenced", status.Missed[len(status.Missed)-1].Reason)
	require.Equal(t, protocol.StateIntact,
		first.cluster.Restart(0, nil, "").GetKeyStatus(network.Now, first.key.ID()).State)
}

func TestTakeOverAfterLossOfMajority(t *testing.T) {
	network, first := startLiveNetwork(t, 3)
	lost, replacement := first.cluster, network.NewCluster("replacement", 3, false, first.key)
	first.cluster = replacement
	first.restart(replacement.Replicas...)
	require.Zero(t, network.commitBlocks(10))
	require.Contains(t, first.getStatus().Fence.Missing, "custody")

	replacement.OrderTakeOver(lost)
	network.settle()
	require.Equal(t, 2, network.commitBlocks(4))
	require.False(t, first.getStatus().TakeOver)
}

func TestTakeOverDuringHaltEndsWithOwnClaim(t *testing.T) {
	network, first := startLiveNetwork(t, 3)
	lost := first.cluster
	first.cluster = network.NewCluster("replacement", 3, false, first.key)
	first.restart(first.cluster.Replicas...)
	network.run(5 * time.Second)
	first.cluster.OrderTakeOver(lost)
	first.cluster.ConfirmMoved(lost)
	network.runUntilReady(first)

	require.Equal(t, 6, network.commitBlocks(6))
	claim := network.view.State.Claims.Get(first.key.PublicKey).Latest
	require.Equal(t, first.getStatus().Replica.ClusterID, claim.ClusterID)
}

func TestNeedlessTakeOverDoesNotUndoLaterMigration(t *testing.T) {
	network, first := startLiveNetwork(t, 1)
	source, target := first.cluster, network.addTarget("target", 1, first)
	source.OrderTakeOver(target)
	first.connect(target.Replicas...)
	for range 10 {
		network.runMigrationStep(source, target, allOrders)
		network.commitBlocks(1)
	}
	require.Contains(t, first.getStatus().Fence.Missing, "names cluster")
}

func FuzzHandleRecovery(f *testing.F) {
	seeds := newNetwork(f, 2, 1)
	seeds.nodes[1].isDown = true
	seeds.editRecovery = func(wire *recoverypb.Payload) { f.Add(chain.MustMarshal(wire)) }
	seeds.run(3 * time.Second)
	f.Fuzz(func(t *testing.T, payload []byte) {
		network := newNetwork(t, 2, 1)
		network.nodes[1].isDown = true
		first := network.nodes[0]
		network.run(200 * time.Millisecond)
		first.enqueue(func() { first.HandleRecovery(network.Now, first.address, payload) })
		network.run(500 * time.Millisecond)
		require.False(t, first.GetStatus().Ready, "no payload replaces the second validator's attestation")
	})
}

func TestReadBackReusesQuorumsThatTheNodeHolds(t *testing.T) {
	network, first := startLiveNetwork(t, 1)
	validators, view := network.view.State.Validators, network.view
	view.Polka = network.chain.SignGroup(validators, network.newMessage(0, chain.StepPrevote, blockX))
	network.setView(view)
	first.sign(protocol.SignRequest{Message: network.newMessage(0, chain.StepPrecommit, blockX), Polka: view.Polka})
	network.run(6 * time.Second)
	require.Same(t, view.LastCommit, first.record.Commit)
	require.Same(t, view.Polka, first.record.Polka)

	skips := chain.Certificate{network.chain.SignGroup(validators, network.newMessage(0, chain.StepSkip, noBlock))}
	laterPolka := network.chain.SignGroup(validators, network.newMessage(1, chain.StepPrevote, blockY))
	first.sign(protocol.SignRequest{
		Message: network.newMessage(1, chain.StepPrecommit, blockY), RoundCertificate: skips, Polka: laterPolka,
	})
	network.run(6 * time.Second)
	require.Equal(t, validators.TrimToQuorum(laterPolka), first.record.Polka)
}
