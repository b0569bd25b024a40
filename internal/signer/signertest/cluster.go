// Package signertest runs replicas in memory for tests, with control over every frame and write.
// All frames and log records pass through their encodings.
package signertest

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/signer/keystore"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/proof/prooftest"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/replication"
)

type slot struct {
	key      chain.PublicKey
	position chain.Position
}

// World is the clock, the frames in flight and the signatures of any number of clusters. It fails
// the test as soon as a key signs two messages for one slot.
type World struct {
	T   require.TestingT
	Now time.Duration
	// InFlight holds the peer frames that have not been delivered.
	InFlight []Envelope
	// IsHeld, if set, keeps matching frames in flight.
	IsHeld    func(from, to *Process) bool
	Processes []*Process
	// CheckSignature, if set, replaces the check for double signatures.
	CheckSignature func(chain.Message)
	// Signatures has every released signature of each message, if the test has created the map.
	Signatures map[chain.Message][]chain.Signature
	// Chain is for tests that play the nodes themselves.
	Chain *prooftest.Chain

	trustRoots  map[string]proof.TrustRoot
	signed      map[slot]chain.Message
	startCount  uint64
	connections replication.ConnectionID
}

// Envelope is a peer frame with the processes at its ends.
type Envelope struct {
	From, To *Process
	Frame    *protocol.PeerFrame
}

// NewWorld returns an empty world.
func NewWorld(t require.TestingT) *World {
	return &World{T: t, Now: time.Second, signed: map[slot]chain.Message{}}
}

// PinTrustRoot makes the running and all later processes trust the height after state.
func (w *World) PinTrustRoot(state *chain.State) {
	w.trustRoots = map[string]proof.TrustRoot{state.ChainID: proof.NewTrustRoot(state)}
	for _, process := range w.Processes {
		process.RaiseTrustRoot(state.ChainID, w.trustRoots[state.ChainID])
		process.Step()
	}
}

// GetSigned returns the message that key has signed at position.
func (w *World) GetSigned(key chain.PublicKey, position chain.Position) (chain.Message, bool) {
	message, found := w.signed[slot{key, position}]
	return message, found
}

// Key is a consensus key with its private part.
type Key struct {
	protocol.Key
	PrivateKey ed25519.PrivateKey
}

// NewKey derives a key of the test chain from name.
func NewKey(name string, stock bool) Key {
	publicKey, privateKey := chaintest.NewKey(name)
	return Key{protocol.Key{ChainID: chaintest.ChainID, PublicKey: publicKey, Stock: stock}, privateKey}
}

func newSigner(privateKey ed25519.PrivateKey) replication.Signer {
	return func(signBytes []byte) chain.Signature { return chain.Signature(ed25519.Sign(privateKey, signBytes)) }
}

// SetReplicaKey gives config the replica key that is derived from name.
func SetReplicaKey(config *replication.Config, name string) {
	publicKey, privateKey := chaintest.NewKey(name)
	config.ReplicaKey = publicKey
	config.SignAsReplica = newSigner(privateKey)
}

// Cluster is one signer cluster. In a cluster of three, index 2 is the witness.
type Cluster struct {
	World *World
	Name  string
	Keys  []Key
	// Replicas has the latest process started at each index, clones excluded.
	Replicas []*Process
	// Configure, if set, changes the configuration of each process that starts.
	Configure func(*replication.Config)
}

// NewCluster starts count replicas. With isGenerated their logs mark the keys as intact.
func (w *World) NewCluster(name string, count int, isGenerated bool, keys ...Key) *Cluster {
	cluster := &Cluster{World: w, Name: name, Keys: keys, Replicas: make([]*Process, count)}
	var generated []protocol.Key
	for _, key := range keys {
		if isGenerated {
			generated = append(generated, key.Key)
		}
	}
	for index := range count {
		cluster.Replicas[index] = cluster.Start(index, "home", [][]byte{replication.EncodeNewKeys(generated)}, "")
	}
	return cluster
}

// Start runs a process on machine, from a copy of disk.
func (c *Cluster) Start(index int, machine string, disk [][]byte, restoreEvidence string) *Process {
	world := c.World
	world.startCount++
	config := replication.Config{
		ClusterID: c.getID(), Index: index, Count: len(c.Replicas), Witnesses: [3]bool{2: true},
		Identity: sha256.Sum256(fmt.Append(nil, c.Name, index, machine)),
		// The multiplier keeps the order of the random parts unrelated to the order of the starts.
		ProcessNonce: world.startCount * 0x9E3779B97F4A7C15,
		TrustRoots:   world.trustRoots,
	}
	SetReplicaKey(&config, fmt.Sprint(c.Name, index))
	if c.Configure != nil {
		c.Configure(&config)
	}
	replica, err := replication.NewReplica(config, disk, restoreEvidence)
	require.NoError(world.T, err)
	for _, key := range c.Keys {
		var signer replication.Signer
		if !config.Witnesses[index] {
			signer = newSigner(key.PrivateKey)
		}
		require.NoError(world.T, replica.AddKey(world.Now, key.Key, signer))
		if signer != nil {
			replica.SetClaimSigner(key.ID(), keystore.PrivateKey(key.PrivateKey).SignWithSalt)
		}
	}
	process := &Process{
		Replica: replica, Cluster: c, Index: index, Machine: machine, Disk: slices.Clone(disk), MustCompact: true,
		receivers: map[replication.ConnectionID]func(*protocol.ReplicaFrame){}, deadline: world.Now,
	}
	world.Processes = append(world.Processes, process)
	return process
}

// Restart replaces the replica at index with a process that has disk, or with nil its own.
func (c *Cluster) Restart(index int, disk [][]byte, restoreEvidence string) *Process {
	old := c.Replicas[index]
	old.Stop()
	if disk == nil {
		disk = old.Disk
	}
	c.Replicas[index] = c.Start(index, old.Machine, disk, restoreEvidence)
	return c.Replicas[index]
}

// Initialize sends command, with the running members, to every replica for every key.
func (c *Cluster) Initialize(command protocol.Initialize) {
	command.Members = protocol.ListMembers(c.GetStatuses(c.Keys[0]), nil)
	for _, process := range c.Replicas {
		for _, key := range c.Keys {
			if !process.IsStopped {
				require.NoError(c.World.T, process.RunCommand(protocol.Command{Key: key.ID(), Initialize: &command}))
			}
		}
	}
	c.World.Settle()
}

// GetStatuses returns the status of key on each running replica.
func (c *Cluster) GetStatuses(key Key) []*protocol.KeyStatus {
	var statuses []*protocol.KeyStatus
	for _, process := range c.Replicas {
		if !process.IsStopped {
			statuses = append(statuses, process.GetKeyStatus(c.World.Now, key.ID()))
		}
	}
	return statuses
}

// Deliver removes the frame at index from InFlight, and hands it to its receiver.
func (w *World) Deliver(index int) {
	envelope := w.InFlight[index]
	w.InFlight = slices.Delete(w.InFlight, index, index+1)
	if !envelope.To.IsStopped {
		envelope.To.HandlePeerFrame(w.Now, envelope.From.Index, envelope.Frame)
		envelope.To.Step()
	}
}

// Settle runs, without advancing the clock, until only held frames and stalled writes remain.
func (w *World) Settle() {
	for _, process := range w.Processes {
		if process.deadline != 0 && process.deadline <= w.Now && !process.IsStopped {
			process.HandleTick(w.Now)
			process.Step()
		}
	}
	for {
		index := slices.IndexFunc(w.InFlight, func(envelope Envelope) bool {
			return w.IsHeld == nil || !w.IsHeld(envelope.From, envelope.To)
		})
		if index < 0 {
			return
		}
		w.Deliver(index)
	}
}

// Advance moves the clock forward in small steps, and settles after each.
func (w *World) Advance(duration time.Duration) {
	for end := w.Now + duration; w.Now < end; {
		w.Now += 50 * time.Millisecond
		w.Settle()
	}
}

// Isolate holds every frame from or to processes.
func (w *World) Isolate(processes ...*Process) {
	w.IsHeld = func(from, to *Process) bool {
		return slices.Contains(processes, from) || slices.Contains(processes, to)
	}
}

// Connect holds every frame except those between the two processes of a pair.
func (w *World) Connect(pairs ...[2]*Process) {
	w.IsHeld = func(from, to *Process) bool {
		return !slices.Contains(pairs, [2]*Process{from, to}) && !slices.Contains(pairs, [2]*Process{to, from})
	}
}

// OrderTakeOver makes the running replicas take their first key over from lost.
func (c *Cluster) OrderTakeOver(lost *Cluster) {
	c.sendStatement(lost, protocol.Command{TakeOver: true})
}

// ConfirmMoved states, for the first key, that the previous machines of former will never run again.
func (c *Cluster) ConfirmMoved(former *Cluster) {
	members := protocol.ListMembers(c.GetStatuses(c.Keys[0]), nil)
	c.sendStatement(former, protocol.Command{ConfirmMoved: &protocol.ConfirmMoved{Members: members}})
}

func (c *Cluster) sendStatement(former *Cluster, command protocol.Command) {
	command.Key = c.Keys[0].ID()
	for _, status := range c.GetStatuses(c.Keys[0]) {
		command.Scope = protocol.StatementScope{
			ClusterID: former.getID(), ClusterName: former.Name, Sequence: status.Claims.Latest.GetSequence(),
		}
		require.NoError(c.World.T, c.Replicas[status.Replica.Index].RunCommand(command))
	}
}

func (c *Cluster) getID() chain.Hash { return sha256.Sum256([]byte(c.Name)) }

// RulesWithoutWindows is for tests of the fences that windows back up. A window's refusal would hide a missing fence.
const RulesWithoutWindows = chain.RulesV4
