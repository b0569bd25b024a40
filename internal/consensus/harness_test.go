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
	machine    *Machine
	lastCommit *chain.VoteGroup
	now        time.Duration
	timer      instant
	effects    []Effect
}

func newTestNode(t *testing.T, index int) *testNode {
	return newTestNodeWithConfig(t, index, RolePrimary, 1, 1, 1, 1)
}

func newTestNodeWithConfig(t *testing.T, index int, role Role, powers ...int64) *testNode {
	node := newUnreadTestNode(t, index, role, powers...)
	node.handle(SignerRecord{})
	return node
}

// newUnreadTestNode returns a node at height 1 that has not read its signer's record yet.
func newUnreadTestNode(t *testing.T, index int, role Role, powers ...int64) *testNode {
	node := &testNode{t: t, chain: chaintest.NewChain(powers...), index: index}
	node.validators = node.chain.State.Validators
	config := Config{Role: role, Timeouts: timeouts}
	if index != noValidator {
		config.PublicKey = new(node.validators.At(index).PublicKey)
	}
	node.machine = NewMachine(config)
	node.handle(StartHeight{Height: 1, Validators: node.validators, BlockInterval: time.Second})
	return node
}

func (node *testNode) handle(event Event) {
	for _, effect := range node.machine.Handle(node.now, event) {
		if schedule, isTimer := effect.(ScheduleTimer); isTimer {
			node.timer = instant{at: schedule.At, isSet: true}
		} else {
			node.effects = append(node.effects, effect)
		}
	}
}

// advanceClock sends only the Timer events that the machine has asked for.
func (node *testNode) advanceClock(duration time.Duration) {
	end := node.now + duration
	for node.timer.isSet && node.timer.at <= end {
		node.now, node.timer = max(node.now, node.timer.at), instant{}
		node.handle(Timer{})
	}
	node.now = end
}

func (node *testNode) newMessage(round int32, step chain.Step, block chain.BlockID) chain.Message {
	return chain.Message{Position: chain.Position{Height: node.machine.Status().Height, Round: round, Step: step}, Block: block}
}

func (node *testNode) newVotes(round int32, step chain.Step, block chain.BlockID, indexes ...int) *chain.VoteGroup {
	return node.chain.SignGroup(node.validators, node.newMessage(round, step, block), indexes...)
}

func (node *testNode) receiveVotes(round int32, step chain.Step, block chain.BlockID, indexes ...int) {
	node.handle(Votes{Group: node.newVotes(round, step, block, indexes...)})
}

func (node *testNode) receiveProposal(round int32, block chain.BlockID, polRound int32) {
	message := node.newMessage(round, chain.StepProposal, block)
	message.POLRound = polRound
	node.handle(Proposal{Proposal: node.chain.Sign(node.validators, node.validators.ProposerAt(round), message)})
}

// receiveBlock delivers a proposal, and its block as valid and durable.
func (node *testNode) receiveBlock(round int32, block chain.BlockID, polRound int32) {
	node.receiveProposal(round, block, polRound)
	node.handle(BlockValidated{Height: 1, Block: block, Valid: true, Timely: true})
	node.handle(BlockStored{Height: 1, Block: block})
}

// takeRequest requires that the oldest open request is the given one.
func (node *testNode) takeRequest(round int32, step chain.Step, block chain.BlockID) protocol.SignRequest {
	node.t.Helper()
	request := takeEffect[Sign](node).Request
	require.Equal(node.t, node.newMessage(round, step, block).String(), request.Message.String())
	return request
}

// signRequest is takeRequest with a signature as the answer.
func (node *testNode) signRequest(round int32, step chain.Step, block chain.BlockID) protocol.SignRequest {
	node.t.Helper()
	request := node.takeRequest(round, step, block)
	node.returnSignature(request.Message, request.Message)
	return request
}

func (node *testNode) returnSignature(requested, signed chain.Message) {
	node.handle(SignResult{Result: protocol.SignResult{
		Requested: requested, Outcome: protocol.OutcomeSigned, Signed: node.chain.Sign(node.validators, node.index, signed),
	}})
}

func (node *testNode) requireNoRequest() {
	node.t.Helper()
	requireNoEffect[Sign](node)
}

func (node *testNode) lockOnBlock(block chain.BlockID) {
	node.receiveBlock(0, block, noRound)
	node.signRequest(0, chain.StepPrevote, block)
	node.receiveVotes(0, chain.StepPrevote, block, 0, 1)
	node.signRequest(0, chain.StepPrecommit, block)
}

func (node *testNode) failRound(round int32) {
	node.receiveVotes(round, chain.StepPrecommit, nilBlock, 0, 1, 2)
	node.advanceClock(timeouts.FailedRound)
}

// commitHeight decides the current height in round 0 with the given signers, and starts the next.
func (node *testNode) commitHeight(signers ...int) {
	node.receiveProposal(0, blockX, noRound)
	commit := node.newVotes(0, chain.StepPrecommit, blockX, signers...)
	node.handle(Votes{Group: commit})
	node.startNextHeight(commit)
}

func (node *testNode) startNextHeight(commit *chain.VoteGroup) {
	next, err := node.validators.Advance(nil)
	require.NoError(node.t, err)
	event := StartHeight{
		Height: commit.Height + 1, Validators: next, LastValidators: node.validators,
		LastCommit: commit, RecordedCommit: node.lastCommit, BlockInterval: time.Second,
	}
	node.validators, node.lastCommit, node.effects = next, commit, nil
	node.handle(event)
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
