package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

func TestTimelinessCountsConsecutiveHeights(t *testing.T) {
	// Each letter is one height, at which the standby is first, timely, late, votes nil, or is silent.
	for requests, expected := range map[string][2]int{
		"fttttt": {6, 0}, "fttlff": {2, 1}, "fttntt": {2, 1}, "ftttts": {5, 0}, "ftttss": {0, 1}, "llllll": {0, 5},
		"sssstt": {2, 0}, "llllllllltttttttttttttttt": {protocol.TimelinessWindow, 0},
	} {
		var times precommitTimes
		var history requestHistory
		require.Nil(t, history.summarizeRequests(&times))
		for index, kind := range requests {
			now, precommit := time.Duration(index)*time.Second, newBlockMessage(int64(10+index), 0, chain.StepPrecommit)
			if kind == 'f' {
				history.observeRequest(now, precommit, &times)
			}
			times.observeEntry(now, precommit)
			switch kind {
			case 't':
				history.observeRequest(now+500*time.Millisecond, precommit, &times)
			case 'l':
				history.observeRequest(now+501*time.Millisecond, precommit, &times)
			case 'n':
				history.observeRequest(now, chain.Message{Position: precommit.Position}, &times)
			}
		}
		require.Equal(t, &protocol.Timeliness{TimelyCount: expected[0], LateCount: expected[1], BlockIntervalMs: 1000},
			history.summarizeRequests(&times), requests)
	}
}
