package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
)

func TestCommitInFirstRound(t *testing.T) {
	node := newTestNode(t, nonProposer)
	node.receiveProposal(0, blockX, noRound)
	node.requireNoRequest()
	node.handle(BlockValidated{Height: 1, Block: blockX, Valid: true, Timely: true})
	node.signRequest(0, chain.StepPrevote, blockX)

	node.receiveVotes(0, chain.StepPrevote, blockX, 0, 1)
	node.requireNoRequest() // The block is not durable yet.
	node.handle(BlockStored{Height: 1, Block: blockX})
	request := node.signRequest(0, chain.StepPrecommit, blockX)
	require.Equal(t, 3, request.Polka.Len())

	node.receiveVotes(0, chain.StepPrecommit, blockX, 0, 1)
	commit := takeEffect[Decide](node).Commit
	require.NoError(t, node.validators.VerifyCommit(node.chain.Genesis.ChainID, 1, commit))
	node.receiveVotes(0, chain.StepPrecommit, blockX, 2)
	requireNoEffect[Decide](node)
	node.requireNoRequest()
}

func TestExactlyTwoThirdsCommitNothing(t *testing.T) {
	node := newTestNodeWithConfig(t, noValidator, RolePrimary, 100, 100, 99, 1)
	node.receiveVotes(0, chain.StepPrecommit, blockX, 0, 1)
	node.advanceClock(time.Hour)
	requireNoEffect[Decide](node)
	require.Zero(t, node.machine.Status().Round)

	node.receiveVotes(0, chain.StepPrecommit, blockX, 3)
	require.Equal(t, blockX, takeEffect[Decide](node).Commit.Block)
	require.Equal(t, blockX, takeEffect[FetchBlock](node).Block)
}

func TestPrevoteNilForUnacceptableBlock(t *testing.T) {
	for name, event := range map[string]BlockValidated{
		"invalid":  {Height: 1, Block: blockX, Timely: true},
		"untimely": {Height: 1, Block: blockX, Valid: true},
	} {
		t.Run(name, func(t *testing.T) {
			node := newTestNode(t, nonProposer)
			node.receiveProposal(0, blockX, noRound)
			node.handle(event)
			node.signRequest(0, chain.StepPrevote, nilBlock)
		})
	}
}

func TestRefuseFutureBlockTimeThatHalfThePowerAccepts(t *testing.T) {
	node := newTestNode(t, nonProposer)
	for round, block := range []chain.BlockID{blockY, blockX} {
		round := int32(round)
		node.receiveProposal(round, block, noRound)
		node.receiveVotes(round, chain.StepPrevote, block, 0, 1)
		node.handle(BlockValidated{Height: 1, Block: block, Valid: true})
		node.signRequest(round, chain.StepPrevote, nilBlock)
		node.receiveVotes(round, chain.StepPrevote, nilBlock, 2)
		node.signRequest(round, chain.StepPrecommit, nilBlock)
		node.failRound(round)
	}
}

func TestProposeEarliestTimeWhenQuorumNeedsSlowClock(t *testing.T) {
	node := newTestNode(t, newTestNode(t, nonProposer).validators.ProposerAt(maxRefusedRounds))
	others := slices.DeleteFunc([]int{0, 1, 2, 3}, func(index int) bool { return index == node.machine.keys[0].index })
	for round, block := range []chain.BlockID{blockY, blockX} {
		round := int32(round)
		node.receiveBlock(round, block, noRound)
		node.signRequest(round, chain.StepPrevote, block)
		node.receiveVotes(round, chain.StepPrevote, nilBlock, others[:2]...)
		node.signRequest(round, chain.StepPrecommit, nilBlock)
		node.receiveVotes(round, chain.StepPrecommit, nilBlock, others...)
		node.advanceClock(timeouts.FailedRound)
	}
	require.True(t, takeEffect[BuildBlock](node).UseEarliestTime)
}

func TestPrevoteNilAtOnceForBadShards(t *testing.T) {
	node := newTestNode(t, nonProposer)
	node.receiveProposal(0, blockX, noRound)
	node.handle(BlockUnavailable{Height: 1, Block: blockX})
	node.signRequest(0, chain.StepPrevote, nilBlock)
}

func TestLockHoldsUntilLaterPolka(t *testing.T) {
	node := newTestNode(t, nonProposer)
	node.lockOnBlock(blockX)
	node.failRound(0)

	node.receiveBlock(1, blockY, noRound)
	node.signRequest(1, chain.StepPrevote, nilBlock)
	node.receiveVotes(1, chain.StepPrecommit, nilBlock, 0, 1, 2)
	node.advanceClock(timeouts.FailedRound)

	node.receiveBlock(2, blockY, 1)
	node.requireNoRequest()
	node.receiveVotes(1, chain.StepPrevote, blockY, 0, 1, 2)
	request := node.signRequest(2, chain.StepPrevote, blockY)
	require.EqualValues(t, 1, request.ProofOfLockRound)
	require.Equal(t, blockX, node.machine.GetKeyStatus(node.key).LockedBlock)
}

func TestOlderPolkaDoesNotLiftLock(t *testing.T) {
	node := newTestNode(t, nonProposer)
	node.receiveVotes(1, chain.StepPrevote, blockX, 0, 1, 2)
	node.receiveBlock(1, blockX, noRound)
	node.signRequest(1, chain.StepPrevote, blockX)
	node.signRequest(1, chain.StepPrecommit, blockX)
	node.receiveVotes(0, chain.StepPrevote, blockY, 0, 1, 2)
	node.failRound(1)
	node.receiveBlock(2, blockY, 0)
	node.signRequest(2, chain.StepPrevote, nilBlock)
}

func TestProposerRepeatsValidBlock(t *testing.T) {
	node := newTestNode(t, 1)
	node.receiveBlock(0, blockX, noRound)
	node.signRequest(0, chain.StepPrevote, blockX)
	node.receiveVotes(0, chain.StepPrevote, blockX, 0, 2)
	node.signRequest(0, chain.StepPrecommit, blockX)
	node.receiveVotes(0, chain.StepPrecommit, nilBlock, 0, 2)
	node.advanceClock(timeouts.FailedRound)
	require.Zero(t, node.signRequest(1, chain.StepProposal, blockX).Message.POLRound)
	require.Equal(t, blockX, takeEffect[PublishProposal](node).Proposal.Block)
	requireNoEffect[BuildBlock](node)
}

func TestProposerReplacesValidBlockThatNobodyHas(t *testing.T) {
	node := newTestNode(t, 1)
	node.receiveVotes(0, chain.StepPrevote, blockX, 0, 2, 3)
	node.receiveVotes(1, chain.StepPrevote, nilBlock, 0)
	node.receiveVotes(0, chain.StepPrecommit, nilBlock, 0, 2, 3)
	node.advanceClock(timeouts.FailedRound)
	require.Equal(t, blockX, takeEffect[FetchBlock](node).Block)
	requireNoEffect[BuildBlock](node)
	node.advanceClock(timeouts.Propose / 2)
	require.EqualValues(t, 1, takeEffect[BuildBlock](node).Round)
}

func TestProposerDoesNotRepeatDiscardedBlock(t *testing.T) {
	node := newTestNode(t, 1)
	node.receiveProposal(0, blockX, noRound)
	node.handle(BlockValidated{Height: 1, Block: blockX, Valid: true, Timely: true})
	node.signRequest(0, chain.StepPrevote, blockX)
	node.handle(BlockDiscarded{Height: 1, Block: blockX})
	node.receiveVotes(0, chain.StepPrevote, blockX, 0, 2)
	require.Equal(t, blockX, takeEffect[FetchBlock](node).Block)
	node.receiveVotes(0, chain.StepPrecommit, nilBlock, 0, 2, 3)
	node.advanceClock(timeouts.FailedRound + timeouts.Propose/2)
	require.EqualValues(t, 1, takeEffect[BuildBlock](node).Round)
}

func TestRepeatedBlockIsJudgedAgain(t *testing.T) {
	for _, event := range []Event{
		BlockValidated{Height: 1, Block: blockX, Valid: true}, BlockDiscarded{Height: 1, Block: blockX},
	} {
		node := newTestNode(t, nonProposer)
		node.receiveProposal(0, blockX, noRound)
		node.handle(event)
		node.failRound(0)
		node.effects = nil
		node.receiveProposal(1, blockX, noRound)
		require.Equal(t, blockX, takeEffect[FetchBlock](node).Block)
		node.requireNoRequest()
		node.handle(BlockValidated{Height: 1, Block: blockX, Valid: true, Timely: true})
		node.takeRequest(1, chain.StepPrevote, blockX)
	}
}

func TestNilPrecommitWaitsWhileBlockCanWin(t *testing.T) {
	node := newTestNode(t, nonProposer)
	node.advanceClock(timeouts.Propose)
	node.signRequest(0, chain.StepPrevote, nilBlock)
	node.receiveVotes(0, chain.StepPrevote, blockX, 0, 1)
	node.advanceClock(timeouts.Vote - 1)
	node.receiveVotes(0, chain.StepPrevote, blockX, 2)
	node.advanceClock(timeouts.Propose)
	node.requireNoRequest()

	// The node never gets the block, and its key still signs the commit.
	node.receiveVotes(0, chain.StepPrecommit, blockX, 0, 1, 2)
	request := node.signRequest(0, chain.StepPrecommit, blockX)
	require.Equal(t, chain.StepPrecommit, request.Polka.Step)
}

func TestRoundThatCannotCommitWaitsForNoTimeout(t *testing.T) {
	node := newTestNode(t, nonProposer)
	node.receiveVotes(0, chain.StepPrevote, nilBlock, 1, 2)
	node.signRequest(0, chain.StepPrevote, nilBlock)
	node.signRequest(0, chain.StepPrecommit, nilBlock)
	node.receiveVotes(0, chain.StepPrecommit, nilBlock, 1, 2)
	require.EqualValues(t, 1, node.machine.Status().Round)
}

func TestSkipsEndRoundButNeverCommit(t *testing.T) {
	node := newTestNode(t, noValidator)
	node.receiveVotes(0, chain.StepPrecommit, blockX, 0, 1)
	node.receiveVotes(0, chain.StepSkip, nilBlock, 2, 3)
	node.advanceClock(timeouts.FailedRound)
	requireNoEffect[Decide](node)
	entered := takeLastEffect[EnterRound](node)
	require.EqualValues(t, 1, entered.Round)
	require.NoError(t, node.validators.VerifyQuorum(node.chain.Genesis.ChainID, entered.Certificate...))
}

func TestRoundEndsWithoutDelayOnlyIfMoreThanOneThirdSkip(t *testing.T) {
	node := newTestNodeWithConfig(t, noValidator, RolePrimary, 1, 1, 1, 1, 1, 1)
	node.receiveVotes(0, chain.StepPrecommit, nilBlock, 0, 1, 2)
	node.receiveVotes(0, chain.StepSkip, nilBlock, 3, 4)
	require.Zero(t, node.machine.Status().Round)
	node.receiveVotes(0, chain.StepSkip, nilBlock, 5)
	require.EqualValues(t, 1, node.machine.Status().Round)
}

func TestRoundSkippingNeedsMoreThanOneThird(t *testing.T) {
	node := newTestNodeWithConfig(t, noValidator, RolePrimary, 100, 100, 99, 1)
	node.receiveProposal(1000, blockX, noRound)
	node.receiveVotes(1000, chain.StepPrevote, blockX, 0)
	node.receiveVotes(1000, chain.StepPrecommit, blockX, 0)
	require.Zero(t, node.machine.Status().Round)
	node.receiveVotes(1000, chain.StepSkip, nilBlock, 3)
	require.Len(t, takeLastEffect[EnterRound](node).Certificate, 3)
	require.EqualValues(t, 1000, node.machine.Status().Round)
	require.Equal(t, blockX, node.machine.Status().Proposal)

	node.receiveVotes(7, chain.StepPrecommit, blockY, 0, 1, 2)
	require.EqualValues(t, 7, takeEffect[Decide](node).Commit.Round)
}

func TestEquivocatorCountsForBothValues(t *testing.T) {
	node := newTestNode(t, noValidator)
	node.receiveVotes(0, chain.StepPrecommit, blockY, 0)
	node.receiveVotes(0, chain.StepPrecommit, nilBlock, 0)
	node.receiveVotes(0, chain.StepPrecommit, blockX, 1)
	node.receiveVotes(0, chain.StepPrecommit, blockX, 2)
	requireNoEffect[Decide](node)
	node.receiveVotes(0, chain.StepPrecommit, blockX, 0)
	require.Equal(t, blockX, takeEffect[Decide](node).Commit.Block)
}

func TestTimeoutsAreBoundedAndConstantDuringHalt(t *testing.T) {
	node := newTestNode(t, noValidator)
	node.advanceClock(time.Hour)
	require.Equal(t, timeouts.Vote, node.machine.scaleTimeout(timeouts.Vote))
	for round := range int32(20) {
		node.receiveVotes(round, chain.StepPrecommit, blockX, 0, 1)
		node.receiveVotes(round, chain.StepPrecommit, nilBlock, 2)
		node.advanceClock(3 * timeouts.Vote)
		require.Equal(t, round+1, node.machine.Status().Round)
	}
	require.Equal(t, 3*timeouts.Vote, node.machine.scaleTimeout(timeouts.Vote))
}

func TestMemoryIsBoundedInRoundsAndValues(t *testing.T) {
	node := newTestNode(t, noValidator)
	addUnsigned := func(round int32, step chain.Step, block chain.BlockID, indexes ...int) {
		group := &chain.VoteGroup{Message: node.newMessage(round, step, block)}
		for _, index := range indexes {
			group.Add(index, chain.Signature{})
		}
		node.handle(Votes{Group: group})
	}
	for round := range int32(2000) {
		block := blockX
		block.Time += int64(round)
		addUnsigned(round, chain.StepPrevote, block, 0, 1, 2)
		addUnsigned(1_000_000+round, chain.StepPrevote, block, 3)
	}
	for offset := range int64(2000) {
		block := blockY
		block.Time += offset
		addUnsigned(1999, chain.StepPrevote, block, 3)
	}
	height := &node.machine.height
	require.Len(t, height.votes, retainedRounds+1)
	require.Len(t, height.blocks, maxTrackedBlocks)
	require.Len(t, height.future.byValidator[3], maxFutureMessages)
	require.Len(t, node.machine.round.votes.prevotes.tallies, 3)
	require.EqualValues(t, 1999, node.machine.Status().ValidRound)
}
