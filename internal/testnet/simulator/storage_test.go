package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/wal"
)

// The pending claim reaches only W of the attesters' cluster. A read of A and W reports it, and a later
// read of A and B does not. If the first counted as stored, the target and a restored source would both sign.
func TestClaimOnOneReplicaIsNotStored(t *testing.T) {
	runScript(t, func(world *world) {
		plan := newPlan(1, 1, 1, 1)
		plan.operators = []operatorPlan{
			{validatorIndexes: []int{0}, replicaCount: 1, hasStandby: true, exposure: exposureSilentRollback},
			{validatorIndexes: []int{1, 2, 3}, replicaCount: 3},
		}
		world.startNetwork(plan)
		migrating, attesters, backup := world.validators[0], world.clusters[1], world.now
		source, targetNode := migrating.cluster.replicas[0], migrating.nodes[1]
		disconnect := func(site site) func() {
			return world.addPartition(listHosts(world.nodes), []*host{&attesters.replicas[site].host})
		}
		world.startNextHeight(t)
		world.isWithheld = func(*nodeProcess, chain.Message) bool { return true }
		world.runFor(10 * time.Second)
		world.addPartition([]*host{&targetNode.host}, []*host{&source.host})

		target := world.migrateCluster(source.cluster, 1, func(node *nodeProcess) bool {
			return node == targetNode
		}).replicas[0]
		world.waitUntil(t, "the handover", func() bool {
			return target.getKeyStatus(migrating).Migration.Handover != nil
		})
		reconnectA, reconnectB := disconnect(siteA), disconnect(siteB)
		world.runFor(time.Second)
		world.addCut([]*host{&targetNode.host}, listHosts(world.nodes))
		world.runFor(5 * time.Second)

		// The administrator's command is interrupted, and the source is restored.
		world.migrations[0].source = &cluster{}
		source.stop(stopKill)
		source.rollBack(backup, wal.SignNone)
		source.start()
		reconnectA()
		world.runFor(10 * time.Second)
		disconnect(siteWitness)
		reconnectB()
		world.runFor(10 * time.Second)
		require.Nil(t, source.getKeyStatus(migrating).Fence)
		require.NotNil(t, target.getKeyStatus(migrating).Fence, "the source and the target are both unfenced")
	})
}
