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
func (w *world) injectFaults(duration time.Duration, kinds []func(*faultInjector)) {
	injector := &faultInjector{
		world: w, kinds: kinds, earliestRollback: keyCreationTime,
		meanGap: w.drawMilliseconds(150, 500, 1000, 2500),
	}
	injector.scheduleFault()
	if w.drawPercent(70) {
		injector.scheduleProbe()
		w.lockProbePercent = 50
	}
	w.runFor(duration)
	injector.hasEnded = true
	w.heal()
}

func (w *world) drawFaultKinds() []func(*faultInjector) {
	var kinds []func(*faultInjector)
	for range 2 + w.random.IntN(8) {
		kinds = append(kinds, drawElement(w.scheduler, faultKinds))
	}
	if w.sharesNodes && w.drawPercent(50) {
		kinds = append(kinds, (*faultInjector).removeKey)
	}
	return kinds
}

// scheduleUntilEnd is schedule for an action that must not run after the faults have ended.
func (f *faultInjector) scheduleUntilEnd(delay time.Duration, action func()) {
	f.schedule(delay, func() {
		if !f.hasEnded {
			action()
		}
	})
}

func (f *faultInjector) scheduleFault() {
	f.scheduleUntilEnd(f.drawDuration(0, 2*f.meanGap), func() {
		kind := drawElement(f.scheduler, f.kinds)
		if f.drawPercent(40) {
			// The machines are idle most of the time. A fault right at a signature finds writes and votes in flight.
			step := chain.StepProposal + chain.Step(f.random.IntN(3))
			f.triggerOnRelease(func(_ *validator, message chain.Message) bool { return message.Step == step }, func() {
				f.scheduleUntilEnd(f.drawDuration(0, 20*time.Millisecond), func() { kind(f) })
			})
		} else {
			kind(f)
		}
		f.scheduleFault()
	})
}

// triggerOnRelease runs action right after the next signature that matches.
func (w *world) triggerOnRelease(matches func(*validator, chain.Message) bool, action func()) {
	w.onRelease = func(validator *validator, message chain.Message) {
		if matches(validator, message) {
			w.onRelease = nil
			w.schedule(0, action)
		}
	}
}

func (f *faultInjector) scheduleProbe() {
	f.scheduleUntilEnd(f.drawDuration(0, 600*time.Millisecond), func() {
		f.drawCluster().probeReplicas()
		f.scheduleProbe()
	})
}

// drawOutage mixes outages shorter than a round trip with ones that halt the chain.
func (f *faultInjector) drawOutage() time.Duration {
	return f.drawDuration(0, f.drawMilliseconds(10, 200, 3000, 12000))
}

func (f *faultInjector) drawPastMoment() time.Duration {
	maxAge := drawElement(f.scheduler, []time.Duration{100 * time.Millisecond, 2 * time.Second, f.now})
	return max(f.now-f.drawDuration(0, maxAge), f.earliestRollback)
}

// stopProcesses stops those that may stop, rolls some of them back to one moment, and restarts them.
func (f *faultInjector) stopProcesses(processes []process) {
	mode, outage, moment := stopMode(f.random.IntN(2)), f.drawOutage(), f.drawPastMoment()
	rollbackPercent := drawElement(f.scheduler, []int{0, 50, 100, 100})
	restartSpread := drawElement(f.scheduler, []time.Duration{0, 50 * time.Millisecond, 3 * time.Second})
	for _, process := range processes {
		switch process := process.(type) {
		case *nodeProcess:
			process.stop(mode)
			if f.drawPercent(rollbackPercent / 2) {
				process.rollBack(moment)
			}
		case *replicaProcess:
			if !f.stopReplica(process, mode, f.drawPercent(rollbackPercent), moment) {
				continue
			}
		}
		f.scheduleUntilEnd(outage+f.drawDuration(0, restartSpread), process.start)
	}
}

// stopReplica does as much as the replica's exposure allows, and reports whether it stopped.
func (f *faultInjector) stopReplica(process *replicaProcess, mode stopMode, rollsBack bool, moment time.Duration) bool {
	exposure := process.getExposure()
	if exposure == exposureNone {
		return false
	}
	process.stop(mode)
	if rollsBack && exposure == exposureSilentRollback && process.cluster.exposure.isOfOneReplica() {
		exposure = process.limitRollback()
	}
	if rollsBack && exposure >= exposureVisibleRollback {
		sign := drawElement(f.scheduler, []wal.RestoreEvidence{wal.SignCopied, wal.SignDamaged, wal.SignEmpty})
		if exposure == exposureSilentRollback && f.drawPercent(75) {
			sign = wal.SignNone
		}
		process.rollBack(moment, sign)
	}
	return true
}

func (f *faultInjector) stopSelected(isSelected func(process) bool) {
	selected, _ := f.selectProcesses(isSelected)
	f.stopProcesses(selected)
}

func (f *faultInjector) stopOneProcess() {
	f.stopProcesses([]process{drawElement(f.scheduler, f.processes)})
}

// drawCluster prefers the first operator, which has three replicas or a migration in most plans.
func (f *faultInjector) drawCluster() *cluster {
	clusters := f.clusters
	if f.plan.staysLive || f.drawPercent(40) {
		clusters = slices.DeleteFunc(slices.Clone(clusters), func(cluster *cluster) bool {
			return cluster.validators[0] != clusters[0].validators[0]
		})
	}
	return drawElement(f.scheduler, clusters)
}

func (f *faultInjector) stopCluster() {
	var processes []process
	for _, replica := range f.drawCluster().replicas {
		processes = append(processes, replica)
	}
	f.stopProcesses(processes)
}

func (f *faultInjector) drawReplica(cluster *cluster) *replicaProcess {
	if cluster.exposure == exposureOneReplica || cluster.exposure == exposureCrashAndOneReplica && f.drawPercent(50) {
		return cluster.replicas[cluster.exposedIndex]
	}
	return drawElement(f.scheduler, cluster.replicas)
}

func (f *faultInjector) stopOneReplica() {
	f.stopProcesses([]process{f.drawReplica(f.drawCluster())})
}

func (f *faultInjector) stopSite() {
	site := drawElement(f.scheduler, f.processes).getHost().site
	f.stopSelected(func(process process) bool { return process.getHost().site == site })
}

// drawOperators returns a test for the processes of a random set of operators.
func (f *faultInjector) drawOperators() func(process) bool {
	percent, selected := drawElement(f.scheduler, []int{30, 50, 100}), map[*operatorPlan]bool{}
	for index := range f.plan.operators {
		selected[&f.plan.operators[index]] = f.drawPercent(percent)
	}
	return func(process process) bool { return selected[getOperator(process)] }
}

func (f *faultInjector) stopOperators() { f.stopSelected(f.drawOperators()) }

func (f *faultInjector) pauseProcess() {
	f.pauseHost(drawElement(f.scheduler, f.processes).getHost(), f.drawOutage())
}

func (w *world) pauseHost(paused *host, duration time.Duration) {
	paused.pausedUntil = max(paused.pausedUntil, w.now+duration)
	w.count(counterPauses)
	w.tracef(paused.name, "is paused for %v", duration)
}

func (f *faultInjector) slowDisk() {
	process := drawElement(f.scheduler, f.drawCluster().replicas)
	process.syncDelay = f.drawDuration(0, time.Second)
	f.tracef(process.name, "flushes in %v", process.syncDelay)
	f.schedule(f.drawOutage(), func() { process.syncDelay = 0 })
}

// stepClock never sets a clock more than a minute ahead: the chain would have to wait for that time.
func (f *faultInjector) stepClock() {
	node := drawElement(f.scheduler, f.nodes)
	node.clockOffset = drawElement(f.scheduler, []time.Duration{-time.Hour, -5 * time.Second, 30 * time.Second})
	f.tracef(node.name, "has a clock offset of %v", node.clockOffset)
	f.schedule(f.drawOutage(), node.correctClock)
}

// correctClock leaves a clock that is too slow to accept any block as it is: the chain must resume with it.
func (n *nodeProcess) correctClock() {
	if n.clockOffset > -time.Minute {
		n.clockOffset = 0
	}
}

func (f *faultInjector) cutForOutage(from, to []process) {
	addCut, arrow := f.addPartition, "<->"
	if f.drawPercent(25) {
		addCut, arrow = f.addCut, "->"
	}
	outage := f.drawOutage()
	f.count(counterPartitions)
	f.tracef("network", "cuts %v %s %v for %v", listHosts(from), arrow, listHosts(to), outage)
	f.schedule(outage, addCut(listHosts(from), listHosts(to)))
}

func (f *faultInjector) partitionOperators() {
	f.cutForOutage(f.selectProcesses(f.drawOperators()))
}

func (f *faultInjector) partitionProcesses() {
	percent := drawElement(f.scheduler, []int{15, 50})
	f.cutForOutage(f.selectProcesses(func(process) bool { return f.drawPercent(percent) }))
}

// cutInsideCluster separates one replica from one peer, or from all other processes.
func (f *faultInjector) cutInsideCluster() {
	replicas := f.drawCluster().replicas
	isolated := drawElement(f.scheduler, replicas)
	selected, others := f.selectProcesses(func(process process) bool { return process == isolated })
	if f.drawPercent(50) {
		others = []process{drawElement(f.scheduler, replicas)}
	}
	f.cutForOutage(selected, others)
}

func (f *faultInjector) degradeNetwork() {
	percents := []int{0, 2, 10, 30}
	f.lossPercent = drawElement(f.scheduler, percents)
	f.duplicatePercent = drawElement(f.scheduler, percents)
	f.delayPercent = drawElement(f.scheduler, percents)
	f.maxDelay = f.drawOutage() / 2
	f.tracef("network", "loses %d%%, duplicates %d%%, delays %d%% by up to %v",
		f.lossPercent, f.duplicatePercent, f.delayPercent, f.maxDelay)
}

func (f *faultInjector) resetConnections() {
	for _, connection := range drawElement(f.scheduler, f.drawCluster().replicas).connections {
		connection.breakOff(stopMode(f.random.IntN(2)))
	}
}

// withholdMessages hides whole steps of rounds from random nodes, which splits locks and views. Unlike
// a loss, it also defeats repair; its choice changes every few seconds so that rounds keep ending.
func (f *faultInjector) withholdMessages() {
	salt, percent := f.random.Uint64(), drawElement(f.scheduler, []uint64{15, 30, 50})
	f.tracef("network", "withholds %d%% of the steps", percent)
	f.isWithheld = func(to *nodeProcess, message chain.Message) bool {
		key := []byte{
			byte(to.id), byte(message.Height), byte(message.Round), byte(message.Step), message.Block.Hash[0],
			byte(f.now / (4 * time.Second)),
		}
		return crc64.Update(salt, digestTable, key)%100 < percent
	}
}

func (f *faultInjector) startClone() {
	exposed := slices.DeleteFunc(slices.Clone(f.clusters), func(cluster *cluster) bool {
		return len(cluster.clones) >= maxClones ||
			(!cluster.exposure.isOfOneReplica() && cluster.exposure != exposureSilentRollback)
	})
	if len(exposed) == 0 {
		return
	}
	cluster := drawElement(f.scheduler, exposed)
	switch {
	case cluster.exposure.isOfOneReplica():
		f.startReplicaClone(cluster.replicas[cluster.exposedIndex], f.drawPastMoment())
	case len(cluster.replicas) > 1 && f.drawPercent(40):
		f.startReplicaClone(f.drawReplica(cluster), f.drawPastMoment())
	default:
		f.startClusterClone(cluster, f.drawPastMoment())
	}
}

// startMigration moves the keys of a cluster that is not itself part of an unfinished migration.
func (f *faultInjector) startMigration() {
	source, state := f.drawCluster(), f.ledger.getLatestState()
	// The command waits for the first claims.
	if slices.ContainsFunc(source.validators, func(validator *validator) bool {
		return state.Claims.Get(validator.publicKey).GetInForce(state.Height) == nil
	}) {
		return
	}
	if source.validators[0].cluster != source || len(f.migrations) >= 3 ||
		slices.ContainsFunc(f.migrations, func(driver *migrationDriver) bool {
			return driver.target == source && !driver.isCommitted
		}) {
		return
	}
	isTold := func(*nodeProcess) bool { return f.drawPercent(80) }
	if former := f.findFormerCluster(source); former != nil && f.drawPercent(50) {
		f.count(counterReturnMigrations)
		f.migrateKeys(source, former, isTold)
		return
	}
	replicaCount := drawElement(f.scheduler, []int{1, 3})
	if source.exposure.isOfOneReplica() {
		replicaCount = 3
	}
	f.migrateCluster(source, replicaCount, isTold)
}

// findFormerCluster returns the cluster from which the keys have finished moving to current, if all of it is running.
func (w *world) findFormerCluster(current *cluster) *cluster {
	var former *cluster
	for _, driver := range w.migrations {
		if driver.validator.cluster == current && !driver.hasEnded {
			return nil
		}
		if driver.target == current {
			former = driver.source
		}
	}
	if former == nil || len(former.clones) > 0 ||
		slices.ContainsFunc(former.replicas, func(process *replicaProcess) bool { return !process.isUp }) {
		return nil
	}
	return former
}

func (f *faultInjector) repeatImport() {
	for _, driver := range f.migrations {
		if len(driver.bundles) > 0 {
			driver.target.importBundle(drawElement(f.scheduler, driver.bundles))
		}
	}
}
