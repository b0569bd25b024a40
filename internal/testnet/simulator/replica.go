package simulator

import (
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/replication"
	"github.com/haltsafe/haltsafe/internal/signer/wal"
)

// compactionRecordCount is small, so that most runs compact a log.
const compactionRecordCount = 64

// replicaDisk is a replica's log as internal/signer/wal recovers it. records is never modified in
// place, so a copy is a snapshot.
type replicaDisk struct {
	records [][]byte
	sign    wal.RestoreSign
	// trustRoot is the one in the configuration, which outlives an emptied log.
	trustRoot proof.TrustRoot
}

// cluster is the signer of one or more keys.
type cluster struct {
	name     string
	id       chain.Hash
	exposure exposure
	// exposedIndex is the replica that may be rolled back or cloned, if only one may.
	exposedIndex                    int
	wasRolledBack, hasConfirmedMove bool
	// operatorID is zero in the target of a migration, which inherits it.
	operatorID   chain.Hash
	durableMarks map[durableKey]chain.Position
	validators   []*validator
	replicas     []*replicaProcess
	// clones run beside replicas, until the faults end.
	clones, removedClones []*replicaProcess
}

func (cluster *cluster) isWitness(index int) bool { return index == int(siteWitness) }

// replicaProcess runs the production replica as internal/signer/server does.
type replicaProcess struct {
	host
	world      *world
	cluster    *cluster
	index      int
	replicaKey *keyPair
	identity   chain.Hash
	// disk is what a power loss leaves, and pageCache what a restart reads.
	disk, pageCache  replicaDisk
	diskHistory      history[replicaDisk]
	syncDelay        time.Duration
	flushesInstantly bool
	// peers[i] is the process that answers at the address of replica i.
	peers []*replicaProcess
	replicaMemory
}

// replicaMemory is lost when the replica stops.
type replicaMemory struct {
	replica                 *replication.Replica
	startedAt               time.Duration
	timer                   *timer
	connections             []*connection
	isWriting, hasCompacted bool
	isFlushQueued           bool
}

func (process *replicaProcess) getUptime() time.Duration {
	return process.world.now - process.startedAt
}

// openReplica recovers a replica from disk. It is also how the checker reads a disk.
func (process *replicaProcess) openReplica(disk replicaDisk, random uint64) *replication.Replica {
	cluster := process.cluster
	config := replication.Config{
		ClusterID: cluster.id, Index: process.index, Count: len(cluster.replicas),
		ReplicaKey: process.replicaKey.publicKey, SignAsReplica: process.replicaKey.sign, Identity: process.identity, Random: random,
		OperatorID: cluster.operatorID, WallOrigin: genesisTime.Add(process.world.now),
	}
	if !disk.trustRoot.GenesisHash.IsZero() {
		config.TrustRoots = map[string]proof.TrustRoot{chainID: disk.trustRoot}
	}
	config.Witnesses[siteWitness] = len(cluster.replicas) > int(siteWitness)
	replica, err := replication.NewReplica(config, disk.records, string(disk.sign))
	process.world.requireNoError("recover "+process.name, err)
	for _, validator := range cluster.validators {
		process.addKey(replica, time.Millisecond, validator)
	}
	return replica
}

func (process *replicaProcess) addKey(replica *replication.Replica, now time.Duration, validator *validator) {
	var signer replication.Signer
	if !process.cluster.isWitness(process.index) {
		signer = validator.sign
	}
	process.world.requireNoError("add key", replica.AddKey(now, validator.getKey(), signer))
}

func (process *replicaProcess) start() {
	if process.isUp {
		return
	}
	world := process.world
	world.markStarted(&process.host)
	// Recovery flushes what it reads.
	process.flushPageCache()
	process.replicaMemory = replicaMemory{
		replica: process.openReplica(process.pageCache, world.random.Uint64()|1), startedAt: world.now - time.Millisecond, timer: &timer{},
	}
	for index, peer := range process.peers {
		if index != process.index {
			process.announceLink(peer)
			peer.announceLink(process)
		}
	}
	process.flush()
}

// announceLink reports a new outgoing connection, if peer is the process at that address.
func (process *replicaProcess) announceLink(peer *replicaProcess) {
	world := process.world
	if process.peers[peer.index] == peer && world.canExchange(&process.host, &peer.host) {
		world.scheduleOn(&process.host, world.drawDuration(time.Millisecond, 30*time.Millisecond), func() {
			process.replica.HandlePeerConnected(process.getUptime(), peer.index)
			process.requestFlush()
		})
	}
}

func (process *replicaProcess) stop(mode stopMode) {
	if process.isUp {
		process.world.markStopped(&process.host, mode)
		for _, connection := range process.connections {
			connection.breakOff(mode)
		}
		process.replicaMemory = replicaMemory{}
	}
	if mode == stopPowerLoss {
		if process.world.drawPercent(25) {
			process.flushPageCache()
		}
		process.pageCache = process.disk
	}
}

// requestFlush flushes now, or after a moment in which further input joins the batch.
func (process *replicaProcess) requestFlush() {
	switch world := process.world; {
	case !world.plan.batchesInput || process.flushesInstantly:
		process.flush()
	case !process.isFlushQueued:
		process.isFlushQueued = true
		world.scheduleOn(&process.host, world.drawDuration(0, time.Millisecond), func() {
			process.isFlushQueued = false
			process.flush()
		})
	}
}

func (process *replicaProcess) flush() {
	world := process.world
	process.startWrite()
	output := process.replica.Flush()
	process.startWrite()
	for _, event := range output.Events {
		if event.Kind == replication.EventTrustRoot {
			process.pageCache.trustRoot = process.replica.GetTrustRoots()[chainID]
		}
		world.observeSignerEvent(process, event)
	}
	if output.RestoreEvidence != "" {
		world.failf(failureInvariant, "%s was never reverted, but reports: %s", process.name, output.RestoreEvidence)
	}
	for index, frame := range output.Peers {
		if frame != nil {
			process.sendToPeer(process.peers[index], frame)
		}
	}
	for _, reply := range output.Replies {
		frame := reply.Complete(func(key chain.PublicKey, signed chain.SignedMessage, _ []byte) {
			world.checkRelease(process, world.validatorsByKey[key], signed.Message)
		})
		if frame.Vote != nil && frame.Vote.Outcome == protocol.OutcomeLocked {
			world.count(counterLockRefusals)
		}
		if index := slices.IndexFunc(process.connections, func(open *connection) bool { return open.id == reply.Connection }); index >= 0 {
			process.connections[index].sendToNode(frame)
		}
	}
	for _, result := range output.CommandResults {
		if result.Err != nil {
			world.tracef(process.name, "command failed: %v", result.Err)
		}
	}
	if output.Deadline != 0 {
		output.Deadline += process.startedAt
	}
	if output.Deadline != process.timer.deadline {
		world.setTimer(&process.host, process.timer, output.Deadline, process.handleTimer)
	}
}

func (process *replicaProcess) handleTimer() {
	process.replica.HandleTick(process.getUptime())
	process.flush()
}

func (process *replicaProcess) sendToPeer(peer *replicaProcess, frame *protocol.PeerFrame) {
	frame = transcodeFrame(process.world, &process.host, &peer.host, frame, protocol.DecodePeerFrame)
	process.world.sendInOrder(&process.host, &peer.host, func() {
		peer.replica.HandlePeerFrame(peer.getUptime(), process.index, frame)
		peer.requestFlush()
	})
}

func (process *replicaProcess) startWrite() {
	switch {
	case process.isWriting:
		return
	case !process.hasCompacted || (len(process.pageCache.records) >= compactionRecordCount && process.replica.HasBatch()):
		process.hasCompacted = true
		process.pageCache.records = append(make([][]byte, 0, compactionRecordCount), process.replica.TakeSnapshot())
		process.pageCache.sign = wal.SignNone
	case process.replica.HasBatch():
		// Every run compacts first, so this appends to an array that no snapshot extends.
		process.pageCache.records = append(process.pageCache.records, process.replica.TakeBatch())
	default:
		return
	}
	if process.flushesInstantly {
		process.finishWrite()
		return
	}
	process.isWriting = true
	world := process.world
	world.scheduleOn(&process.host, process.syncDelay+world.drawDuration(100*time.Microsecond, world.plan.maxSyncTime), func() {
		process.finishWrite()
		process.requestFlush()
	})
}

func (process *replicaProcess) flushPageCache() {
	process.disk = process.pageCache
	if records := process.disk.records; len(records) > 0 {
		process.noteDurable(records[len(records)-1])
	}
}

func (process *replicaProcess) finishWrite() {
	process.isWriting = false
	process.flushPageCache()
	process.diskHistory.add(process.world.now, process.disk)
	process.replica.HandleDurable(process.getUptime())
}

func (process *replicaProcess) getKeyStatus(validator *validator) *protocol.KeyStatus {
	return process.replica.GetKeyStatus(process.getUptime(), validator.keyID)
}

func (process *replicaProcess) handleCommand(command protocol.Command) {
	process.world.lastID++
	process.replica.HandleCommand(process.getUptime(), process.world.lastID, command)
	process.requestFlush()
}
