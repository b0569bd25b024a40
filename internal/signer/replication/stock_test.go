package replication_test

import (
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/replication"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

// newStockVote returns a vote for X with the timestamp of node.
func newStockVote(height int64, step chain.Step, node uint64) protocol.VoteRequest {
	request := newVote(height, 0, step, blockX)
	request.Block.Time, request.StockNode = int64(node), node
	return request
}

func withExtension(request protocol.VoteRequest, extension string) protocol.VoteRequest {
	request.ExtensionSignBytes = cmttypes.VoteExtensionSignBytes(stockKey.ChainID, &cmtproto.Vote{Height: request.Height, Extension: []byte(extension)})
	return request
}

func proveStock(process *signertest.Process, proof protocol.StockProof) {
	world, status := process.Cluster.World, getStatus(process)
	proof.Nonces = append(status.PeerNonces, status.Nonce)
	process.HandleStockProof(world.Now, stockKey.ID(), proof)
	process.Step()
	world.Advance(time.Second)
}

func restartAll(cluster *signertest.Cluster) (a, b *signertest.Process) {
	for index := range cluster.Replicas {
		cluster.Replicas[index].Stop()
	}
	for index := range cluster.Replicas {
		cluster.Restart(index, nil, "")
	}
	cluster.World.Advance(time.Second)
	return cluster.Replicas[indexA], cluster.Replicas[indexB]
}

func TestPassiveStockNodeFollowsThenTakesOver(t *testing.T) {
	world, _, a, b, w := startTrio(t, stockKey)
	w.Stop()
	requireSigned(t, a, newStockVote(1, chain.StepPrevote, 1))

	early := ask(b, newStockVote(2, chain.StepPrevote, 2))
	requireUnsigned(t, early)
	requireSigned(t, a, newStockVote(2, chain.StepPrevote, 1))
	require.EqualValues(t, 1, early.getReply().Signed.Block.Time, "the stored timestamp")

	takeover := ask(b, newStockVote(2, chain.StepPrecommit, 2))
	world.Advance(replication.StockTakeoverDelay - 50*time.Millisecond)
	requireUnsigned(t, takeover)
	world.Advance(50 * time.Millisecond)
	require.EqualValues(t, 2, takeover.getReply().Signed.Block.Time)
	requireSigned(t, b, newStockVote(3, chain.StepPrevote, 2))
}

func TestRacingStockNodesAgreeOnActiveNode(t *testing.T) {
	world, _, a, b, w := startTrio(t, stockKey)
	w.Stop()
	for height := int64(1); height <= 2; height++ {
		world.Connect()
		ask(a, newStockVote(height, chain.StepPrevote, 1))
		second := ask(b, newStockVote(height, chain.StepPrevote, 2))
		heal(world)
		require.Equal(t, height == 2, second.getReply().Outcome == protocol.OutcomeSigned)
	}
	requireOutcome(t, protocol.OutcomeClosed, ask(b, newStockVote(1, chain.StepPrevote, 2)))
}

func TestOnlyRecordedExtensionIsSigned(t *testing.T) {
	_, _, a, b, _ := startTrio(t, stockKey)
	request := withExtension(newStockVote(1, chain.StepPrecommit, 1), "first")
	reply := ask(a, request).getReply()
	require.True(t, stockKey.PublicKey.Verify(request.ExtensionSignBytes, *reply.ExtensionSignature))
	require.Equal(t, reply, ask(b, request).getReply())
	require.Nil(t, ask(b, withExtension(request, "second")).getReply().ExtensionSignature)

	disguised := newStockVote(2, chain.StepPrecommit, 1)
	disguised.ExtensionSignBytes = newPrecommit(1, 0, blockY).SignBytes(stockKey.ChainID)
	for _, request := range []protocol.VoteRequest{
		disguised, withExtension(newStockVote(2, chain.StepPrevote, 1), ""), newStockVote(replication.MaxStockHeightJump+2, chain.StepPrevote, 1),
	} {
		requireOutcome(t, protocol.OutcomeRefused, ask(a, request))
	}
}

func TestColdStartSignsAboveNewCommit(t *testing.T) {
	_, cluster, a, _, _ := startTrio(t, stockKey)
	staleNonce := getStatus(a).Nonce
	a, b := restartAll(cluster)
	a.HandleStockProof(cluster.World.Now, stockKey.ID(), protocol.StockProof{Nonces: []uint64{staleNonce}, CommitHeight: 5})
	requireOutcome(t, protocol.OutcomeFenced, ask(a, newStockVote(20, chain.StepPrevote, 1)))

	proveStock(a, protocol.StockProof{CommitHeight: 20})
	requireOutcome(t, protocol.OutcomeClosed, ask(b, newVote(20, 7, chain.StepPrecommit, blockX)))
	requireSigned(t, b, newStockVote(21, chain.StepPrevote, 1))
	require.Equal(t, 3, getStatus(b).LiveMembers)
}

func TestHaltedColdStartNeedsAllReplicasIntact(t *testing.T) {
	vote := newStockVote(1, chain.StepPrevote, 1)
	cases := map[string]func(*signertest.Cluster) protocol.StockProof{
		"absent": func(cluster *signertest.Cluster) protocol.StockProof {
			cluster.Replicas[indexW].Stop()
			return protocol.StockProof{}
		},
		"restored": func(cluster *signertest.Cluster) protocol.StockProof {
			cluster.Restart(indexW, nil, "copied")
			return protocol.StockProof{}
		},
		"signature above the record": func(*signertest.Cluster) protocol.StockProof {
			return protocol.StockProof{Observed: newPrecommit(1, 0, blockX).Position}
		},
	}
	for name, injectFault := range cases {
		t.Run(name, func(t *testing.T) {
			world, cluster, a, _, _ := startTrio(t, stockKey)
			requireSigned(t, a, vote)
			for index := range cluster.Replicas {
				cluster.Restart(index, nil, "")
			}
			proof := injectFault(cluster)
			world.Advance(time.Second)
			proveStock(cluster.Replicas[indexA], proof)
			require.False(t, isMember(cluster.Replicas[indexA]) || isMember(cluster.Replicas[indexB]))
		})
	}
}

func TestHaltedColdStartSurvivesSilentRestoreAndKeepsLastSlot(t *testing.T) {
	world, cluster, a, b, w := startTrio(t, stockKey)
	backup := w.Disk
	world.Isolate(b)
	vote := newStockVote(1, chain.StepPrevote, 1)
	requireSigned(t, a, vote)
	w.Disk, world.IsHeld, world.InFlight = backup, nil, nil

	a, b = restartAll(cluster)
	proveStock(b, protocol.StockProof{Observed: vote.Position})
	world.Isolate(a)
	require.Equal(t, vote.Message, ask(b, newStockVote(1, chain.StepPrevote, 2)).getReply().Signed.Message)
}

// The clone and the original each find a partner, unless the replicas remember which machine holds the index.
func TestStockCloneCannotPairAfterColdStartOfPeer(t *testing.T) {
	for _, cloneJoins := range []bool{false, true} {
		world, cluster, a, _, w := startTrio(t, stockKey)
		clone := cluster.Start(indexA, "elsewhere", a.Disk, "")
		signing, idle := a, clone
		if cloneJoins {
			signing, idle = clone, a
		}
		world.Isolate(idle)
		world.Advance(time.Second)
		world.InFlight = nil

		b := cluster.Restart(indexB, nil, "")
		world.Connect([2]*signertest.Process{idle, b}, [2]*signertest.Process{signing, w})
		world.Advance(time.Second)
		proveStock(b, protocol.StockProof{CommitHeight: 5})
		requireSigned(t, signing, newStockVote(6, chain.StepPrevote, 1))
		requireUnsigned(t, ask(b, newStockVote(6, chain.StepPrevote, 2)))
	}
}

func TestStockKeyMovesOutAndBack(t *testing.T) {
	world, cluster, a, _, _ := startTrio(t, stockKey)
	requireSigned(t, a, newStockVote(1, chain.StepPrevote, 1))
	for _, process := range cluster.Replicas {
		require.NoError(t, process.RunCommand(protocol.Command{Key: stockKey.ID(), Retire: &protocol.Retire{}}))
	}
	a, _ = restartAll(cluster)
	proveStock(a, protocol.StockProof{CommitHeight: 5})
	require.True(t, getStatus(a).Retired)
	requireOutcome(t, protocol.OutcomeFenced, ask(a, newStockVote(6, chain.StepPrevote, 1)))

	last := newStockVote(50_000, chain.StepPrevote, 3)
	cluster.Initialize(protocol.Initialize{History: &protocol.History{Mark: last.Position}, LastIssued: &last.Vote})
	cluster.Initialize(protocol.Initialize{History: &protocol.History{Mark: chain.Position{Height: 2}}})
	world.Advance(time.Second)
	require.Equal(t, last.Message, ask(a, newStockVote(50_000, chain.StepPrevote, 1)).getReply().Signed.Message)
	requireOutcome(t, protocol.OutcomeClosed, ask(a, newStockVote(49_999, chain.StepPrevote, 1)))
	requireSigned(t, a, newStockVote(50_000, chain.StepPrecommit, 1))
}
