package simulator

import (
	"cmp"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/wal"
)

// keyCreationTime is enough for the commands that create keys to become durable.
const keyCreationTime = 200 * time.Millisecond

// profile is a family of schedules. Each stays inside the fault model, so any violation is a defect.
type profile struct {
	name string
	run  func(world *world, validatorCount int)
}

// profileMix is indexed by the seed, so that any range of 20 seeds has the same shares.
var profileMix = slices.Concat(
	slices.Repeat([]profile{{"mixed", runMixed}}, 6),
	slices.Repeat([]profile{{"replication", runReplication}}, 3),
	slices.Repeat([]profile{{"live-chain", runLiveChain}}, 1),
	slices.Repeat([]profile{{"halt-migration", runHaltMigration}}, 2),
	slices.Repeat([]profile{{"mass-restore", runMassRestore}}, 2),
	slices.Repeat([]profile{{"stale-quorum", runStaleQuorum}}, 2),
	slices.Repeat([]profile{{"halt-clone", runHaltClone}}, 1),
	slices.Repeat([]profile{{"mass-return", runMassReturn}}, 1),
	slices.Repeat([]profile{{"failover", runFailover}}, 2),
)

// chooseProfile gives every third seed to planned-halt, except in the first two layout periods of every four.
func chooseProfile(seed uint64) profile {
	if seed/layoutPeriod%4 >= 2 && seed%3 == 0 {
		return profile{"planned-halt", runPlannedHalt}
	}
	return profileMix[seed%uint64(len(profileMix))]
}

// runMixed allows every fault, up to the bounds of the fault model.
func runMixed(world *world, validatorCount int) {
	plan := world.drawPlan(validatorCount, world.drawPercent(25))
	world.exposeOperators(plan, plan.isInFaultModel, []func(*operatorPlan){
		exposeTo(exposureOneReplica), exposeTo(exposureCrashAndOneReplica), exposeTo(exposureCrash),
		exposeTo(exposureCrash), exposeTo(exposureCrash), exposeTo(exposureCrash),
		exposeTo(exposureVisibleRollback), exposeTo(exposureSilentRollback), exposeTo(exposureSilentRollback),
		makeByzantine,
		func(operator *operatorPlan) { operator.exposure, operator.staysDown = exposureCrash, true },
	})
	world.build(plan)
	world.runFor(world.drawDuration(keyCreationTime, 6*time.Second))
	world.injectFaults(world.drawDuration(5*time.Second, 30*time.Second), world.drawFaultKinds())
	world.requireRecovery()
}

// runReplication aims many short faults at one cluster of three, in a network too small to go on without it.
func runReplication(world *world, _ int) {
	plan := world.drawPlan(1+world.random.IntN(2), false)
	plan.operators[0].hasStandby = true
	plan.operators[0].exposure = drawElement(world.scheduler, []exposure{
		exposureOneReplica, exposureOneReplica, exposureCrash, exposureCrashAndOneReplica,
	})
	world.build(plan)
	world.runFor(world.drawDuration(keyCreationTime, 3*time.Second))
	world.injectFaults(world.drawDuration(5*time.Second, 20*time.Second), append(world.drawFaultKinds(),
		(*faultInjector).stopOneReplica, (*faultInjector).stopOneReplica, (*faultInjector).cutInsideCluster,
		(*faultInjector).cutInsideCluster))
	world.requireRecovery()
}

// runLiveChain is row 2 of the fault model. The faults hit one operator, too small to delay the chain,
// so its clones may even have the identity of their originals.
func runLiveChain(world *world, _ int) {
	plan := world.drawPlan(1, false)
	plan.epochs[0].powers = []int64{1, 1000}
	plan.staysLive = true
	plan.sameIdentityPercent = 70
	plan.operators[0].exposure = drawElement(world.scheduler, []exposure{exposureOneReplica, exposureSilentRollback})
	world.build(plan.addSingleOperators())
	world.waitUntilContinuous()
	kinds := []func(*faultInjector){
		(*faultInjector).startClone, (*faultInjector).stopOneReplica, (*faultInjector).cutInsideCluster,
	}
	for range world.random.IntN(5) {
		kinds = append(kinds, drawElement(world.scheduler, clusterFaultKinds))
	}
	world.injectFaults(world.drawDuration(5*time.Second, 20*time.Second), kinds)
	world.requireRecovery()
}

// runHaltMigration moves a key during a halt that cannot end without it: of four equal validators,
// one never returns.
func runHaltMigration(world *world, _ int) {
	plan := world.drawPlan(4, false)
	plan.epochs[0].powers = []int64{1, 1, 1, 1}
	exposures := drawElement(world.scheduler, [][2]exposure{
		{exposureCrash, exposureCrash}, {exposureVisibleRollback, exposureNone}, {exposureSilentRollback, exposureNone},
		{exposureNone, exposureNone},
		{exposureCrashAndOneReplica, exposureCrash},
	})
	drawReplicaCount := func() int {
		if exposures[0].isOfOneReplica() {
			return 3
		}
		return 1 + 2*world.random.IntN(2)
	}
	plan.operators = []operatorPlan{
		{
			validatorIndexes: []int{0}, replicaCount: drawReplicaCount(), hasStandby: world.drawPercent(50),
			exposure: exposures[0],
		},
		{validatorIndexes: []int{1}, replicaCount: 1, exposure: exposureCrash, staysDown: true},
		{validatorIndexes: []int{2}, replicaCount: 1, exposure: exposures[1]},
		{validatorIndexes: []int{3}, replicaCount: 1, exposure: exposures[1]},
	}
	if world.drawPercent(30) {
		// Attesters then store the pending claim on one majority, and may read another.
		plan.operators[2].replicaCount = 3
		plan.operators[3].replicaCount = 3
	}
	world.build(plan)
	world.waitUntilContinuous()
	if world.drawPercent(20) {
		// The requests for attestations at genesis are then too old for a retirement to carry them.
		world.runFor(20 * time.Second)
		plan.encodesFrames = true
	}
	source, former := world.clusters[0], (*cluster)(nil)
	if world.drawPercent(25) {
		former, source = source, world.migrateCluster(source, drawReplicaCount(), func(*nodeProcess) bool {
			return true
		})
		for world.findFormerCluster(source) == nil {
			world.requireProgress()
		}
		// It no longer holds the key, so this is inside the fault model whatever its exposure.
		world.restoreCluster(former)
	}
	world.runFor(world.drawDuration(0, time.Second))
	lost, others := world.selectProcesses(func(process process) bool { return getOperator(process).staysDown })
	world.addPartition(listHosts(lost), listHosts(others))
	returning := world.validators[2].nodes[0]
	returning.stop(stopKill)
	world.runFor(world.drawDuration(2*time.Second, 6*time.Second))
	isTold := func(*nodeProcess) bool { return world.drawPercent(80) }
	if former != nil {
		world.count(counterReturnMigrations)
		world.migrateKeys(source, former, isTold)
	} else {
		world.migrateCluster(source, drawReplicaCount(), isTold)
	}
	world.schedule(world.drawDuration(0, 5*time.Second), returning.start)
	world.injectFaults(world.drawDuration(0, 12*time.Second), append(world.drawFaultKinds(),
		(*faultInjector).stopCluster, (*faultInjector).repeatImport, (*faultInjector).cutInsideCluster))
	world.requireRecovery()
}

// runMassRestore rolls back as much power as the fault model allows, while the rest stays continuous.
func runMassRestore(world *world, validatorCount int) {
	plan := world.drawPlan(validatorCount, world.drawPercent(15))
	world.exposeOperators(plan, plan.isInFaultModel, []func(*operatorPlan){
		exposeTo(exposureVisibleRollback), exposeTo(exposureVisibleRollback), exposeTo(exposureSilentRollback),
	})
	world.build(plan)
	world.waitUntilContinuous()
	world.injectFaults(world.drawDuration(5*time.Second, 30*time.Second),
		append(world.drawFaultKinds(), (*faultInjector).stopOperators))
	world.requireRecovery()
}

// runMassReturn is scenarios/seventy-return.json: enough validators to halt the chain lose power
// and return restored, even silently. No other fault hides those who could tell.
func runMassReturn(world *world, validatorCount int) {
	plan := world.drawPlan(validatorCount, false)
	world.exposeOperators(plan, func() bool {
		return plan.isAlwaysBelow(2, func(operator operatorPlan) bool { return operator.exposure != exposureNone })
	}, []func(*operatorPlan){exposeTo(exposureSilentRollback)})
	world.build(plan)
	for range 1 + world.random.IntN(2) {
		world.waitUntilContinuous()
		world.runFor(world.drawDuration(0, 2*time.Second))
		moment, sign := world.drawDuration(keyCreationTime, world.now),
			drawElement(world.scheduler, []wal.RestoreEvidence{wal.SignNone, wal.SignCopied})
		stopped, _ := world.selectProcesses(func(process process) bool {
			return getOperator(process).exposure != exposureNone
		})
		restoresSigners := world.drawPercent(75)
		for _, process := range stopped {
			process.stop(stopPowerLoss)
			if node, isNode := process.(*nodeProcess); isNode {
				node.rollBack(moment)
			} else if restoresSigners {
				process.(*replicaProcess).rollBack(moment, sign)
			}
		}
		world.runFor(world.drawDuration(0, 15*time.Second))
		world.heal()
		world.requireRecovery()
	}
}

func makeByzantine(operator *operatorPlan) {
	operator.isByzantine = true
	operator.joinsFirstOperator = false
}

// runStaleQuorum arranges the schedule that the thresholds exist for, which independent faults rarely reach. Some
// validators fall behind. Others are then rolled back to that time, and those that could tell are cut off.
func runStaleQuorum(world *world, validatorCount int) {
	plan := world.drawPlan(cmp.Or(validatorCount, 4+world.random.IntN(4)), false)
	world.exposeOperators(plan, plan.isInFaultModel, []func(*operatorPlan){
		exposeTo(exposureVisibleRollback), exposeTo(exposureSilentRollback), exposeTo(exposureSilentRollback),
		makeByzantine,
	})
	world.build(plan)
	world.runFor(world.drawDuration(keyCreationTime, 15*time.Second))
	isLagging := map[int]bool{}
	for _, index := range world.random.Perm(len(plan.operators)) {
		first := plan.operators[index].validatorIndexes[0]
		isLagging[first] = plan.operators[index].exposure == exposureNone && !plan.operators[index].isByzantine
		isLagging[first] = isLagging[first] && plan.isAlwaysBelow(1, func(o operatorPlan) bool {
			return isLagging[o.validatorIndexes[0]]
		})
	}
	moment := world.now
	lagging, ahead := world.selectProcesses(func(p process) bool {
		return isLagging[getOperator(p).validatorIndexes[0]]
	})
	endPartition := world.addPartition(listHosts(lagging), listHosts(ahead))
	world.runFor(world.drawDuration(0, 8*time.Second))
	endPartition()
	stale, informed := world.selectProcesses(func(p process) bool {
		return getOperator(p).exposure != exposureNone || slices.Contains(lagging, p)
	})
	world.addPartition(listHosts(stale), listHosts(informed))
	for _, process := range stale {
		world.rollBackIfExposed(process, moment)
	}
	for _, process := range stale {
		process.start()
	}
	world.injectFaults(world.drawDuration(8*time.Second, 15*time.Second),
		[]func(*faultInjector){(*faultInjector).startLying})
	world.requireRecovery()
}

func (w *world) rollBackIfExposed(exposed process, moment time.Duration) {
	exposure := getOperator(exposed).exposure
	if exposure == exposureNone {
		return
	}
	exposed.stop(stopPowerLoss)
	switch exposed := exposed.(type) {
	case *nodeProcess:
		exposed.rollBack(moment)
	case *replicaProcess:
		exposed.rollBack(moment, map[bool]wal.RestoreEvidence{true: wal.SignNone,
			false: wal.SignCopied}[exposure == exposureSilentRollback])
	}
}

// runHaltClone starts a clone with its original's identity around a halt. No fault keeps the veto from arriving.
func runHaltClone(world *world, _ int) {
	plan := world.drawPlan(1, false)
	plan.epochs[0].powers = []int64{3, 3, 2, 2}
	plan.operators[0].exposure = exposureSilentRollback
	plan.sameIdentityPercent = 100
	world.build(plan.addSingleOperators())
	world.waitUntilContinuous()
	world.schedule(world.drawDuration(0, 6*time.Second), func() {
		world.startClusterClone(world.clusters[0], world.drawDuration(keyCreationTime, world.now))
	})
	world.runFor(world.drawDuration(0, 3*time.Second))
	for _, validator := range world.validators[2:4] {
		world.pauseHost(&validator.nodes[0].host, world.drawDuration(3*time.Second, 8*time.Second))
	}
	world.injectFaults(15*time.Second, []func(*faultInjector){(*faultInjector).withholdMessages})
	world.requireRecovery()
}

// waitUntilContinuous runs the chain past its last validator-set change, until every replica of
// every validator is continuous.
func (w *world) waitUntilContinuous() {
	deadline := w.now + recoveryTimeout
	for !w.isEveryKeyContinuous() {
		if w.now > deadline {
			w.failf(failureStall, "some key did not become continuous within %v\n%s", recoveryTimeout, w.describe())
		}
		w.requireProgress()
	}
}

func (w *world) isEveryKeyContinuous() bool {
	state := w.ledger.getLatestState()
	if state.Height < w.plan.epochs[len(w.plan.epochs)-1].updateHeight+2 {
		return false
	}
	for _, validator := range w.validators {
		_, isValidator := state.Validators.IndexOf(validator.address)
		if isValidator && !validator.operator.isByzantine &&
			slices.ContainsFunc(validator.cluster.replicas, func(process *replicaProcess) bool {
				status := process.getKeyStatus(validator)
				return status.State != protocol.StateContinuous || status.Fence != nil || status.Claims.Latest == nil ||
					status.Claims.EffectiveHeight > state.Height
			}) {
			return false
		}
	}
	return true
}
