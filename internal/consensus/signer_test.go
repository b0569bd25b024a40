package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

func (n *testNode) refuseRequest(request protocol.SignRequest, outcome protocol.Outcome, lock protocol.Lock) {
	n.receiveResult(protocol.SignResult{Requested: request.Message, Outcome: outcome, Lock: lock})
}

func TestNothingIsSignedBeforeReadBack(t *testing.T) {
	node := newUnreadTestNode(t, nonProposer, RolePrimary, 1, 1, 1, 1)
	node.receiveBlock(0, blockX, noRound)
	node.advanceClock(time.Minute)
	node.requireNoRequest()
	node.receiveRecord(protocol.Record{
		ProtectionState: protocol.ProtectionState{HighWaterMark: chain.Position{Height: 2}},
	})
	node.requireNoRequest()
	node.receiveRecord(protocol.Record{})
	node.signRequest(0, chain.StepPrevote, blockX)
}

func TestRestartResumesFromRecord(t *testing.T) {
	node := newUnreadTestNode(t, nonProposer, RolePrimary, 1, 1, 1, 1)
	prevote := node.chain.Sign(node.validators, node.index, node.newMessage(1000, chain.StepPrevote, blockX))
	certificate := chain.Certificate{
		node.newVotes(999, chain.StepPrecommit, nilBlock, 0, 1), node.newVotes(999, chain.StepSkip, nilBlock, 2),
	}
	polka := node.newVotes(7, chain.StepPrevote, blockX, 0, 1, 2)
	node.receiveRecord(protocol.Record{
		ProtectionState: protocol.ProtectionState{
			HighWaterMark: prevote.Position, Lock: protocol.Lock{Height: 1, Round: 7, Block: blockX},
		},
		Issued: []chain.SignedMessage{prevote}, RoundCertificate: certificate, Polka: polka,
	})

	require.Equal(t, Status{
		Height: 1, Round: 1000, Step: chain.StepPrevote, ValidRound: 7,
		ValidBlock: blockX, Prevotes: chain.Bitmap{1 << nonProposer},
	}, node.machine.Status())
	require.Equal(t, KeyStatus{Step: chain.StepPrevote, LockedRound: 7, LockedBlock: blockX},
		node.machine.GetKeyStatus(node.key))
	for _, expected := range []*chain.VoteGroup{
		polka, certificate[0], certificate[1], chain.NewVoteGroup(node.index, prevote),
	} {
		require.Equal(t, expected, takeEffect[PublishVotes](node).Group)
	}
	require.Equal(t, blockX, takeEffect[FetchBlock](node).Block)
	node.requireNoRequest()

	node.receiveVotes(1000, chain.StepPrevote, nilBlock, 0, 1)
	require.Equal(t, certificate, node.signRequest(1000, chain.StepPrecommit, nilBlock).RoundCertificate)
}

func TestCommitInRecordDecides(t *testing.T) {
	node := newTestNode(t, nonProposer)
	commit := node.newVotes(3, chain.StepPrecommit, blockX, 0, 1, 2)
	node.receiveRecord(protocol.Record{
		ProtectionState: protocol.ProtectionState{HighWaterMark: chain.Position{Height: 2}}, Commit: commit,
	})
	require.Equal(t, commit, takeEffect[Decide](node).Commit)
}

func TestLockRefusalIsAdopted(t *testing.T) {
	node := newTestNode(t, nonProposer)
	node.receiveVotes(1, chain.StepPrevote, blockY, 0, 1)
	node.receiveBlock(1, blockY, noRound)
	node.refuseRequest(node.takeRequest(1, chain.StepPrevote, blockY), protocol.OutcomeLocked,
		protocol.Lock{Height: 1, Block: blockX})
	node.signRequest(1, chain.StepPrevote, nilBlock)
	require.Equal(t, blockX, node.machine.GetKeyStatus(node.key).LockedBlock)
	require.Equal(t, blockX, takeEffect[FetchBlock](node).Block)
}

func TestNilOnlyKeyPrevotesNil(t *testing.T) {
	node := newTestNode(t, nonProposer)
	node.receiveBlock(0, blockX, noRound)
	node.refuseRequest(node.takeRequest(0, chain.StepPrevote, blockX), protocol.OutcomeNilOnly, protocol.Lock{})
	node.signRequest(0, chain.StepPrevote, nilBlock)
}

func TestWinnersPrecommitIsPublishedAndLocks(t *testing.T) {
	node := newTestNode(t, nonProposer)
	node.receiveVotes(0, chain.StepPrevote, nilBlock, 0, 1)
	node.takeRequest(0, chain.StepPrevote, nilBlock)
	node.returnSignature(node.takeRequest(0, chain.StepPrecommit, nilBlock).Message,
		node.newMessage(0, chain.StepPrecommit, blockX))
	require.Equal(t, blockX, takeEffect[PublishVotes](node).Group.Block)
	require.Equal(t, blockX, node.machine.GetKeyStatus(node.key).LockedBlock)
}

func TestWinnersProposalIsPublishedWithItsBlock(t *testing.T) {
	node := newTestNode(t, 0)
	takeEffect[BuildBlock](node)
	node.handle(BlockBuilt{Height: 1, Block: blockX})
	requested := node.takeRequest(0, chain.StepProposal, blockX).Message
	winner := requested
	winner.Block = blockY
	node.returnSignature(requested, winner)
	require.Equal(t, blockY, takeEffect[FetchBlock](node).Block)
	requireNoEffect[PublishProposal](node)

	node.handle(BlockValidated{Height: 1, Block: blockY, Valid: true, Timely: true})
	require.Equal(t, winner, takeEffect[PublishProposal](node).Proposal.Message)
	node.signRequest(0, chain.StepPrevote, blockY)
}

func TestBurnedRoundsAreSkippedOnEntry(t *testing.T) {
	node := newTestNode(t, nonProposer)
	node.receiveRecord(protocol.Record{
		ProtectionState: protocol.ProtectionState{FencedRounds: protocol.FencedRounds{Height: 1, Round: 1}},
	})
	for round := range int32(2) {
		node.signRequest(round, chain.StepSkip, nilBlock)
		node.failRound(round)
	}
	node.receiveBlock(2, blockX, noRound)
	node.signRequest(2, chain.StepPrevote, blockX)
	commit := node.newVotes(2, chain.StepPrecommit, blockX, 0, 1, 2)
	node.handle(Votes{Group: commit})
	node.signRequest(2, chain.StepPrecommit, blockX)
	node.startNextHeight(commit)
	require.Equal(t, commit, node.signRequest(0, chain.StepSkip, nilBlock).LastCommit)
}

func TestSplitSlot(t *testing.T) {
	splitPrevote := func(t *testing.T) *testNode {
		node := newTestNode(t, nonProposer)
		node.receiveBlock(0, blockX, noRound)
		node.refuseRequest(node.takeRequest(0, chain.StepPrevote, blockX), protocol.OutcomeClosed, protocol.Lock{})
		node.advanceClock(timeouts.ClosedSlot - 1)
		node.requireNoRequest()
		return node
	}
	t.Run("precommit follows if the round goes on", func(t *testing.T) {
		node := splitPrevote(t)
		node.receiveVotes(0, chain.StepPrevote, blockX, 0, 1, 2)
		node.signRequest(0, chain.StepPrecommit, blockX)
		node.advanceClock(time.Minute)
		node.requireNoRequest()
	})
	t.Run("skip follows otherwise, until it is signed", func(t *testing.T) {
		node := splitPrevote(t)
		node.advanceClock(1)
		node.takeRequest(0, chain.StepSkip, nilBlock)
		node.advanceClock(timeouts.Unanswered)
		node.signRequest(0, chain.StepSkip, nilBlock)
		node.advanceClock(time.Minute)
		node.requireNoRequest()
	})
}

func TestLatePrecommitPrecedesNextHeight(t *testing.T) {
	node := newTestNode(t, nonProposer)
	commit := node.newVotes(0, chain.StepPrecommit, blockX, 0, 1, 2)
	firstValidators := node.validators
	node.startNextHeight(commit)
	request := takeEffect[Sign](node).Requests[0].SignRequest
	require.Equal(t, commit.Message, request.Message)

	signed := node.chain.Sign(firstValidators, node.index, request.Message)
	node.receiveResult(protocol.SignResult{Requested: request.Message, Outcome: protocol.OutcomeSigned, Signed: signed})
	require.Equal(t, chain.NewVoteGroup(node.index, signed), takeEffect[PublishVotes](node).Group)
}

func TestLatePrecommitFollowsACatchUp(t *testing.T) {
	node := newTestNode(t, nonProposer)
	recorded := node.newVotes(0, chain.StepPrecommit, blockX, 0, 1, 2)
	message := recorded.Message
	message.Height++
	node.handle(StartHeight{
		Height: 3, Validators: node.validators, LastValidators: node.validators, BlockInterval: time.Second,
		LastCommit: node.chain.SignGroup(node.validators, message, 0, 1, 2), RecordedCommit: recorded,
	})
	request := takeEffect[Sign](node).Requests[0].SignRequest
	require.Equal(t, message, request.Message)
	require.Equal(t, recorded, request.LastCommit)
}

func TestLatePrecommitRecoversSignatureOfDeadTwin(t *testing.T) {
	node := newTestNode(t, nonProposer)
	commit := node.newVotes(0, chain.StepPrecommit, blockX, 0, 1, 2)
	node.receiveRecord(protocol.Record{ProtectionState: protocol.ProtectionState{HighWaterMark: commit.Position}})
	node.handle(Votes{Group: commit})
	node.signRequest(0, chain.StepPrecommit, blockX)
	require.Equal(t, commit.Message, takeEffect[PublishVotes](node).Group.Message)
}
