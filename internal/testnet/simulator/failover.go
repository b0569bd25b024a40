package simulator

import (
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/wal"
)

// failover is an event of scenarios/jisoo.json. It starts at once, and returns the function that ends it.
type failover func(world *world, cluster *cluster, duration time.Duration) (end func())

var failovers = []failover{
	func(world *world, _ *cluster, _ time.Duration) func() {
		return world.stopAt(siteA, stopKill, isNodeProcess)
	},
	func(world *world, _ *cluster, _ time.Duration) func() {
		return world.addPartition(listHosts(world.listAt(siteA)), listHosts(world.listAt(siteB)))
	},
	func(world *world, _ *cluster, _ time.Duration) func() {
		return world.stopAt(siteA, stopPowerLoss, isAnyProcess)
	},
	func(world *world, cluster *cluster, duration time.Duration) func() {
		world.pauseHost(&cluster.replicas[siteA].host, duration)
		return func() {}
	},
	func(world *world, cluster *cluster, _ time.Duration) func() {
		restart, moment := world.stopAt(siteB, stopKill, isAnyProcess), world.drawDuration(keyCreationTime, world.now)
		cluster.replicas[siteB].rollBack(moment, wal.SignNone)
		for _, validator := range cluster.validators {
			validator.nodes[1].rollBack(moment)
		}
		return restart
	},
	func(world *world, _ *cluster, _ time.Duration) func() {
		return world.stopAt(siteWitness, stopKill, isAnyProcess)
	},
	func(_ *world, cluster *cluster, _ time.Duration) func() {
		cluster.replicas[siteA].syncDelay = 400 * time.Millisecond
		return func() { cluster.replicas[siteA].syncDelay = 0 }
	},
	func(world *world, _ *cluster, _ time.Duration) func() {
		inside, outside := world.selectProcesses(func(process process) bool { return process.getHost().site == siteA })
		return world.addPartition(listHosts(inside), listHosts(outside))
	},
}

func isAnyProcess(process) bool { return true }

func isNodeProcess(candidate process) bool {
	_, isNode := candidate.(*nodeProcess)
	return isNode
}

func (w *world) listAt(site site) []process {
	selected, _ := w.selectProcesses(func(process process) bool { return process.getHost().site == site })
	return selected
}

// stopAt stops the selected processes of a site, and returns the function that restarts them.
func (w *world) stopAt(site site, mode stopMode, isSelected func(process) bool) func() {
	for _, process := range w.listAt(site) {
		if isSelected(process) {
			process.stop(mode)
		}
	}
	return func() {
		for _, process := range w.listAt(site) {
			process.start()
		}
	}
}

// runFailover is the main job: an operator with primaries, standbys and three replicas goes through
// failovers one at a time, and none of its keys may miss a block.
func runFailover(world *world, _ int) {
	plan := newPlan(2, 1, 3, 2, 2)
	plan.operators = []operatorPlan{
		{validatorIndexes: []int{0, 1}, replicaCount: 3, hasStandby: true, exposure: exposureOneReplica},
	}
	plan.generatesKeysOnline = world.drawPercent(80)
	plan.batchesInput = world.drawPercent(30)
	plan.maxWorkTime = world.drawMilliseconds(5, 50, 200)
	world.build(plan.addSingleOperators())
	world.waitUntilContinuous()
	cluster, firstHeight := world.clusters[0], world.ledger.getHeight()+1
	for range 3 {
		step, hasStarted := chain.StepProposal+chain.Step(world.random.IntN(3)), false
		world.triggerOnRelease(func(validator *validator, message chain.Message) bool {
			return validator.cluster == cluster && message.Step == step
		}, func() { hasStarted = true })
		world.runUntil(resumeTimeout, func() bool { return hasStarted })
		world.runFor(world.drawDuration(0,
			drawElement(world.scheduler, []time.Duration{0, 20 * time.Millisecond, time.Second})))

		index, duration := world.random.IntN(len(failovers)), world.drawDuration(time.Second, 8*time.Second)
		world.count(counterFailovers)
		world.tracef("network", "failover %d lasts %v", index, duration)
		end := failovers[index](world, cluster, duration)
		world.runFor(duration)
		cluster.probeReplicas()
		end()
		world.runFor(maxSilence + time.Second)
	}
	world.requireRecovery()
	world.requireEveryBlockSigned(cluster, firstHeight)
}

// requireEveryBlockSigned fails if the recorded commit of a height from firstHeight on lacks a key of cluster.
func (w *world) requireEveryBlockSigned(cluster *cluster, firstHeight int64) {
	for _, block := range w.ledger.blocks[firstHeight+1:] {
		for _, validator := range cluster.validators {
			index, _ := w.ledger.states[block.height-1].LastValidators.IndexOf(validator.address)
			if !block.lastCommit.Signers.Has(index) {
				w.failf(failureMissedBlock, "the recorded commit %v lacks %s", block.lastCommit.Message, validator.name)
			}
		}
	}
}
