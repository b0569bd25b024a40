package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/wal"
)

// The target of a migration has only imported its key, and has no mark. If its attestation counted, it would
// complete a proof at a stale position, although the Byzantine and the restored validator hold only 10%.
func TestClusterWithoutCustodyCompletesNoHaltProof(t *testing.T) {
	runScript(t, func(world *world) {
		plan := newExposedPlan(exposureVisibleRollback, false, 4, 30, 29, 31, 6)
		plan.operators[4].isByzantine = true
		plan.generatesKeysOnline = true
		world.build(plan)
		for range 5 {
			world.requireProgress()
		}
		restored, migrating, lagging, informed := world.validators[0], world.validators[1], world.validators[2],
			world.validators[3]
		world.startNextHeight(t)
		moment := world.now
		world.isolate(lagging)
		for range 5 {
			world.requireProgress()
		}
		world.stopValidators(stopPowerLoss, restored, informed)
		restored.rollBackSigner(moment, wal.SignCopied)
		migrating.nodes[0].stop(stopKill)
		restored.nodes[0].disk = lagging.nodes[0].disk
		migrating.nodes[0].disk = lagging.nodes[0].disk
		world.cuts = nil
		world.addPartition(listHosts(migrating.cluster.replicas), listHosts(world.nodes))
		world.migrateCluster(migrating.cluster, 1, func(*nodeProcess) bool { return true })
		world.startValidators(restored, migrating)
		world.runFor(20 * time.Second)
		restored.cluster.probeReplicas()
		world.runFor(time.Second)
		require.NotNil(t, restored.cluster.replicas[0].getKeyStatus(restored).Fence)
	})
}
