package replication_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

// The replica indexes: A and B hold the key, W is the witness.
const (
	indexA = iota
	indexB
	indexW
)

var (
	testKey  = signertest.NewKey("validator-1", false)
	stockKey = signertest.NewKey("stock", true)
	blockX   = chaintest.NewBlockID("X")
	blockY   = chaintest.NewBlockID("Y")
)

// startCluster returns an unfenced cluster whose keys have signed nothing.
func startCluster(t require.TestingT, count int, keys ...signertest.Key) (*signertest.World, *signertest.Cluster) {
	world := signertest.NewWorld(t)
	cluster := world.NewCluster("main", count, false, keys...)
	world.Settle()
	cluster.Initialize(protocol.Initialize{Generated: true})
	return world, cluster
}

func startTrio(t *testing.T, key signertest.Key) (world *signertest.World, cluster *signertest.Cluster, a, b, w *signertest.Process) {
	t.Helper()
	world, cluster = startCluster(t, 3, key)
	return world, cluster, cluster.Replicas[indexA], cluster.Replicas[indexB], cluster.Replicas[indexW]
}

func newVote(height int64, round int32, step chain.Step, block chain.BlockID) protocol.VoteRequest {
	message := chain.Message{Position: chain.Position{Height: height, Round: round, Step: step}, Block: block}
	return protocol.VoteRequest{ID: 1, Proposition: protocol.Proposition{Vote: protocol.Vote{Message: message}, ProofOfLockRound: -1}}
}

func newPrevote(height int64, round int32, block chain.BlockID) protocol.VoteRequest {
	return newVote(height, round, chain.StepPrevote, block)
}

func newPrecommit(height int64, round int32, block chain.BlockID) protocol.VoteRequest {
	return newVote(height, round, chain.StepPrecommit, block)
}

// exchange collects the replies to one frame.
type exchange struct{ frames []*protocol.ReplicaFrame }

// sendFrame sends frame on a connection of its own. It delivers no peer frame.
func sendFrame(process *signertest.Process, key signertest.Key, frame protocol.NodeFrame) *exchange {
	result := &exchange{}
	connection := process.Open(func(frame *protocol.ReplicaFrame) { result.frames = append(result.frames, frame) })
	if frame.Control == nil {
		frame.Control = &protocol.NodeControl{Hello: &protocol.Hello{}}
	}
	frame.Key = key.ID()
	process.Send(connection, &frame)
	process.CloseConnection(connection)
	return result
}

// ask sends a request for the cluster's first key, and settles.
func ask(process *signertest.Process, request protocol.VoteRequest) *exchange {
	result := sendFrame(process, process.Cluster.Keys[0], protocol.NodeFrame{Requests: []protocol.VoteRequest{request}})
	process.Cluster.World.Settle()
	return result
}

// getReply returns the last vote reply so far, or the zero reply.
func (result *exchange) getReply() protocol.VoteReply {
	var reply protocol.VoteReply
	for _, frame := range result.frames {
		if frame.Vote != nil {
			reply = *frame.Vote
		}
	}
	return reply
}

func (result *exchange) getError() string {
	for _, frame := range result.frames {
		if frame.Control != nil && frame.Control.Error != "" {
			return frame.Control.Error
		}
	}
	return ""
}

func requireOutcome(t *testing.T, expected protocol.Outcome, result *exchange) {
	t.Helper()
	require.Equal(t, expected.String(), result.getReply().Outcome.String(), result.getReply().Reason)
}

func requireSigned(t *testing.T, process *signertest.Process, request protocol.VoteRequest) {
	t.Helper()
	result := ask(process, request)
	requireOutcome(t, protocol.OutcomeSigned, result)
	key := process.Cluster.Keys[0]
	require.Equal(t, request.Message, result.getReply().Signed.Message)
	require.True(t, result.getReply().Signed.Verify(key.ChainID, key.PublicKey))
}

func requireUnsigned(t *testing.T, result *exchange) {
	t.Helper()
	require.NotEqual(t, protocol.OutcomeSigned, result.getReply().Outcome)
}

func getStatus(process *signertest.Process) *protocol.KeyStatus {
	return process.GetKeyStatus(process.Cluster.World.Now, process.Cluster.Keys[0].ID())
}

func isMember(process *signertest.Process) bool { return getStatus(process).Groups[0].Member }

// heal ends all holds, and leaves time for retries.
func heal(world *signertest.World) {
	world.IsHeld = nil
	world.Advance(2 * time.Second)
}
