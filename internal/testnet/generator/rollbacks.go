package generator

import (
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

// addSnapshot saves the processes at the start of the episode, and returns the ID.
func (b *builder) addSnapshot(who []string) string {
	id := fmt.Sprintf("snapshot-%d", len(b.Timeline))
	b.addEvent(0, scenario.Event{Do: scenario.Snapshot, Who: who, ID: id})
	return id
}

// addRollback stops the processes some blocks after a snapshot, and restores or wipes them. It returns the
// offsets of their stop and restart.
func (b *builder) addRollback(who []string, actions ...scenario.Action) (stopTime, restartTime scenario.Seconds) {
	rollback, stopTime := scenario.Event{Do: drawElement(b, actions...), Who: who}, b.drawSeconds(3, 6)
	if rollback.Do == scenario.Restore {
		rollback.ID, rollback.Silent = b.addSnapshot(who), b.drawBool() && b.toleratesSilentRestore()
	}
	downtime := b.drawSeconds(5, 10)
	b.addEvent(stopTime, scenario.Event{Do: b.drawStop(), Who: who, On: b.drawTrigger(), For: &downtime})
	b.addEvent(stopTime+4, rollback)
	// The first probe meets the processes while they are fenced, and the second as they start to sign.
	b.addEvent(stopTime+downtime+0.25, scenario.Event{Do: scenario.Probe, Times: 2, Every: b.drawSeconds(2, 6)})
	return stopTime, stopTime + downtime
}

// toleratesSilentRestore reports whether the restored keys are one operator's, or have at most a third of the power.
func (b *builder) toleratesSilentRestore() bool {
	return len(b.restored) <= len(b.operator) || 3*b.sumPower(b.restored) <= b.totalPower
}

// drawExpendableNodes spares over a third of the power, so that some node still has each committed or locked block.
func (b *builder) drawExpendableNodes() []string {
	outsiders := b.drawSubset(b.outsiders, b.sumPower(b.outsiders)-b.totalPower/3-1)
	return append(selectValidators(scenario.SelectNode, outsiders),
		drawElement(b, []string{"primary"}, []string{"primary", "standby"})...)
}

func (b *builder) addNodeRollback() bool {
	b.addRollback(b.drawExpendableNodes(), scenario.Restore, scenario.Wipe)
	return true
}

// addReplicaRollback restores, wipes or clones one replica of three, among faults of the links.
func (b *builder) addReplicaRollback() bool {
	who := b.drawReplica()
	if b.drawBool() {
		b.addClone(who)
	} else {
		b.addRollback(who, scenario.Restore, scenario.Wipe)
	}
	b.addFault(scenario.Cut, scenario.Delay, scenario.Pause)
	return true
}

// addColdStartRollback restores or wipes one replica of three while its peers restart too, so that none of
// them is continuous.
func (b *builder) addColdStartRollback() bool {
	b.restored = b.operator
	stopTime, restartTime := b.addRollback(b.drawReplica(), scenario.Restore, scenario.Restore, scenario.Wipe)
	offset := b.drawSeconds(stopTime-2, restartTime)
	b.addEvent(offset, scenario.Event{
		Do: b.drawStop(), Who: drawElement(b, []string{"all"}, []string{"signer"}, []string{"signer", "validator"}),
		On: b.drawTrigger(), For: new(b.drawSeconds(4, 8)),
	})
	return true
}

func (b *builder) addClone(who []string) {
	offset := b.drawSeconds(2, 6)
	b.addEvent(offset, scenario.Event{
		Do: scenario.Clone, Who: who, ID: b.addSnapshot(who), To: drawElement(b, scenario.SiteA, scenario.SiteB),
		For: new(episodeLength - offset),
	})
	b.addEvent(offset+b.drawSeconds(2, 8), scenario.Event{Do: scenario.Probe})
}

// addClusterRollback restores or wipes whole clusters in place, which may halt the chain, and perhaps disturbs
// their recovery.
// More than a third of the power stays continuous.
func (b *builder) addClusterRollback() bool {
	sparePower := b.sumPower(b.outsiders) - b.totalPower/3 - 1
	if sparePower < 0 {
		return false
	}
	outsiders := b.drawSubset(b.outsiders, drawElement(b, 0, sparePower))
	b.restored = slices.Sorted(slices.Values(slices.Concat(b.operator, outsiders)))
	who := slices.Concat(selectValidators(scenario.SelectValidator, outsiders),
		drawElement(b, []string{"signer"}, []string{"signer", "primary", "standby"}))
	_, restartTime := b.addRollback(who, scenario.Restore, scenario.Restore, scenario.Wipe)
	for range b.random.IntN(3) {
		// The other outsiders' signers keep running, and so stay continuous.
		b.addFaultAfter(restartTime, drawElement(b, who, b.drawReplica(), []string{"primary"}, []string{"node"}),
			scenario.Kill, scenario.PowerLoss, scenario.DiskError)
		b.addFaultAfter(restartTime, b.drawProcesses(), scenario.Pause, scenario.Cut, scenario.Delay, scenario.SlowDisk)
	}
	return true
}

// addClusterClone copies the whole cluster, which the fault model covers only while the chain is live without it.
func (b *builder) addClusterClone() bool {
	if 3*b.sumPower(b.outsiders) <= 2*b.totalPower {
		return false
	}
	b.addClone([]string{"signer:" + b.cluster})
	return true
}

// addMigration interrupts a migration on a live or a halted chain, and repeats the command when the faults have ended.
func (b *builder) addMigration() bool {
	migrate := scenario.Event{
		Do: scenario.Migrate, ID: fmt.Sprintf("move-%v", b.start), Source: b.cluster, Target: b.spareCluster,
		Tell: []string{"primary", "standby"},
	}
	source, offset := []string{"signer:" + migrate.Source}, b.drawSeconds(0, 12)
	backup := b.addSnapshot(source)
	if b.drawBool() {
		haltTime := b.drawSeconds(0, 6)
		b.addEvent(haltTime, scenario.Event{
			Do: b.drawStop(), Who: selectValidators(scenario.SelectValidator, b.outsiders), On: b.drawTrigger(),
			For: new(episodeLength - haltTime),
		})
	}
	b.addEvent(offset, migrate)
	b.addEvent(offset, scenario.Event{
		Do: b.drawStop(), Who: []string{"signer:" + drawElement(b, migrate.Source, migrate.Target)},
		On: drawElement(b, scenario.OnKeyReleased, scenario.OnCommit), For: new(b.drawSeconds(4, episodeLength-offset)),
	})
	b.addFault(scenario.Kill, scenario.Cut, scenario.Pause)
	b.addEvent(episodeLength, migrate)
	b.addEvent(episodeLength+recoveryLength-10, scenario.Event{Do: scenario.RepeatImport, ID: migrate.ID})
	// The source returns from before the move, and for a while it is the standbys' only cluster.
	b.addEvent(episodeLength+recoveryLength-9, scenario.Event{
		Do: scenario.Restore, Who: source, ID: backup, Silent: b.drawBool(),
	})
	b.addEvent(episodeLength+recoveryLength-9, scenario.Event{
		Do: scenario.Point, Who: []string{"standby"}, Target: migrate.Source,
	})
	b.addEvent(episodeLength+recoveryLength-6, scenario.Event{Do: scenario.Probe})
	b.addEvent(episodeLength+recoveryLength-3, scenario.Event{
		Do: scenario.Point, Who: []string{"standby"}, Target: migrate.Target,
	})
	b.cluster, b.spareCluster = b.spareCluster, b.cluster
	return true
}

// addMigrationWithRollback migrates from a source of which one replica is rolled back, and another perhaps lags.
func (b *builder) addMigrationWithRollback() bool {
	replica := b.drawReplica()
	b.restored = b.operator
	b.addEvent(b.drawSeconds(3, 12), scenario.Event{
		Do: scenario.Restore, Who: replica, ID: b.addSnapshot(replica), Silent: b.drawBool(),
	})
	b.addFaultAfter(0, b.drawReplica(), scenario.Cut, scenario.Pause, scenario.SlowDisk)
	return b.addMigration()
}
