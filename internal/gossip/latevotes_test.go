package gossip

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/consensus"
	"github.com/haltsafe/haltsafe/internal/gossip/gossippb"
	"github.com/haltsafe/haltsafe/internal/votefeed/votestore"
)

// machineHandler connects gossip to the consensus machine of a node without a key.
type machineHandler struct {
	isolatedNode
	machine *consensus.Machine
}

func (h machineHandler) OnVotes(group *chain.VoteGroup) {
	h.machine.Handle(0, consensus.Votes{Group: group})
	h.SetRound(h.machine.Status().Round)
}

func (n isolatedNode) cloneEmpty() isolatedNode {
	recorder := newRecorder()
	n.testNode = testNode{newGossip(n.host, recorder.newOptions()), recorder}
	n.SetState(n.State, nil)
	return n
}

// Each vote of a quorum of round 0 is a random number of rounds late. A peer that has all then answers an inventory.
func TestCountQuorumWhoseVotesAreAnyNumberOfRoundsLate(t *testing.T) {
	template := newIsolatedNode(t, chaintest.NewChain(1, 1, 1, 1, 1, 1, 1))
	validators := template.State.Validators
	for seed := range uint64(200) {
		random, node := rand.New(rand.NewPCG(seed, 0)), template.cloneEmpty()
		machine := consensus.NewMachine(consensus.Config{Timeouts: consensus.DefaultTimeouts()})
		machine.Handle(0, consensus.StartHeight{Height: 1, Validators: validators})
		node.Handler = machineHandler{node, machine}
		vote := newVote(1, 0, []chain.Step{chain.StepPrevote, chain.StepPrecommit}[seed%2], testBlockID)
		hasQuorum := func() bool { return machine.Status().Decided || machine.Status().ValidBlock == testBlockID }
		voters, round := random.Perm(7)[:5], int32(0)
		for _, voter := range voters {
			for range random.IntN(2) * random.IntN(2+int(seed/25)) {
				round++
				require.NoError(t, node.receiveVotes(node.signVotes(newVote(1, round, chain.StepSkip, chain.BlockID{}), 0, 1, 2)))
			}
			require.Equal(t, round, machine.Status().Round)
			require.NoError(t, node.receiveVotes(node.signVotes(vote, voter)))
			require.Equal(t, node.current.HasQuorumFor(testBlockID), hasQuorum(), "seed %d", seed)
		}
		peer := votestore.New(chaintest.ChainID, 1, validators)
		peer.AddOwnVotes(node.signVotes(vote, voters...), votestore.DeliveryForwarded)
		require.NoError(t, node.receiveVotes(peer.ListMissingVotes(node.current.BuildInventory(maxEnvelopeGroups))...))
		require.True(t, hasQuorum(), "seed %d", seed)
	}
}

func TestReportPeerOneAheadOnceDecisionIsOverdue(t *testing.T) {
	node := newIsolatedNode(t, chaintest.NewChain(1))
	require.NoError(t, node.receiveVotes(node.signVotes(newVote(1, 0, chain.StepPrecommit, testBlockID))))
	node.startedAt = node.startedAt.Add(-overdueMargin)
	require.NoError(t, node.handleEnvelope(&peerState{}, chain.MustMarshal(&gossippb.Envelope{Height: 2})))
	node.dispatchEvents()
	require.EqualValues(t, 1, node.peerHeight)
}
