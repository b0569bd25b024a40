package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/wal"
)

// hiddenRollback lets the primary sign with replicas a and b, and then joins a rolled-back b to the witness, the
// standby and any last validator, which have all been cut off. The random search found it in three seeds.
type hiddenRollback struct {
	powers                            []int64
	sign                              wal.RestoreEvidence
	isThirdReachable, restartsWitness bool
	// isSiteLost replaces the rollback: a and the primary are destroyed, and b loses power, when the cut begins.
	isSiteLost bool
}

// survivorState is all that the survivors hold when they meet. Nothing else reaches them afterwards.
type survivorState struct {
	disk          replicaDisk
	witness       protocol.ProtectionState
	standbyHeight int
}

// run returns the state of the survivors, whether they resumed, and the violation if there was one.
func (h hiddenRollback) run() (survivors survivorState, hasResumed bool, failure *Failure) {
	failure = runWorld(1, Options{}, func(world *world) {
		plan := newPlan(h.powers...)
		plan.operators = []operatorPlan{
			{validatorIndexes: []int{0}, replicaCount: 3, hasStandby: true, exposure: exposureCrashAndOneReplica},
		}
		world.startNetwork(plan)
		world.requireProgress()
		world.runFor(200 * time.Millisecond)
		cluster, key := world.clusters[0], world.validators[0]
		a, b, witness, standby := cluster.replicas[0], cluster.replicas[1], cluster.replicas[2], key.nodes[1]
		stale := append(world.listProcesses(world.validators[min(2, len(h.powers)):]...), standby, witness)
		isolateStale := func() {
			_, others := world.selectProcesses(func(process process) bool { return slices.Contains(stale, process) })
			world.cuts = nil
			world.addPartition(listHosts(stale), listHosts(others))
		}
		moment := world.now
		isolateStale()
		if h.isSiteLost {
			world.stopAt(siteA, stopPowerLoss, isAnyProcess)
			b.stop(stopPowerLoss)
		}
		world.runFor(5 * time.Second)
		stale = append(stale, b)
		if h.isThirdReachable {
			stale = append(stale, a)
		}
		isolateStale()
		b.stop(stopKill)
		if !h.isSiteLost {
			b.rollBack(moment, h.sign)
		}
		survivors = survivorState{b.disk, witness.getKeyStatus(key).ProtectionState, len(standby.disk.commits)}
		// The restart ends the standby's connection to a.
		standby.stop(stopKill)
		if h.restartsWitness {
			witness.stop(stopKill)
		}
		for _, process := range stale {
			process.start()
		}
		for range 200 {
			hasResumed = hasResumed || b.getKeyStatus(key).Fence == nil
			cluster.probeReplicas()
			world.runFor(100 * time.Millisecond)
		}
	}).Failure
	return survivors, hasResumed, failure
}

func TestHiddenRollbackIsRefused(t *testing.T) {
	for name, schedule := range map[string]hiddenRollback{
		"operator of 40%":                {powers: []int64{4, 3, 3}},
		"operator of 66%":                {powers: []int64{66, 4, 30}},
		"operator of 100%, with a sign":  {powers: []int64{1}, sign: wal.SignCopied},
		"operator of 100%, with a heard": {powers: []int64{1}, isThirdReachable: true},
	} {
		for _, schedule.restartsWitness = range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, witness restarts: %v", name, schedule.restartsWitness), func(t *testing.T) {
				_, hasResumed, failure := schedule.run()
				require.Nil(t, failure)
				require.True(t, schedule.isThirdReachable || !hasResumed)
			})
		}
	}
}

// No other validator can tell an operator that alone is a quorum. Its survivors hold exactly what they hold after the
// loss of one site, from which they must resume.
func TestHiddenRollbackOfWholeQuorumEqualsLossOfSite(t *testing.T) {
	for _, restartsWitness := range []bool{false, true} {
		afterLoss, hasResumed, failure := hiddenRollback{powers: []int64{1}, restartsWitness: restartsWitness,
			isSiteLost: true}.run()
		require.Nil(t, failure)
		require.True(t, hasResumed)
		afterRollback, _, failure := hiddenRollback{powers: []int64{1}, restartsWitness: restartsWitness}.run()
		require.Equal(t, afterLoss, afterRollback)
		require.Contains(t, []FailureKind{failureDoubleSignature, failureFork}, failure.Kind)
	}
}
