package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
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
	record, err := mergeRecords(registry.Cluster{}, registry.Key{Stock: true, Activated: true}, cluster.GetStatuses(key))
	require.NoError(t, err)
	require.NotNil(t, record.LastIssued)
	require.Equal(t, request.Position, record.LastIssued.Position)
}

func TestExportOfThreeKeyHoldersCarriesNoUndecidedVote(t *testing.T) {
	slot := chain.Position{Height: 5, Step: chain.StepPrevote}
	var statuses []*protocol.KeyStatus
	for index := range 3 {
		status := &protocol.KeyStatus{}
		status.Replica.Count, status.HighWaterMark, status.IsRecordComplete = 3, slot, true
		status.Lease.Log = lease.LogSummary{HighWaterMark: slot, IsIntact: true}
		// The replica at index 0 has lost its vote.
		if index > 0 {
			message := chain.Message{Position: slot, Block: chain.BlockID{Hash: chain.Hash{byte(index)}}}
			status.Lease.Log.Votes[0] = lease.Vote{Message: message, Ballot: lease.NewBallot(1)}
		}
		statuses = append(statuses, status)
	}
	for _, hasWitness := range []bool{false, true} {
		cluster := registry.Cluster{Members: []registry.Member{{Witness: hasWitness}, {}, {}}}
		record, err := mergeRecords(cluster, registry.Key{Stock: true}, statuses)
		require.NoError(t, err)
		require.Equal(t, slot, record.HighWaterMark)
		require.Equal(t, hasWitness, record.LastIssued != nil, "hasWitness=%v", hasWitness)
	}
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
