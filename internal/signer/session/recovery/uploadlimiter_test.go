package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// simulateUploads offers a challenge every 400 ms to a replica that needs cost for each. It returns how many were
// sent, and the longest time that one of them waited for its answers.
func simulateUploads(keyCount int, cost time.Duration) (sentCount int, maxLatency time.Duration) {
	type upload struct {
		digest     chain.Hash
		answerTime time.Duration
	}
	var limiter uploadLimiter
	var queue []upload
	var idleTime time.Duration
	for index := range 150 {
		now, digest := time.Duration(index)*400*time.Millisecond, chain.Hash{byte(index)}
		for ; len(queue) > 0 && queue[0].answerTime <= now; queue = queue[1:] {
			for range keyCount {
				limiter.noteAnswer(0, queue[0].digest)
			}
		}
		isSent := false
		for range keyCount {
			isSent = limiter.admitChallenge(now, 0, digest)
		}
		if isSent {
			idleTime = max(idleTime, now) + cost
			queue, sentCount, maxLatency = append(queue, upload{digest, idleTime}), sentCount+1, max(maxLatency, idleTime-now)
		}
	}
	return sentCount, maxLatency
}

func TestSlowReplicaOfManyKeysGetsOnlyChallengesThatItCanAnswer(t *testing.T) {
	sentCount, maxLatency := simulateUploads(100, 1300*time.Millisecond)
	require.Greater(t, sentCount, 30)
	require.Less(t, maxLatency, 4*time.Second)

	sentCount, _ = simulateUploads(100, 300*time.Millisecond)
	require.Equal(t, 150, sentCount)
	sentCount, _ = simulateUploads(1, 1300*time.Millisecond)
	require.Equal(t, 150, sentCount, "the latency of few keys is that of the path")
}
