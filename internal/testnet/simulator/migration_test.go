package simulator

import (
	"testing"
	"time"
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
