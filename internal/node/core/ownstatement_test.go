package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestKeyWithUnresponsiveSignerDoesNotOpenGate(t *testing.T) {
	n := startTestNode(useFirstKey)
	condition := readySigner
	condition.IsUnresponsive = true
	n.handleEvent(Tick{Condition: n.newCondition(condition)})
	n.now += 3 * time.Second
	n.receiveStatements(3, 0, newStatementAt(firstHeight))
	n.receivePrecommits()
	require.Zero(t, n.commitHeight)
	require.False(t, n.ownStatements[0].CanVote)
	n.handleEvent(Tick{Condition: n.newCondition(readySigner)})
	require.EqualValues(t, firstHeight+1, n.commitHeight)
}

func TestOwnKeyOpensGateOnlyFromSignersLastAnswer(t *testing.T) {
	n := startTestNode(useFirstKey)
	for range 6 {
		n.now += tickInterval
		condition := readySigner
		condition.AnswerAge = n.now - n.driver.startTime
		n.handleEvent(Tick{Condition: n.newCondition(condition)})
	}
	n.receiveStatements(3, 0, newStatementAt(firstHeight))
	n.receivePrecommits()
	require.Zero(t, n.commitHeight)
	n.handleEvent(Tick{Condition: n.newCondition(readySigner)})
	require.EqualValues(t, firstHeight+1, n.commitHeight)
}
