package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWaitLongerForProposalInOverload(t *testing.T) {
	const overloadDelay = 3 * time.Second
	node := newTestNode(t, nonProposer)
	for range 20 {
		node.commitWhenDue()
	}
	node.machine.SetOverloadDelay(overloadDelay)
	node.advanceClock(node.machine.height.schedule.dueAt - node.now)
	require.Equal(t, 2*timeouts.Hedge+overloadDelay, node.measureWithheldTurn())
}
