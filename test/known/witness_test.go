//go:build known

package known_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

// The real binary cannot be made to lie, so the replicas run in memory and the test alters the witness's frames.
func TestLyingWitnessCausesDoubleSignature(t *testing.T) {
	world, key := signertest.NewWorld(t), signertest.NewKey("validator", true)
	var signedBlocks []chain.Hash
	world.CheckSignature = func(message chain.Message) { signedBlocks = append(signedBlocks, message.Block.Hash) }
	cluster := world.NewCluster("main", 3, false, key)
	world.Settle()
	cluster.Initialize(protocol.Initialize{Generated: true})
	first, second, witness := cluster.Replicas[0], cluster.Replicas[1], cluster.Replicas[2]
	world.Connect([2]*signertest.Process{first, witness})

	requestPrevote := func(replica *signertest.Process, block chain.BlockID) {
		request := protocol.VoteRequest{ID: 1}
		request.Message = chain.Message{Position: chain.Position{Height: 1, Step: chain.StepPrevote}, Block: block}
		request.ProofOfLockRound = -1
		replica.Send(replica.Open(func(*protocol.ReplicaFrame) {}), &protocol.NodeFrame{
			Key: key.ID(), Control: &protocol.NodeControl{Hello: &protocol.Hello{}}, Requests: []protocol.VoteRequest{request},
		})
		world.Settle()
	}
	blockX, blockY := chaintest.NewBlockID("X"), chaintest.NewBlockID("Y")
	requestPrevote(first, blockX)
	requestPrevote(second, blockY)
	require.Equal(t, []chain.Hash{blockX.Hash}, slices.Compact(slices.Clone(signedBlocks)))

	// The witness's acknowledgement of X to the second replica becomes one of Y.
	findVote := func(from, to *signertest.Process) *protocol.PeerVote {
		index := slices.IndexFunc(world.InFlight, func(envelope signertest.Envelope) bool {
			return envelope.From == from && envelope.To == to && len(envelope.Frame.Votes) > 0
		})
		require.NotEqual(t, -1, index)
		return &world.InFlight[index].Frame.Votes[0]
	}
	findVote(witness, second).AcceptRequest = findVote(second, witness).AcceptRequest
	world.Connect([2]*signertest.Process{second, witness})
	world.Settle()
	require.Contains(t, signedBlocks, blockY.Hash, fixedMessage)
}
