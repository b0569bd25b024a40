package streamlog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
)

// BenchmarkCommitLatency spreads 3,000 separate submissions a second over logs that share one disk.
func BenchmarkCommitLatency(b *testing.B) {
	for _, logCount := range []int{1, 260} {
		b.Run(fmt.Sprint("logs=", logCount), func(b *testing.B) {
			var lock sync.Mutex
			logs := make([]*Log, logCount)
			for index := range logs {
				logs[index] = New(vfs.Default, b.TempDir(), &lock)
				defer logs[index].Close()
			}
			var clients sync.WaitGroup
			latencies, commits, startTime := make([]time.Duration, b.N), map[*Commit]bool{}, time.Now()
			for index := range b.N {
				time.Sleep(time.Until(startTime.Add(time.Duration(index) * time.Second / 3000)))
				log, submitTime := logs[rand.IntN(logCount)], time.Now()
				lock.Lock()
				log.Add(make([]byte, 200), 0)
				commit := log.StartCommit()
				lock.Unlock()
				commits[commit] = true
				clients.Go(func() {
					assert.NoError(b, commit.Wait(b.Context()))
					latencies[index] = time.Since(submitTime)
				})
			}
			clients.Wait()
			slices.Sort(latencies)
			b.ReportMetric(float64(len(commits))/time.Since(startTime).Seconds(), "syncs/s")
			b.ReportMetric(1000*latencies[b.N/2].Seconds(), "p50-ms")
			b.ReportMetric(1000*latencies[b.N*99/100].Seconds(), "p99-ms")
		})
	}
}
