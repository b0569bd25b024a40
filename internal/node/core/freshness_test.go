package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

var precommittedStatement = Statement{Height: firstHeight, PrecommitBound: firstHeight + 1, CanVote: true}

// pollFor delivers each of statements from two validators, once a second.
func (n *testNode) pollFor(seconds int, statements ...Statement) {
	for range seconds {
		n.advanceTime(time.Second)
		for _, statement := range statements {
			n.receiveStatements(2, 0, statement)
		}
	}
}

func TestHaltAfterPrecommitsMayLackBlock(t *testing.T) {
	n := startConfirmedNode()
	n.pollFor(5, precommittedStatement)
	require.Equal(t, Status{IsHalted: true, MayLackBlock: true}, n.getStatus())
	n.pollFor(60, precommittedStatement)
	require.Equal(t, Status{IsHalted: true, MayLackBlock: true}, n.getStatus())
}

// The first bounds are inferred, and a lagging node of the same key keeps stating the next height.
func TestHaltLacksNoBlockUntilItsValidatorsPrecommit(t *testing.T) {
	n := startConfirmedNode()
	n.pollFor(2, precommittedStatement)
	for range 20 {
		n.pollFor(1, newStatementAt(firstHeight), precommittedStatement)
		require.False(t, n.getStatus().MayLackBlock)
	}
	n.pollFor(2, precommittedStatement)
	require.Equal(t, Status{IsHalted: true, MayLackBlock: true}, n.getStatus())
}

// The other nodes lost their peers and signers just before this one started, and their keys signed on.
func TestBoundsThatMayPredateStartConfirmNothing(t *testing.T) {
	n := startTestNode()
	for range maxRecordAge / time.Second {
		n.receiveStatements(5, 0, Statement{Height: firstHeight - 1, PrecommitBound: firstHeight, CanVote: true})
		require.True(t, n.getStatus().IsUnconfirmed)
		n.advanceTime(time.Second)
	}
	n.receiveStatements(4, 0, newStatementAt(firstHeight))
	require.False(t, n.getStatus().IsUnconfirmed)
}

func TestOnlyOwnPrecommitFromAfterStartConfirmsNode(t *testing.T) {
	const markHeight = firstHeight + 3
	n := startTestNode(useFirstKey)
	var record protocol.Record
	record.HighWaterMark.Height = markHeight
	n.receiveRecord(record)
	n.receiveStatements(4, 0, newStatementAt(firstHeight))
	for height := int64(firstHeight + 1); height <= markHeight+1; height++ {
		require.True(t, n.getStatus().IsUnconfirmed)
		precommit := chain.Message{
			Position: chain.Position{Height: height, Step: chain.StepPrecommit}, Block: chaintest.NewBlockID("x"),
		}
		own := n.Sign(n.State.Validators, 0, precommit)
		n.receiveSignature(own)
		n.State = new(*n.State)
		n.State.Height = height + 1
		recorded := n.SignGroup(n.State.Validators, precommit)
		n.handleEvent(StartHeight{State: n.State, RecordedCommit: recorded, Condition: n.newCondition(readySigner)})
	}
	require.False(t, n.getStatus().IsUnconfirmed)
}

func TestUnknownLockAboveHaltHeightCountsAfterRestore(t *testing.T) {
	n, condition := startTestNode(useFirstKey, useHaltHeight), readySigner
	n.advanceTime(time.Minute)
	condition.IsRestored = true
	condition.Record = &protocol.Record{}
	condition.Record.FencedRounds = protocol.FencedRounds{Height: firstHeight + 1, Round: 1, LockUnknown: true}
	n.handleEvent(Tick{Condition: n.newCondition(condition)})
	require.EqualValues(t, firstHeight+1, n.ownStatements[0].PrecommitBound)
}

// The statements that prove the second missed block arrive before or after the first is applied.
func TestReconnectedNodeIsBehindUntilItHasEveryProvenBlock(t *testing.T) {
	for _, isBlockFirst := range []bool{false, true} {
		n := startConfirmedNode()
		n.advanceTime(13 * time.Second)
		if !isBlockFirst {
			n.receiveStatements(4, 0, newStatementAt(firstHeight+2))
		}
		n.startHeightAfter(firstHeight + 1)
		n.receiveStatements(4, 0, newStatementAt(firstHeight+2))
		require.Equal(t, Status{IsCatchingUp: true}, n.getStatus())
		n.startHeightAfter(firstHeight + 2)
		require.Zero(t, n.getStatus())
	}
}
