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
