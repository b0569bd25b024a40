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
	sign    wal.RestoreEvidence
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
	// confirmedSequences has each key's latest claim at the time of the last `signer confirm-moved`.
	confirmedSequences map[*validator]uint64
	// operatorID is zero in the target of a migration, which inherits it.
	operatorID   chain.Hash
	durableMarks map[durableKey]chain.Position
	validators   []*validator
	replicas     []*replicaProcess
	// clones run beside replicas, until the faults end.
	clones, removedClones []*replicaProcess
}

func (c *cluster) isWitness(index int) bool { return index == int(siteWitness) }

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

func (p *replicaProcess) getUptime() time.Duration {
	return p.world.now - p.startedAt
}

// openReplica recovers a replica from disk. It is also how the checker reads a disk.
func (p *replicaProcess) openReplica(disk replicaDisk, random uint64) *replication.Replica {
	cluster := p.cluster
	config := replication.Config{
		ClusterID: cluster.id, Index: p.index, Count: len(cluster.replicas),
		ReplicaKey: p.replicaKey.publicKey, SignAsReplica: p.replicaKey.sign, Identity: p.identity, ProcessNonce: random,
		OperatorID: cluster.operatorID, WallOrigin: genesisTime.Add(p.world.now),
		TrustRoots: map[string]proof.TrustRoot{chainID: disk.trustRoot},
	}
	config.Witnesses[siteWitness] = len(cluster.replicas) > int(siteWitness)
	replica, err := replication.NewReplica(config, disk.records, string(disk.sign))
	p.world.requireNoError("recover "+p.name, err)
	for _, validator := range cluster.validators {
		p.addKey(replica, time.Millisecond, validator)
	}
	return replica
}

func (p *replicaProcess) addKey(replica *replication.Replica, now time.Duration, validator *validator) {
	var signer replication.Signer
	if !p.cluster.isWitness(p.index) {
		signer = validator.sign
	}
	p.world.requireNoError("add key", replica.AddKey(now, validator.getKey(), signer))
}

func (p *replicaProcess) start() {
	if p.isUp {
		return
	}
	world := p.world
	world.markStarted(&p.host)
	// Recovery flushes what it reads.
	p.flushPageCache()
	p.replicaMemory = replicaMemory{
		replica: p.openReplica(p.pageCache, world.random.Uint64()|1), startedAt: world.now - time.Millisecond,
		timer: &timer{},
	}
	for index, peer := range p.peers {
		if index != p.index {
			p.announceLink(peer)
			peer.announceLink(p)
		}
	}
	p.flush()
}

// announceLink reports a new outgoing connection, if peer is the process at that address.
func (p *replicaProcess) announceLink(peer *replicaProcess) {
	world := p.world
	if p.peers[peer.index] == peer && world.canExchange(&p.host, &peer.host) {
		world.scheduleOn(&p.host, world.drawDuration(time.Millisecond, 30*time.Millisecond), func() {
			p.replica.HandlePeerConnected(p.getUptime(), peer.index)
			p.requestFlush()
		})
	}
}

func (p *replicaProcess) stop(mode stopMode) {
	if p.isUp {
		p.world.markStopped(&p.host, mode)
		for _, connection := range p.connections {
			connection.breakOff(mode)
		}
		p.replicaMemory = replicaMemory{}
	}
	if mode == stopPowerLoss {
		if p.world.drawPercent(25) {
			p.flushPageCache()
		}
		p.pageCache = p.disk
	}
}

// requestFlush flushes now, or after a moment in which further input joins the batch.
func (p *replicaProcess) requestFlush() {
	switch world := p.world; {
	case !world.plan.batchesInput || p.flushesInstantly:
		p.flush()
	case !p.isFlushQueued:
		p.isFlushQueued = true
		world.scheduleOn(&p.host, world.drawDuration(0, time.Millisecond), func() {
			p.isFlushQueued = false
			p.flush()
		})
	}
}

func (p *replicaProcess) flush() {
	world := p.world
	p.startWrite()
	output := p.replica.Flush()
	p.startWrite()
	for _, event := range output.Events {
		if event.Kind == replication.EventTrustRoot {
			p.pageCache.trustRoot = p.replica.GetTrustRoots()[chainID]
		}
		world.observeSignerEvent(p, event)
	}
	if output.RestoreEvidence != "" {
		world.failf(failureInvariant, "%s was never reverted, but reports: %s", p.name, output.RestoreEvidence)
	}
	for index, frame := range output.Peers {
		if frame != nil {
			p.sendToPeer(p.peers[index], frame)
		}
	}
	for _, reply := range output.Replies {
		frame := reply.Complete(func(key chain.PublicKey, signed chain.SignedMessage, _ []byte) {
			world.checkRelease(p, world.validatorsByKey[key], signed.Message)
		})
		if frame.Vote != nil && frame.Vote.Outcome == protocol.OutcomeLocked {
			world.count(counterLockRefusals)
		}
		if index := slices.IndexFunc(p.connections, func(open *connection) bool {
			return open.id == reply.Connection
		}); index >= 0 {
			p.connections[index].sendToNode(frame)
		}
	}
	for _, result := range output.CommandResults {
		if result.Err != nil {
			world.tracef(p.name, "command failed: %v", result.Err)
		}
	}
	if output.Deadline != 0 {
		output.Deadline += p.startedAt
	}
	if output.Deadline != p.timer.deadline {
		world.setTimer(&p.host, p.timer, output.Deadline, p.handleTimer)
	}
}

func (p *replicaProcess) handleTimer() {
	p.replica.HandleTick(p.getUptime())
	p.flush()
}

func (p *replicaProcess) sendToPeer(peer *replicaProcess, frame *protocol.PeerFrame) {
	frame = transcodeFrame(p.world, &p.host, &peer.host, frame, protocol.DecodePeerFrame)
	p.world.sendInOrder(&p.host, &peer.host, func() {
		peer.replica.HandlePeerFrame(peer.getUptime(), p.index, frame)
		peer.requestFlush()
	})
}

func (p *replicaProcess) startWrite() {
	switch {
	case p.isWriting:
		return
	case !p.hasCompacted || (len(p.pageCache.records) >= compactionRecordCount && p.replica.HasBatch()):
		p.hasCompacted = true
		p.pageCache.records = append(make([][]byte, 0, compactionRecordCount), p.replica.TakeSnapshot())
		p.pageCache.sign = wal.SignNone
	case p.replica.HasBatch():
		// Every run compacts first, so this appends to an array that no snapshot extends.
		p.pageCache.records = append(p.pageCache.records, p.replica.TakeBatch())
	default:
		return
	}
	if p.flushesInstantly {
		p.finishWrite()
		return
	}
	p.isWriting = true
	world := p.world
	world.scheduleOn(&p.host, p.syncDelay+world.drawDuration(100*time.Microsecond, world.plan.maxSyncTime), func() {
		p.finishWrite()
		p.requestFlush()
	})
}

func (p *replicaProcess) flushPageCache() {
	p.disk = p.pageCache
	if records := p.disk.records; len(records) > 0 {
		p.noteDurable(records[len(records)-1])
	}
}

func (p *replicaProcess) finishWrite() {
	p.isWriting = false
	p.flushPageCache()
	p.diskHistory.add(p.world.now, p.disk)
	p.replica.HandleDurable(p.getUptime())
}

func (p *replicaProcess) getKeyStatus(validator *validator) *protocol.KeyStatus {
	return p.replica.GetKeyStatus(p.getUptime(), validator.keyID)
}

func (p *replicaProcess) handleCommand(command protocol.Command) {
	p.world.lastID++
	p.replica.HandleCommand(p.getUptime(), p.world.lastID, command)
	p.requestFlush()
}
