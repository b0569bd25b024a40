package main

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/home"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
	"github.com/haltsafe/haltsafe/internal/signer/server"
	"github.com/haltsafe/haltsafe/internal/signer/transport"
	"github.com/haltsafe/haltsafe/internal/signer/wal"
)

const (
	// The election timeout is 100 to 200 ms: ten round trips, the least that etcd's tuning advice
	// allows, and a tenth of its default.
	tickInterval  = 10 * time.Millisecond
	electionTicks = 10
	// witnessID is the Raft ID of the third replica. The first starts as the leader.
	witnessID = 3
	queueSize = 8192
	// retainedEntryCount lets a slow follower catch up without a snapshot, which is not implemented.
	retainedEntryCount = 50_000
)

type key struct {
	chainID    string
	privateKey []byte
	record     safety.Record
	waiting    []request

	// mutex guards the last signature, which the primary's and the standby's requests share.
	mutex       sync.Mutex
	lastMessage chain.Message
	signLast    func() chain.Signature
}

func (key *key) prepareSignature(message chain.Message) func() chain.Signature {
	key.mutex.Lock()
	defer key.mutex.Unlock()
	if message != key.lastMessage {
		key.lastMessage, key.signLast = message, sync.OnceValue(func() chain.Signature {
			return chain.Signature(ed25519.Sign(key.privateKey, message.SignBytes(key.chainID)))
		})
	}
	return key.signLast
}

type replica struct {
	id, leader uint64
	node       *raft.RawNode
	storage    *raft.MemoryStorage
	log        *wal.Log
	keys       map[protocol.KeyID]*key
	peers      [protocol.MaxReplicas]atomic.Pointer[transport.Connection]
	messages   chan raftpb.Message
	requests   chan request
	proposals  []raftpb.Entry
}

func runReplica(ctx context.Context, homePath string, environment platform.Environment, options server.Options) error {
	replicaHome, err := home.Open(homePath, options.ReadSecret)
	if err != nil {
		return err
	}
	cluster, credential := replicaHome.GetRegistry().Cluster, replicaHome.GetCredential()
	index, err := cluster.FindMember(credential.Subject.Name)
	if err != nil {
		return err
	}
	replica, err := newReplica(uint64(index+1), replicaHome, environment)
	if err != nil {
		return err
	}
	listener, err := environment.Network.Listen(cluster.Members[index].Address)
	if err != nil {
		return err
	}
	go replica.acceptConnections(ctx, listener, credential)
	for peerIndex, member := range cluster.Members {
		if peerIndex != index {
			go replica.dialPeer(ctx, environment.Network, credential, peerIndex, member.Endpoint)
		}
	}
	return replica.run(ctx)
}

func newReplica(id uint64, replicaHome *home.Home, environment platform.Environment) (*replica, error) {
	var err error
	created := &replica{
		id: id, storage: raft.NewMemoryStorage(), keys: map[protocol.KeyID]*key{},
		messages: make(chan raftpb.Message, queueSize), requests: make(chan request, queueSize),
	}
	for _, entry := range replicaHome.GetRegistry().ListKeys() {
		created.keys[entry.ID()] = &key{chainID: entry.ChainID}
		if replicaHome.HoldsKeys() {
			if created.keys[entry.ID()].privateKey, err = replicaHome.GetPrivateKey(entry.PublicKey); err != nil {
				return nil, err
			}
		}
	}
	if created.log, _, err = wal.Open(environment.FS, replicaHome.Join(home.DataDirectory)); err != nil {
		return nil, err
	}
	members := raftpb.SnapshotMetadata{Index: 1, Term: 1, ConfState: raftpb.ConfState{Voters: []uint64{1, 2, witnessID}}}
	if err := errors.Join(created.log.Compact(nil),
		created.storage.ApplySnapshot(raftpb.Snapshot{Metadata: members})); err != nil {
		return nil, err
	}
	created.node, err = raft.NewRawNode(&raft.Config{
		ID: id, Storage: created.storage, ElectionTick: electionTicks, HeartbeatTick: 1, PreVote: true,
		MaxSizePerMsg: 4 << 20, MaxCommittedSizePerReady: math.MaxUint64, MaxInflightMsgs: 1024,
	})
	return created, err
}

func (r *replica) run(ctx context.Context) error {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
			r.node.Tick()
			// The first replica, which is beside the primaries, is the best leader that Raft can have.
			if first := r.node.BasicStatus(); r.id == 1 && first.RaftState == raft.StateFollower && first.Lead != raft.None {
				r.node.TransferLeader(1)
			}
		case message := <-r.messages:
			_ = r.node.Step(message) // Raft repeats what it drops.
		case received := <-r.requests:
			r.handleRequest(received)
		}
		for range len(r.messages) {
			_ = r.node.Step(<-r.messages)
		}
		for range len(r.requests) {
			r.handleRequest(<-r.requests)
		}
		for r.proposeEntries(); r.node.HasReady(); r.proposeEntries() {
			if err := r.handleReady(r.node.Ready()); err != nil {
				return err
			}
		}
	}
}

func (r *replica) handleRequest(received request) {
	key := r.keys[received.frame.Key]
	key.waiting = append(key.waiting, received)
	if key.answerRequests(); len(key.waiting) > 0 {
		r.queueProposal(received)
	}
}

// queueProposal leaves a request to the leader if that has received it too, since nodes ask both key holders.
func (r *replica) queueProposal(received request) {
	if r.leader == r.id || r.leader == witnessID {
		r.proposals = append(r.proposals, raftpb.Entry{Data: received.encoded})
	}
}

func (r *replica) proposeEntries() {
	if len(r.proposals) > 0 {
		// A proposal is dropped only around a change of leader, after which it is repeated.
		_ = r.node.Step(raftpb.Message{Type: raftpb.MsgProp, From: r.id, Entries: r.proposals})
		r.proposals = nil
	}
}

func (r *replica) handleReady(ready raft.Ready) error {
	if ready.SoftState != nil && ready.Lead != r.leader {
		r.leader = ready.Lead
		for _, key := range r.keys {
			for _, received := range key.waiting {
				r.queueProposal(received)
			}
		}
	}
	// A leader may send before its own write. A follower's answer must wait for the disk.
	isLeader := r.leader == r.id
	if isLeader {
		r.sendMessages(ready.Messages)
	}
	// A committed entry is durable on a majority, so it need not wait for this write either.
	if err := errors.Join(r.applyEntries(ready.CommittedEntries), r.persistEntries(ready)); err != nil {
		return err
	}
	if !isLeader {
		r.sendMessages(ready.Messages)
	}
	r.node.Advance(ready)
	return nil
}

func (r *replica) sendMessages(messages []raftpb.Message) {
	for _, message := range messages {
		if connection := r.peers[message.To-1].Load(); connection != nil {
			encoded, _ := message.Marshal() // The generated encoder has no failure.
			connection.Send(transport.KindMessage, encoded)
		}
	}
}

func (r *replica) persistEntries(ready raft.Ready) error {
	if !ready.MustSync {
		return nil
	}
	state, _ := ready.Marshal()
	records := [][]byte{state}
	for _, entry := range ready.Entries {
		records = append(records, entry.Data)
	}
	write := r.log.Append
	if r.log.ShouldCompact() {
		write = r.log.Compact
	}
	if applied := r.node.BasicStatus().Applied; applied > 2*retainedEntryCount {
		_ = r.storage.Compact(applied/retainedEntryCount*retainedEntryCount - retainedEntryCount) // Repeating it is an error.
	}
	return errors.Join(write(records), r.storage.Append(ready.Entries))
}

func (r *replica) applyEntries(entries []raftpb.Entry) error {
	for _, entry := range entries {
		if len(entry.Data) == 0 {
			continue
		}
		frame, err := protocol.DecodeNodeFrame(entry.Data)
		if err != nil {
			return err
		}
		key, vote := r.keys[frame.Key], frame.Requests[0]
		if key.record.Check(&vote.AcceptRequest).IsAllowed() {
			key.record.Add(&vote.AcceptRequest)
		}
		key.answerRequests()
	}
	return nil
}

// answerRequests replies to the waiting requests whose slot the log has decided.
func (key *key) answerRequests() {
	key.waiting = slices.DeleteFunc(key.waiting, func(received request) bool {
		vote := received.frame.Requests[0]
		if vote.Compare(key.record.GetState().HighWaterMark) > 0 {
			return false
		}
		reply := &protocol.VoteReply{ID: vote.ID, Outcome: protocol.OutcomeClosed}
		if entry := key.record.Find(vote.Position); entry != nil && entry.SignPayload == vote.SignPayload {
			reply.Outcome, reply.Signed = protocol.OutcomeSigned, chain.SignedMessage{
				Message: vote.Message, Signature: received.sign(),
			}
		}
		received.connection.Send(transport.KindMessage,
			(&protocol.ReplicaFrame{Key: received.frame.Key, Vote: reply}).Encode())
		return true
	})
}
