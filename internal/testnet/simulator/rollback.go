package simulator

import (
	"fmt"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/signer/wal"
)

// getExposure returns the worst that may happen to this replica.
func (process *replicaProcess) getExposure() exposure {
	switch cluster := process.cluster; {
	case !cluster.exposure.isOfOneReplica():
		return cluster.exposure
	case process.index == cluster.exposedIndex && cluster.exposure == exposureCrashAndOneReplica && !process.world.plan.isSilenceTolerable():
		return exposureVisibleRollback
	case process.index == cluster.exposedIndex:
		return exposureSilentRollback
	case cluster.exposure == exposureOneReplica:
		return exposureNone
	default:
		return exposureCrash
	}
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

// cloneReplica returns a stopped copy of original, with its disk as of moment.
func (world *world) cloneReplica(original *replicaProcess, moment time.Duration) *replicaProcess {
	cluster, disk := original.cluster, original.diskHistory.getAt(moment)
	if world.drawPercent(30) {
		disk.sign = wal.SignCopied
	}
	name := fmt.Sprintf("%s-clone%d", original.name, len(world.processes))
	clone := world.addReplica(cluster, original.index, name, site(world.random.IntN(int(siteCount))), original.replicaKey, disk)
	clone.peers = slices.Clone(original.peers)
	if world.plan.staysLive && world.drawPercent(70) {
		clone.identity = original.identity
	}
	cluster.clones = append(cluster.clones, clone)
	world.count(counterClones)
	return clone
}

// startReplicaClone runs a copy of one replica. Each peer and node reaches the copy or the original.
func (world *world) startReplicaClone(original *replicaProcess, moment time.Duration) {
	clone := world.cloneReplica(original, moment)
	for _, peer := range original.cluster.replicas {
		if peer != original && world.drawPercent(60) {
			peer.peers[original.index] = clone
		}
	}
	for _, node := range world.nodes {
		if world.drawPercent(50) {
			node.reroute(original, clone)
		}
	}
	clone.start()
}

// startClusterClone runs a copy of a whole cluster, with a copy of each key's first node.
func (world *world) startClusterClone(cluster *cluster, moment time.Duration) []*replicaProcess {
	var clones []*replicaProcess
	for _, original := range cluster.replicas {
		clones = append(clones, world.cloneReplica(original, moment))
	}
	for _, clone := range clones {
		clone.peers = clones
	}
	for _, clone := range clones {
		clone.start()
	}
	for _, validator := range cluster.validators {
		node := world.addNode(validator, fmt.Sprintf("%s-clone%d", validator.name, len(world.processes)), clones[0].site, clones)
		node.isClone, node.isStandby, node.disk = true, world.drawPercent(50), validator.nodes[0].diskHistory.getAt(moment)
		node.start()
	}
	return clones
}

// removeClones stops the cluster's cloned replicas for good, and gives their addresses back to the originals.
func (world *world) removeClones(cluster *cluster) {
	for _, clone := range cluster.clones {
		clone.stop(stopKill)
		original := cluster.replicas[clone.index]
		for _, peer := range cluster.replicas {
			if peer.peers[clone.index] == clone {
				peer.peers[clone.index] = original
				peer.announceLink(original)
			}
		}
		for _, node := range world.nodes {
			node.reroute(clone, original)
		}
	}
	cluster.clones = nil
}
