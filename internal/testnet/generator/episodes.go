package generator

import (
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

// haltSettleTime covers a trigger's wait and a commit that is already under way.
const haltSettleTime scenario.Seconds = 6

// episode adds events that all end within episodeLength, unless the chain must be live despite them. It returns false, and adds nothing,
// if it would leave the fault model in the current network.
type episode struct {
	name string
	add  func(*builder) bool
}

var episodes = []episode{
	{"overlapping faults", (*builder).addOverlappingFaults},
	{"lasting site loss", (*builder).addLastingSiteLoss},
	{"lasting degradation", (*builder).addLastingDegradation},
	{"flapping cuts", (*builder).addFlappingCuts},
	{"return in waves", (*builder).addReturnInWaves},
	{"partition", (*builder).addPartition},
	{"node rollback", (*builder).addNodeRollback},
	{"replica rollback", (*builder).addReplicaRollback},
	{"replica rollback in a cold start", (*builder).addColdStartRollback},
	{"cluster rollback", (*builder).addClusterRollback},
	{"cluster clone", (*builder).addClusterClone},
	{"migration", (*builder).addMigration},
	{"migration with a replica rollback", (*builder).addMigrationWithRollback},
	{"equivocation", (*builder).addEquivocation},
}

func (builder *builder) addEpisode() {
	for {
		if episode := drawElement(builder, episodes...); episode.add(builder) {
			builder.About += fmt.Sprintf(" %s at %v s;", episode.name, builder.start)
			return
		}
	}
}

func (builder *builder) drawTrigger() scenario.Trigger {
	return drawElement(builder, "", scenario.OnPrevote, scenario.OnPrecommit, scenario.OnCommit)
}

func (builder *builder) drawStop() scenario.Action {
	return drawElement(builder, scenario.Kill, scenario.PowerLoss)
}

// drawProcesses returns any group of processes, up to all of them.
func (builder *builder) drawProcesses() []string {
	outsiders := builder.drawSubset(builder.outsiders, builder.random.Int64N(builder.totalPower))
	return drawElement(builder,
		[]string{"all"}, []string{"primary"}, []string{"standby"}, []string{"signer"}, []string{"primary", "standby"},
		[]string{"site:" + drawElement(builder, builder.ListSites()...)}, []string{"signer@" + drawElement(builder, scenario.SiteA, scenario.SiteB)},
		selectValidators(scenario.SelectValidator, outsiders), selectValidators(scenario.SelectNode, outsiders))
}

// drawReplicaSite returns a site that has exactly one replica of the cluster that holds the keys.
func (builder *builder) drawReplicaSite() string {
	index := slices.IndexFunc(builder.Operator.Signers, func(cluster scenario.Cluster) bool { return cluster.Name == builder.cluster })
	sites := builder.Operator.Signers[index].Sites
	if len(sites) == 2 {
		sites = sites[1:] // The first site also has the witness.
	}
	return drawElement(builder, sites...)
}

func (builder *builder) drawReplica() []string {
	return []string{"signer:" + builder.cluster + "@" + builder.drawReplicaSite()}
}

// addFault adds one of the faults that lose no flushed data, which the fault model allows in any combination.
func (builder *builder) addFault(actions ...scenario.Action) {
	builder.addFaultAfter(0, builder.drawProcesses(), actions...)
}

func (builder *builder) addFaultAfter(minOffset scenario.Seconds, who []string, actions ...scenario.Action) {
	event := scenario.Event{Do: drawElement(builder, actions...), On: builder.drawTrigger(), Who: who}
	switch event.Do {
	case scenario.Cut, scenario.Delay:
		event.Who, event.A, event.B = nil, event.Who, builder.drawProcesses()
		if event.Do == scenario.Cut {
			event.OneWay = builder.drawBool()
		} else {
			event.ExtraRoundTrip = new(drawElement[scenario.Milliseconds](builder, 100, 600, 3000))
		}
	case scenario.SlowDisk:
		event.FlushTime = new(drawElement[scenario.Milliseconds](builder, 50, 400, 2000))
	case scenario.Clock:
		event.Offset = new(drawElement[scenario.Seconds](builder, -3600, -20, 10, 50, 3600))
	default:
	}
	offset := builder.drawSeconds(minOffset, episodeLength-scenario.Seconds(scenario.TriggerTimeout.Seconds())-1)
	event.For = new(builder.drawSeconds(1, episodeLength-offset))
	builder.addEvent(offset, event)
}

func (builder *builder) addOverlappingFaults() bool {
	for range 4 + builder.random.IntN(7) {
		builder.addFault(scenario.Kill, scenario.PowerLoss, scenario.Pause, scenario.Cut, scenario.Delay, scenario.Clock, scenario.SlowDisk, scenario.DiskError)
	}
	return true
}

// addLastingFault keeps event in force through the live window, and adds faults from which the chain must recover meanwhile.
func (builder *builder) addLastingFault(event scenario.Event) bool {
	offset := builder.drawSeconds(0, episodeLength/2)
	event.For = new(episodeLength + recoveryLength - offset)
	builder.addEvent(offset, event)
	for range builder.random.IntN(4) {
		builder.addFault(scenario.Kill, scenario.PowerLoss, scenario.Pause, scenario.Cut)
	}
	return true
}

// addLastingSiteLoss takes one replica away from the operator, and the nodes beside it.
func (builder *builder) addLastingSiteLoss() bool {
	site := []string{"site:" + builder.drawReplicaSite()}
	return builder.addLastingFault(drawElement(builder,
		scenario.Event{Do: builder.drawStop(), Who: site}, scenario.Event{Do: scenario.Pause, Who: site},
		scenario.Event{Do: scenario.Cut, A: site, B: []string{"all"}, OneWay: builder.drawBool()}))
}

// addLastingDegradation leaves a path between any two nodes, but perhaps only an indirect or slow one.
func (builder *builder) addLastingDegradation() bool {
	outsiderSite := []string{"site:" + drawElement(builder, builder.OutsiderSites...)}
	return builder.addLastingFault(drawElement(builder,
		scenario.Event{Do: scenario.Cut, A: []string{"site:eu"}, B: []string{"site:us"}, OneWay: builder.drawBool()},
		scenario.Event{Do: scenario.Cut, A: []string{"site:" + drawElement(builder, scenario.SiteA, scenario.SiteB)}, B: []string{"validator"}, OneWay: builder.drawBool()},
		scenario.Event{Do: scenario.Delay, A: outsiderSite, B: []string{"primary", "standby"}, ExtraRoundTrip: new(scenario.Milliseconds(600))},
		scenario.Event{Do: scenario.SlowDisk, Who: builder.drawProcesses(), FlushTime: new(scenario.Milliseconds(100))},
		scenario.Event{Do: scenario.Clock, Who: builder.drawProcesses(), Offset: new(drawElement[scenario.Seconds](builder, -3600, -30, 30, 3600))}))
}

// addFlappingCuts causes repeated rounds, during which some disks are slow or fail.
func (builder *builder) addFlappingCuts() bool {
	for range 2 {
		period := builder.drawSeconds(1, 4)
		builder.addEvent(0, scenario.Event{
			Do: scenario.Cut, A: builder.drawProcesses(), B: []string{"all"}, OneWay: builder.drawBool(),
			For: new(builder.drawSeconds(0.5, period-0.25)), Every: period, Times: int(episodeLength / period),
		})
	}
	builder.addFault(scenario.SlowDisk, scenario.DiskError)
	return true
}

// addReturnInWaves stops every outsider, and perhaps the operator. Only the last wave to return completes a quorum.
func (builder *builder) addReturnInWaves() bool {
	operatorPower := builder.sumPower(builder.operator)
	early := builder.drawSubset(builder.outsiders, 2*builder.totalPower/3-operatorPower)
	first := builder.drawSubset(early, builder.sumPower(early)/2)
	waves := [][]string{selectValidators(scenario.SelectValidator, first), selectValidators(scenario.SelectValidator, subtractLists(early, first))}
	if builder.drawBool() {
		waves = append(waves, []string{"primary", "standby"}, []string{"signer"})
	}
	stop := scenario.Event{Do: builder.drawStop(), On: builder.drawTrigger()}
	for _, wave := range waves {
		stop.Who, stop.For = wave, new(builder.drawSeconds(4, episodeLength-4))
		builder.addEvent(0, stop)
	}
	stop.Who, stop.For = selectValidators(scenario.SelectValidator, subtractLists(builder.outsiders, early)), new(episodeLength)
	builder.addEvent(0, stop)
	builder.expectHalt()
	return true
}

// addPartition divides the running validators into two sides, of which neither has a quorum.
func (builder *builder) addPartition() bool {
	maxPower := 2 * builder.totalPower / 3
	withOperator := builder.drawSubset(builder.outsiders, maxPower-builder.sumPower(builder.operator))
	others := subtractLists(builder.outsiders, withOperator)
	if builder.sumPower(others) > maxPower {
		return false
	}
	// A tombstoned validator's node still runs, and would relay between the sides.
	others = slices.Sorted(slices.Values(slices.Concat(others, builder.tombstoned)))
	builder.addEvent(0, scenario.Event{
		Do: scenario.Cut, On: builder.drawTrigger(), For: new(episodeLength),
		A: append(selectValidators(scenario.SelectValidator, withOperator), "primary", "standby", "signer"), B: selectValidators(scenario.SelectValidator, others),
	})
	builder.expectHalt()
	return true
}

func (builder *builder) expectHalt() {
	builder.Expect = append(builder.Expect, scenario.Expectation{Check: scenario.CheckHalted, From: builder.start + haltSettleTime, To: builder.start + episodeLength})
}

// addSnapshot saves the processes at the start of the episode, and returns the ID.
func (builder *builder) addSnapshot(who []string) string {
	id := fmt.Sprintf("snapshot-%d", len(builder.Timeline))
	builder.addEvent(0, scenario.Event{Do: scenario.Snapshot, Who: who, ID: id})
	return id
}

// addRollback stops the processes some blocks after a snapshot, and restores or wipes them. It returns the offsets of their stop and restart.
func (builder *builder) addRollback(who []string, actions ...scenario.Action) (stopTime, restartTime scenario.Seconds) {
	rollback, stopTime := scenario.Event{Do: drawElement(builder, actions...), Who: who}, builder.drawSeconds(3, 6)
	if rollback.Do == scenario.Restore {
		rollback.ID, rollback.Silent = builder.addSnapshot(who), builder.drawBool()
	}
	downtime := builder.drawSeconds(5, 10)
	builder.addEvent(stopTime, scenario.Event{Do: builder.drawStop(), Who: who, On: builder.drawTrigger(), For: &downtime})
	builder.addEvent(stopTime+4, rollback)
	// The first probe meets the processes while they are fenced, and the second as they start to sign.
	builder.addEvent(stopTime+downtime+0.25, scenario.Event{Do: scenario.Probe, Times: 2, Every: builder.drawSeconds(2, 6)})
	return stopTime, stopTime + downtime
}

// addNodeRollback spares more than a third of the power, so that some node still has each committed or locked block.
func (builder *builder) addNodeRollback() bool {
	outsiders := builder.drawSubset(builder.outsiders, builder.sumPower(builder.outsiders)-builder.totalPower/3-1)
	who := append(selectValidators(scenario.SelectNode, outsiders), drawElement(builder, []string{"primary"}, []string{"primary", "standby"})...)
	builder.addRollback(who, scenario.Restore, scenario.Wipe)
	return true
}

// addReplicaRollback restores, wipes or clones one replica of three, among faults of the links.
func (builder *builder) addReplicaRollback() bool {
	who := builder.drawReplica()
	if builder.drawBool() {
		builder.addClone(who)
	} else {
		builder.addRollback(who, scenario.Restore, scenario.Wipe)
	}
	builder.addFault(scenario.Cut, scenario.Delay, scenario.Pause)
	return true
}

// addColdStartRollback restores or wipes one replica of three while its peers restart too, so that none of them is continuous.
func (builder *builder) addColdStartRollback() bool {
	stopTime, restartTime := builder.addRollback(builder.drawReplica(), scenario.Restore, scenario.Restore, scenario.Wipe)
	offset := builder.drawSeconds(stopTime-2, restartTime)
	builder.addEvent(offset, scenario.Event{
		Do: builder.drawStop(), Who: drawElement(builder, []string{"all"}, []string{"signer"}, []string{"signer", "validator"}),
		On: builder.drawTrigger(), For: new(builder.drawSeconds(4, 8)),
	})
	return true
}

func (builder *builder) addClone(who []string) {
	offset := builder.drawSeconds(2, 6)
	builder.addEvent(offset, scenario.Event{
		Do: scenario.Clone, Who: who, ID: builder.addSnapshot(who), To: drawElement(builder, scenario.SiteA, scenario.SiteB), For: new(episodeLength - offset),
	})
	builder.addEvent(offset+builder.drawSeconds(2, 8), scenario.Event{Do: scenario.Probe})
}

// addClusterRollback restores or wipes whole clusters in place, which may halt the chain, and perhaps disturbs their recovery.
// More than a third of the power stays continuous.
func (builder *builder) addClusterRollback() bool {
	sparePower := builder.sumPower(builder.outsiders) - builder.totalPower/3 - 1
	if sparePower < 0 {
		return false
	}
	outsiders := selectValidators(scenario.SelectValidator, builder.drawSubset(builder.outsiders, drawElement(builder, 0, sparePower)))
	who := slices.Concat(outsiders, drawElement(builder, []string{"signer"}, []string{"signer", "primary", "standby"}))
	_, restartTime := builder.addRollback(who, scenario.Restore, scenario.Restore, scenario.Wipe)
	for range builder.random.IntN(3) {
		// The other outsiders' signers keep running, and so stay continuous.
		builder.addFaultAfter(restartTime, drawElement(builder, who, builder.drawReplica(), []string{"primary"}, []string{"node"}), scenario.Kill, scenario.PowerLoss, scenario.DiskError)
		builder.addFaultAfter(restartTime, builder.drawProcesses(), scenario.Pause, scenario.Cut, scenario.Delay, scenario.SlowDisk)
	}
	return true
}

// addClusterClone copies the whole cluster, which the fault model covers only while the chain is live without it.
func (builder *builder) addClusterClone() bool {
	if 3*builder.sumPower(builder.outsiders) <= 2*builder.totalPower {
		return false
	}
	builder.addClone([]string{"signer:" + builder.cluster})
	return true
}

// addMigration interrupts a migration on a live or a halted chain, and repeats the command when the faults have ended.
func (builder *builder) addMigration() bool {
	migrate := scenario.Event{
		Do: scenario.Migrate, ID: fmt.Sprintf("move-%v", builder.start), Source: builder.cluster, Target: builder.spareCluster, Tell: []string{"primary", "standby"},
	}
	source, offset := []string{"signer:" + migrate.Source}, builder.drawSeconds(0, 12)
	backup := builder.addSnapshot(source)
	if builder.drawBool() {
		haltTime := builder.drawSeconds(0, 6)
		builder.addEvent(haltTime, scenario.Event{
			Do: builder.drawStop(), Who: selectValidators(scenario.SelectValidator, builder.outsiders), On: builder.drawTrigger(), For: new(episodeLength - haltTime),
		})
	}
	builder.addEvent(offset, migrate)
	builder.addEvent(offset, scenario.Event{
		Do: builder.drawStop(), Who: []string{"signer:" + drawElement(builder, migrate.Source, migrate.Target)},
		On: drawElement(builder, scenario.OnKeyReleased, scenario.OnCommit), For: new(builder.drawSeconds(4, episodeLength-offset)),
	})
	builder.addFault(scenario.Kill, scenario.Cut, scenario.Pause)
	builder.addEvent(episodeLength, migrate)
	builder.addEvent(episodeLength+recoveryLength-10, scenario.Event{Do: scenario.RepeatImport, ID: migrate.ID})
	// The source returns from before the move, and for a while it is the standbys' only cluster.
	builder.addEvent(episodeLength+recoveryLength-9, scenario.Event{Do: scenario.Restore, Who: source, ID: backup, Silent: builder.drawBool()})
	builder.addEvent(episodeLength+recoveryLength-9, scenario.Event{Do: scenario.Point, Who: []string{"standby"}, Target: migrate.Source})
	builder.addEvent(episodeLength+recoveryLength-6, scenario.Event{Do: scenario.Probe})
	builder.addEvent(episodeLength+recoveryLength-3, scenario.Event{Do: scenario.Point, Who: []string{"standby"}, Target: migrate.Target})
	builder.cluster, builder.spareCluster = builder.spareCluster, builder.cluster
	return true
}

// addMigrationWithRollback migrates from a source of which one replica is rolled back, and another perhaps lags.
func (builder *builder) addMigrationWithRollback() bool {
	replica := builder.drawReplica()
	builder.addEvent(builder.drawSeconds(3, 12), scenario.Event{Do: scenario.Restore, Who: replica, ID: builder.addSnapshot(replica), Silent: builder.drawBool()})
	builder.addFaultAfter(0, builder.drawReplica(), scenario.Cut, scenario.Pause, scenario.SlowDisk)
	return builder.addMigration()
}

// addEquivocation makes one of the outsiders Byzantine that would be absent at the end. It is tombstoned, and leaves the set.
func (builder *builder) addEquivocation() bool {
	if len(builder.absent) == 0 || !builder.outsiders.Contains(builder.absent[0]) {
		return false
	}
	offender := scenario.List{drawElement(builder, builder.absent...)}
	remainingPower := builder.totalPower - builder.sumPower(offender)
	if 3*builder.sumPower(subtractLists(builder.outsiders, builder.absent)) > 2*remainingPower {
		return false
	}
	builder.addEvent(0, scenario.Event{Do: scenario.Equivocate, Who: selectValidators(scenario.SelectValidator, offender), For: new(episodeLength)})
	// The first blocks of the episode are undisturbed, so that the offender has slots to vote twice in.
	builder.addFaultAfter(haltSettleTime, builder.drawProcesses(), scenario.Cut, scenario.Delay)
	builder.outsiders, builder.absent = subtractLists(builder.outsiders, offender), subtractLists(builder.absent, offender)
	builder.totalPower, builder.tombstoned = remainingPower, append(builder.tombstoned, offender...)
	return true
}
