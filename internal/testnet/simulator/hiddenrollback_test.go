package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/wal"
)

// runHiddenRollback lets the primary sign with replicas a and b, and then joins a rolled-back b to the witness and the standby.
func runHiddenRollback(sign wal.RestoreSign, isThirdReachable bool, powers ...int64) Result {
	return runWorld(1, Options{}, func(world *world) {
		plan := newPlan(powers...).addSingleOperators()
		plan.operators[0].exposure, plan.operators[0].hasStandby, plan.operators[0].replicaCount = exposureOneReplica, true, 3
		world.startNetwork(plan)
		world.requireProgress()
		world.runFor(200 * time.Millisecond)
		cluster := world.clusters[0]
		stale := []process{world.validators[0].nodes[1], cluster.replicas[2]}
		isolateStale := func() func() {
			_, others := world.selectProcesses(func(process process) bool { return slices.Contains(stale, process) })
			return world.addPartition(listHosts(stale), listHosts(others))
		}
		moment, endPartition := world.now, isolateStale()
		world.runFor(5 * time.Second)
		endPartition()
		if stale = append(stale, cluster.replicas[1]); isThirdReachable {
			stale = append(stale, cluster.replicas[0])
		}
		isolateStale()
		cluster.replicas[1].stop(stopKill)
		cluster.replicas[1].rollBack(moment, sign)
		cluster.replicas[1].start()
		// The restart ends the standby's connection to a.
		stale[0].stop(stopKill)
		stale[0].start()
		for range 200 {
			world.runFor(100 * time.Millisecond)
			cluster.probeReplicas()
		}
	})
}

func TestOnlyHiddenSilentRollbackOfOneThirdIsOutsideModel(t *testing.T) {
	for name, testCase := range map[string]struct {
		result         Result
		isOutsideModel bool
	}{
		"hidden":                  {runHiddenRollback(wal.SignNone, false, 1), true},
		"visible":                 {runHiddenRollback(wal.SignCopied, false, 1), false},
		"third replica reachable": {runHiddenRollback(wal.SignNone, true, 1), false},
		"under one third":         {runHiddenRollback(wal.SignNone, false, 1, 3), false},
	} {
		require.Nil(t, testCase.result.Failure, name)
		require.Equal(t, testCase.isOutsideModel, testCase.result.isOutsideModel, name)
	}
}
