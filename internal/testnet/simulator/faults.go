package simulator

import (
	"hash/crc64"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/wal"
)

// maxClones bounds the cloned replicas of one cluster.
const maxClones = 4

// faultInjector draws the faults of one run. Each run uses its own subset of the kinds, because
// a uniform mix rarely repeats one kind often enough to reach deep states.
type faultInjector struct {
	*world
	kinds    []func(*faultInjector)
	meanGap  time.Duration
	hasEnded bool
	// earliestRollback excludes disks from before the keys were created.
	earliestRollback time.Duration
}

// clusterFaultKinds touch only the cluster that drawCluster returns.
var clusterFaultKinds = []func(*faultInjector){
	(*faultInjector).stopOneReplica,
	(*faultInjector).stopCluster,
	(*faultInjector).slowDisk,
	(*faultInjector).cutInsideCluster,
	(*faultInjector).resetConnections,
	(*faultInjector).startClone,
	(*faultInjector).startMigration,
}

var faultKinds = append([]func(*faultInjector){
	(*faultInjector).stopOneProcess,
	(*faultInjector).stopSite,
	(*faultInjector).stopOperators,
	(*faultInjector).pauseProcess,
	(*faultInjector).stepClock,
	(*faultInjector).partitionOperators,
	(*faultInjector).partitionProcesses,
	(*faultInjector).degradeNetwork,
	(*faultInjector).withholdMessages,
	(*faultInjector).withholdMessages,
	(*faultInjector).repeatImport,
	(*faultInjector).startLying,
	(*faultInjector).startLying,
}, clusterFaultKinds...)

// injectFaults runs random faults of the given kinds for duration, and then ends them all.
func (world *world) injectFaults(duration time.Duration, kinds []func(*faultInjector)) {
	injector := &faultInjector{
		world: world, kinds: kinds, earliestRollback: keyCreationTime,
		meanGap: world.drawMilliseconds(150, 500, 1000, 2500),
	}
	injector.scheduleFault()
	if world.drawPercent(70) {
		injector.scheduleProbe()
		world.lockProbePercent = 50
	}
	world.runFor(duration)
	injector.hasEnded = true
	world.heal()
}

func (scheduler *scheduler) drawFaultKinds() []func(*faultInjector) {
	var kinds []func(*faultInjector)
	for range 2 + scheduler.random.IntN(8) {
		kinds = append(kinds, drawElement(scheduler, faultKinds))
	}
	return kinds
}

// scheduleUntilEnd is schedule for an action that must not run after the faults have ended.
func (injector *faultInjector) scheduleUntilEnd(delay time.Duration, action func()) {
	injector.schedule(delay, func() {
		if !injector.hasEnded {
			action()
		}
	})
}

func (injector *faultInjector) scheduleFault() {
	injector.scheduleUntilEnd(injector.drawDuration(0, 2*injector.meanGap), func() {
		kind := drawElement(injector.scheduler, injector.kinds)
		if injector.drawPercent(40) {
			// The machines are idle most of the time. A fault right at a signature finds writes and votes in flight.
			step := chain.StepProposal + chain.Step(injector.random.IntN(3))
			injector.triggerOnRelease(func(_ *validator, message chain.Message) bool { return message.Step == step }, func() {
				injector.scheduleUntilEnd(injector.drawDuration(0, 20*time.Millisecond), func() { kind(injector) })
			})
		} else {
			kind(injector)
		}
		injector.scheduleFault()
	})
}

// triggerOnRelease runs action right after the next signature that matches.
func (world *world) triggerOnRelease(matches func(*validator, chain.Message) bool, action func()) {
	world.onRelease = func(validator *validator, message chain.Message) {
		if matches(validator, message) {
			world.onRelease = nil
			world.schedule(0, action)
		}
	}
}

func (injector *faultInjector) scheduleProbe() {
	injector.scheduleUntilEnd(injector.drawDuration(0, 600*time.Millisecond), func() {
		injector.drawCluster().probeReplicas()
		injector.scheduleProbe()
	})
}

// drawOutage mixes outages shorter than a round trip with ones that halt the chain.
func (injector *faultInjector) drawOutage() time.Duration {
	return injector.drawDuration(0, injector.drawMilliseconds(10, 200, 3000, 12000))
}

func (injector *faultInjector) drawPastMoment() time.Duration {
	maxAge := drawElement(injector.scheduler, []time.Duration{100 * time.Millisecond, 2 * time.Second, injector.now})
	return max(injector.now-injector.drawDuration(0, maxAge), injector.earliestRollback)
}

// stopProcesses stops those that may stop, rolls some of them back to one moment, and restarts them.
func (injector *faultInjector) stopProcesses(processes []process) {
	mode, outage, moment := stopMode(injector.random.IntN(2)), injector.drawOutage(), injector.drawPastMoment()
	rollbackPercent := drawElement(injector.scheduler, []int{0, 50, 100, 100})
	restartSpread := drawElement(injector.scheduler, []time.Duration{0, 50 * time.Millisecond, 3 * time.Second})
	for _, process := range processes {
		switch process := process.(type) {
		case *nodeProcess:
			process.stop(mode)
			if injector.drawPercent(rollbackPercent / 2) {
				process.rollBack(moment)
			}
		case *replicaProcess:
			if !injector.stopReplica(process, mode, injector.drawPercent(rollbackPercent), moment) {
				continue
			}
		}
		injector.scheduleUntilEnd(outage+injector.drawDuration(0, restartSpread), process.start)
	}
}

// stopReplica does as much as the replica's exposure allows, and reports whether it stopped.
func (injector *faultInjector) stopReplica(process *replicaProcess, mode stopMode, rollsBack bool, moment time.Duration) bool {
	exposure := process.getExposure()
	if exposure == exposureNone {
		return false
	}
	process.stop(mode)
	if rollsBack && exposure == exposureSilentRollback && process.cluster.exposure.isOfOneReplica() {
		exposure = process.limitRollback()
	}
	if rollsBack && exposure >= exposureVisibleRollback {
		sign := drawElement(injector.scheduler, []wal.RestoreSign{wal.SignCopied, wal.SignDamaged, wal.SignEmpty})
		if exposure == exposureSilentRollback && injector.drawPercent(75) {
			sign = wal.SignNone
		}
		process.rollBack(moment, sign)
	}
	return true
}

func (injector *faultInjector) stopSelected(isSelected func(process) bool) {
	selected, _ := injector.selectProcesses(isSelected)
	injector.stopProcesses(selected)
}

func (injector *faultInjector) stopOneProcess() {
	injector.stopProcesses([]process{drawElement(injector.scheduler, injector.processes)})
}

// drawCluster prefers the first operator, which has three replicas or a migration in most plans.
func (injector *faultInjector) drawCluster() *cluster {
	clusters := injector.clusters
	if injector.plan.staysLive || injector.drawPercent(40) {
		clusters = slices.DeleteFunc(slices.Clone(clusters), func(cluster *cluster) bool { return cluster.validators[0] != clusters[0].validators[0] })
	}
	return drawElement(injector.scheduler, clusters)
}

func (injector *faultInjector) stopCluster() {
	var processes []process
	for _, replica := range injector.drawCluster().replicas {
		processes = append(processes, replica)
	}
	injector.stopProcesses(processes)
}

func (injector *faultInjector) drawReplica(cluster *cluster) *replicaProcess {
	if cluster.exposure == exposureOneReplica || cluster.exposure == exposureCrashAndOneReplica && injector.drawPercent(50) {
		return cluster.replicas[cluster.exposedIndex]
	}
	return drawElement(injector.scheduler, cluster.replicas)
}

func (injector *faultInjector) stopOneReplica() {
	injector.stopProcesses([]process{injector.drawReplica(injector.drawCluster())})
}

func (injector *faultInjector) stopSite() {
	site := drawElement(injector.scheduler, injector.processes).getHost().site
	injector.stopSelected(func(process process) bool { return process.getHost().site == site })
}

// drawOperators returns a test for the processes of a random set of operators.
func (injector *faultInjector) drawOperators() func(process) bool {
	percent, selected := drawElement(injector.scheduler, []int{30, 50, 100}), map[*operatorPlan]bool{}
	for index := range injector.plan.operators {
		selected[&injector.plan.operators[index]] = injector.drawPercent(percent)
	}
	return func(process process) bool { return selected[getOperator(process)] }
}

func (injector *faultInjector) stopOperators() { injector.stopSelected(injector.drawOperators()) }

func (injector *faultInjector) pauseProcess() {
	injector.pauseHost(drawElement(injector.scheduler, injector.processes).getHost(), injector.drawOutage())
}

func (world *world) pauseHost(paused *host, duration time.Duration) {
	paused.pausedUntil = max(paused.pausedUntil, world.now+duration)
	world.count(counterPauses)
	world.tracef(paused.name, "is paused for %v", duration)
}

func (injector *faultInjector) slowDisk() {
	process := drawElement(injector.scheduler, injector.drawCluster().replicas)
	process.syncDelay = injector.drawDuration(0, time.Second)
	injector.tracef(process.name, "flushes in %v", process.syncDelay)
	injector.schedule(injector.drawOutage(), func() { process.syncDelay = 0 })
}

// stepClock never sets a clock more than a minute ahead: the chain would have to wait for that time.
func (injector *faultInjector) stepClock() {
	node := drawElement(injector.scheduler, injector.nodes)
	node.clockOffset = drawElement(injector.scheduler, []time.Duration{-time.Hour, -5 * time.Second, 30 * time.Second})
	injector.tracef(node.name, "has a clock offset of %v", node.clockOffset)
	injector.schedule(injector.drawOutage(), node.correctClock)
}

// correctClock leaves a clock that is too slow to accept any block as it is: the chain must resume with it.
func (node *nodeProcess) correctClock() {
	if node.clockOffset > -time.Minute {
		node.clockOffset = 0
	}
}

func (injector *faultInjector) cutForOutage(from, to []process) {
	addCut, arrow := injector.addPartition, "<->"
	if injector.drawPercent(25) {
		addCut, arrow = injector.addCut, "->"
	}
	outage := injector.drawOutage()
	injector.count(counterPartitions)
	injector.tracef("network", "cuts %v %s %v for %v", listHosts(from), arrow, listHosts(to), outage)
	injector.schedule(outage, addCut(listHosts(from), listHosts(to)))
}

func (injector *faultInjector) partitionOperators() {
	injector.cutForOutage(injector.selectProcesses(injector.drawOperators()))
}

func (injector *faultInjector) partitionProcesses() {
	percent := drawElement(injector.scheduler, []int{15, 50})
	injector.cutForOutage(injector.selectProcesses(func(process) bool { return injector.drawPercent(percent) }))
}

// cutInsideCluster separates one replica from one peer, or from all other processes.
func (injector *faultInjector) cutInsideCluster() {
	replicas := injector.drawCluster().replicas
	isolated := drawElement(injector.scheduler, replicas)
	selected, others := injector.selectProcesses(func(process process) bool { return process == isolated })
	if injector.drawPercent(50) {
		others = []process{drawElement(injector.scheduler, replicas)}
	}
	injector.cutForOutage(selected, others)
}

func (injector *faultInjector) degradeNetwork() {
	percents := []int{0, 2, 10, 30}
	injector.lossPercent, injector.duplicatePercent = drawElement(injector.scheduler, percents), drawElement(injector.scheduler, percents)
	injector.delayPercent, injector.maxDelay = drawElement(injector.scheduler, percents), injector.drawOutage()/2
	injector.tracef("network", "loses %d%%, duplicates %d%%, delays %d%% by up to %v",
		injector.lossPercent, injector.duplicatePercent, injector.delayPercent, injector.maxDelay)
}

func (injector *faultInjector) resetConnections() {
	for _, connection := range drawElement(injector.scheduler, injector.drawCluster().replicas).connections {
		connection.breakOff(stopMode(injector.random.IntN(2)))
	}
}

// withholdMessages hides whole steps of rounds from random nodes, which splits locks and views. Unlike
// a loss, it also defeats repair; its choice changes every few seconds so that rounds keep ending.
func (injector *faultInjector) withholdMessages() {
	salt, percent := injector.random.Uint64(), drawElement(injector.scheduler, []uint64{15, 30, 50})
	injector.tracef("network", "withholds %d%% of the steps", percent)
	injector.isWithheld = func(to *nodeProcess, message chain.Message) bool {
		key := []byte{byte(to.id), byte(message.Height), byte(message.Round), byte(message.Step), message.Block.Hash[0], byte(injector.now / (4 * time.Second))}
		return crc64.Update(salt, digestTable, key)%100 < percent
	}
}

func (injector *faultInjector) startClone() {
	exposed := slices.DeleteFunc(slices.Clone(injector.clusters), func(cluster *cluster) bool {
		return len(cluster.clones) >= maxClones || (!cluster.exposure.isOfOneReplica() && cluster.exposure != exposureSilentRollback)
	})
	if len(exposed) == 0 {
		return
	}
	cluster := drawElement(injector.scheduler, exposed)
	switch {
	case cluster.exposure.isOfOneReplica():
		injector.startReplicaClone(cluster.replicas[cluster.exposedIndex], injector.drawPastMoment())
	case len(cluster.replicas) > 1 && injector.drawPercent(40):
		injector.startReplicaClone(injector.drawReplica(cluster), injector.drawPastMoment())
	default:
		injector.startClusterClone(cluster, injector.drawPastMoment())
	}
}

// startMigration moves the keys of a cluster that is not itself part of an unfinished migration.
func (injector *faultInjector) startMigration() {
	source, state := injector.drawCluster(), injector.ledger.getLatestState()
	// The command waits for the first claims.
	if slices.ContainsFunc(source.validators, func(validator *validator) bool {
		return state.Claims.Get(validator.publicKey).GetInForce(state.Height) == nil
	}) {
		return
	}
	if source.validators[0].cluster != source || len(injector.migrations) >= 3 || slices.ContainsFunc(injector.migrations, func(driver *migrationDriver) bool {
		return driver.target == source && !driver.isCommitted
	}) {
		return
	}
	isTold := func(*nodeProcess) bool { return injector.drawPercent(80) }
	if former := injector.findFormerCluster(source); former != nil && injector.drawPercent(50) {
		injector.count(counterReturnMigrations)
		injector.migrateKeys(source, former, isTold)
		return
	}
	replicaCount := drawElement(injector.scheduler, []int{1, 3})
	if source.exposure.isOfOneReplica() {
		replicaCount = 3
	}
	injector.migrateCluster(source, replicaCount, isTold)
}

// findFormerCluster returns the cluster from which the keys have finished moving to current, if all of it is running.
func (world *world) findFormerCluster(current *cluster) *cluster {
	var former *cluster
	for _, driver := range world.migrations {
		if driver.validator.cluster == current && !driver.hasEnded {
			return nil
		}
		if driver.target == current {
			former = driver.source
		}
	}
	if former == nil || len(former.clones) > 0 || slices.ContainsFunc(former.replicas, func(process *replicaProcess) bool { return !process.isUp }) {
		return nil
	}
	return former
}

func (injector *faultInjector) repeatImport() {
	for _, driver := range injector.migrations {
		if len(driver.bundles) > 0 {
			driver.target.importBundle(drawElement(injector.scheduler, driver.bundles))
		}
	}
}
