package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// With four equal validators, index i proposes round i of height 1 and round 0 of height i+1.
const nonProposer = 3

var (
	blockX, blockY = chaintest.NewBlockID("x"), chaintest.NewBlockID("y")
	nilBlock       chain.BlockID
	timeouts       = DefaultTimeouts()
)

// testNode drives one machine by hand, and queues its effects until a test takes them.
type testNode struct {
	t          *testing.T
	chain      *chaintest.Chain
	validators *chain.ValidatorSet
	index      int
	key        chain.PublicKey
	machine    *Machine
	lastCommit *chain.VoteGroup
	updates    []chain.Validator
	now        time.Duration
	timer      instant
	effects    []Effect
}

func newTestNode(t *testing.T, index int) *testNode {
	return newTestNodeWithConfig(t, index, RolePrimary, 1, 1, 1, 1)
}

func newTestNodeWithConfig(t *testing.T, index int, role Role, powers ...int64) *testNode {
	node := newUnreadTestNode(t, index, role, powers...)
	node.receiveRecord(protocol.Record{})
	return node
}

// newUnreadTestNode returns a node at height 1 that has not read its signer's record yet.
func newUnreadTestNode(t *testing.T, index int, role Role, powers ...int64) *testNode {
	node := &testNode{t: t, chain: chaintest.NewChain(powers...), index: index}
	node.validators = node.chain.State.Validators
	config := Config{Role: role, Timeouts: timeouts}
	if index != noValidator {
		node.key = node.validators.At(index).PublicKey
		config.Keys = []chain.PublicKey{node.key}
	}
	node.machine = NewMachine(config)
	node.handle(StartHeight{Height: 1, Validators: node.validators, BlockInterval: time.Second})
	return node
}

func (n *testNode) handle(event Event) {
	for _, effect := range n.machine.Handle(n.now, event) {
		switch effect := effect.(type) {
		case ScheduleTimer:
			n.timer = instant{at: effect.At, isSet: true}
		case Sign:
			for request := range slices.Chunk(effect.Requests, 1) {
				n.effects = append(n.effects, Sign{Requests: request})
			}
		default:
			n.effects = append(n.effects, effect)
		}
	}
}

func (n *testNode) receiveRecord(record protocol.Record) {
	n.handle(SignerRecords{Records: []KeyRecord{{Key: n.key, Record: record}}})
}

func (n *testNode) receiveResult(result protocol.SignResult) {
	n.handle(SignResults{Results: []KeyResult{{Key: n.key, SignResult: result}}})
}

// advanceClock sends only the Timer events that the machine has asked for.
func (n *testNode) advanceClock(duration time.Duration) {
	end := n.now + duration
	for n.timer.isSet && n.timer.at <= end {
		n.now, n.timer = max(n.now, n.timer.at), instant{}
		n.handle(Timer{})
	}
	n.now = end
}

func (n *testNode) newMessage(round int32, step chain.Step, block chain.BlockID) chain.Message {
	return chain.Message{
		Position: chain.Position{Height: n.machine.Status().Height, Round: round, Step: step}, Block: block,
	}
}

func (n *testNode) newVotes(round int32, step chain.Step, block chain.BlockID, indexes ...int) *chain.VoteGroup {
	return n.chain.SignGroup(n.validators, n.newMessage(round, step, block), indexes...)
}

func (n *testNode) receiveVotes(round int32, step chain.Step, block chain.BlockID, indexes ...int) {
	n.handle(Votes{Group: n.newVotes(round, step, block, indexes...)})
}

func (n *testNode) receiveProposal(round int32, block chain.BlockID, polRound int32) {
	message := n.newMessage(round, chain.StepProposal, block)
	message.POLRound = polRound
	n.handle(Proposal{Proposal: n.chain.Sign(n.validators, n.validators.ProposerAt(round), message)})
}

// receiveBlock delivers a proposal, and its block as valid and durable.
func (n *testNode) receiveBlock(round int32, block chain.BlockID, polRound int32) {
	n.receiveProposal(round, block, polRound)
	n.handle(BlockValidated{Height: 1, Block: block, Valid: true, Timely: true})
	n.handle(BlockStored{Height: 1, Block: block})
}

// takeRequest requires that the oldest open request is the given one.
func (n *testNode) takeRequest(round int32, step chain.Step, block chain.BlockID) protocol.SignRequest {
	n.t.Helper()
	request := takeEffect[Sign](n).Requests[0].SignRequest
	require.Equal(n.t, n.newMessage(round, step, block).String(), request.Message.String())
	return request
}

// signRequest is takeRequest with a signature as the answer.
func (n *testNode) signRequest(round int32, step chain.Step, block chain.BlockID) protocol.SignRequest {
	n.t.Helper()
	request := n.takeRequest(round, step, block)
	n.returnSignature(request.Message, request.Message)
	return request
}

func (n *testNode) returnSignature(requested, signed chain.Message) {
	n.receiveResult(protocol.SignResult{
		Requested: requested, Outcome: protocol.OutcomeSigned, Signed: n.chain.Sign(n.validators, n.index, signed),
	})
}

func (n *testNode) requireNoRequest() {
	n.t.Helper()
	requireNoEffect[Sign](n)
}

func (n *testNode) lockOnBlock(block chain.BlockID) {
	n.receiveBlock(0, block, noRound)
	n.signRequest(0, chain.StepPrevote, block)
	n.receiveVotes(0, chain.StepPrevote, block, 0, 1)
	n.signRequest(0, chain.StepPrecommit, block)
}

func (n *testNode) failRound(round int32) {
	n.receiveVotes(round, chain.StepPrecommit, nilBlock, 0, 1, 2)
	n.advanceClock(timeouts.FailedRound)
}

// commitHeight decides the current height in round 0 with the given signers, and starts the next.
func (n *testNode) commitHeight(signers ...int) {
	n.receiveProposal(0, blockX, noRound)
	commit := n.newVotes(0, chain.StepPrecommit, blockX, signers...)
	n.handle(Votes{Group: commit})
	n.startNextHeight(commit)
}

func (n *testNode) startNextHeight(commit *chain.VoteGroup) {
	next, err := n.validators.Advance(n.updates)
	require.NoError(n.t, err)
	event := StartHeight{
		Height: commit.Height + 1, Validators: next, LastValidators: n.validators,
		LastCommit: commit, RecordedCommit: n.lastCommit, BlockInterval: time.Second,
	}
	n.validators, n.lastCommit, n.effects = next, commit, nil
	n.handle(event)
}

func findEffect[T Effect](node *testNode) int {
	return slices.IndexFunc(node.effects, func(effect Effect) bool {
		_, matches := effect.(T)
		return matches
	})
}

// takeEffect removes and returns the oldest effect of type T.
func takeEffect[T Effect](node *testNode) T {
	node.t.Helper()
	offset := findEffect[T](node)
	require.GreaterOrEqual(node.t, offset, 0, "expected an effect of type %T", *new(T))
	effect := node.effects[offset].(T)
	node.effects = slices.Delete(node.effects, offset, offset+1)
	return effect
}

// takeLastEffect removes every effect of type T and returns the newest.
func takeLastEffect[T Effect](node *testNode) T {
	node.t.Helper()
	effect := takeEffect[T](node)
	for findEffect[T](node) >= 0 {
		effect = takeEffect[T](node)
	}
	return effect
}

func requireNoEffect[T Effect](node *testNode) {
	node.t.Helper()
	if offset := findEffect[T](node); offset >= 0 {
		node.t.Fatalf("unexpected effect %T %+v", node.effects[offset], node.effects[offset])
	}
}
