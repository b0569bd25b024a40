package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestJoinsRepeatAtEveryHeartbeatOnlyIfRepliesAreFast(t *testing.T) {
	countRepetitions := func(latency time.Duration) (count int) {
		var pacer joinPacer
		replyTimes := map[time.Duration]bool{}
		for now := time.Duration(0); now < 20*time.Second; now += 10 * time.Millisecond {
			if replyTimes[now] {
				pacer.noteReply(now, 0)
			}
			if now%heartbeatInterval == 0 && pacer.tryRepeat(now, 0) {
				replyTimes[now+latency] = true
				count++
			}
		}
		return count
	}
	require.Equal(t, 80, countRepetitions(40*time.Millisecond))
	require.Equal(t, 10, countRepetitions(400*time.Millisecond))
	require.Equal(t, 7, countRepetitions(time.Minute), "lost Joins are repeated")
}
