package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

func TestNodesWithoutCurrentRecordConfirmNoHalt(t *testing.T) {
	for name, bound := range map[string]int64{"signer is cut off": UnknownBound, "key has moved on": firstHeight + 2} {
		n := startConfirmedNode()
		n.advanceTime(2 * time.Second)
		n.receiveStatements(2, 0, Statement{Height: firstHeight, PrecommitBound: firstHeight + 1})
		n.advanceTime(2 * time.Second)
		for range 20 {
			n.advanceTime(time.Second)
			n.receiveStatements(2, 0, Statement{Height: firstHeight, PrecommitBound: bound})
			require.Equal(t, Status{IsHalted: true, MayBeIsolated: true}, n.getStatus(), name)
		}
	}
}

func TestOwnBoundNeedsRecentReadOfMajority(t *testing.T) {
	n, condition := startTestNode(useFirstKey), readySigner
	n.receiveRecord(protocol.Record{})
	n.advanceTime(time.Minute)
	require.Empty(t, n.driver.ListKeysToRead(n.now, n.newCondition(condition)))
	require.Equal(t, n.now+maxRecordAge, n.ownStatements[0].BoundExpiry)
	condition.RecordAge = maxRecordAge + 1
	n.handleEvent(Tick{Condition: n.newCondition(condition)})
	require.Equal(t, UnknownBound, n.ownStatements[0].PrecommitBound)
	require.Len(t, n.driver.ListKeysToRead(n.now, n.newCondition(condition)), 1)
}

func TestOwnBoundCoversPrecommitOfOtherNode(t *testing.T) {
	n := startTestNode(useFirstKey)
	precommit := n.Sign(n.State.Validators, 0, chain.Message{
		Position: chain.Position{Height: firstHeight + 1, Step: chain.StepPrecommit}, Block: chaintest.NewBlockID("x"),
	})
	n.advanceTime(time.Minute)
	n.receiveRecord(protocol.Record{Issued: []chain.SignedMessage{precommit}})
	require.EqualValues(t, firstHeight+1, n.ownStatements[0].PrecommitBound)
}

func TestRestartInHaltNeedsQuorumOfBoundsReadAfterIt(t *testing.T) {
	n := startTestNode()
	n.receiveStatements(5, 0, newStatementAt(firstHeight))
	require.True(t, n.getStatus().IsUnconfirmed)
	n.advanceTime(time.Minute)
	n.receiveStatements(4, 0, newStatementAt(firstHeight))
	require.Equal(t, Status{IsHalted: true}, n.getStatus())
}

// One of three lies, and the other two have missed a commit of the remaining two and the liar.
func TestRestartInHaltToleratesLiar(t *testing.T) {
	n := startTestNode(func(testChain *chaintest.Chain, _ *Config) { *testChain = *chaintest.NewChain(3, 3, 3, 1, 1) })
	n.advanceTime(time.Minute)
	n.receiveStatements(3, 0, newStatementAt(firstHeight))
	require.Equal(t, Status{IsHalted: true, IsUnconfirmed: true}, n.getStatus())
}

func useHaltHeight(_ *chaintest.Chain, config *Config) { config.HaltHeight = firstHeight }

func TestNodeAtHaltHeightCannotVoteButLetsOthersCommitIt(t *testing.T) {
	require.False(t, startTestNode(useFirstKey, useHaltHeight).ownStatements[0].CanVote)
	n := startTestNode()
	n.receivePrecommits()
	n.receiveStatements(3, 0, newStatementAt(firstHeight))
	require.Zero(t, n.commitHeight)
	stopped := Statement{Validator: n.State.Validators.At(0).Address, Height: firstHeight + 1, SignedAfter: n.now}
	n.handleEvent(Statements{Statements: []Statement{stopped}})
	require.EqualValues(t, firstHeight+1, n.commitHeight)
}

func TestUnknownLockAboveHaltHeightCountsOnlyAfterVoteThere(t *testing.T) {
	for _, markHeight := range []int64{firstHeight, firstHeight + 1} {
		n := startTestNode(useFirstKey, useHaltHeight)
		n.advanceTime(time.Minute)
		var record protocol.Record
		record.HighWaterMark.Height = markHeight
		record.FencedRounds = protocol.FencedRounds{Height: firstHeight + 1, Round: 1, LockUnknown: true}
		n.receiveRecord(record)
		require.Equal(t, markHeight, n.ownStatements[0].PrecommitBound)
	}
}

func TestCatchUpInHaltDoesNotLookLive(t *testing.T) {
	n := startConfirmedNode()
	n.advanceTime(20 * time.Second)
	n.startHeightAfter(firstHeight + 3)
	for range 20 {
		n.receiveStatements(2, 0, newStatementAt(firstHeight+3))
		require.NotZero(t, n.getStatus())
		n.advanceTime(500 * time.Millisecond)
	}
	require.Equal(t, Status{IsHalted: true}, n.getStatus())
}

// After a delay of 6 s, the chain commits six blocks at once and goes dark. They reach the node one at a time.
func TestBurstOfBlocksDoesNotExtendGate(t *testing.T) {
	n := startConfirmedNode()
	n.advanceTime(6 * time.Second)
	n.receiveStatements(4, 0, newStatementAt(firstHeight))
	burstTime := n.State.LastBlockID.Time + int64(6*time.Second)
	for index := range int64(6) {
		n.advanceTime(450 * time.Millisecond)
		n.State = new(*n.State)
		n.State.Height++
		n.State.LastBlockID.Time = burstTime + index*int64(20*time.Millisecond)
		n.handleEvent(StartHeight{State: n.State, Condition: n.newCondition(readySigner)})
	}
	require.False(t, n.driver.MayCommit(n.now, n.State))
}

func TestSlowHeightIsNoHaltWhileQuorumWorksOnIt(t *testing.T) {
	for workingSeconds, haltSecond := range map[int]int{2: 5, 6: 11, 60: 15} {
		n := startConfirmedNode()
		for second := 1; second < 30; second++ {
			n.advanceTime(time.Second)
			if second <= workingSeconds || second > haltSecond {
				n.receiveStatements(4, 0, newStatementAt(firstHeight))
			}
			n.receiveStatements(2, 0, newStatementAt(firstHeight))
			require.Equal(t, Status{IsHalted: second >= haltSecond}, n.getStatus(), "%d s of %d", second, workingSeconds)
		}
	}
}

// With such blocks, the halt timeout is shorter than one round without a proposer.
func TestMissedRoundOfFastChainIsNoHalt(t *testing.T) {
	n := startTestNode(func(testChain *chaintest.Chain, _ *Config) { testChain.State.Params.BlockIntervalMs = 200 })
	n.driver.startTime -= maxRecordAge
	for range 4 {
		n.receiveStatements(4, 0, newStatementAt(firstHeight))
		n.advanceTime(time.Second)
		require.Zero(t, n.getStatus())
	}
}
