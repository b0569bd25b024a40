package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestKeyWithUnresponsiveSignerDoesNotOpenGate(t *testing.T) {
	n := startTestNode(useFirstKey)
	condition := readySigner
	condition.IsSignerUnresponsive = true
	n.handleEvent(Tick{Condition: condition})
	n.now += 3 * time.Second
	n.receiveStatements(3, 0, newStatementAt(firstHeight))
	n.receivePrecommits()
	require.Zero(t, n.commitHeight)
	require.False(t, n.ownStatement.CanVote)
	n.handleEvent(Tick{Condition: readySigner})
	require.EqualValues(t, firstHeight+1, n.commitHeight)
}

func TestOwnKeyOpensGateOnlyFromSignersLastAnswer(t *testing.T) {
	n := startTestNode(useFirstKey)
	for range 6 {
		n.now += tickInterval
		condition := readySigner
		condition.SignerAnswerAge = n.now - n.driver.startTime
		n.handleEvent(Tick{Condition: condition})
	}
	n.receiveStatements(3, 0, newStatementAt(firstHeight))
	n.receivePrecommits()
	require.Zero(t, n.commitHeight)
	n.handleEvent(Tick{Condition: readySigner})
	require.EqualValues(t, firstHeight+1, n.commitHeight)
}
