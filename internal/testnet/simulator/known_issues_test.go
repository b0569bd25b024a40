package simulator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/wal"
)

// loseOnlyCommit lets only the node of validator 0, which has 34% of the power, commit height. All machines then lose
// power before that node has flushed the commit. It returns validator 0's replica, whose trust root is height+1.
func (w *world) loseOnlyCommit(t *testing.T, height int64) *replicaProcess {
	t.Helper()
	plan := newPlan(34, 22, 22, 22).addSingleOperators()
	plan.operators[0].exposure = exposureVisibleRollback
	require.True(t, plan.isInFaultModel())
	w.build(plan)
	node, replica := w.validators[0].nodes[0], w.clusters[0].replicas[0]
	w.isWithheld = func(receiver *nodeProcess, message chain.Message) bool {
		return receiver != node && message.Height >= height && message.Step == chain.StepPrecommit
	}
	// A replica raises its root to the first height that it verifies after a start.
	w.waitUntil(t, "the commit", func() bool { return node.getHeight() > height })
	replica.stop(stopKill)
	replica.start()
	w.waitUntil(t, "the signer's proof of the commit", func() bool {
		return replica.disk.trustRoot.Height > height
	})
	w.stopValidators(stopPowerLoss, w.validators...)
	for _, stopped := range w.nodes {
		require.Less(t, int64(len(stopped.disk.commits)), height, stopped.name)
	}
	return replica
}

// This is a known issue (docs/known-issues.md). Once it is fixed, the schedule must recover.
func TestEmptyLogStallsAfterLossOfFirstCommit(t *testing.T) {
	t.Parallel()
	for seed := range uint64(scriptSeedCount) {
		failure := runWorld(seed, Options{}, func(w *world) {
			w.loseOnlyCommit(t, 1).rollBack(w.now, wal.SignEmpty)
			w.heal()
			w.requireRecovery()
		}).Failure
		require.NotNil(t, failure, "seed %d", seed)
		require.Equal(t, failureStall, failure.Kind, failure.Message)
		require.Regexp(t, `the genesis state has hash \w+, and trusted height 2 has hash`, failure.Message)
	}
}

func TestBackupWithGenesisRootEndsStallAfterLossOfFirstCommit(t *testing.T) {
	runScript(t, func(w *world) {
		replica := w.loseOnlyCommit(t, 1)
		replica.rollBack(w.now, wal.SignEmpty)
		w.heal()
		w.runFor(resumeTimeout)
		require.True(t, replica.namesCommand("signer pin"))
		replica.stop(stopKill)
		replica.rollBack(keyCreationTime, wal.SignEmpty)
		w.heal()
		w.requireRecovery()
	})
}

func TestIntactLogRecoversAfterLossOfFirstCommit(t *testing.T) {
	runScript(t, func(w *world) {
		w.loseOnlyCommit(t, 1)
		w.heal()
		w.requireRecovery()
	})
}

func TestEmptyLogRecoversAfterLossOfLaterCommit(t *testing.T) {
	runScript(t, func(w *world) {
		w.loseOnlyCommit(t, 5).rollBack(w.now, wal.SignEmpty)
		w.heal()
		w.requireRecovery()
	})
}
