package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
)

func TestProgressRestartsBlockTimeoutUpToBound(t *testing.T) {
	const height, progressPeriod = 21, 100 * time.Millisecond
	for name, test := range map[string]struct {
		event                          BlockProgress
		progressDuration, expectedWait time.Duration
	}{
		"progress stops":     {BlockProgress{Height: height}, time.Second, time.Second + timeouts.MinPropose},
		"progress continues": {BlockProgress{Height: height}, time.Minute, timeouts.Propose + timeouts.MinPropose},
		"other round":        {BlockProgress{Height: height, Round: 1}, time.Minute, timeouts.MinPropose},
		"other height":       {BlockProgress{Height: height + 1}, time.Minute, timeouts.MinPropose},
	} {
		t.Run(name, func(t *testing.T) {
			node := newTestNode(t, nonProposer)
			for range height - 1 {
				node.commitWhenDue()
			}
			node.advanceClock(node.machine.getDueTime() - node.now)
			node.receiveProposal(0, blockX, noRound)
			var wait time.Duration
			for ; node.machine.Status().Step == chain.StepProposal; wait += progressPeriod {
				if wait <= test.progressDuration {
					node.handle(test.event)
				}
				node.advanceClock(progressPeriod)
			}
			node.takeRequest(0, chain.StepPrevote, nilBlock)
			require.Equal(t, test.expectedWait, wait)
		})
	}
}
