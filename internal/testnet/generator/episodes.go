package generator

import (
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

// haltSettleTime covers a trigger's wait and a commit that is already under way.
const haltSettleTime scenario.Seconds = 6

// episode adds events that all end within episodeLength. It returns false, and adds nothing,
// if it would leave the fault model in the current network.
type episode struct {
	name string
	add  func(*builder) bool
}

var episodes = []episode{
	{"overlapping faults", (*builder).addOverlappingFaults},
	{"flapping cuts", (*builder).addFlappingCuts},
	{"return in waves", (*builder).addReturnInWaves},
	{"node rollback", (*builder).addNodeRollback},
	{"replica rollback", (*builder).addReplicaRollback},
	{"cluster rollback", (*builder).addClusterRollback},
	{"cluster clone", (*builder).addClusterClone},
	{"migration", (*builder).addMigration},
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

// addFault adds one of the faults that lose no flushed data, which the fault model allows in any combination.
func (builder *builder) addFault(actions ...scenario.Action) {
	event := scenario.Event{Do: drawElement(builder, actions...), On: builder.drawTrigger(), Who: builder.drawProcesses()}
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
	offset := builder.drawSeconds(0, episodeLength-scenario.Seconds(scenario.TriggerTimeout.Seconds())-1)
	event.For = new(builder.drawSeconds(1, episodeLength-offset))
	builder.addEvent(offset, event)
}

func (builder *builder) addOverlappingFaults() bool {
	for range 3 + builder.random.IntN(5) {
		builder.addFault(scenario.Kill, scenario.PowerLoss, scenario.Pause, scenario.Cut, scenario.Delay, scenario.Clock, scenario.SlowDisk, scenario.DiskError)
	}
	return true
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

// addReturnInWaves stops every outsider. The first wave to return leaves the chain short of a quorum.
func (builder *builder) addReturnInWaves() bool {
	firstWave := builder.drawSubset(builder.outsiders, 2*builder.totalPower/3-builder.sumPower(builder.operator))
	stop := scenario.Event{Do: builder.drawStop(), On: builder.drawTrigger()}
	stop.Who, stop.For = selectValidators(scenario.SelectValidator, firstWave), new(builder.drawSeconds(4, episodeLength-4))
	builder.addEvent(0, stop)
	stop.Who, stop.For = selectValidators(scenario.SelectValidator, subtractLists(builder.outsiders, firstWave)), new(episodeLength)
	builder.addEvent(0, stop)
	builder.Expect = append(builder.Expect, scenario.Expectation{Check: scenario.CheckHalted, From: builder.start + haltSettleTime, To: builder.start + episodeLength})
	return true
}

// addSnapshot saves the processes at the start of the episode, and returns the ID.
func (builder *builder) addSnapshot(who []string) string {
	id := fmt.Sprintf("at-%v", builder.start)
	builder.addEvent(0, scenario.Event{Do: scenario.Snapshot, Who: who, ID: id})
	return id
}

// addRollback stops the processes some blocks after a snapshot, and restores or wipes them.
func (builder *builder) addRollback(who []string, actions ...scenario.Action) {
	rollback, stopTime := scenario.Event{Do: drawElement(builder, actions...), Who: who}, builder.drawSeconds(3, 6)
	if rollback.Do == scenario.Restore {
		rollback.ID, rollback.Silent = builder.addSnapshot(who), builder.drawBool()
	}
	downtime := builder.drawSeconds(5, episodeLength-stopTime)
	builder.addEvent(stopTime, scenario.Event{Do: builder.drawStop(), Who: who, On: builder.drawTrigger(), For: &downtime})
	builder.addEvent(stopTime+4, rollback)
	// The first probe meets the processes while they are fenced, and the second as they start to sign.
	builder.addEvent(stopTime+downtime+0.25, scenario.Event{Do: scenario.Probe, Times: 2, Every: builder.drawSeconds(2, 6)})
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
	// Only dc-b has exactly one replica in both kinds of cluster.
	who := []string{"signer:" + builder.cluster + "@" + scenario.SiteB}
	if builder.drawBool() {
		builder.addClone(who)
	} else {
		builder.addRollback(who, scenario.Restore, scenario.Wipe)
	}
	builder.addFault(scenario.Cut, scenario.Delay, scenario.Pause)
	return true
}

func (builder *builder) addClone(who []string) {
	offset := builder.drawSeconds(2, 6)
	builder.addEvent(offset, scenario.Event{
		Do: scenario.Clone, Who: who, ID: builder.addSnapshot(who), To: drawElement(builder, scenario.SiteA, scenario.SiteB), For: new(episodeLength - offset),
	})
	builder.addEvent(offset+builder.drawSeconds(2, 8), scenario.Event{Do: scenario.Probe})
}

// addClusterRollback restores or wipes whole clusters in place, which may halt the chain. More than a third of the power stays continuous.
func (builder *builder) addClusterRollback() bool {
	sparePower := builder.sumPower(builder.outsiders) - builder.totalPower/3 - 1
	if sparePower < 0 {
		return false
	}
	outsiders := selectValidators(scenario.SelectValidator, builder.drawSubset(builder.outsiders, drawElement(builder, 0, sparePower)))
	builder.addRollback(slices.Concat(outsiders, drawElement(builder, []string{"signer"}, []string{"signer", "primary", "standby"})), scenario.Restore, scenario.Restore, scenario.Wipe)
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
	if builder.spareCluster == "" {
		return false
	}
	migrate := scenario.Event{Do: scenario.Migrate, ID: "move", Source: builder.cluster, Target: builder.spareCluster, Tell: []string{"primary", "standby"}}
	source, offset := []string{"signer:" + migrate.Source}, builder.drawSeconds(0, 8)
	backup := builder.addSnapshot(source)
	if builder.drawBool() {
		builder.addEvent(0, scenario.Event{Do: builder.drawStop(), Who: selectValidators(scenario.SelectValidator, builder.outsiders), For: new(episodeLength)})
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
	builder.cluster, builder.spareCluster = builder.spareCluster, ""
	return true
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
	builder.outsiders, builder.absent = subtractLists(builder.outsiders, offender), subtractLists(builder.absent, offender)
	builder.totalPower = remainingPower
	return true
}
