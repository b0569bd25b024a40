package session_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

func TestOriginalVetoesCloneWithItsIdentity(t *testing.T) {
	network, first := startLiveNetwork(t, 1)
	original := first.cluster.Replicas[0]
	clone := network.addNode(first.cluster, first.cluster.Start(0, original.Machine, original.Disk, ""))

	requireStaysFenced(t, clone)
	require.Contains(t, clone.GetStatus().Endpoints[0].Fence.Command, "signer confirm-moved")
	requireOutcome(t, protocol.OutcomeSigned, first.vote(0, chain.StepPrevote, blockX))
}
