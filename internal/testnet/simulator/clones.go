package simulator

import (
	"fmt"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/signer/wal"
)

// cloneReplica returns a stopped copy of original, with its disk as of moment.
func (w *world) cloneReplica(original *replicaProcess, moment time.Duration) *replicaProcess {
	cluster, disk := original.cluster, original.diskHistory.getAt(moment)
	if w.drawPercent(30) {
		disk.sign = wal.SignCopied
	}
	name := fmt.Sprintf("%s-clone%d", original.name, len(w.processes))
	clone := w.addReplica(cluster, original.index, name, site(w.random.IntN(int(siteCount))), original.replicaKey, disk)
	clone.peers = slices.Clone(original.peers)
	if w.drawPercent(w.plan.sameIdentityPercent) {
		clone.identity = original.identity
	}
	cluster.clones = append(cluster.clones, clone)
	w.count(counterClones)
	return clone
}

// startReplicaClone runs a copy of one replica. Each peer and node reaches the copy or the original.
func (w *world) startReplicaClone(original *replicaProcess, moment time.Duration) {
	clone := w.cloneReplica(original, moment)
	for _, peer := range original.cluster.replicas {
		if peer != original && w.drawPercent(60) {
			peer.peers[original.index] = clone
		}
	}
	for _, node := range w.nodes {
		if w.drawPercent(50) {
			node.reroute(original, clone)
		}
	}
	clone.start()
}

// startClusterClone runs a copy of a whole cluster, with a copy of each key's first node.
func (w *world) startClusterClone(cluster *cluster, moment time.Duration) []*replicaProcess {
	var clones []*replicaProcess
	for _, original := range cluster.replicas {
		clones = append(clones, w.cloneReplica(original, moment))
	}
	for _, clone := range clones {
		clone.peers = clones
	}
	for _, clone := range clones {
		clone.start()
	}
	w.cloneNodes(cluster, clones, moment)
	return clones
}

// cloneNodes runs a copy of the first node of each of the cluster's keys, as of moment, which reaches routes.
func (w *world) cloneNodes(cluster *cluster, routes []*replicaProcess, moment time.Duration) (nodes []*nodeProcess) {
	for _, served := range w.groupByNode(cluster.validators) {
		node := w.addNode(served, fmt.Sprintf("%s-clone%d", served[0].name, len(w.processes)), routes[0].site, routes)
		node.isClone = true
		node.isStandby = w.drawPercent(50)
		node.disk = served[0].nodes[0].diskHistory.getAt(moment)
		node.start()
		nodes = append(nodes, node)
	}
	return nodes
}

// removeClones stops the cluster's cloned replicas, and gives their addresses back to the originals.
func (w *world) removeClones(cluster *cluster) {
	for _, clone := range cluster.clones {
		w.replaceProcess(clone, cluster.replicas[clone.index])
	}
	cluster.clones, cluster.removedClones = nil, append(cluster.removedClones, cluster.clones...)
}

// replaceProcess stops a replica, and has every peer and node that reached it use replacement.
func (w *world) replaceProcess(stopped, replacement *replicaProcess) {
	stopped.stop(stopKill)
	for _, peer := range stopped.cluster.replicas {
		if peer.peers[stopped.index] == stopped {
			peer.peers[stopped.index] = replacement
			peer.announceLink(replacement)
		}
	}
	for _, node := range w.nodes {
		node.reroute(stopped, replacement)
	}
}

// restartClaimedClones brings back the clones without which a key's claim has no majority, and reports whether there
// were any. Stopping them took that key's signer away, and the fault model's remedy during a halt is to start them
// again.
func (w *world) restartClaimedClones() (hasRestarted bool) {
	state := w.ledger.getLatestState()
	for _, validator := range w.validators {
		claim, cluster := state.Claims.Get(validator.publicKey).Latest, validator.cluster
		if cluster == nil || validator.operator.staysDown || cluster.hasConfirmedMove {
			continue
		}
		listed := slices.DeleteFunc(slices.Clone(cluster.removedClones), func(clone *replicaProcess) bool {
			return claim.GetMember(clone.index).Identity != clone.identity ||
				cluster.replicas[clone.index].identity == clone.identity
		})
		if len(listed) == 0 || cluster.hasListedMajority(claim) {
			continue
		}
		for _, clone := range listed {
			w.replaceProcess(cluster.replicas[clone.index], clone)
			cluster.replicas[clone.index] = clone
		}
		for _, process := range cluster.replicas {
			process.peers = slices.Clone(cluster.replicas)
			process.start()
		}
		hasRestarted = true
	}
	return hasRestarted
}
