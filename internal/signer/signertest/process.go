package signertest

import (
	"errors"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/replication"
)

// Process is one run of a replica.
type Process struct {
	*replication.Replica
	Cluster *Cluster
	Index   int
	Machine string
	// Disk holds the durable log records. WriteCount counts the flushes.
	Disk       [][]byte
	WriteCount int
	// IsDiskStalled keeps a write in flight. MustCompact makes the next write a snapshot.
	IsDiskStalled, MustCompact, IsStopped bool
	Events                                []replication.Event
	// RestoreEvidence repeats that of the last output.
	RestoreEvidence string

	// diskAfterWrite is what Disk becomes when the write in flight ends, and nil if there is none.
	diskAfterWrite [][]byte
	deadline       time.Duration
	receivers      map[replication.ConnectionID]func(*protocol.ReplicaFrame)
	results        []replication.CommandResult
}

// Stop ends the process and loses its write in flight. Its frames stay in flight.
func (process *Process) Stop() {
	process.IsStopped = true
	world := process.Cluster.World
	world.Processes = slices.DeleteFunc(slices.Clone(world.Processes), func(other *Process) bool { return other == process })
}

// Step performs the process's writes and distributes its output.
func (process *Process) Step() {
	world := process.Cluster.World
	for !process.IsStopped {
		if process.HasBatch() && process.MustCompact {
			process.diskAfterWrite, process.MustCompact = [][]byte{process.TakeSnapshot()}, false
		} else if batch := process.TakeBatch(); batch != nil {
			process.diskAfterWrite = append(slices.Clip(process.Disk), batch)
		}
		process.distribute(process.Flush())
		if process.diskAfterWrite == nil || process.IsDiskStalled {
			return
		}
		process.Disk, process.diskAfterWrite = process.diskAfterWrite, nil
		process.WriteCount++
		process.HandleDurable(world.Now)
	}
}

func (process *Process) distribute(output replication.Output) {
	world := process.Cluster.World
	process.deadline = output.Deadline
	process.RestoreEvidence = output.RestoreEvidence
	process.Events, process.results = append(process.Events, output.Events...), append(process.results, output.CommandResults...)
	for index, frame := range output.Peers {
		if frame == nil {
			continue
		}
		decoded, err := protocol.DecodePeerFrame(frame.Encode())
		require.NoError(world.T, err)
		for _, peer := range world.Processes {
			if peer.Cluster == process.Cluster && peer.Index == index {
				world.InFlight = append(world.InFlight, Envelope{process, peer, decoded})
			}
		}
	}
	for _, reply := range output.Replies {
		frame, err := protocol.DecodeReplicaFrame(reply.Complete(world.observe).Encode())
		require.NoError(world.T, err)
		if receive := process.receivers[reply.Connection]; receive != nil {
			receive(frame)
		}
	}
}

func (world *World) observe(key chain.PublicKey, signed chain.SignedMessage, _ []byte) {
	if world.CheckSignature != nil {
		world.CheckSignature(signed.Message)
	} else if earlier, found := world.GetSigned(key, signed.Position); found {
		require.Equal(world.T, earlier, signed.Message, "double signature")
	}
	world.signed[slot{key, signed.Position}] = signed.Message
}

// Open connects a node. receive must not call the process.
func (process *Process) Open(receive func(*protocol.ReplicaFrame)) replication.ConnectionID {
	world := process.Cluster.World
	world.connections++
	process.receivers[world.connections] = receive
	return world.connections
}

// Send handles a node's frame, and steps the process.
func (process *Process) Send(connection replication.ConnectionID, frame *protocol.NodeFrame) {
	world := process.Cluster.World
	decoded, err := protocol.DecodeNodeFrame(frame.Encode())
	require.NoError(world.T, err)
	if !process.IsStopped {
		process.HandleNodeFrame(world.Now, connection, decoded)
		process.Step()
	}
}

// RunCommand returns the command's result.
func (process *Process) RunCommand(command protocol.Command) error {
	process.results = nil
	process.HandleCommand(process.Cluster.World.Now, 1, command)
	process.Step()
	if len(process.results) == 0 {
		return errors.New("command has no result, because the disk is stalled")
	}
	return process.results[0].Err
}
