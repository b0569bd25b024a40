package session_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofpb"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/session/recovery/recoverypb"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

func TestOriginalVetoesCloneWithItsIdentity(t *testing.T) {
	network, first := startLiveNetwork(t, 1)
	original := first.cluster.Replicas[0]
	clone := network.addNode(first.cluster, first.cluster.Start(0, original.Machine, original.Disk, ""))

	requireStaysFenced(t, clone)
	require.Contains(t, clone.GetStatus().Endpoints[0].Fence.Command, "signer confirm-moved")
	requireOutcome(t, protocol.OutcomeSigned, first.vote(0, chain.StepPrevote, blockX))
}

// The clone starts during the grace period of its original, and hears none of the challenges with its nonce.
// The original hears those of the clone only while it is fenced.
func TestOneOfTwoFencedProcessesIsVetoed(t *testing.T) {
	// The number of restarts varies the order of the nonces.
	for restartCount := range 4 {
		network, first := startLiveNetwork(t, 1)
		for range restartCount + 1 {
			for _, node := range network.nodes[:3] {
				node.restartWithSigner("")
			}
		}
		network.nodes[3].isDown = true
		network.passQuietPeriod()
		network.runUntil(func() bool { return strings.Contains(first.getStatus().Fence.Remedy, "grace period") })
		original, nonce := first.cluster.Replicas[0], first.getStatus().Nonce
		network.isPayloadDropped = func(to *node, payload *recoverypb.Payload) bool {
			hasNonce := func(request *proofpb.AttestationRequest) bool { return slices.Contains(request.Nonces, nonce) }
			if to == first {
				return first.GetStatus().Ready && payload.GetVeto() == nil
			}
			return to == network.nodes[4] && slices.ContainsFunc(payload.GetChallenge().GetRequests(), hasNonce)
		}
		clone := network.addNode(first.cluster, first.cluster.Start(0, original.Machine, original.Disk, ""))

		network.run(20 * time.Second)
		require.NotEqual(t, first.GetStatus().Ready, clone.GetStatus().Ready)
	}
}

// The witness attests nothing, so it sees a challenge only if its node finds the identity in it.
func TestMovedWitnessVetoesItsOldMachine(t *testing.T) {
	network, first := startLiveNetwork(t, 3)
	cluster := first.cluster
	for index, original := range cluster.Replicas {
		original.Stop()
		if index != 1 {
			cluster.Replicas[index] = cluster.Start(index, "elsewhere", original.Disk, "")
		}
	}
	first.restart(cluster.Replicas[0], cluster.Replicas[2])
	network.run(5 * time.Second)
	cluster.ConfirmMoved(cluster)
	network.runUntilReady(first)

	oldMachines := network.NewCluster(cluster.Name, 3, false, first.key)
	revived := network.addNode(oldMachines, oldMachines.Replicas...)
	network.run(10 * time.Second)
	require.False(t, revived.GetStatus().Ready)
	require.Contains(t, revived.GetStatus().Endpoints[2].Fence.Missing, "vetoed")
}

// The clone gets its proofs while the nodes hear nothing of each other. Of the original's majority, the node then
// reaches only a key holder that has no clone.
func TestWitnessVetoesThroughPeerAfterEveryEarlierVetoWasLost(t *testing.T) {
	network, first := startLiveNetwork(t, 3)
	cluster := first.cluster
	clones := []*signertest.Process{}
	for _, index := range []int{1, 2} {
		original := cluster.Replicas[index]
		clones = append(clones, cluster.Start(index, original.Machine, original.Disk, ""))
	}
	cluster.Replicas[1].Stop()
	network.IsHeld = func(from, to *signertest.Process) bool {
		return slices.Contains(clones, from) != slices.Contains(clones, to)
	}
	first.restart(cluster.Replicas[0])
	first.stop()
	clone := network.addNode(cluster, clones...)
	network.runUntilReady(clone)
	network.run(10 * time.Second)

	first.start()
	require.Less(t, network.runUntil(func() bool { return !clone.GetStatus().Ready }), time.Second)
	require.Contains(t, clone.GetStatus().Endpoints[1].Fence.Missing, "vetoed")
	require.Nil(t, first.getStatus().Fence)
}
