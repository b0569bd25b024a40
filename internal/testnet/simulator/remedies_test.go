package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// A statement ends with the key's next claim, also if the former machine has signed that claim before it stopped.
func TestClaimOfFormerMachineNeedsSecondConfirmation(t *testing.T) {
	runScript(t, func(w *world) {
		w.startNetwork(newExposedPlan(exposureCrash, false, 2, 1, 1, 1))
		validator, cluster := w.validators[0], w.clusters[0]
		getClaim := func() *chain.Claim { return w.ledger.getLatestState().Claims.Get(validator.publicKey).Latest }
		former, sequence := cluster.replicas[0], getClaim().Sequence

		former.stop(stopKill)
		former.start()
		// The validators prevote a block with the former machine's claim, and cannot decide it.
		w.isWithheld = func(receiver *nodeProcess, message chain.Message) bool {
			block := receiver.findBlock(message.Block)
			return message.Step == chain.StepPrecommit && !message.Block.IsNil() && (block == nil || len(block.claims) > 0)
		}
		w.runFor(20 * time.Second)
		w.plan.sameIdentityPercent = 0
		moved := w.cloneReplica(former, w.now)
		w.removeClones(cluster)
		w.replaceProcess(former, moved)
		cluster.replicas[0] = moved
		moved.start()
		w.runFor(10 * time.Second)
		require.Equal(t, sequence, getClaim().Sequence)
		require.True(t, w.confirmClonesAreDead())
		require.False(t, cluster.mayConfirmMove(), "the statement covers the claim in force")

		w.heal()
		w.waitUntil(t, "the commit of the former machine's claim", func() bool { return getClaim().Sequence > sequence })
		require.Equal(t, former.identity, getClaim().GetMember(0).Identity)
		w.requireRecovery()
		w.waitUntil(t, "the claim of the running machine", func() bool { return cluster.hasListedMajority(getClaim()) })
		require.False(t, cluster.mayConfirmMove(), "a claim that lists the running machine needs no statement")
	})
}
