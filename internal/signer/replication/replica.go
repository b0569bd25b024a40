// Package replication is the state machine of one signer replica. Frames, commands, ticks and
// durability notices go in; frames, log records and signatures come out. It has no goroutine, clock
// or I/O, so the server and the simulator run the same code.
//
// Invariants, for each key:
//
//   - Only a member of the group of the claim in force accepts a vote. Every process starts as a
//     member of no group (membership.go, custody.go, stock_lease.go).
//   - A replica accepts at most one vote per slot, and acknowledges it only once it is durable (accept.go).
//   - A signature of a vote leaves only through release, once a majority holds that vote (release.go).
package replication

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// MaxKeys bounds the keys of one cluster.
const MaxKeys = 10_000

// Signer signs with one ed25519 key. It must be safe for concurrent use.
type Signer func(signBytes []byte) chain.Signature

// Config describes one run of a replica.
type Config struct {
	ClusterID chain.Hash
	// Index is this replica's, of Count, which is 1 or 3.
	Index, Count int
	// Witnesses marks the replicas that hold no keys, and therefore need no acknowledgements.
	Witnesses [protocol.MaxReplicas]bool
	// ReplicaKey is the replica's own key, with which SignAsReplica signs claims.
	ReplicaKey    chain.PublicKey
	SignAsReplica Signer
	// Identity hashes the machine, the data directory and the listen address. At most one process
	// with a given identity may run during a halt.
	Identity chain.Hash
	// Random is drawn for each process, and is not zero.
	Random uint64
	// OperatorID is shared by all clusters of one operator. With zero, a claim keeps that of its predecessor.
	OperatorID chain.Hash
	// WallOrigin is the wall-clock time at which the monotonic clock reads zero. It dates trust roots.
	WallOrigin time.Time
}

// Replica is not safe for concurrent use. Every now is the time on one monotonic clock.
type Replica struct {
	config Config
	// incarnation is the one that claims list, and the first that each group tries.
	incarnation chain.Incarnation
	now         time.Duration

	// records has every key that the log knows. activeKeys lists those that AddKey has described.
	records     map[protocol.KeyID]*keyState
	activeKeys  []*keyState
	chains      map[string]*chainState
	connections map[ConnectionID][]*attachment
	peers       []*peer

	pending, inFlight *batch
	hasWritten        bool
	nextHeartbeat     time.Duration
	// nextJoinIndex is the index in activeKeys at which repeatJoins continues.
	nextJoinIndex int
	// nextTakeover is the earliest time at which a passive stock node's request may be due, or zero.
	nextTakeover time.Duration

	output        Output
	changedKeys   []*keyState
	statusVersion uint64
}

// Output is what the caller must send, compute and report.
type Output struct {
	// Peers has at most one frame per replica index.
	Peers [protocol.MaxReplicas]*protocol.PeerFrame
	// Precompute lists signatures that will probably be released soon.
	Precompute     []*SignatureTask
	Replies        []Reply
	CommandResults []CommandResult
	Events         []Event
	// RestoreEvidence is not empty once a peer has shown that this process was reverted to a memory snapshot. The
	// replica does nothing more. The caller replaces it with one that has a new Config.Random and this evidence.
	RestoreEvidence string
	// Deadline is the time of the next HandleTick, or zero if none is due.
	Deadline time.Duration
}

// EventKind classifies an Event.
type EventKind string

// The kinds of event.
const (
	EventUnfenced    EventKind = "unfenced"
	EventFenced      EventKind = "fenced"
	EventRestored    EventKind = "restored"
	EventRepaired    EventKind = "repaired"
	EventKeyReleased EventKind = "key_released"
)

// Event is a change in the custody of a key, for the log.
type Event struct {
	Key    protocol.KeyID
	Kind   EventKind
	Detail string
}

// NewReplica replays records, and starts with every key fenced. A restoreSign that is not empty marks
// every key as restored. The first write must come from TakeSnapshot, which makes that durable.
func NewReplica(config Config, records [][]byte, restoreSign string) (*Replica, error) {
	if config.Count != 1 && config.Count != protocol.MaxReplicas || config.Index < 0 || config.Index >= config.Count {
		return nil, fmt.Errorf("replica has index %d of %d, expected a cluster of 1 or %d", config.Index, config.Count, protocol.MaxReplicas)
	}
	if config.Random == 0 || config.Identity.IsZero() || config.SignAsReplica == nil {
		return nil, errors.New("replica configuration needs Random, Identity and SignAsReplica")
	}
	replica := &Replica{
		config: config, incarnation: chain.Incarnation{Random: config.Random}, pending: &batch{isRequired: true},
		records: map[protocol.KeyID]*keyState{}, chains: map[string]*chainState{}, connections: map[ConnectionID][]*attachment{},
	}
	for index := range config.Count {
		if index != config.Index {
			replica.peers = append(replica.peers, newPeer(index))
		}
	}
	if err := replica.replayLog(records); err != nil {
		return nil, err
	}
	replica.incarnation.Counter++
	for _, key := range replica.records {
		if restoreSign != "" {
			key.restored, key.logProcesses = true, nil
		}
	}
	return replica, nil
}

// AddKey makes a key usable. A key that the log does not know is restored, until a command says where
// it comes from. With a nil signer the replica is a witness for the key.
func (replica *Replica) AddKey(now time.Duration, description protocol.Key, signer Signer) error {
	replica.now = now
	if err := chain.ValidateChainID(description.ChainID); err != nil {
		return err
	}
	key := replica.getRecord(description.ID())
	if key.isActive() {
		if key.Key != description {
			return fmt.Errorf("key %v is already present as %+v, not %+v", key.id, key.Key, description)
		}
		if signer != nil && key.signer == nil {
			key.signer = signer
			replica.announceStatus(key)
		}
		return nil
	}
	if len(replica.activeKeys) == MaxKeys {
		return fmt.Errorf("cluster has %d keys, which is the limit", MaxKeys)
	}
	key.Key, key.signer, key.chain = description, signer, replica.getChain(description.ChainID)
	key.chain.raiseTop(key.Mark.Height, key.Mark.Round)
	replica.activeKeys = append(replica.activeKeys, key)
	// A key that was removed keeps its groups, so that no claim can admit this process twice.
	if key.latest == nil {
		replica.renewNonce(key)
		key.latest = replica.newGroup(key, nil)
	}
	replica.noteLogProcess(key)
	replica.bindMachine(key)
	replica.sendJoins(key)
	replica.advanceLease(key)
	return nil
}

// RemoveKey stops serving a key. Its record stays in the log, so adding it again lowers no mark.
func (replica *Replica) RemoveKey(id protocol.KeyID) {
	key := replica.findKey(id)
	if key == nil {
		return
	}
	for _, node := range slices.Clone(key.nodes) {
		replica.sendError(node.connection, id, fmt.Errorf("key %v has been removed", id))
		replica.detachNode(node)
	}
	for _, group := range key.getGroups() {
		replica.leaveGroup(key, group, "the key was removed")
	}
	key.signer, key.chain = nil, nil
	replica.activeKeys = slices.DeleteFunc(replica.activeKeys, func(other *keyState) bool { return other == key })
}

// HandleTick runs the timers that are due.
func (replica *Replica) HandleTick(now time.Duration) {
	replica.now = now
	if replica.nextTakeover != 0 && now >= replica.nextTakeover {
		replica.nextTakeover = 0
		for _, key := range replica.activeKeys {
			replica.retryDeferred(key)
		}
	}
	if len(replica.peers) == 0 || now < replica.nextHeartbeat {
		return
	}
	replica.nextHeartbeat = now + heartbeatInterval
	for _, peer := range replica.peers {
		replica.getFrame(peer)
	}
	replica.repeatJoins()
	replica.advanceLeases()
}

// Flush returns the output of all calls since the last one. Calling it once for many inputs gives one
// frame per peer for all of them.
func (replica *Replica) Flush() Output {
	replica.pushStatuses()
	output := replica.output
	replica.output = Output{}
	output.Deadline = replica.nextTakeover
	if len(replica.peers) > 0 && (output.Deadline == 0 || replica.nextHeartbeat < output.Deadline) {
		output.Deadline = max(replica.nextHeartbeat, 1)
	}
	return output
}

func (replica *Replica) emitEvent(key *keyState, kind EventKind, detail string) {
	replica.output.Events = append(replica.output.Events, Event{Key: key.id, Kind: kind, Detail: detail})
}

func (replica *Replica) getMember() chain.ClaimMember {
	return chain.ClaimMember{ReplicaKey: replica.config.ReplicaKey, Identity: replica.config.Identity, Incarnation: replica.incarnation}
}
