package votefeed_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/mesh/feed"
	"github.com/haltsafe/haltsafe/internal/mesh/meshtest"
	"github.com/haltsafe/haltsafe/internal/votefeed"
)

// repairDelay is the feeds'. Whatever arrives earlier was flooded.
const repairDelay = 150 * time.Millisecond

func TestPrecommitsReachEveryNodeWithoutRepair(t *testing.T) {
	c, vote := newCluster(t, 1, 30, 30), newVote(1, 0, chain.StepPrecommit, testBlockID)
	c.connectRandomly(5)
	for index, node := range c.nodes {
		node.publishVotes(c.signVotes(vote, index))
	}
	c.waitForVotes(repairDelay, vote, 30, c.nodes...)
	require.Equal(t, c.signVotes(vote), c.nodes[0].getCommit(1))
}

// countOwnVoteMessages increments sentCount for each later recipient of the node's own votes.
func (n *testNode) countOwnVoteMessages(sentCount *int) {
	n.Mesh.IsWithheld = func(id mesh.ProtocolID, header []byte) bool {
		if id == mesh.ProtocolVotes && header[0] == votefeed.KindOwn {
			*sentCount++
		}
		return false
	}
}

func TestOwnPrecommitGoesToAllPeersOnlyIfNotEchoedOrLate(t *testing.T) {
	for _, cause := range []string{"none", "withheld", "late"} {
		c, vote := newCluster(t, 1, 30, 1001), newVote(1, 0, chain.StepPrecommit, testBlockID)
		c.connectRandomly(20)
		voter, sentCount := c.nodes[0], 0
		for _, node := range c.nodes {
			switch cause {
			case "withheld":
				node.withholdVotes()
			case "late":
				node.Call(func() { node.votes.SetState(c.getState(1), c.signVotes(vote, 1)) })
			}
		}
		voter.countOwnVoteMessages(&sentCount)
		voter.publishVotes(c.signVotes(vote, 0))
		if cause != "late" {
			c.Run(time.Second)
		}
		if cause == "none" {
			require.Equal(t, feed.MinRecipientCount, sentCount)
		} else {
			require.GreaterOrEqual(t, sentCount, len(voter.Mesh.GetPeers()), cause)
		}
	}
}

func TestSlowdownHalvesRecipientsOfOwnVote(t *testing.T) {
	c, vote := newCluster(t, 1, 30, 100), newVote(1, 0, chain.StepPrecommit, testBlockID)
	c.connectRandomly(20)
	voter, sentCount := c.nodes[0], 0
	voter.Mesh.Self.Slowdown = 3
	voter.countOwnVoteMessages(&sentCount)
	voter.publishVotes(c.signVotes(vote, 0))
	c.waitForVotes(repairDelay, vote, 1, c.nodes[1:]...)
	require.Equal(t, (feed.MinRecipientCount+10)/2, sentCount, "1% of the power adds 10 recipients")
}

func TestPrevotesStopAtQuorum(t *testing.T) {
	c, vote := newCluster(t, 1, 3, 6), newVote(1, 0, chain.StepPrevote, testBlockID)
	c.connectInLine()
	c.nodes[0].publishVotes(c.signVotes(vote, 0, 1, 2, 3, 4))
	c.waitForVotes(repairDelay, vote, 5, c.nodes...)
	c.nodes[0].publishVotes(c.signVotes(vote, 5))
	c.sendVotes(c.nodes[0], c.nodes[1], c.signVotes(vote, 5))
	c.Run(2 * time.Second)
	require.Equal(t, 5, c.nodes[2].signers[vote].Count())
}

func TestLateVotesOfPreviousHeightReachNextProposer(t *testing.T) {
	c, vote := newCluster(t, 1, 4, 10), newVote(1, 2, chain.StepPrecommit, testBlockID)
	c.connectInLine()
	for _, node := range c.nodes {
		node.Call(func() { node.votes.SetState(c.getState(1), c.signVotes(vote, listIndexes(7)...)) })
	}
	first, last, nilVote := c.nodes[0], c.nodes[3], newVote(1, 2, chain.StepPrecommit, chain.BlockID{})
	first.publishVotes(c.signVotes(vote, 7), c.signVotes(nilVote, 8))
	c.waitForVotes(repairDelay, vote, 8, last)
	c.waitForVotes(0, nilVote, 1, last)

	// The link is down while the vote is sent.
	c.Disconnect(c.nodes[1].Node, c.nodes[2].Node)
	first.publishVotes(c.signVotes(vote, 9))
	c.Run(time.Second)
	c.Connect(c.nodes[1].Node, c.nodes[2].Node, roundTrip)
	c.waitForVotes(repairDelay, vote, 9, last)
	require.Equal(t, 9, last.getCommit(1).Len())
}

func TestExactQuorumCrossesWithholdingMajority(t *testing.T) {
	for seed := range uint64(5) {
		c, vote := newCluster(t, seed, 30, 10), newVote(1, 0, chain.StepPrevote, testBlockID)
		c.ConnectRandomly(3, func(_, _ *meshtest.Node) time.Duration { return roundTrip })
		c.Run(time.Second)
		// The correct nodes form a line, whose links are the last to be considered as feeds.
		correct := c.nodes[:7]
		for index, node := range correct[1:] {
			c.Connect(correct[index].Node, node.Node, roundTrip)
		}
		for _, node := range c.nodes[7:] {
			node.withholdVotes()
		}
		for index, node := range correct {
			node.publishVotes(c.signVotes(vote, index))
		}
		c.waitForVotes(3*time.Second, vote, 7, correct...)
	}
}

func TestRepairNodeInDistantRound(t *testing.T) {
	c := newCluster(t, 1, 2, 4)
	polka, ending := newVote(1, 3, chain.StepPrevote, testBlockID), newVote(1, 49, chain.StepPrecommit, chain.BlockID{})
	obsolete, open := newVote(1, 48, chain.StepPrecommit, chain.BlockID{}), newVote(1, 50, chain.StepPrevote, testBlockID)
	c.nodes[0].publishVotes(c.signVotes(polka), c.signVotes(obsolete), c.signVotes(ending), c.signVotes(open, 0))
	c.nodes[0].votes.SetRound(50)
	c.connectInLine()
	c.waitForVotes(0, polka, 3, c.nodes[1])
	c.waitForVotes(0, ending, 3, c.nodes[1])
	c.nodes[1].votes.SetRound(50)
	c.waitForVotes(time.Second, open, 1, c.nodes[1])
	require.Empty(t, c.nodes[1].signers[obsolete])
}

func TestHaltedNodesExchangeOnlyStatuses(t *testing.T) {
	c := newCluster(t, 1, 10, 30)
	c.connectRandomly(3)
	for round := range int32(6) {
		for index, node := range c.nodes {
			node.votes.SetRound(round)
			node.publishVotes(c.signVotes(newVote(1, round, chain.StepPrevote, chain.BlockID{}), index, 10+index, 20+index))
			if round < 5 {
				node.publishVotes(c.signVotes(newVote(1, round, chain.StepSkip, chain.BlockID{}), index, 10+index, 20+index))
			}
		}
		c.Run(time.Second)
	}
	for _, node := range c.nodes {
		node.Mesh.IsWithheld = failOnMessage(t)
	}
	c.Run(10 * time.Second)
}

func TestNodeOneHeightBehindGetsCommitAndOneFurtherBehindOnlyHeights(t *testing.T) {
	c, vote := newCluster(t, 1, 2, 4), newVote(1, 7, chain.StepPrecommit, testBlockID)
	ahead, behind := c.nodes[0], c.nodes[1]
	ahead.votes.SetState(c.getState(1), c.signVotes(vote))
	c.Connect(ahead.Node, behind.Node, roundTrip)
	c.waitForVotes(time.Second, vote, 4, behind)

	behind.peerHeight = 0
	c.Run(800 * time.Millisecond)
	require.Zero(t, behind.peerHeight, "the node may still be executing the block")
	c.Run(time.Second)
	require.EqualValues(t, 1, behind.peerHeight)

	ahead.votes.SetState(c.getState(20), nil)
	c.Run(time.Second)
	require.EqualValues(t, 20, behind.peerHeight)
	source := c.addNode(meshtest.NodeOptions{})
	c.Connect(source.Node, ahead.Node, roundTrip)
	c.Run(time.Second)
	ahead.Mesh.IsWithheld = failOnMessage(t)
	c.sendVotes(source, ahead, c.signVotes(newVote(21, 0, chain.StepPrevote, testBlockID)))
}

func TestDetectEquivocationTowardDifferentPeers(t *testing.T) {
	c := newCluster(t, 1, 5, 4)
	c.connectInLine()
	c.sendVotes(c.nodes[1], c.nodes[0], c.signVotes(newVote(1, 0, chain.StepPrevote, testBlockID), 3))
	c.sendVotes(c.nodes[3], c.nodes[4], c.signVotes(newVote(1, 0, chain.StepPrevote, chain.BlockID{}), 3))
	c.Run(2 * time.Second)
	for _, node := range c.nodes {
		require.Equal(t, []int{3}, node.conflicts)
	}
}

func TestSentryPublishesVotesOfItsValidatorToAllPeers(t *testing.T) {
	c, vote := newCluster(t, 1, 20, 4), newVote(1, 0, chain.StepPrecommit, testBlockID)
	sentry, others := c.nodes[0], c.nodes[1:]
	validator := c.addNode(meshtest.NodeOptions{IsGuarded: true})
	for _, node := range c.nodes[1:] {
		c.Connect(sentry.Node, node.Node, roundTrip)
	}
	c.Run(time.Second)
	validator.publishVotes(c.signVotes(vote, 0))
	c.waitForVotes(2*roundTrip, vote, 1, others...)
	others[0].publishVotes(c.signVotes(vote, 1, 2))
	c.waitForVotes(2*roundTrip, vote, 3, validator)
}

func TestRepublishedVoteIsNotSentAgain(t *testing.T) {
	c := newCluster(t, 1, 2, 4)
	c.connectInLine()
	votes := c.signVotes(newVote(1, 0, chain.StepPrevote, testBlockID), 0)
	c.nodes[0].publishVotes(votes)
	c.Run(time.Second)
	for _, node := range c.nodes {
		node.Mesh.IsWithheld = failOnMessage(t)
		node.publishVotes(votes)
	}
	c.Run(time.Second)
}
