package session_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/migration"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

func (n *network) runMigrationUntilTargetSigns(source, target *signertest.Cluster) {
	n.t.Helper()
	n.runUntil(func() bool { return isHandedOver(n.runMigrationStep(source, target, allOrders)) })
}

// A rolled-back and a lagging replica retire first. The target must not wait for W, but must take its record.
func TestThirdRetirementSupplementsStaleHandover(t *testing.T) {
	network, first := startLiveNetwork(t, 3)
	source, target := first.cluster, network.addTarget("target", 1, first)
	signed := signWithoutB(t, first)
	network.halt()
	network.signMigrationClaim(source, target)
	claim := migration.Plan(source.GetStatuses(first.key), target.GetStatuses(first.key)).Target[0].Command.SubmitClaim
	require.NoError(t, source.Replicas[0].RunCommand(protocol.Command{
		Key: first.key.ID(), Retire: &protocol.Retire{Claim: claim},
	}))
	network.runMigrationUntilHandover(source, target)
	second := network.addNode(target, target.Replicas...)
	second.ObserveSignature(network.Now, signed)
	network.resume()
	network.runMigrationUntilTargetSigns(source, target)
	network.runUntilReady(second)
	require.Negative(t, second.getStatus().HighWaterMark.Compare(signed.Position))
	requireStates(t, protocol.StateRestored, target.GetStatuses(first.key))

	second.connect(source.Replicas[0], source.Replicas[1], source.Restart(2, nil, ""))
	network.runUntil(func() bool { return second.getStatus().State == protocol.StateIntact })
	require.Equal(t, blockX, second.getStatus().Lock.Block)
}

// The repeated command signs a claim for the target's new process, while the target still has the first handover.
func TestHandoverChangesToAlternativeClaim(t *testing.T) {
	network, first := startLiveNetwork(t, 1)
	source, backup := first.cluster, first.backUpSigner()
	target := network.addTarget("target", 1, first)
	emptyTarget := target.Replicas[0].Disk
	network.halt()
	network.runMigrationUntilHandover(source, target)
	firstHandover := target.Replicas[0].Disk
	first.restartWithSigner("", backup...)
	target.Restart(0, emptyTarget, "")
	network.resume()
	network.runUntilReady(first)
	network.runMigrationUntilHandover(source, target)

	network.addNode(target, target.Restart(0, firstHandover, ""))
	network.runMigrationUntilTargetSigns(source, target)
	require.True(t, first.getStatus().Retired)
	network.runUntil(func() bool { return target.GetStatuses(first.key)[0].Fence == nil })
}

// Attesters have promised the key to a handover that neither cluster remembers. The claim that commits is the
// migration's, or one that the source had signed for itself.
func TestRepeatedMigrationResumesAfterRollbackOfBothClusters(t *testing.T) {
	for _, committed := range []string{"none", "migration", "own"} {
		t.Run(committed, func(t *testing.T) {
			network, first := startLiveNetwork(t, 1)
			if committed == "own" {
				first.restartWithSigner("")
				network.runUntilReady(first)
				network.commitBlocks(1)
				require.Len(t, network.claims, 1)
			}
			source, backup := first.cluster, first.backUpSigner()
			target := network.addTarget("target", 1, first)
			second := network.addNode(target, target.Replicas...)
			network.halt()
			network.runMigrationUntilHandover(source, target)
			network.resume()
			network.runUntil(func() bool {
				network.runMigrationStep(source, target, allOrders)
				return second.GetStatus().Ready
			})
			if committed != "none" {
				network.run(time.Second)
				network.commitBlocks(1)
				require.Equal(t, committed == "own",
					first.getStatus().Claims.Latest.ClusterID == first.getStatus().Replica.ClusterID)
			}
			first.restartWithSigner("copied", backup...)
			second.restartWithSigner("empty", [][]byte{})
			requireStaysFenced(t, first)
			require.Contains(t, first.getStatus().Fence.Remedy, "repeat the migration")

			network.runUntil(func() bool {
				network.runMigrationStep(source, target, allOrders)
				return second.GetStatus().Ready
			})
			require.False(t, first.GetStatus().Ready)
		})
	}
}

// A restored node has the source sign its first claim again. The source must still report its second one.
func TestMigrationWaitsForOwnClaimAfterStaleRequest(t *testing.T) {
	network := newNetwork(t, 4, 1)
	first, genesis := network.nodes[0], network.view
	network.runUntilReady(network.nodes...)
	network.commitBlocks(4)
	first.restartWithSigner("")
	network.runUntilReady(first)
	network.commitBlocks(1)
	require.EqualValues(t, 2, network.claims[first.key.PublicKey].Sequence)

	source := first.cluster
	status := source.Restart(0, nil, "").GetKeyStatus(network.Now, first.key.ID())
	var signed *chain.Claim
	connection := source.Replicas[0].Open(func(frame *protocol.ReplicaFrame) {
		if frame.Control.Claim != nil {
			signed = frame.Control.Claim
		}
	})
	source.Replicas[0].Send(connection, &protocol.NodeFrame{Key: first.key.ID(), Control: &protocol.NodeControl{
		Hello: &protocol.Hello{GenesisHash: genesis.State.GenesisHash},
		SignClaim: &chain.Claim{
			Validator: first.key.PublicKey, Sequence: 1, ClusterID: status.Replica.ClusterID,
			Members: []chain.ClaimMember{status.Replica.Member},
		},
	}})
	require.NotNil(t, signed)

	first.restart(source.Replicas...)
	target := network.addTarget("target", 1, first)
	second := network.addNode(target, target.Replicas...)
	network.runUntil(func() bool {
		network.runMigrationStep(source, target, allOrders)
		return second.GetStatus().Ready
	})
	require.Contains(t, network.runMigrationStep(source, target, allOrders).Waiting, "the source must keep running")
	require.False(t, network.runMigrationStep(source, target, allOrders).Done)
}

// The key has moved away and is asked to move back. Both clusters restart, and hear only from a node that is behind.
func TestStaleClaimDoesNotCompleteReturnMigration(t *testing.T) {
	network, first := startLiveNetwork(t, 1)
	former, current, staleView := first.cluster, network.addTarget("current", 1, first), network.view
	first.connect(current.Replicas...)
	for !network.runMigrationStep(former, current, allOrders).Done {
		require.Equal(t, 1, network.commitBlocks(1))
	}

	network.view = staleView
	first.restart(former.Restart(0, nil, ""), current.Restart(0, nil, ""))
	network.settle()
	require.Equal(t, first.getStatus().Replica.ClusterID, first.getStatus().Claims.Latest.ClusterID)
	require.False(t, network.runMigrationStep(current, former, allOrders).Done)
}

// The former cluster is restored while the key is elsewhere, gets it back during a halt, and restarts.
func TestKeyReturnsIntactToRestoredCluster(t *testing.T) {
	network, first := startLiveNetwork(t, 1)
	former, backup, current := first.cluster, first.backUpSigner(), network.addTarget("current", 1, first)
	first.connect(current.Replicas...)
	for !network.runMigrationStep(former, current, allOrders).Done {
		require.Equal(t, 1, network.commitBlocks(1))
	}
	network.commitBlocks(1)
	first.restart(former.Restart(0, backup[0], "copied"), current.Replicas[0])
	network.runMigrationUntilTargetSigns(current, former)

	first.restartWithSigner("")
	network.settle()
	requireStates(t, protocol.StateIntact, former.GetStatuses(first.key))
}

// The delayed report names a height below the first one of the claim, at which the source refuses to retire.
func TestSourceRetiresAfterReorderedHaltReports(t *testing.T) {
	network := newNetwork(t, 4, 1)
	first := network.nodes[0]
	network.runUntilReady(network.nodes...)
	network.commitBlocks(2)
	claims := first.getStatus().Claims
	require.Equal(t, claims.EffectiveHeight, network.getHeight())
	network.halt()
	first.sendControl(0, protocol.NodeControl{
		Report: &protocol.Report{Height: network.getHeight() - 1, Halted: true, Claims: claims},
	})
	require.NotNil(t, network.runMigrationUntilHandover(first.cluster, network.addTarget("target", 1, first)))
}

// The signature that the source's third replica reports as missing is the target's own.
func TestTargetIgnoresMissingSignatureThatItsRecordCovers(t *testing.T) {
	network, first := startLiveNetwork(t, 3)
	source, target := first.cluster, network.addTarget("target", 1, first)
	source.Replicas[2].Stop()
	second := network.addNode(target, target.Replicas...)
	network.runMigrationUntilTargetSigns(source, target)
	prevote := second.vote(0, chain.StepPrevote, blockX)
	requireOutcome(t, protocol.OutcomeSigned, prevote)

	first.restart(source.Replicas[0], source.Replicas[1], source.Restart(2, nil, ""))
	join := protocol.Join{Key: first.key.ID(), Missing: prevote.Signed.Position}
	source.Replicas[2].HandlePeerFrame(network.Now, 0,
		&protocol.PeerFrame{Process: 1, Number: 1, Control: &protocol.PeerControl{Joins: []protocol.Join{join}}})
	first.connect(target.Replicas...)
	network.runUntil(func() bool { return second.getStatus().Migration.Handover.Supplement != nil })
	require.Equal(t, prevote.Signed.Position, second.getStatus().Migration.Handover.Supplement.Missing)
	second.restartWithSigner("")
	requireStates(t, protocol.StateIntact, target.GetStatuses(first.key))
}

// The prevotes that opened round 1 are uploaded during round 2. They must not displace the certificate of round 2.
func TestHandoverUploadsRoundCertificateUnderRankOfItsRequest(t *testing.T) {
	network, first := startLiveNetwork(t, 1)
	target := network.addTarget("target", 1, first)
	signPrevote := func(round int32, certified chain.Message) chain.Certificate {
		certificate := chain.Certificate{network.chain.SignGroup(network.view.State.Validators, certified)}
		requireOutcome(t, protocol.OutcomeSigned, first.sign(protocol.SignRequest{
			Message: network.newMessage(round, chain.StepPrevote, noBlock), ProofOfLockRound: -1,
			RoundCertificate: certificate,
		}))
		return certificate
	}
	signPrevote(1, network.newMessage(1, chain.StepPrevote, noBlock))
	network.enterRound(2)
	first.connect(target.Replicas...)
	network.runMigrationUntilTargetSigns(first.cluster, target)
	expected := signPrevote(2, network.newMessage(1, chain.StepSkip, noBlock))

	first.restart(target.Replicas...)
	network.settle()
	require.Equal(t, expected, first.record.RoundCertificate)
}

func isHandedOver(step migration.Step) bool { return step.Waiting == migration.WaitingAfterHandover }
