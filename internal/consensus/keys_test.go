package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// newManyKeyNode returns a node among ten equal validators. Index i proposes round i.
func newManyKeyNode(t *testing.T, role Role, indexes ...int) *testNode {
	node := newUnreadTestNode(t, noValidator, role, slices.Repeat([]int64{1}, 10)...)
	node.setKeys(indexes...)
	node.receiveRecords(protocol.Record{}, indexes...)
	return node
}

func (n *testNode) getKey(index int) chain.PublicKey { return n.validators.At(index).PublicKey }

func (n *testNode) setKeys(indexes ...int) {
	var event SetKeys
	for _, index := range indexes {
		event.Keys = append(event.Keys, n.getKey(index))
	}
	n.handle(event)
}

func (n *testNode) receiveRecords(record protocol.Record, indexes ...int) {
	var event SignerRecords
	for _, index := range indexes {
		event.Records = append(event.Records, KeyRecord{Key: n.getKey(index), Record: record})
	}
	n.handle(event)
}

// takeRequests requires that the oldest open requests are the given vote of the keys at indexes, and returns
// their signatures.
func (n *testNode) takeRequests(round int32, step chain.Step, block chain.BlockID, indexes ...int) []KeyResult {
	n.t.Helper()
	var results []KeyResult
	for _, index := range indexes {
		request, expected := takeEffect[Sign](n).Requests[0], n.newMessage(round, step, block)
		require.Equal(n.t, n.getKey(index), request.Key, "expected index %d", index)
		require.Equal(n.t, expected.String(), request.Message.String(), "index %d", index)
		results = append(results, n.newResult(index, expected))
	}
	return results
}

func (n *testNode) newResult(index int, message chain.Message) KeyResult {
	return KeyResult{Key: n.getKey(index), SignResult: protocol.SignResult{
		Requested: message, Outcome: protocol.OutcomeSigned, Signed: n.chain.Sign(n.validators, index, message),
	}}
}

func TestStepOfManyKeysIsOneRequestAndOneGroup(t *testing.T) {
	node := newManyKeyNode(t, RolePrimary, 9, 7, 8)
	node.receiveProposal(0, blockX, noRound)
	effects := node.machine.Handle(0, BlockValidated{Height: 1, Block: blockX, Valid: true, Timely: true})
	require.Len(t, effects[0].(Sign).Requests, 3)

	var results []KeyResult
	for _, index := range []int{9, 7, 8} {
		results = append(results, node.newResult(index, node.newMessage(0, chain.StepPrevote, blockX)))
	}
	node.handle(SignResults{Results: results})
	require.Equal(t, node.newVotes(0, chain.StepPrevote, blockX, 7, 8, 9), takeEffect[PublishVotes](node).Group)
	requireNoEffect[PublishVotes](node)
}

func TestEachKeyKeepsItsOwnLock(t *testing.T) {
	node := newManyKeyNode(t, RolePrimary, 7, 8, 9)
	// The other node has won the slot of key 7 with a precommit for a block, and that of key 8 with nil.
	node.handle(SignResults{Results: []KeyResult{
		node.newResult(7, node.newMessage(0, chain.StepPrecommit, blockX)),
		node.newResult(8, node.newMessage(0, chain.StepPrecommit, nilBlock)),
	}})
	require.Equal(t, node.newVotes(0, chain.StepPrecommit, blockX, 7), takeEffect[PublishVotes](node).Group)
	require.Equal(t, node.newVotes(0, chain.StepPrecommit, nilBlock, 8), takeEffect[PublishVotes](node).Group)
	node.receiveVotes(1, chain.StepPrevote, blockY, 0, 1, 2, 3)
	node.receiveBlock(1, blockY, noRound)
	node.takeRequests(1, chain.StepPrevote, nilBlock, 7)
	node.takeRequests(1, chain.StepPrevote, blockY, 8, 9)
}

func TestUnreadBurnedAndSlowKeysDelayNoOther(t *testing.T) {
	const unread, burned, slow, healthy = 6, 7, 8, 9
	node := newManyKeyNode(t, RolePrimary, slow, healthy)
	node.setKeys(unread, burned, slow, healthy)
	var fenced protocol.Record
	fenced.FencedRounds = protocol.FencedRounds{Height: 1}
	node.receiveRecords(fenced, burned)
	node.takeRequests(0, chain.StepSkip, nilBlock, burned)
	node.receiveBlock(0, blockX, noRound)
	node.handle(SignResults{Results: node.takeRequests(0, chain.StepPrevote, blockX, slow, healthy)[1:]})
	node.receiveVotes(0, chain.StepPrevote, blockX, 0, 1, 2, 3, 4, 5)
	node.handle(SignResults{Results: node.takeRequests(0, chain.StepPrecommit, blockX, slow, healthy)[1:]})
	node.receiveVotes(0, chain.StepPrecommit, blockX, 0, 1, 2, 3, 4, 5)
	require.True(t, takeEffect[Decide](node).Commit.Signers.Has(healthy))
	node.requireNoRequest()

	node.receiveRecords(protocol.Record{}, unread)
	node.takeRequests(0, chain.StepPrecommit, blockX, unread)
}

func TestKeysVotePastTheirOwnNodesAbsentProposer(t *testing.T) {
	node := newManyKeyNode(t, RolePrimary, 0, 9)
	require.Equal(t, node.getKey(0).Address(), takeEffect[BuildBlock](node).Proposer)
	node.handle(Reachability{Reachable: chain.Bitmap{0b11111110, 0b11}})
	node.takeRequests(0, chain.StepPrevote, nilBlock, 9)
	node.requireNoRequest()
	node.handle(BlockBuilt{Height: 1, Block: blockX})
	node.takeRequests(0, chain.StepProposal, blockX, 0)
}

func TestStandbyHedgesOnlyForKeysWhosePrimaryRuns(t *testing.T) {
	node := newManyKeyNode(t, RoleStandby, 8, 9)
	silent := protocol.SignResult{Outcome: protocol.OutcomeSigned, PrimarySilent: true}
	node.handle(SignResults{Results: []KeyResult{{Key: node.getKey(9), SignResult: silent}}})
	node.handle(Reachability{Reachable: chain.Bitmap{0b11111110, 0b11}})
	node.takeRequests(0, chain.StepPrevote, nilBlock, 9)
	node.requireNoRequest()
	node.advanceClock(timeouts.Hedge)
	node.takeRequests(0, chain.StepPrevote, nilBlock, 8)
}

func TestKeysChangeWithinRound(t *testing.T) {
	node := newManyKeyNode(t, RolePrimary, 0, 8, 9)
	node.receiveBlock(0, blockX, noRound)
	results := node.takeRequests(0, chain.StepPrevote, blockX, 0, 8, 9)
	node.setKeys(7, 9)
	node.handle(SignResults{Results: results})
	require.Equal(t, node.newVotes(0, chain.StepPrevote, blockX, 9), takeEffect[PublishVotes](node).Group)

	// A key that returns waits for its record, like a new one.
	node.setKeys(7, 8, 9)
	node.requireNoRequest()
	node.receiveRecords(protocol.Record{}, 7)
	node.takeRequests(0, chain.StepPrevote, blockX, 7)
	node.setKeys()
	node.advanceClock(time.Minute)
	node.requireNoRequest()
}

func TestRemovedProposerSignsNoBuiltBlock(t *testing.T) {
	node := newManyKeyNode(t, RolePrimary, 0, 9)
	takeEffect[BuildBlock](node)
	node.setKeys(9)
	node.handle(BlockBuilt{Height: 1, Block: blockX})
	node.requireNoRequest()
}

func TestCertificateOfManyRecordsIsPublishedOnce(t *testing.T) {
	node := newManyKeyNode(t, RolePrimary, 7, 8, 9)
	polka := node.newVotes(0, chain.StepPrevote, blockX, 0, 1, 2, 3, 4, 5, 6)
	node.receiveRecords(protocol.Record{Polka: polka}, 7, 8, 9)
	require.Equal(t, polka, takeEffect[PublishVotes](node).Group)
	requireNoEffect[PublishVotes](node)
}
