package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/consensus"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

const firstHeight = 10

var readySigner = SignerCondition{IsReady: true, IsConnected: true}

// testNode runs a driver among five equal validators, and records its effects.
type testNode struct {
	*chaintest.Chain
	driver        *Driver
	now           time.Duration
	commitHeight  int64
	hasDemand     bool
	ownStatements []Statement
	signCount     int
}

func startTestNode(edits ...func(*chaintest.Chain, *Config)) *testNode {
	n := &testNode{Chain: chaintest.NewChain(1, 1, 1, 1, 1), now: time.Hour}
	config := Config{Consensus: consensus.Config{Timeouts: consensus.DefaultTimeouts()}}
	for _, edit := range edits {
		edit(n.Chain, &config)
	}
	n.driver = NewDriver(n.now, config)
	n.startHeightAfter(firstHeight)
	return n
}

func useFirstKey(testChain *chaintest.Chain, config *Config) {
	config.Consensus.Keys = []chain.PublicKey{testChain.State.Validators.At(0).PublicKey}
}

func (n *testNode) handleEvent(event Event) {
	for _, effect := range n.driver.Handle(n.now, event) {
		switch effect := effect.(type) {
		case Commit:
			n.commitHeight = effect.Commit.Height
		case SetStatementDemand:
			n.hasDemand = effect.IsActive
		case SetOwnStatements:
			n.ownStatements = effect.Statements
		case consensus.Sign:
			n.signCount++
		}
	}
}

func (n *testNode) getKey(index int) chain.PublicKey { return n.State.Validators.At(index).PublicKey }

// newCondition gives signer to the first key.
func (n *testNode) newCondition(signer SignerCondition) Condition {
	return Condition{Signers: map[chain.PublicKey]SignerCondition{n.getKey(0): signer}}
}

func (n *testNode) receiveRecord(record protocol.Record) {
	n.handleEvent(consensus.SignerRecords{Records: []consensus.KeyRecord{{Key: n.getKey(0), Record: record}}})
}

func (n *testNode) receiveSignature(signed chain.SignedMessage) {
	result := protocol.SignResult{Outcome: protocol.OutcomeSigned, Signed: signed}
	n.handleEvent(consensus.SignResults{Results: []consensus.KeyResult{{Key: n.getKey(0), SignResult: result}}})
}

func (n *testNode) startHeightAfter(height int64) {
	n.State = new(*n.State)
	n.State.Height = height
	n.State.LastBlockID.Time = height * int64(time.Second)
	n.handleEvent(StartHeight{State: n.State, Condition: n.newCondition(readySigner)})
}

func (n *testNode) receivePrecommits() {
	precommit := chain.Message{
		Position: chain.Position{Height: n.State.Height + 1, Step: chain.StepPrecommit},
		Block:    chain.BlockID{Hash: chain.Hash{1}, PartsHash: chain.Hash{1}, PartCount: 1, Time: 1},
	}
	n.handleEvent(consensus.Votes{Group: n.SignGroup(n.State.Validators, precommit)})
}

// receiveStatements delivers a copy of template from each of the last validatorCount validators.
func (n *testNode) receiveStatements(validatorCount int, age time.Duration, template Statement) {
	var event Statements
	for index := range validatorCount {
		template.Validator = n.State.Validators.At(4 - index).Address
		template.SignedAfter = n.now - age
		event.Statements = append(event.Statements, template)
	}
	n.handleEvent(event)
}

func newStatementAt(height int64) Statement {
	return Statement{Height: height, PrecommitBound: height, CanVote: true}
}

func (n *testNode) advanceTime(duration time.Duration) {
	for endTime := n.now + duration; n.now < endTime; {
		n.now = min(endTime, n.now+500*time.Millisecond)
		n.handleEvent(Tick{Condition: n.newCondition(readySigner)})
	}
}

func (n *testNode) getStatus() Status {
	status := n.driver.GetStatus(n.now)
	status.SinceCommit = 0
	return status
}

func startConfirmedNode(edits ...func(*chaintest.Chain, *Config)) *testNode {
	n := startTestNode(edits...)
	n.driver.startTime -= maxRecordAge
	n.receiveStatements(4, 0, newStatementAt(firstHeight))
	return n
}

func TestChainAtFullPaceNeedsNoStatements(t *testing.T) {
	n := startConfirmedNode()
	for range 100 {
		n.advanceTime(time.Second)
		n.receivePrecommits()
		require.Equal(t, n.State.Height+1, n.commitHeight)
		n.startHeightAfter(n.commitHeight)
		require.False(t, n.hasDemand)
		require.Zero(t, n.getStatus())
	}
}

func TestOldPrecommitsWaitForQuorumOfStatements(t *testing.T) {
	n := startConfirmedNode()
	n.advanceTime(8 * time.Second)
	n.receivePrecommits()
	require.True(t, n.hasDemand)
	n.receiveStatements(5, 7*time.Second, newStatementAt(firstHeight))
	n.receiveStatements(5, 6*time.Second, newStatementAt(firstHeight))
	n.receiveStatements(3, 0, newStatementAt(firstHeight))
	n.receiveStatements(5, 0, Statement{Height: firstHeight, PrecommitBound: UnknownBound})
	n.receiveStatements(1, 0, newStatementAt(1000))
	require.Zero(t, n.commitHeight)
	require.False(t, n.driver.MayCommit(n.now, n.State))
	require.Equal(t, Status{IsHalted: true}, n.getStatus())
	n.receiveStatements(4, 0, newStatementAt(firstHeight))
	require.EqualValues(t, firstHeight+1, n.commitHeight)
}

func TestBlockThatMayPredateStatementsDoesNotExtendGate(t *testing.T) {
	n := startTestNode()
	n.receiveStatements(4, 0, newStatementAt(firstHeight))
	n.advanceTime(time.Second)
	gate := n.driver.gate
	gate.observeCommits(n.now, 1, time.Second)
	require.False(t, gate.isOpen(n.now+2*time.Second, time.Second))
	gate.observeCommits(n.now, 1, time.Second)
	require.True(t, gate.isOpen(n.now+2*time.Second, time.Second))
}

func TestCatchingUpToStatementsDoesNotExtendGate(t *testing.T) {
	n := startTestNode()
	n.receiveStatements(4, 0, newStatementAt(firstHeight+9))
	n.advanceTime(3 * time.Second)
	n.driver.gate.observeCommits(n.now, 9, time.Second)
	require.False(t, n.driver.gate.isOpen(n.now, time.Second))
}

// The three blocks may have committed within one interval, just before an outage.
func TestBlocksThatArriveTogetherExtendGateByOneInterval(t *testing.T) {
	n := startConfirmedNode()
	n.startHeightAfter(firstHeight + 1)
	n.advanceTime(4 * time.Second)
	n.startHeightAfter(firstHeight + 4)
	n.receivePrecommits()
	require.Zero(t, n.commitHeight)
	n.receiveStatements(4, 0, newStatementAt(firstHeight+4))
	require.EqualValues(t, firstHeight+5, n.commitHeight)
}

func TestBlockThatHonestValidatorCommittedPassesGate(t *testing.T) {
	n := startTestNode()
	n.receivePrecommits()
	require.Zero(t, n.commitHeight)
	n.receiveStatements(2, 0, newStatementAt(firstHeight+1))
	require.EqualValues(t, firstHeight+1, n.commitHeight)
}

func TestSlowStatementsOpenGateWhenTheyKeepArriving(t *testing.T) {
	n := startTestNode()
	n.receivePrecommits()
	for range 2 {
		require.Zero(t, n.commitHeight)
		n.advanceTime(7 * time.Second)
		n.receiveStatements(4, 6*time.Second, newStatementAt(firstHeight))
	}
	require.EqualValues(t, firstHeight+1, n.commitHeight)
}

// No tick runs while a machine is suspended.
func TestStatementsExpireDuringSuspension(t *testing.T) {
	n := startConfirmedNode()
	n.now += time.Minute
	require.Equal(t, Status{IsHalted: true, MayBeIsolated: true}, n.getStatus())
	n.receivePrecommits()
	require.Zero(t, n.commitHeight)
}

func TestSlowSupplyOfOldBlocksDoesNotLookLive(t *testing.T) {
	n := startConfirmedNode()
	for range 5 {
		n.advanceTime(3 * time.Second)
		n.startHeightAfter(n.State.Height + 1)
	}
	require.Equal(t, Status{IsCatchingUp: true}, n.getStatus())
	require.False(t, n.driver.MayCommit(n.now, n.State))
}

func TestRestoredNodeIsUnconfirmedUntilItReachesTheStatedBounds(t *testing.T) {
	n := startTestNode()
	n.receiveStatements(5, time.Millisecond, newStatementAt(firstHeight))
	n.receiveStatements(1, 0, newStatementAt(firstHeight+1))
	n.startHeightAfter(firstHeight + 1)
	require.Equal(t, Status{IsCatchingUp: true, IsUnconfirmed: true}, n.getStatus())
	n.advanceTime(time.Minute)
	require.Equal(t, Status{IsHalted: true, IsUnconfirmed: true, MayBeIsolated: true}, n.getStatus())

	n.receiveStatements(4, 0, Statement{Height: 25, PrecommitBound: 26, CanVote: true})
	require.Equal(t, Status{IsCatchingUp: true, IsUnconfirmed: true}, n.getStatus())
	n.startHeightAfter(25)
	require.True(t, n.getStatus().IsUnconfirmed)
	n.startHeightAfter(26)
	require.Zero(t, n.getStatus())
}

func TestHaltDiffersFromIsolationAndFromLag(t *testing.T) {
	n := startConfirmedNode()
	n.advanceTime(5 * time.Second)
	n.receiveStatements(1, 0, newStatementAt(firstHeight))
	require.Equal(t, Status{IsHalted: true, MayBeIsolated: true}, n.getStatus())
	n.receiveStatements(2, 0, newStatementAt(firstHeight))
	require.Equal(t, Status{IsHalted: true}, n.getStatus())
	n.receiveStatements(2, 0, newStatementAt(556))
	require.Equal(t, Status{IsCatchingUp: true}, n.getStatus())
}

func TestOwnBoundComesFromTheSigner(t *testing.T) {
	n := startTestNode(useFirstKey)
	require.Equal(t, UnknownBound, n.ownStatements[0].PrecommitBound)
	var record protocol.Record
	n.receiveRecord(record)
	n.receiveStatements(4, 0, newStatementAt(firstHeight))
	n.startHeightAfter(firstHeight + 1)
	require.EqualValues(t, firstHeight+2, n.ownStatements[0].PrecommitBound)
	n.advanceTime(5 * time.Second)
	require.EqualValues(t, firstHeight+1, n.ownStatements[0].PrecommitBound)
	record.HighWaterMark.Height = 40
	n.receiveRecord(record)
	require.EqualValues(t, 40, n.ownStatements[0].PrecommitBound)
	n.receiveStatements(4, 0, newStatementAt(firstHeight))
	require.True(t, n.getStatus().IsUnconfirmed)
}

func TestNothingIsSignedOrCommittedAboveHaltHeight(t *testing.T) {
	for haltHeight, isStopped := range map[int64]bool{firstHeight: true, firstHeight + 1: false} {
		n := startTestNode(useFirstKey, func(_ *chaintest.Chain, config *Config) { config.HaltHeight = haltHeight })
		n.receiveRecord(protocol.Record{})
		n.advanceTime(time.Minute)
		n.handleEvent(consensus.Timer{})
		n.receiveStatements(4, 0, newStatementAt(firstHeight))
		n.receivePrecommits()
		actual := []bool{n.signCount == 0, n.commitHeight == 0, n.getStatus().IsAtHaltHeight}
		require.Equal(t, []bool{isStopped, isStopped, isStopped}, actual)
	}
}

// Two validators run throughout. Two others take turns, and first answer the challenges that they have missed.
func TestValidatorsThatRunInTurnsDoNotOpenGate(t *testing.T) {
	n := startTestNode()
	n.receivePrecommits()
	receiveStatement := func(index int, age time.Duration) {
		statement := newStatementAt(firstHeight)
		statement.Validator = n.State.Validators.At(index).Address
		statement.SignedAfter = n.now - age
		n.handleEvent(Statements{Statements: []Statement{statement}})
	}
	for turn := range 10 {
		n.advanceTime(7 * time.Second)
		n.receiveStatements(2, 0, newStatementAt(firstHeight))
		for age := 6 * time.Second; age >= 0; age -= time.Second {
			receiveStatement(turn%2, age)
		}
		n.advanceTime(time.Second)
		receiveStatement(turn%2, 0)
	}
	require.Zero(t, n.commitHeight)
}

func TestNodeAtHaltHeightNoticesThatTheChainMayHaveContinued(t *testing.T) {
	n := startTestNode(func(_ *chaintest.Chain, config *Config) { config.HaltHeight = firstHeight })
	n.advanceTime(maxRecordAge)
	n.receiveStatements(4, 0, newStatementAt(firstHeight))
	require.Equal(t, Status{IsAtHaltHeight: true, IsHalted: true}, n.getStatus())
	n.advanceTime(time.Minute)
	require.Equal(t, Status{IsAtHaltHeight: true, IsHalted: true, MayBeIsolated: true}, n.getStatus())
	n.receiveStatements(2, 0, newStatementAt(firstHeight))
	require.Equal(t, Status{IsAtHaltHeight: true, IsHalted: true}, n.getStatus())
	n.receiveStatements(2, 0, newStatementAt(firstHeight+1))
	require.Equal(t, Status{IsAtHaltHeight: true, IsCatchingUp: true}, n.getStatus())
}

func TestOwnPauseDoesNotCountAsLinkDelay(t *testing.T) {
	n := startTestNode()
	n.receivePrecommits()
	for range 5 {
		n.advanceTime(time.Second)
		n.now += 11 * time.Second
		n.receiveStatements(4, 11*time.Second, newStatementAt(firstHeight))
	}
	require.Zero(t, n.commitHeight)
}

func TestSlowChainNeedsStatementsOnlyWhileItOmitsOwnPrecommits(t *testing.T) {
	for _, isRecorded := range []bool{true, false} {
		n := startConfirmedNode(useFirstKey)
		var recorded *chain.VoteGroup
		for range 20 {
			position := chain.Position{Height: n.State.Height + 1, Step: chain.StepPrecommit}
			own := n.Sign(n.State.Validators, 0, chain.Message{Position: position})
			n.receiveSignature(own)
			n.State = new(*n.State)
			n.State.Height++
			n.State.LastBlockID.Time += int64(1400 * time.Millisecond)
			n.handleEvent(StartHeight{State: n.State, RecordedCommit: recorded, Condition: n.newCondition(readySigner)})
			recorded = n.SignGroup(n.State.Validators, own.Message, 1, 2, 3, 4)
			if isRecorded {
				recorded.Add(0, own.Signature)
			}
			n.advanceTime(1400 * time.Millisecond)
		}
		require.Equal(t, !isRecorded, n.hasDemand)
		n.advanceTime(1200 * time.Millisecond)
		require.False(t, n.driver.MayCommit(n.now, n.State))
	}
}
