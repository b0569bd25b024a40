package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/wal"
)

// stakeHeight announces the power of the new key, which applies before any claim of that key can.
const stakeHeight = 12

// startWithNewKey runs a live chain and the signer of a generated key that will get 37.5% of the power.
func (w *world) startWithNewKey(replicaCount int) *cluster {
	plan := newPlan(0, 2, 2, 1)
	plan.epochs = append(plan.epochs, epoch{updateHeight: stakeHeight, powers: []int64{3, 2, 2, 1}})
	plan.operators = []operatorPlan{
		{validatorIndexes: []int{0}, replicaCount: replicaCount, exposure: exposureSilentRollback},
	}
	plan.generatesKeysOnline = true
	w.build(plan.addSingleOperators())
	w.requireProgress()
	return w.clusters[0]
}

func (w *world) requireFirstClaim(t *testing.T) {
	for w.ledger.getHeight() < stakeHeight+8 {
		w.requireProgress()
		w.clusters[0].probeReplicas()
	}
	require.NotNil(t, w.ledger.getLatestState().Claims.Get(w.validators[0].publicKey).Latest)
}

func TestMovedKeyJoinsThroughPendingFirstClaim(t *testing.T) {
	for _, replicaCount := range []int{1, 3} {
		for _, sign := range []wal.RestoreEvidence{wal.SignNone, wal.SignCopied} {
			t.Run(fmt.Sprintf("%d replicas, sign %q", replicaCount, sign), func(t *testing.T) {
				runScript(t, func(w *world) {
					cluster := w.startWithNewKey(replicaCount)
					w.stopValidators(stopKill, w.validators[0])
					for _, process := range cluster.replicas {
						process.rollBack(w.now, sign)
						process.identity[0]++
					}
					w.startValidators(w.validators[0])
					w.requireFirstClaim(t)
					w.requireRecovery()
				})
			})
		}
	}
}

// Both copies run, each with a node. If the attesters split between them, stopping one and confirming that
// ends the halt.
func TestTwoCopiesOfNewKeyNeverBothSign(t *testing.T) {
	runScript(t, func(w *world) {
		cluster := w.startWithNewKey(1)
		w.startClusterClone(cluster, w.now)
		for range 150 {
			cluster.probeReplicas()
			w.runFor(200 * time.Millisecond)
		}
		w.heal()
		w.requireFirstClaim(t)
	})
}
