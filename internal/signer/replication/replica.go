// Package replication is the state machine of one signer replica. Frames, commands, ticks and
// durability notices go in; frames, log records and signatures come out. It has no goroutine, clock
// or I/O, so the server and the simulator run the same code.
//
// Package safety decides what may be signed. This package verifies what nodes send (verify.go), carries messages
// between replicas, batches the log, and signs. A signature of a vote leaves only through releaseSignature.
package replication

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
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
	// FormerIdentity is that of safety.Process.
	FormerIdentity chain.Hash
	// ProcessNonce is drawn for each process, and is not zero.
	ProcessNonce uint64
	// OperatorID is shared by all clusters of one operator. With zero, a claim keeps that of its predecessor.
	OperatorID chain.Hash
	// WallOrigin is the wall-clock time at which the monotonic clock reads zero. It dates trust roots.
	WallOrigin time.Time
	// TrustRoots has the configured roots by chain ID. One with another genesis hash than the log's relaunches the chain.
	TrustRoots map[string]proof.TrustRoot
	// ProtectedKeys prevent such a relaunch of their chain if it may have had a block. The root is then refused.
	ProtectedKeys []protocol.Key
}

// Replica is not safe for concurrent use. Every now is the time on one monotonic clock.
type Replica struct {
	config     Config
	process    safety.Process
	operatorID chain.Hash
	now        time.Duration

	logState
	// activeKeys lists the records that AddKey has described.
	activeKeys   []*keyState
	connections  map[ConnectionID][]*subscription
	peers        []*peer
	minimumMarks map[protocol.KeyID]MinimumMark
	// verifiers maps the ID of each active key of a Haltsafe chain to its *keyVerifier.
	verifiers sync.Map

	pending, inFlight *batch
	hasWritten        bool
	isLogInUse        bool
	nextHeartbeat     time.Duration
	// stockKeyCount and unconfirmedEpochCount are counted at each heartbeat. The second rises with each new epoch.
	stockKeyCount, unconfirmedEpochCount int
	// nextJoinIndex is the index in activeKeys at which repeatJoins continues.
	nextJoinIndex int
	joinPacer     joinPacer
	// nextTakeover is the earliest time at which a passive stock node's request may be due, or zero.
	nextTakeover time.Duration
	// nextRootReport is the earliest time at which a trust root awaits its event, or zero.
	nextRootReport time.Duration
	// nextReadDeadline is the earliest of the majority reads, or zero.
	nextReadDeadline       time.Duration
	lastReadID, frameCount uint64
	restoreEvidence        string
	processVetoes          sentProcessVetoes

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
type EventKind = safety.NoticeKind

// The kinds of event.
const (
	EventUnfenced    = safety.NoticeUnfenced
	EventFenced      = safety.NoticeFenced
	EventRestored    = safety.NoticeRestored
	EventRepaired    = safety.NoticeRepaired
	EventKeyReleased = safety.NoticeKeyReleased
	EventVetoed      = safety.NoticeVetoed
	// EventTrustRoot means that GetTrustRoots or, if it has a key, GetMarksAboveChain has changed.
	EventTrustRoot EventKind = "trust_root"
)

// Event is a change in the custody of a key, for the log.
type Event struct {
	Key    protocol.KeyID
	Kind   EventKind
	Detail string
}

// NewReplica replays records, and starts with every key fenced. A restoreEvidence that is not empty marks
// every key as restored. The first write must come from TakeSnapshot, which makes that durable.
func NewReplica(config Config, records [][]byte, restoreEvidence string) (*Replica, error) {
	if config.Count != 1 && config.Count != protocol.MaxReplicas || config.Index < 0 || config.Index >= config.Count {
		return nil, fmt.Errorf(
			"replica has index %d of %d, expected a cluster of 1 or %d",
			config.Index,
			config.Count,
			protocol.MaxReplicas,
		)
	}
	if config.ProcessNonce == 0 || config.Identity.IsZero() || config.SignAsReplica == nil {
		return nil, errors.New("replica configuration needs Random, Identity and SignAsReplica")
	}
	r := &Replica{
		config:      config,
		process:     newProcess(config),
		operatorID:  config.OperatorID,
		pending:     &batch{isRequired: true},
		connections: map[ConnectionID][]*subscription{},
	}
	r.logState = newLogState(&r.process)
	for index := range config.Count {
		if index != config.Index {
			r.peers = append(r.peers, newPeer(index))
		}
	}
	if err := r.replayLog(records); err != nil {
		return nil, err
	}
	r.process.Member.Incarnation.Counter++
	for _, key := range r.records {
		key.FinishReplay(restoreEvidence != "")
	}
	r.loadTrustRoots()
	return r, nil
}

func newProcess(config Config) safety.Process {
	// Random is public, so the seed also depends on the replica's private key.
	seed := config.SignAsReplica(
		binary.BigEndian.AppendUint64(chain.NewSigningDomain("nonce-seed/1", ""), config.ProcessNonce),
	)
	return safety.Process{
		ClusterID: config.ClusterID, Index: config.Index, Count: config.Count, SignAsReplica: config.SignAsReplica,
		Member: chain.ClaimMember{
			ReplicaKey:  config.ReplicaKey,
			Identity:    config.Identity,
			Incarnation: chain.Incarnation{Random: config.ProcessNonce},
		},
		FormerIdentity: config.FormerIdentity,
		IsWitness:      config.Witnesses[config.Index], NonceSeed: sha256.Sum256(seed[:]),
		HasOnlyKeyHolders: config.Witnesses == [protocol.MaxReplicas]bool{},
	}
}

// AddKey makes a key usable. A key that the log does not know is restored, until a command says where
// it comes from. With a nil signer the replica is a witness for the key.
func (r *Replica) AddKey(now time.Duration, description protocol.Key, signer Signer) error {
	r.now = now
	if err := chain.ValidateChainID(description.ChainID); err != nil {
		return err
	}
	key := r.getRecord(description.ID())
	if key.isActive() {
		if key.Key != description {
			return fmt.Errorf("key %v is already present as %+v, not %+v", key.id, key.Key, description)
		}
		if signer != nil && key.signer == nil {
			key.signer = signer
			r.announceStatus(key)
		}
		return nil
	}
	if len(r.activeKeys) == MaxKeys {
		return fmt.Errorf("cluster has %d keys, which is the limit", MaxKeys)
	}
	key.Key = description
	key.policy = r.choosePolicy(description)
	key.signer = signer
	key.chain = r.getChain(description.ChainID)
	r.activeKeys = append(r.activeKeys, key)
	// A log of format version 1 has no trust root, but each key that has been used names its genesis.
	if genesisHash := key.getUsedGenesisHash(); !genesisHash.IsZero() {
		r.raiseTrustRoot(key.chain, proof.TrustRoot{GenesisHash: genesisHash})
	}
	key.Activate(description, &key.chain.Chain)
	r.mustApply(key, safety.Started{})
	key.policy.startKey(key)
	r.trackLogUse(key)
	return nil
}

// RemoveKey stops serving a key. Its record stays in the log, so adding it again lowers no mark.
func (r *Replica) RemoveKey(id protocol.KeyID) {
	key := r.findKey(id)
	if key == nil {
		return
	}
	for _, node := range slices.Clone(key.nodes) {
		r.sendError(node.connection, id, fmt.Errorf("%w: key %v has been removed", errNotSubscribed, id))
		r.unsubscribeNode(node)
	}
	r.mustApply(key, safety.Fenced{Reason: "the key was removed"})
	r.verifiers.Delete(id)
	key.signer, key.claimSigner = nil, nil
	key.chain = nil
	key.reads = nil
	key.trustError = nil
	key.closedSlot = closedSlot{}
	r.activeKeys = slices.DeleteFunc(r.activeKeys, func(other *keyState) bool { return other == key })
}

// HandleTick runs the timers that are due.
func (r *Replica) HandleTick(now time.Duration) {
	r.now = now
	if r.nextTakeover != 0 && now >= r.nextTakeover {
		r.nextTakeover = 0
		for _, key := range r.activeKeys {
			r.retryDeferred(key)
		}
	}
	if r.nextRootReport != 0 && now >= r.nextRootReport {
		r.nextRootReport = 0
		for _, id := range sortKeys(r.chains) {
			r.reportTrustRoot(r.chains[id])
		}
	}
	if r.nextReadDeadline != 0 && now >= r.nextReadDeadline {
		r.expireReads()
	}
	if len(r.peers) == 0 || now < r.nextHeartbeat {
		return
	}
	r.nextHeartbeat = now + heartbeatInterval
	for _, peer := range r.peers {
		r.sendHeartbeat(peer)
		r.sendQueuedJoins(peer)
	}
	r.repeatJoins()
	r.concludeQueries()
	r.advanceLeases()
}

// Flush returns the output of all calls since the last one. Calling it once for many inputs gives one
// frame per peer for all of them.
func (r *Replica) Flush() Output {
	r.pushStatuses()
	output := r.output
	r.output = Output{}
	if r.restoreEvidence != "" {
		return Output{RestoreEvidence: r.restoreEvidence}
	}
	output.Deadline = getEarliest(r.nextTakeover, getEarliest(r.nextReadDeadline, r.nextRootReport))
	if len(r.peers) > 0 {
		output.Deadline = getEarliest(output.Deadline, max(r.nextHeartbeat, 1))
	}
	return output
}

func (r *Replica) emitEvent(key *keyState, kind EventKind, detail string) {
	r.output.Events = append(r.output.Events, Event{Key: key.id, Kind: kind, Detail: detail})
}

// getEarliest returns the earlier of two deadlines, of which zero is none.
func getEarliest(first, second time.Duration) time.Duration {
	return min(cmp.Or(first, second), cmp.Or(second, first))
}
