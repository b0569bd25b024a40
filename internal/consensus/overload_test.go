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
	require.Equal(t, 4*timeouts.Hedge+overloadDelay, node.measureWithheldTurn())
}

func TestWaitLongerForProposalAfterTwoSilentRounds(t *testing.T) {
	node := newTestNode(t, nonProposer)
	for range 20 {
		node.commitWhenDue()
	}
	for silentRoundCount, expected := range []time.Duration{
		2 * timeouts.Hedge, 2 * timeouts.Hedge, 2*timeouts.Hedge + timeouts.Propose/2, timeouts.Propose,
	} {
		node.machine.height.silentRoundCount = silentRoundCount
		require.Equal(t, expected, node.machine.getSilenceTimeout(), "after %d silent rounds", silentRoundCount)
	}
}
