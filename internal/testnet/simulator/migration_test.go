package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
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

// haltBeforeClaimTakesEffect hands a key over in a halt at a bare quorum. The target signs two heights, and the chain
// halts at the last one of the former claim. It returns the moment before the migration, with both clusters stopped.
func (w *world) haltBeforeClaimTakesEffect(t *testing.T) (driver *migrationDriver, backup time.Duration) {
	plan := newPlan(1, 1, 1, 1)
	plan.operators = []operatorPlan{{validatorIndexes: []int{0}, replicaCount: 1, exposure: exposureVisibleRollback}}
	w.startNetwork(plan)
	backup, w.validators[1].operator.staysDown = w.now, true
	w.stopValidators(stopKill, w.validators[1])
	// The validators lock on a block without the claim.
	w.isWithheld = func(_ *nodeProcess, message chain.Message) bool {
		return message.Step == chain.StepPrecommit && !message.Block.IsNil()
	}
	w.runFor(10 * time.Second)
	retiredHeight := w.ledger.getHeight() + 1
	driver = w.migrateAndWait(t, w.validators[0])
	w.isWithheld = func(_ *nodeProcess, message chain.Message) bool { return message.Height == retiredHeight+2 }
	w.waitUntil(t, "the commit of the claim", func() bool { return driver.isCommitted })
	require.Equal(t, retiredHeight+1, w.ledger.getHeight())
	w.runFor(time.Second)
	driver.source.replicas[0].stop(stopPowerLoss)
	driver.target.replicas[0].stop(stopPowerLoss)
	return driver, backup
}

// An emptied target has lost the pending claim. It must not request a halt proof as if it were the source.
func TestHandoverResumesAfterRestoreOfTarget(t *testing.T) {
	runScript(t, func(w *world) {
		driver, backup := w.haltBeforeClaimTakesEffect(t)
		driver.target.replicas[0].rollBack(backup, wal.SignEmpty)
		driver.target.replicas[0].start()
		w.runFor(5 * time.Second)
		w.heal()
		w.requireRecovery()
	})
}

// restoreBothClusters lets the restored source request a halt proof, and then retire against the former receipt.
func (w *world) restoreBothClusters(t *testing.T) *migrationDriver {
	driver, backup := w.haltBeforeClaimTakesEffect(t)
	driver.source.replicas[0].rollBack(backup, wal.SignCopied)
	driver.target.replicas[0].rollBack(backup, wal.SignEmpty)
	// The driver sends no order while the key is assigned to another cluster.
	driver.validator.cluster = driver.source
	driver.source.replicas[0].start()
	w.runFor(10 * time.Second)
	driver.validator.cluster = driver.target
	// A node that has not noticed the target's power loss relays this order from its last status.
	handover := driver.bundles[len(driver.bundles)-1]
	driver.source.replicas[0].handleCommand(protocol.Command{
		Key:    driver.validator.keyID,
		Retire: &protocol.Retire{Claim: handover.Claim, Receipt: handover.Receipt, StorageHeight: handover.StorageHeight},
	})
	w.heal()
	return driver
}

// This is a known issue (docs/known-issues.md). Once it is fixed, the schedule must recover.
func TestHandoverStallsAfterRestoreOfBothClusters(t *testing.T) {
	t.Parallel()
	for seed := range uint64(scriptSeedCount) {
		failure := runWorld(seed, Options{}, func(w *world) {
			w.restoreBothClusters(t)
			w.requireRecovery()
		}).Failure
		require.NotNil(t, failure, "seed %d", seed)
		require.Equal(t, failureStall, failure.Kind, failure.Message)
		require.Contains(t, failure.Message, "proof that no quorum has answered the migration's source")
	}
}

func TestStatementEndsStallAfterRestoreOfBothClusters(t *testing.T) {
	runScript(t, func(w *world) {
		driver := w.restoreBothClusters(t)
		target, validator := driver.target.replicas[0], driver.validator
		w.waitUntil(t, "the suspension of the target", func() bool {
			fence := target.getKeyStatus(validator).Fence
			return target.namesCommand("signer confirm-moved") && fence.FormerClusterID == driver.source.id
		})
		driver.source.replicas[0].stop(stopKill)
		target.handleCommand(protocol.Command{
			Key: validator.keyID, ConfirmMoved: &protocol.ConfirmMoved{Members: driver.target.listMembers()},
			Scope: protocol.StatementScope{
				ClusterID: driver.source.id, Sequence: driver.target.getLatestClaim(validator).Sequence,
			},
		})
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
