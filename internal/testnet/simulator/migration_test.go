package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/wal"
)

// The other validators return fenced, and the retirements carry no request for attestations, since all are old.
func TestMigrationInLateColdStart(t *testing.T) {
	runScript(t, func(w *world) {
		plan := newExposedPlan(exposureCrash, false, 4, 3, 3)
		plan.operators[0].replicaCount = 3
		plan.encodesFrames = true
		w.startNetwork(plan)
		w.runFor(30 * time.Second)
		w.stopValidators(stopKill, w.validators[1:]...)
		w.runFor(5 * time.Second)
		w.migrateCluster(w.clusters[0], 3, func(*nodeProcess) bool { return true })
		w.runFor(5 * time.Second)
		w.heal()
		w.requireRecovery()
	})
}

// This is a known issue (docs/known-issues.md). Once it is fixed, the schedule must recover.
func TestSecondMigrationStallsAfterRestoreOfFirstTarget(t *testing.T) {
	for seed := range uint64(scriptSeedCount) {
		failure := runWorld(seed, Options{}, func(w *world) {
			plan := newPlan(1, 1, 1, 1)
			plan.operators = []operatorPlan{{validatorIndexes: []int{0}, replicaCount: 1, exposure: exposureVisibleRollback}}
			w.startNetwork(plan)
			backup, source, isTold := w.now, w.clusters[0], func(*nodeProcess) bool { return true }
			w.validators[1].operator.staysDown = true
			w.stopValidators(stopKill, w.validators[1])
			w.isWithheld = func(*nodeProcess, chain.Message) bool { return true }
			w.runFor(5 * time.Second)
			// The target takes over in the halt. Its claim commits, and the chain halts again before that takes effect.
			driver := w.migrateAndWait(t, w.validators[0])
			target := driver.target
			w.isWithheld = func(_ *nodeProcess, message chain.Message) bool {
				return message.Height == w.ledger.getHeight()+1 &&
					w.ledger.getLatestState().Claims.Get(driver.validator.publicKey).Latest.ClusterID == target.id
			}
			w.waitUntil(t, "the commit of the claim", func() bool { return driver.isCommitted })
			w.runFor(5 * time.Second)
			w.stopValidators(stopPowerLoss, w.validators[0])
			source.replicas[0].rollBack(backup, wal.SignCopied)
			target.replicas[0].rollBack(backup, wal.SignEmpty)
			w.startValidators(w.validators[0])
			w.migrateCluster(target, 1, isTold)
			w.heal()
			w.requireRecovery()
		}).Failure
		require.NotNil(t, failure, "seed %d", seed)
		require.Equal(t, failureStall, failure.Kind, failure.Message)
		require.Contains(t, failure.Message, "validators have stored the claim of a migration during this halt")
	}
}
