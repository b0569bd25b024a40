package generator

import (
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

// haltSettleTime covers a trigger's wait and a commit that is already under way.
const haltSettleTime scenario.Seconds = 6

// episode adds events that all end within episodeLength, unless the chain must be live despite them. It
// returns false, and adds nothing,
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
	{"cold start below the threshold", (*builder).addColdStartBelowThreshold},
	{"faults during start-up", (*builder).addInterruptedStarts},
	{"faults during sync", (*builder).addInterruptedSync},
	{"misbehavior", (*builder).addMisbehavior},
	{"equivocation", (*builder).addEquivocation},
}

func (b *builder) addEpisode() {
	for {
		if episode := drawElement(b, episodes...); episode.add(b) {
			b.About += fmt.Sprintf(" %s at %v s;", episode.name, b.start)
			return
		}
	}
}

func (b *builder) drawTrigger() scenario.Trigger {
	return drawElement(b, "", scenario.OnPrevote, scenario.OnPrecommit, scenario.OnCommit)
}

func (b *builder) drawStop() scenario.Action {
	return drawElement(b, scenario.Kill, scenario.PowerLoss)
}

// drawProcesses returns any group of processes, up to all of them.
func (b *builder) drawProcesses() []string {
	outsiders := b.drawSubset(b.outsiders, b.random.Int64N(b.totalPower))
	return drawElement(b,
		[]string{"all"}, []string{"primary"}, []string{"standby"}, []string{"signer"}, []string{"primary", "standby"},
		[]string{"site:" + drawElement(b, b.ListSites()...)}, []string{
			"signer@" + drawElement(b, scenario.SiteA, scenario.SiteB),
		},
		selectValidators(scenario.SelectValidator, outsiders), selectValidators(scenario.SelectNode, outsiders))
}

// drawReplicaSite returns a site that has exactly one replica of the cluster that holds the keys.
func (b *builder) drawReplicaSite() string {
	index := slices.IndexFunc(b.Operator.Signers, func(cluster scenario.Cluster) bool { return cluster.Name == b.cluster })
	sites := b.Operator.Signers[index].Sites
	if len(sites) == 2 {
		sites = sites[1:] // The first site also has the witness.
	}
	return drawElement(b, sites...)
}

func (b *builder) drawReplica() []string {
	return []string{"signer:" + b.cluster + "@" + b.drawReplicaSite()}
}

// addFault adds one of the faults that lose no flushed data, which the fault model allows in any combination.
func (b *builder) addFault(actions ...scenario.Action) {
	b.addFaultAfter(0, b.drawProcesses(), actions...)
}

// drawFault returns an event without times.
func (b *builder) drawFault(who []string, actions ...scenario.Action) scenario.Event {
	event := scenario.Event{Do: drawElement(b, actions...), Who: who}
	switch event.Do {
	case scenario.Cut, scenario.Delay:
		event.Who, event.A, event.B = nil, event.Who, b.drawProcesses()
		if event.Do == scenario.Cut {
			event.OneWay = b.drawBool()
		} else {
			event.ExtraRoundTrip = new(drawElement[scenario.Milliseconds](b, 100, 600, 3000))
		}
	case scenario.SlowDisk:
		event.FlushTime = new(drawElement[scenario.Milliseconds](b, 50, 400, 2000))
	case scenario.Clock:
		event.Offset = new(drawElement[scenario.Seconds](b, -3600, -20, 10, 50, 3600))
	case scenario.Throttle:
		event.Rate = new(drawElement[scenario.MegabitsPerSecond](b, 0.1, 1, 5))
	case scenario.Misbehave:
		event.Behavior = drawElement(b, scenario.Behaviors[:]...)
	default:
	}
	return event
}

func (b *builder) addFaultAfter(minOffset scenario.Seconds, who []string, actions ...scenario.Action) {
	event := b.drawFault(who, actions...)
	event.On = b.drawTrigger()
	offset := b.drawSeconds(minOffset, episodeLength-scenario.Seconds(scenario.TriggerTimeout.Seconds())-1)
	event.For = new(b.drawSeconds(1, episodeLength-offset))
	b.addEvent(offset, event)
}

func (b *builder) addOverlappingFaults() bool {
	for range 4 + b.random.IntN(7) {
		b.addFault(scenario.Kill, scenario.PowerLoss, scenario.Pause, scenario.Cut, scenario.Delay, scenario.Throttle,
			scenario.Clock, scenario.SlowDisk, scenario.DiskError)
	}
	return true
}

// addLastingFault keeps event in force through the live window, and adds faults from which the chain must
// recover meanwhile.
func (b *builder) addLastingFault(event scenario.Event) bool {
	offset := b.drawSeconds(0, episodeLength/2)
	b.hasLastingFault = true
	event.For = new(episodeLength + recoveryLength - offset)
	b.addEvent(offset, event)
	for range b.random.IntN(4) {
		b.addFault(scenario.Kill, scenario.PowerLoss, scenario.Pause, scenario.Cut)
	}
	return true
}

// addLastingSiteLoss takes one replica away from the operator, and the nodes beside it.
func (b *builder) addLastingSiteLoss() bool {
	site := []string{"site:" + b.drawReplicaSite()}
	return b.addLastingFault(drawElement(b,
		scenario.Event{Do: b.drawStop(), Who: site}, scenario.Event{Do: scenario.Pause, Who: site},
		scenario.Event{Do: scenario.Cut, A: site, B: []string{"all"}, OneWay: b.drawBool()}))
}

// addLastingDegradation leaves a path between any two nodes, but perhaps only an indirect or slow one.
func (b *builder) addLastingDegradation() bool {
	outsiderSite := []string{"site:" + drawElement(b, b.OutsiderSites...)}
	return b.addLastingFault(drawElement(b,
		scenario.Event{Do: scenario.Cut, A: []string{"site:eu"}, B: []string{"site:us"}, OneWay: b.drawBool()},
		scenario.Event{
			Do: scenario.Cut, A: []string{"site:" + drawElement(b, scenario.SiteA, scenario.SiteB)}, B: []string{"validator"},
			OneWay: b.drawBool(),
		},
		scenario.Event{
			Do: scenario.Delay, A: outsiderSite, B: []string{"primary", "standby"},
			ExtraRoundTrip: new(scenario.Milliseconds(600)),
		},
		scenario.Event{Do: scenario.SlowDisk, Who: b.drawProcesses(), FlushTime: new(scenario.Milliseconds(100))},
		scenario.Event{
			Do: scenario.Clock, Who: b.drawProcesses(), Offset: new(drawElement[scenario.Seconds](b, -3600, -30, 30, 3600)),
		}))
}

// addFlappingCuts causes repeated rounds, during which some disks are slow or fail.
func (b *builder) addFlappingCuts() bool {
	for range 2 {
		period := b.drawSeconds(1, 4)
		b.addEvent(0, scenario.Event{
			Do: scenario.Cut, A: b.drawProcesses(), B: []string{"all"}, OneWay: b.drawBool(),
			For: new(b.drawSeconds(0.5, period-0.25)), Every: period, Times: int(episodeLength / period),
		})
	}
	b.addFault(scenario.SlowDisk, scenario.DiskError)
	return true
}

// addReturnInWaves stops every outsider, and perhaps the operator. Only the last wave to return completes a quorum.
func (b *builder) addReturnInWaves() bool {
	operatorPower := b.sumPower(b.operator)
	early := b.drawSubset(b.outsiders, 2*b.totalPower/3-operatorPower)
	first := b.drawSubset(early, b.sumPower(early)/2)
	waves := [][]string{
		selectValidators(scenario.SelectValidator, first),
		selectValidators(scenario.SelectValidator, subtractLists(early, first)),
	}
	if b.drawBool() {
		waves = append(waves, []string{"primary", "standby"}, []string{"signer"})
	}
	stop := scenario.Event{Do: b.drawStop(), On: b.drawTrigger()}
	for _, wave := range waves {
		stop.Who, stop.For = wave, new(b.drawSeconds(4, episodeLength-4))
		b.addEvent(0, stop)
	}
	stop.Who, stop.For = selectValidators(scenario.SelectValidator, subtractLists(b.outsiders, early)), new(episodeLength)
	b.addEvent(0, stop)
	b.expectHalt()
	return true
}

// addPartition divides the running validators into two sides, of which neither has a quorum.
func (b *builder) addPartition() bool {
	maxPower := 2 * b.totalPower / 3
	withOperator := b.drawSubset(b.outsiders, maxPower-b.sumPower(b.operator))
	others := subtractLists(b.outsiders, withOperator)
	if b.sumPower(others) > maxPower {
		return false
	}
	// A tombstoned validator's node still runs, and would relay between the sides.
	others = slices.Sorted(slices.Values(slices.Concat(others, b.tombstoned)))
	b.addEvent(0, scenario.Event{
		Do: scenario.Cut, On: b.drawTrigger(), For: new(episodeLength),
		A: append(selectValidators(scenario.SelectValidator, withOperator), "primary", "standby", "signer"),
		B: selectValidators(scenario.SelectValidator, others),
	})
	b.expectHalt()
	return true
}

func (b *builder) expectHalt() { b.addWindow(scenario.CheckHalted, haltSettleTime, episodeLength) }

// addInterruptedStarts stops processes again and again, a moment after each start.
func (b *builder) addInterruptedStarts() bool {
	who := b.drawProcesses()
	b.addEvent(0, scenario.Event{Do: b.drawStop(), Who: who, For: new(scenario.Seconds(3))})
	b.addBriefFaults(3, who, scenario.Kill, scenario.PowerLoss, scenario.DiskError)
	return true
}

// addInterruptedSync wipes nodes, and disturbs them and their peers while they sync over slow links.
func (b *builder) addInterruptedSync() bool {
	who, restartTime := b.drawExpendableNodes(), b.drawSeconds(2, 12)
	b.addEvent(0, scenario.Event{Do: b.drawStop(), Who: who, For: &restartTime})
	b.addEvent(1, scenario.Event{Do: scenario.Wipe, Who: who})
	throttle := b.drawFault(who, scenario.Throttle)
	throttle.For = new(episodeLength - restartTime)
	b.addEvent(restartTime, throttle)
	b.addBriefFaults(restartTime, who, scenario.Kill, scenario.PowerLoss, scenario.DiskError, scenario.Cut)
	b.addFaultAfter(restartTime, b.drawProcesses(), scenario.Kill, scenario.Pause)
	return true
}

// addBriefFaults fills the episode from offset on with faults that are a moment apart.
func (b *builder) addBriefFaults(offset scenario.Seconds, who []string, actions ...scenario.Action) {
	for offset < episodeLength-5 {
		event := b.drawFault(who, actions...)
		event.For = new(b.drawSeconds(0.5, 2))
		offset += drawElement[scenario.Seconds](b, 0.0625, 0.125, 0.25, 0.5, 1, 3)
		b.addEvent(offset, event)
		offset += *event.For
	}
}

// addMisbehavior gives up to a fifth of the power several behaviors, while other faults call for recovery proofs.
func (b *builder) addMisbehavior() bool {
	offenders := b.drawSubset(b.outsiders, b.totalPower/5)
	if len(offenders) == 0 {
		return false
	}
	for range 3 {
		event := b.drawFault(selectValidators(scenario.SelectNode, offenders), scenario.Misbehave)
		event.For = new(episodeLength)
		b.addEvent(0, event)
		b.addFault(scenario.Kill, scenario.PowerLoss, scenario.Cut)
	}
	return true
}

// addEquivocation makes one of the outsiders Byzantine that would be absent at the end. It is tombstoned, and
// leaves the set.
func (b *builder) addEquivocation() bool {
	if len(b.absent) == 0 || !b.outsiders.Contains(b.absent[0]) {
		return false
	}
	offender := scenario.List{drawElement(b, b.absent...)}
	remainingPower := b.totalPower - b.sumPower(offender)
	if 3*max(b.sumPower(subtractLists(b.outsiders, b.absent)), b.sumPower(b.operator)) >= 2*remainingPower {
		return false
	}
	b.addEvent(0, scenario.Event{
		Do: scenario.Equivocate, Who: selectValidators(scenario.SelectValidator, offender), For: new(episodeLength),
	})
	// The first blocks of the episode are undisturbed, so that the offender has slots to vote twice in.
	b.addFaultAfter(haltSettleTime, b.drawProcesses(), scenario.Cut, scenario.Delay)
	b.outsiders, b.absent = subtractLists(b.outsiders, offender), subtractLists(b.absent, offender)
	b.totalPower, b.tombstoned = remainingPower, append(b.tombstoned, offender...)
	return true
}
