package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

func TestExportCarriesVoteThatRetirementInterrupted(t *testing.T) {
	world, key := signertest.NewWorld(t), signertest.NewKey("stock", true)
	cluster := world.NewCluster("main", 3, false, key)
	cluster.Initialize(protocol.Initialize{Generated: true})
	request, first := protocol.VoteRequest{ID: 1}, cluster.Replicas[0]
	request.Position = chain.Position{Height: 1, Step: chain.StepPrevote}
	first.Send(first.Open(func(*protocol.ReplicaFrame) {}), &protocol.NodeFrame{
		Key: key.ID(), Control: &protocol.NodeControl{Hello: &protocol.Hello{}}, Requests: []protocol.VoteRequest{request},
	})
	for _, replica := range cluster.Replicas {
		require.NoError(t, replica.RunCommand(protocol.Command{Key: key.ID(), Retire: &protocol.Retire{}}))
	}
	record, err := mergeRecords(registry.Key{Stock: true, Activated: true}, cluster.GetStatuses(key))
	require.NoError(t, err)
	require.NotNil(t, record.LastIssued)
	require.Equal(t, request.Position, record.LastIssued.Position)
}
