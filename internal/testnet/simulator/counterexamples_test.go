package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/wal"
)

// These schedules break simpler designs. They are the ones that need consensus or the chain; the
// others are in internal/signer/replication. test/mutation removes each rule and requires a failure.

// startNextHeight runs until every node has started a height whose block is not yet due. It
// returns that height and the validators in the order in which they propose its rounds.
func (w *world) startNextHeight(t *testing.T) (int64, []*validator) {
	w.requireProgress()
	height := w.ledger.getHeight() + 1
	w.waitUntil(t, "the next height", func() bool {
		return !slices.ContainsFunc(w.nodes, func(node *nodeProcess) bool { return node.getHeight() < height })
	})
	set := w.ledger.getLatestState().Validators
	var proposers []*validator
	for round := range int32(set.Len()) {
		proposers = append(proposers, w.validatorsByKey[set.At(set.ProposerAt(round)).PublicKey])
	}
	return height, proposers
}

func (w *world) isolate(validators ...*validator) {
	inside := w.listProcesses(validators...)
	_, outside := w.selectProcesses(func(process process) bool { return slices.Contains(inside, process) })
	w.addPartition(listHosts(inside), listHosts(outside))
}

// commitAtOneNode lets three of four validators precommit the block of round 0, and only decider see
// that commit. outsider sees nothing of the round, and neither does any standby.
func (w *world) commitAtOneNode(t *testing.T, height int64, decider, outsider *validator) {
	w.isWithheld = func(to *nodeProcess, message chain.Message) bool {
		return to.serves(outsider) || to.isStandby ||
			(message.Step == chain.StepPrecommit && !to.serves(decider)) || message.Height > height
	}
	w.waitUntil(t, "a commit", func() bool { return w.ledger.getHeight() == height })
	w.isolate(decider)
}

// withholdCommittedBlock keeps that block's proposal, polka and precommits from spreading any further.
func (w *world) withholdCommittedBlock(height int64) {
	committed := w.ledger.blocks[height].id
	w.isWithheld = func(_ *nodeProcess, message chain.Message) bool {
		return message.Round == 0 && message.Block == committed && message.Step != chain.StepPrecommit
	}
}

func (v *validator) rollBackSigner(moment time.Duration, sign wal.RestoreEvidence) {
	for _, process := range v.cluster.replicas {
		process.rollBack(moment, sign)
	}
}

func newExposedPlan(exposure exposure, hasStandby bool, powers ...int64) *plan {
	plan := newPlan(powers...).addSingleOperators()
	for index := range plan.operators {
		plan.operators[index].exposure = exposure
		plan.operators[index].hasStandby = hasStandby
	}
	return plan
}

// Over 1/3 that precommitted the committed block fail over to standbys that never saw it.
func TestCounterexample01MarkWithoutLock(t *testing.T) {
	runScript(t, func(world *world) {
		world.startNetwork(newExposedPlan(exposureNone, true, 1, 1, 1, 1))
		height, proposers := world.startNextHeight(t)
		world.commitAtOneNode(t, height, proposers[0], proposers[1])
		proposers[2].nodes[0].stop(stopKill)
		proposers[3].nodes[0].stop(stopKill)
		world.withholdCommittedBlock(height)
		world.runFor(20 * time.Second)
		require.Positive(t, proposers[2].nodes[1].view.Round)
		world.heal()
		world.requireRecovery()
	})
}

// A disk-image clone collects attestations between two blocks, and signs beside its original.
func TestCounterexample07HaltProofOnLiveChain(t *testing.T) {
	runScript(t, func(world *world) {
		world.startNetwork(newExposedPlan(exposureSilentRollback, false, 1, 1000))
		cluster := world.clusters[0]
		world.counters[counterHaltProofs] = 0
		world.counters[counterRecoveryMessages] = 0
		clone := world.startClusterClone(cluster, world.now)[0]
		clone.stop(stopKill)
		clone.identity = cluster.replicas[0].identity
		// A clock that is ahead makes every block look old, as in a halt.
		for _, node := range world.nodes {
			node.stop(stopKill)
			node.clockOffset = 30 * time.Second
			node.start()
			node.clockOffset = 0
		}
		clone.start()
		world.runFor(2500 * time.Millisecond)
		world.nodes[len(world.nodes)-1].stop(stopKill)
		for range 100 {
			world.runFor(100 * time.Millisecond)
			cluster.probeReplicas()
		}
		require.Positive(t, world.counters[counterRecoveryMessages])
		require.Zero(t, world.counters[counterHaltProofs])
	})
}

// All four lose power and one stays down. Its vote was part of the only commit, round quorum or polka
// that moved another validator on.
func TestCounterexample08SignerStoresOnlyOwnVotes(t *testing.T) {
	losePower := func(world *world, lost *validator) {
		world.stopValidators(stopPowerLoss, world.validators...)
		lost.operator.staysDown = true
		world.heal()
		world.requireRecovery()
	}
	hasSigned := func(validator *validator, height int64, round int32, step chain.Step) func() bool {
		return func() bool {
			_, found := validator.issued.bySlot[chain.Position{Height: height, Round: round, Step: step}]
			return found
		}
	}
	t.Run("commit", func(t *testing.T) {
		runScript(t, func(world *world) {
			world.startNetwork(newExposedPlan(exposureCrash, false, 1, 1, 1, 1))
			height, proposers := world.startNextHeight(t)
			world.commitAtOneNode(t, height, proposers[0], proposers[1])
			world.waitUntil(t, "a vote at the next height", hasSigned(proposers[0], height+1, 0, chain.StepPrevote))
			losePower(world, proposers[2])
		})
	})
	t.Run("round", func(t *testing.T) {
		runScript(t, func(world *world) {
			world.startNetwork(newExposedPlan(exposureCrash, false, 1, 1, 1, 1))
			height, proposers := world.startNextHeight(t)
			ahead, lost := proposers[2], proposers[3]
			world.isWithheld = func(to *nodeProcess, message chain.Message) bool {
				return message.Step == chain.StepProposal ||
					(message.Step == chain.StepPrecommit && !to.serves(ahead)) || message.Round > 0
			}
			world.waitUntil(t, "a vote in the next round", hasSigned(ahead, height, 1, chain.StepPrevote))
			losePower(world, lost)
		})
	})
	t.Run("round with a lagging validator", func(t *testing.T) {
		runScript(t, func(world *world) {
			world.startNetwork(newExposedPlan(exposureCrash, false, 1, 1, 1, 1))
			height, proposers := world.startNextHeight(t)
			// lagging never precommits in round 0, and cannot skip it while fenced. Its halt proof needs the
			// attestation of ahead, which counts only at a node that has reached round 1.
			lagging, ahead, lost := proposers[1], proposers[2], proposers[3]
			world.isolate(lagging)
			world.isWithheld = func(to *nodeProcess, message chain.Message) bool {
				return message.Step == chain.StepProposal ||
					(message.Step == chain.StepPrecommit && !to.serves(ahead)) || message.Round > 0
			}
			world.waitUntil(t, "a vote in the next round", hasSigned(ahead, height, 1, chain.StepPrevote))
			require.False(t, hasSigned(lagging, height, 0, chain.StepPrecommit)())
			losePower(world, lost)
		})
	})
	t.Run("polka", func(t *testing.T) {
		runScript(t, func(world *world) {
			world.startNetwork(newExposedPlan(exposureCrash, false, 1, 1, 1, 1))
			height, proposers := world.startNextHeight(t)
			// first locks in round 0, and second in round 1 on another block. Only that polka can unlock first.
			first, second, lost := proposers[0], proposers[1], proposers[3]
			world.isWithheld = func(to *nodeProcess, message chain.Message) bool {
				switch {
				case message.Step == chain.StepProposal:
					return message.Round == 0 && to.serves(second)
				case message.Step == chain.StepPrevote && !message.Block.IsNil():
					return !to.serves(proposers[min(message.Round, 1)])
				}
				return false
			}
			world.waitUntil(t, "a lock in round 1", hasSigned(second, height, 1, chain.StepPrecommit))
			require.Zero(t, first.nodes[0].driver.GetKeyStatus(first.publicKey).LockedRound)
			require.EqualValues(t, 1, second.nodes[0].driver.GetKeyStatus(second.publicKey).LockedRound)
			losePower(world, lost)
		})
	})
}

// Three validators precommit a block, two of them roll back silently, and another block is proposed.
func TestCounterexample09OnlyVisibleRestoreDoubtsLock(t *testing.T) {
	runScript(t, func(world *world) {
		world.startNetwork(newExposedPlan(exposureSilentRollback, false, 1, 1, 1, 1))
		height, proposers := world.startNextHeight(t)
		moment := world.now
		world.isWithheld = func(to *nodeProcess, message chain.Message) bool {
			return message.Round == 0 && !message.Block.IsNil() &&
				(to.serves(proposers[1]) || message.Step == chain.StepPrecommit)
		}
		world.waitUntil(t, "a quorum of precommits", func() bool { return !world.checker.committable[height].IsNil() })
		locked := world.checker.committable[height]
		world.stopValidators(stopPowerLoss, proposers[2:]...)
		for _, validator := range proposers[2:] {
			validator.rollBackSigner(moment, wal.SignNone)
		}
		world.isWithheld = func(_ *nodeProcess, message chain.Message) bool {
			return message.Round == 0 && message.Block == locked
		}
		world.startValidators(proposers[2:]...)
		world.requireProgress()
		require.Equal(t, locked, world.ledger.blocks[height].id)
	})
}

// meetAtStalePosition rolls two validators back to the position of a third that has been cut off, and
// hides the only one that could tell. Together they hold 70%.
func (w *world) meetAtStalePosition(t *testing.T, signOfSmall wal.RestoreEvidence, restartsAgain bool) {
	w.startNetwork(newExposedPlan(exposureSilentRollback, false, 1, 3, 3, 3))
	small, restored, lagging, informed := w.validators[0], w.validators[1], w.validators[2], w.validators[3]
	w.startNextHeight(t)
	moment := w.now
	w.isolate(lagging)
	for range 5 {
		w.requireProgress()
	}
	w.stopValidators(stopPowerLoss, small, restored)
	small.rollBackSigner(moment, signOfSmall)
	restored.rollBackSigner(moment, wal.SignCopied)
	small.nodes[0].disk = lagging.nodes[0].disk
	restored.nodes[0].disk = lagging.nodes[0].disk
	w.cuts = nil
	w.isolate(informed)
	w.startValidators(small, restored)
	if restartsAgain {
		w.runFor(time.Second)
		w.stopValidators(stopKill, small, restored)
		w.startValidators(small, restored)
	}
	w.runFor(20 * time.Second)
	small.cluster.probeReplicas()
	w.runFor(time.Second)
	require.NotNil(t, small.cluster.replicas[0].getKeyStatus(small).Fence)
	w.heal()
	w.requireRecovery()
}

// One silent rollback lifts the intact share above 1/3, at a stale position.
func TestCounterexample10GracePathAtOneThird(t *testing.T) {
	runScript(t, func(world *world) { world.meetAtStalePosition(t, wal.SignNone, false) })
}

// Restored signers restart once more, after their logs have been repaired.
func TestCounterexample11RestoredIsNotDurable(t *testing.T) {
	runScript(t, func(world *world) { world.meetAtStalePosition(t, wal.SignCopied, true) })
}

func TestCounterexample12FencedKeysAttest(t *testing.T) {
	t.Run("at genesis", func(t *testing.T) {
		runScript(t, func(world *world) {
			world.build(newPlan(1, 1, 1, 1).addSingleOperators())
			world.requireRecovery()
			require.Positive(t, world.counters[counterSkips])
		})
	})
	t.Run("one after another", func(t *testing.T) {
		runScript(t, func(world *world) {
			world.startNetwork(newExposedPlan(exposureCrash, false, 4, 2, 2, 2))
			first, second, lost := world.validators[1], world.validators[2], world.validators[3]
			lost.operator.staysDown = true
			world.stopValidators(stopPowerLoss, first, second, lost)
			world.runFor(5 * time.Second)
			world.startValidators(first, second)
			world.waitUntil(t, "the first halt proof", func() bool {
				return first.cluster.replicas[0].getKeyStatus(first).Fence == nil
			})
			second.cluster.replicas[0].stop(stopKill)
			world.heal()
			world.requireRecovery()
		})
	})
}

func (w *world) migrateAndWait(t *testing.T, validator *validator) *migrationDriver {
	w.migrateCluster(validator.cluster, 1, func(*nodeProcess) bool { return true })
	driver := w.migrations[len(w.migrations)-1]
	w.waitUntil(t, "the end of the migration", func() bool { return w.counters[counterMigrations] > 0 })
	return driver
}

// Proposers replay every claim that they have ever seen, after a migration whose source is gone.
func TestCounterexample13ClaimsWithoutSequence(t *testing.T) {
	runScript(t, func(world *world) {
		world.startNetwork(newPlan(1, 1))
		driver := world.migrateAndWait(t, world.validators[0])
		driver.source.replicas[0].stop(stopKill)
		world.plan.replaysClaims = true
		for range 30 {
			world.requireProgress()
		}
	})
}

// The source is restored from a backup made before the migration, and sees a halt.
func TestCounterexample14MigrationOnlyCopiesRecord(t *testing.T) {
	// restoreSource runs it through a halt with the key's node, and then probes it at what the target signs next.
	restoreSource := func(world *world, driver *migrationDriver, backup time.Duration, signNext func()) {
		source := driver.source.replicas[0]
		source.stop(stopKill)
		source.rollBack(backup, wal.SignNone)
		source.start()
		world.runFor(15 * time.Second)
		world.addPartition([]*host{&source.host}, listHosts(world.nodes))
		signNext()
		driver.source.probeReplicas()
		world.runFor(time.Second)
	}
	t.Run("after a live migration", func(t *testing.T) {
		runScript(t, func(world *world) {
			world.startNetwork(newExposedPlan(exposureSilentRollback, false, 1, 1, 1, 1))
			backup := world.now
			driver := world.migrateAndWait(t, world.validators[0])
			height, _ := world.startNextHeight(t)
			world.isWithheld = func(*nodeProcess, chain.Message) bool { return true }
			restoreSource(world, driver, backup, func() {
				world.isWithheld = nil
				world.waitUntil(t, "three more blocks", func() bool { return world.ledger.getHeight() > height+2 })
			})
		})
	})
	t.Run("during the halt of its migration", func(t *testing.T) {
		runScript(t, func(world *world) {
			world.startNetwork(newExposedPlan(exposureSilentRollback, false, 1, 1, 1, 1))
			backup := world.now
			world.startNextHeight(t)
			world.isWithheld = func(*nodeProcess, chain.Message) bool { return true }
			world.runFor(5 * time.Second)
			driver := world.migrateAndWait(t, world.validators[0])
			require.Positive(t, world.counters[counterHandovers])
			third := world.addCluster("third", 1, exposureNone, siteEurope, replicaDisk{sign: wal.SignEmpty})
			third.validators = driver.source.validators
			third.replicas[0].start()
			third.initializeKey(driver.validator, false)
			third.importBundle(driver.bundles[len(driver.bundles)-1])
			restoreSource(world, driver, backup, func() {
				world.isWithheld = func(_ *nodeProcess, message chain.Message) bool {
					return message.Step == chain.StepProposal
				}
				world.waitUntil(t, "round 5", func() bool { return driver.validator.nodes[0].view.Round == 5 })
				third.probeReplicas()
			})
		})
	})
	// A node that reaches both clusters retires the source again. Here only the attesters' promise stops it.
	t.Run("with a node that reaches only the source", func(t *testing.T) {
		runScript(t, func(world *world) {
			world.startNetwork(newExposedPlan(exposureSilentRollback, true, 1, 1, 1, 1))
			backup := world.now
			world.startNextHeight(t)
			world.isWithheld = func(*nodeProcess, chain.Message) bool { return true }
			world.runFor(5 * time.Second)
			driver := world.migrateAndWait(t, world.validators[0])
			primary, standby := driver.validator.nodes[0], driver.validator.nodes[1]
			world.addPartition([]*host{&primary.host}, listHosts(driver.source.replicas))
			world.addPartition([]*host{&standby.host}, listHosts(driver.target.replicas))
			// Both forget the other cluster's status.
			for _, node := range driver.validator.nodes {
				node.stop(stopKill)
				node.start()
			}
			restoreSource(world, driver, backup, func() {
				world.isWithheld = func(_ *nodeProcess, message chain.Message) bool {
					return message.Step == chain.StepProposal
				}
				world.waitUntil(t, "round 5", func() bool { return primary.view.Round == 5 })
			})
		})
	})
}
