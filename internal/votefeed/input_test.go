package votefeed_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/consensus"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/votefeed"
)

// newPair returns a receiver whose votes do not return to the sender.
func newPair(t testing.TB, validatorCount int) (c *cluster, sender, receiver *testNode) {
	c = newCluster(t, 1, 2, validatorCount)
	c.connectInLine()
	c.nodes[1].withholdVotes()
	return c, c.nodes[0], c.nodes[1]
}

func TestForgedVoteConvictsItsSenderAndHidesNoRealOne(t *testing.T) {
	c, vote := newCluster(t, 1, 3, 7), newVote(1, 0, chain.StepPrecommit, testBlockID)
	c.connectInLine()
	forger, receiver, correct := c.nodes[0], c.nodes[1], c.nodes[2]
	forged := chain.NewVoteGroup(4, chain.SignedMessage{Message: vote, Signature: chain.Signature{1}})
	// All three arrive within one flush interval.
	forger.Call(func() {
		forger.votes.SendVotesTo(forger.Mesh.FindPeer(receiver.ID), c.signVotes(vote, 0))
		forger.votes.SendVotesTo(forger.Mesh.FindPeer(receiver.ID), forged)
	})
	c.sendVotes(correct, receiver, c.signVotes(vote, 1, 2, 3, 4))
	require.Equal(t, c.signVotes(vote, 0, 1, 2, 3, 4), receiver.getCommit(1))
	require.Len(t, c.Closures, 1)
	require.Equal(t, forger.Node, c.Closures[0].Peer)
}

func TestBoundVotesOfEquivocatorButAcceptCommitThatNeedsOne(t *testing.T) {
	c, sender, receiver := newPair(t, 4)
	for variant := range 50 {
		id := chaintest.NewBlockID(fmt.Sprint(variant))
		c.sendVotes(sender, receiver, c.signVotes(newVote(1, 0, chain.StepPrecommit, id), 3),
			c.signVotes(newVote(1, int32(1000+variant), chain.StepPrevote, testBlockID), 3))
	}
	require.Equal(t, []int{3}, receiver.conflicts)
	require.Len(t, receiver.signers, 2)
	commit := c.signVotes(newVote(1, 0, chain.StepPrecommit, testBlockID), 1, 2, 3)
	c.sendVotes(sender, receiver, commit)
	require.Equal(t, commit, receiver.getCommit(1))
}

func TestIgnorePeerThatWastesVerifications(t *testing.T) {
	c, sender, receiver := newPair(t, 4)
	var variants []*chain.VoteGroup
	for variant := range 3 {
		id := chaintest.NewBlockID(fmt.Sprint(variant))
		variants = append(variants, c.signVotes(newVote(1, 0, chain.StepPrecommit, id), 3))
	}
	// Verifying the last one would disconnect the sender.
	forged := chain.NewVoteGroup(3, chain.SignedMessage{Message: newVote(1, 0, chain.StepPrecommit, testBlockID)})
	c.sendVotes(sender, receiver, append(slices.Concat(variants, slices.Repeat(variants[2:], 1000)), forged)...)
	require.Empty(t, c.Closures)
	c.sendVotes(sender, receiver, forged)
	require.Len(t, c.Closures, 1)
}

func TestReportDoubleVoteAfterDecoyOnceItsHeightBegins(t *testing.T) {
	c, sender, receiver := newPair(t, 4)
	for _, id := range []chain.BlockID{{Time: 1}, {Time: 2}, testBlockID} {
		c.sendVotes(sender, receiver, c.signVotes(newVote(2, 0, chain.StepPrecommit, id), 3))
	}
	early := newVote(2, 0, chain.StepPrevote, testBlockID)
	c.sendVotes(sender, receiver, c.signVotes(early))
	require.Empty(t, receiver.conflicts)
	require.Empty(t, receiver.signers)
	receiver.Call(func() { receiver.votes.SetState(c.getState(1), nil) })
	require.Equal(t, []int{3}, receiver.conflicts)
	c.waitForVotes(0, early, 3, receiver)
}

// Each vote of a quorum of round 0 is a random number of rounds late. The sender then announces them all.
func TestCountQuorumWhoseVotesAreAnyNumberOfRoundsLate(t *testing.T) {
	for seed := range 40 {
		c, sender, receiver := newPair(t, 7)
		for range seed {
			c.Random.Uint64()
		}
		machine := consensus.NewMachine(consensus.Config{Timeouts: consensus.DefaultTimeouts()})
		machine.Handle(0, consensus.StartHeight{Height: 1, Validators: c.State.Validators})
		receiver.onVotes = func(group *chain.VoteGroup) {
			machine.Handle(0, consensus.Votes{Group: group})
			c.Schedule(0, func() { receiver.votes.SetRound(machine.Status().Round) })
		}
		vote := newVote(1, 0, []chain.Step{chain.StepPrevote, chain.StepPrecommit}[seed%2], testBlockID)
		voters, round := c.Random.Perm(7)[:5], int32(0)
		for _, voter := range voters {
			for range c.Random.IntN(2) * c.Random.IntN(2+seed/5) {
				round++
				c.sendVotes(sender, receiver, c.signVotes(newVote(1, round, chain.StepSkip, chain.BlockID{}), 0, 1, 2))
			}
			require.Equal(t, round, machine.Status().Round)
			c.sendVotes(sender, receiver, c.signVotes(vote, voter))
		}
		sender.Mesh.IsWithheld = func(mesh.ProtocolID, []byte) bool { return true }
		sender.publishVotes(c.signVotes(vote, voters...))
		sender.Mesh.IsWithheld = nil
		require.True(t, c.RunUntil(time.Second, func() bool {
			return machine.Status().Decided || machine.Status().ValidBlock == testBlockID
		}), "seed %d", seed)
	}
}

func TestInvalidMessageDisconnects(t *testing.T) {
	vote := newVote(1, 0, chain.StepPrevote, testBlockID)
	encode := func(groups ...*chain.VoteGroup) []byte {
		return append([]byte{votefeed.KindForwarded}, chain.MustMarshal(chain.Certificate(groups).ToProto())...)
	}
	unsigned := chain.NewVoteGroup(0, chain.SignedMessage{Message: vote})
	for expected, message := range map[string][]byte{
		"no known kind":        {2},
		"outside the set of 4": encode(chain.NewVoteGroup(4, chain.SignedMessage{Message: vote})),
		"limit is 256":         encode(slices.Repeat([]*chain.VoteGroup{unsigned}, 257)...),
		"is invalid":           encode(unsigned),
		"0 signature bytes":    encode(&chain.VoteGroup{Message: vote, Signers: chain.Bitmap{1}}),
	} {
		c, sender, receiver := newPair(t, 4)
		sender.Call(func() { sender.Mesh.Send(sender.Mesh.FindPeer(receiver.ID), mesh.ProtocolVotes, 0, message) })
		c.Run(roundTrip)
		require.Len(t, c.Closures, 1, expected)
		require.ErrorContains(t, c.Closures[0].Reason, expected)
		require.Empty(t, receiver.signers)
	}
}

func FuzzPeerMessages(f *testing.F) {
	commit := newCluster(f, 1, 0, 4).signVotes(newVote(1, 0, chain.StepPrecommit, testBlockID))
	summary := chain.Certificate{{Message: commit.Message, Signers: chain.Bitmap{1}}}
	f.Add(append([]byte{votefeed.KindOwn}, chain.MustMarshal(chain.Certificate{commit}.ToProto())...),
		slices.Concat([]byte{0, byte(mesh.ProtocolVotes), 9: 1, 21: 0}, chain.MustMarshal(summary.ToProto())))
	f.Fuzz(func(t *testing.T, votes, request []byte) {
		c, sender, receiver := newPair(t, 4)
		sender.Call(func() {
			sender.Mesh.Send(sender.Mesh.FindPeer(receiver.ID), mesh.ProtocolVotes, 0, votes)
			sender.Mesh.Send(sender.Mesh.FindPeer(receiver.ID), mesh.ProtocolFeeds, 0, request)
		})
		c.Run(time.Second)
		for message := range receiver.signers {
			require.Equal(t, commit.Message, message, "an unsigned vote was delivered")
		}
	})
}
