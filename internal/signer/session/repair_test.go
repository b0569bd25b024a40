package session_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// signWithoutB has only A and W record a precommit, then rolls A back silently. It returns the precommit.
func signWithoutB(t *testing.T, first *node) chain.SignedMessage {
	network, cluster, backup := first.network, first.cluster, first.backUpSigner()
	cluster.Replicas[1].Stop()
	result := first.vote(0, chain.StepPrecommit, blockX)
	requireOutcome(t, protocol.OutcomeSigned, result)
	cluster.Replicas[2].Stop()
	network.InFlight = nil
	first.restart(cluster.Restart(0, backup[0], ""), cluster.Restart(1, nil, ""))
	return result.Signed
}

func requireStates(t *testing.T, expected protocol.KeyState, statuses []*protocol.KeyStatus) {
	t.Helper()
	for _, status := range statuses {
		require.Equal(t, expected.String(), status.State.String(), "replica %d", status.Replica.Index)
	}
}

func TestThirdReplicaRepairsMissingSignature(t *testing.T) {
	network, first := startLiveNetwork(t, 3)
	cluster, signed := first.cluster, signWithoutB(t, first)
	first.ObserveSignature(network.Now, signed)
	network.runUntilReady(first)
	// Marks that rise past the signature after a halt proof repair nothing, and neither does a restart.
	requireOutcome(t, protocol.OutcomeSigned, first.vote(1, chain.StepSkip, noBlock))
	first.restart(cluster.Restart(0, nil, ""), cluster.Restart(1, nil, ""))
	network.run(time.Second)
	requireStates(t, protocol.StateRestored, cluster.GetStatuses(first.key))

	cluster.Restart(2, nil, "")
	network.run(time.Second)
	requireStates(t, protocol.StateIntact, cluster.GetStatuses(first.key))
	require.Equal(t, blockX, first.getStatus().Lock.Block)
}

func TestRolledBackThirdReplicaRepairsNothing(t *testing.T) {
	network, first := startLiveNetwork(t, 3)
	cluster, backup := first.cluster, first.backUpSigner()
	signed := signWithoutB(t, first)
	first.ObserveSignature(network.Now, signed)
	network.runUntilReady(first)
	requireOutcome(t, protocol.OutcomeSigned, first.vote(1, chain.StepSkip, noBlock))

	cluster.Restart(2, backup[2], "")
	network.run(time.Second)
	require.Nil(t, cluster.GetStatuses(first.key)[2].Fence, "the peer proof has raised the third mark too")
	requireStates(t, protocol.StateRestored, cluster.GetStatuses(first.key))
}

// The first claim lists only A and B. A is then wiped, in a halt that needs the key to be intact.
func TestReplicaOmittedFromFirstClaimCompletesMajority(t *testing.T) {
	network := newNetwork(t, 1, 3)
	first := network.nodes[0]
	cluster := first.cluster
	network.settle()
	cluster.Replicas[2].Stop()
	first.restart(cluster.Replicas[:2]...)
	network.runUntilReady(first)
	network.commitBlocks(4)
	require.Zero(t, first.getStatus().Claims.Latest.GetMember(2))

	first.restartWithSigner("")
	first.restart(cluster.Restart(0, [][]byte{}, "empty"), cluster.Replicas[1], cluster.Replicas[2])
	network.runUntilReady(first)
	requireOutcome(t, protocol.OutcomeSigned, first.vote(0, chain.StepSkip, noBlock))
	network.runUntil(func() bool { return !first.getStatus().FencedRounds.LockUnknown })
	require.NotNil(t, cluster.GetStatuses(first.key)[2].Fence, "the omitted replica must not sign")
}

// Otherwise the newcomer signs with one peer, while the original proves a halt with the other.
func TestEmptyLogOnOtherMachineGetsNoPeerProofBeforeFirstClaim(t *testing.T) {
	network := newNetwork(t, 4, 3)
	first := network.nodes[0]
	network.runUntilReady(network.nodes...)
	network.run(time.Second)
	network.Isolate(first.cluster.Replicas[0])
	newcomer := first.cluster.Start(0, "elsewhere", nil, "empty")
	network.run(5 * time.Second)
	require.False(t, newcomer.GetKeyStatus(network.Now, first.key.ID()).Groups[0].Member)
}

func startWithoutWitness(t *testing.T) (*network, *node) {
	network := newNetwork(t, 1, 3)
	first := network.nodes[0]
	cluster := first.cluster
	cluster.Replicas[2].Stop()
	first.restart(cluster.Replicas[:2]...)
	network.runUntilReady(first)
	return network, first
}

func TestFirstClaimListsAbsentReplicaThatPeersKnow(t *testing.T) {
	network, first := startWithoutWitness(t)
	cluster := first.cluster
	witness := cluster.Restart(2, nil, "")
	first.connect(witness)
	network.run(time.Second)
	identity := witness.GetKeyStatus(network.Now, first.key.ID()).Replica.Member.Identity
	witness.Stop()

	clear(network.claims)
	first.restart(cluster.Replicas[:2]...)
	network.run(2 * time.Second)
	require.Equal(t, chain.ClaimMember{Identity: identity}, network.claims[first.key.PublicKey].GetMember(2))
}

// The key has signed nothing at the halted height, so no vote has carried the commit below it.
func TestCommitIsDurableWithBurnAndRetirement(t *testing.T) {
	for name, closeHeight := range map[string]func(*network, *node){
		"halt proof": func(network *network, first *node) {
			first.restartWithSigner("")
			network.runUntilReady(first)
		},
		"retirement": func(network *network, first *node) {
			network.halt()
			network.runMigrationUntilHandover(first.cluster, network.addTarget("target", 1, first))
		},
	} {
		t.Run(name, func(t *testing.T) {
			network, first := startLiveNetwork(t, 1)
			before := network.view
			network.commitBlocks(1)
			commit := network.view.LastCommit
			closeHeight(network, first)

			network.view = before
			first.restartWithSigner("")
			network.settle()
			require.NotNil(t, first.record.Commit)
			require.Equal(t, commit.Message, first.record.Commit.Message)
		})
	}
}

// A wiped clone of W reaches only A, and stays fenced. A must still admit the original.
func TestFencedCloneDoesNotDisplacePeerBeforeFirstClaim(t *testing.T) {
	network, first := startWithoutWitness(t)
	cluster := first.cluster
	clone := cluster.Start(2, "elsewhere", nil, "empty")
	network.Isolate(cluster.Replicas[1])
	network.run(time.Second)
	clone.Stop()
	network.InFlight = nil
	network.IsHeld = nil

	first.connect(cluster.Restart(2, nil, ""))
	network.run(5 * time.Second)
	require.Nil(t, cluster.GetStatuses(first.key)[2].Fence)
}
