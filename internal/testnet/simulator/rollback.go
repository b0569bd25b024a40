package simulator

import (
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/signer/wal"
)

// getExposure returns the worst that may happen to this replica.
func (p *replicaProcess) getExposure() exposure {
	switch cluster := p.cluster; {
	case !cluster.exposure.isOfOneReplica():
		return cluster.exposure
	case p.index == cluster.exposedIndex:
		return exposureSilentRollback
	case cluster.exposure == exposureOneReplica:
		return exposureNone
	default:
		return exposureCrash
	}
}

// limitRollback returns the worst that may happen now to the one exposed replica of a cluster. Together with a peer
// that lacks what it loses, it forms a rolled-back majority, and its keys then count toward the bounds of the fault
// model.
func (p *replicaProcess) limitRollback() exposure {
	switch plan := p.world.plan; {
	case plan.isSafe(exposureSilentRollback) || !slices.ContainsFunc(p.cluster.replicas, p.isAheadOf):
		return exposureSilentRollback
	case plan.isSafe(exposureVisibleRollback):
		return exposureVisibleRollback
	}
	return exposureCrash
}

// isAheadOf reports whether this replica's index has ever stored a mark that the disk of peer lacks.
func (p *replicaProcess) isAheadOf(peer *replicaProcess) bool {
	marks := p.cluster.durableMarks
	return slices.ContainsFunc(p.cluster.validators, func(validator *validator) bool {
		return marks[durableKey{p.index, validator.keyID}].Compare(marks[durableKey{peer.index, validator.keyID}]) > 0
	})
}

// rollBack replaces the disk of a stopped replica by its state at moment. A sign is what the log
// notices when it is opened; wal.SignNone makes the rollback silent.
func (p *replicaProcess) rollBack(moment time.Duration, sign wal.RestoreEvidence) {
	world, disk := p.world, p.diskHistory.getAt(moment)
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
	p.cluster.wasRolledBack = true
	p.disk = disk
	p.pageCache = disk
	p.diskHistory.add(world.now, disk)
	world.tracef(p.name, "is rolled back to %v, sign %q", moment, sign)
}

// restoreCluster restarts every replica from one past moment, with or without a sign.
func (w *world) restoreCluster(cluster *cluster) {
	moment, sign := w.drawDuration(keyCreationTime, w.now),
		drawElement(w.scheduler, []wal.RestoreEvidence{wal.SignNone, wal.SignCopied, wal.SignEmpty})
	for _, process := range cluster.replicas {
		process.stop(stopPowerLoss)
		process.rollBack(moment, sign)
		process.start()
	}
}

// rollBack replaces the disk of a stopped node by its state at moment. It does nothing if that
// would destroy the last copy of a block, without which no design can resume.
func (n *nodeProcess) rollBack(moment time.Duration) {
	world, disk := n.world, n.diskHistory.getAt(moment)
	syncedElsewhere := len(disk.commits)
	pendingElsewhere := slices.Clone(disk.pending)
	for _, other := range world.nodes {
		if other != n && !other.isClone && !getOperator(other).staysDown {
			syncedElsewhere, pendingElsewhere = max(syncedElsewhere, other.disk.syncedCount),
				append(pendingElsewhere, other.disk.pending...)
		}
	}
	if syncedElsewhere < n.disk.syncedCount || slices.ContainsFunc(n.disk.pending, func(held *block) bool {
		return held.height > int64(syncedElsewhere) && !slices.Contains(pendingElsewhere, held)
	}) {
		return
	}
	n.disk = disk
	world.count(counterNodeRestores)
	world.tracef(n.name, "is rolled back to height %d", len(disk.commits))
}
