package execution_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/execution/executiontest"
)

// This is an expected failure. The application has no uncommitted state, so the node should commit at its first start.
func TestUnfinishedBlockNeedsSecondRestartOfApplication(t *testing.T) {
	type application = executiontest.CounterApplication
	for name, test := range map[string]struct {
		restart      func(*application)
		transactions [][]byte
	}{
		"failed transaction": {(*application).Restart, [][]byte{{0}, {7}}},
		"unseen restart":     {(*application).RestartBehindProxy, [][]byte{{0}}},
	} {
		network, interrupted := executiontest.NewNetwork(t, 0, 10), &application{}
		options, decision := interruptBlock(t, network, interrupted, test.transactions...)
		test.restart(interrupted)
		require.False(t, attemptRepetition(t, network, options, decision), name)
		interrupted.Restart()
		require.True(t, attemptRepetition(t, network, options, decision), name)
	}
}
