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

func TestMigrationKeepsNodesOnSeparateReplicas(t *testing.T) {
	newCluster := func(names ...string) (cluster registry.Cluster) {
		cluster.Members = make([]registry.Member, len(names))
		for index, name := range names {
			cluster.Members[index].Name, cluster.Members[index].Witness = name, index == 2
		}
		return cluster
	}
	source := newCluster("a", "b", "w")
	require.Equal(t, map[string]string{"a": "c", "b": "d"}, mapKeyHolders(source, newCluster("c", "d", "a")))
	require.Equal(t, map[string]string{"a": "c", "b": "b"}, mapKeyHolders(source, newCluster("b", "c", "w")))
	require.Equal(t, map[string]string{"a": "c", "b": "c"}, mapKeyHolders(source, newCluster("c")))
}
