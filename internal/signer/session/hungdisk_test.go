package session_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// A moved replica gets no peer proof, and its stalled peer seems able to sign.
func TestLastReplicaGetsHaltProofBesideStalledMember(t *testing.T) {
	network, first := startLiveNetwork(t, 3)
	cluster := first.cluster
	for index, original := range cluster.Replicas {
		original.Stop()
		cluster.Replicas[index] = cluster.Start(index, "elsewhere", original.Disk, "")
	}
	first.restart(cluster.Replicas...)
	network.run(5 * time.Second)
	first.restart(cluster.Replicas[:2]...)
	cluster.ConfirmMoved(cluster)
	cluster.Replicas[0].IsDiskStalled = true
	network.runUntil(func() bool { return cluster.GetStatuses(first.key)[1].Fence == nil })

	first.connect(cluster.Replicas[2])
	network.run(10 * time.Second)
	require.Nil(t, cluster.GetStatuses(first.key)[2].Fence)
	requireOutcome(t, protocol.OutcomeSigned, first.vote(0, chain.StepSkip, noBlock))
}
