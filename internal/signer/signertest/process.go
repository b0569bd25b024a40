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
func (p *Process) Stop() {
	p.IsStopped = true
	world := p.Cluster.World
	world.Processes = slices.DeleteFunc(slices.Clone(world.Processes), func(other *Process) bool { return other == p })
}

// Step performs the process's writes and distributes its output.
func (p *Process) Step() {
	world := p.Cluster.World
	for !p.IsStopped {
		if p.HasBatch() && p.MustCompact {
			p.diskAfterWrite, p.MustCompact = [][]byte{p.TakeSnapshot()}, false
		} else if batch := p.TakeBatch(); batch != nil {
			p.diskAfterWrite = append(slices.Clip(p.Disk), batch)
		}
		p.distribute(p.Flush())
		if p.diskAfterWrite == nil || p.IsDiskStalled {
			return
		}
		p.Disk, p.diskAfterWrite = p.diskAfterWrite, nil
		p.WriteCount++
		p.HandleDurable(world.Now)
	}
}

func (p *Process) distribute(output replication.Output) {
	world := p.Cluster.World
	p.deadline = output.Deadline
	p.RestoreEvidence = output.RestoreEvidence
	p.Events, p.results = append(p.Events, output.Events...), append(p.results, output.CommandResults...)
	for index, frame := range output.Peers {
		if frame == nil {
			continue
		}
		decoded, err := protocol.DecodePeerFrame(frame.Encode())
		require.NoError(world.T, err)
		for _, peer := range world.Processes {
			if peer.Cluster == p.Cluster && peer.Index == index {
				world.InFlight = append(world.InFlight, Envelope{p, peer, decoded})
			}
		}
	}
	for _, reply := range output.Replies {
		frame, err := protocol.DecodeReplicaFrame(reply.Complete(world.observe).Encode())
		require.NoError(world.T, err)
		if receive := p.receivers[reply.Connection]; receive != nil {
			receive(frame)
		}
	}
}

func (w *World) observe(key chain.PublicKey, signed chain.SignedMessage, _ []byte) {
	if w.CheckSignature != nil {
		w.CheckSignature(signed.Message)
	} else if earlier, found := w.GetSigned(key, signed.Position); found {
		require.Equal(w.T, earlier, signed.Message, "double signature")
	}
	w.signed[slot{key, signed.Position}] = signed.Message
	if w.Signatures != nil {
		w.Signatures[signed.Message] = append(w.Signatures[signed.Message], signed.Signature)
	}
}

// Open connects a node. receive must not call the process.
func (p *Process) Open(receive func(*protocol.ReplicaFrame)) replication.ConnectionID {
	world := p.Cluster.World
	world.connections++
	p.receivers[world.connections] = receive
	return world.connections
}

// Send handles a node's frame, and steps the process.
func (p *Process) Send(connection replication.ConnectionID, frame *protocol.NodeFrame) {
	world := p.Cluster.World
	decoded, err := protocol.DecodeNodeFrame(frame.Encode())
	require.NoError(world.T, err)
	if !p.IsStopped {
		p.HandleNodeFrame(world.Now, connection, decoded)
		p.Step()
	}
}

// RunCommand returns the command's result.
func (p *Process) RunCommand(command protocol.Command) error {
	p.results = nil
	p.HandleCommand(p.Cluster.World.Now, 1, command)
	p.Step()
	if len(p.results) == 0 {
		return errors.New("command has no result, because the disk is stalled")
	}
	return p.results[0].Err
}
