package simulator

import (
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/signer/wal"
)

// getExposure returns the worst that may happen to this replica.
func (process *replicaProcess) getExposure() exposure {
	switch cluster := process.cluster; {
	case !cluster.exposure.isOfOneReplica():
		return cluster.exposure
	case process.index == cluster.exposedIndex:
		return exposureSilentRollback
	case cluster.exposure == exposureOneReplica:
		return exposureNone
	default:
		return exposureCrash
	}
}

// limitRollback returns the worst that may happen now to the one exposed replica of a cluster. Together with a peer that
// lacks what it loses, it forms a rolled-back majority, and its keys then count toward the bounds of the fault model.
func (process *replicaProcess) limitRollback() exposure {
	switch plan := process.world.plan; {
	case plan.isSafe(exposureSilentRollback) || !slices.ContainsFunc(process.cluster.replicas, process.isAheadOf):
		return exposureSilentRollback
	case plan.isSafe(exposureVisibleRollback):
		return exposureVisibleRollback
	}
	return exposureCrash
}

// isAheadOf reports whether this replica's index has ever stored a mark that the disk of peer lacks.
func (process *replicaProcess) isAheadOf(peer *replicaProcess) bool {
	marks := process.cluster.durableMarks
	return slices.ContainsFunc(process.cluster.validators, func(validator *validator) bool {
		return marks[durableKey{process.index, validator.keyID}].Compare(marks[durableKey{peer.index, validator.keyID}]) > 0
	})
}

// rollBack replaces the disk of a stopped replica by its state at moment. A sign is what the log
// notices when it is opened; wal.SignNone makes the rollback silent.
func (process *replicaProcess) rollBack(moment time.Duration, sign wal.RestoreSign) {
	world, disk := process.world, process.diskHistory.getAt(moment)
	switch sign {
	case wal.SignNone:
		world.count(counterSilentRollbacks)
	case wal.SignEmpty:
		disk.records = nil
		fallthrough
	default:
		disk.sign = sign
		world.count(counterVisibleRollbacks)
	}
	world.noteRollback(process.cluster)
	process.disk, process.pageCache = disk, disk
	process.diskHistory.add(world.now, disk)
	world.tracef(process.name, "is rolled back to %v, sign %q", moment, sign)
}

// restoreCluster restarts every replica from one past moment, with or without a sign.
func (world *world) restoreCluster(cluster *cluster) {
	moment, sign := world.drawDuration(keyCreationTime, world.now), drawElement(world.scheduler, []wal.RestoreSign{wal.SignNone, wal.SignCopied, wal.SignEmpty})
	for _, process := range cluster.replicas {
		process.stop(stopPowerLoss)
		process.rollBack(moment, sign)
		process.start()
	}
}

// rollBack replaces the disk of a stopped node by its state at moment. It does nothing if that
// would destroy the last copy of a block, without which no design can resume.
func (node *nodeProcess) rollBack(moment time.Duration) {
	world, disk := node.world, node.diskHistory.getAt(moment)
	syncedElsewhere := len(disk.commits)
	pendingElsewhere := slices.Clone(disk.pending)
	for _, other := range world.nodes {
		if other != node && !other.isClone && !other.validator.operator.staysDown {
			syncedElsewhere, pendingElsewhere = max(syncedElsewhere, other.disk.syncedCount), append(pendingElsewhere, other.disk.pending...)
		}
	}
	if syncedElsewhere < node.disk.syncedCount || slices.ContainsFunc(node.disk.pending, func(held *block) bool {
		return held.height > int64(syncedElsewhere) && !slices.Contains(pendingElsewhere, held)
	}) {
		return
	}
	node.disk = disk
	world.count(counterNodeRestores)
	world.tracef(node.name, "is rolled back to height %d", len(disk.commits))
}
