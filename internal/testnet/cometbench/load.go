package cometbench

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

const (
	batchInterval      = 10 * time.Millisecond
	maxBatchesInFlight = 512
	transactionSize    = 200
)

// sendLoad submits key-value transactions at the scenario's rate, but at most getLimit() in all,
// until ctx ends. It returns the number that were refused or could not be sent.
func sendLoad(
	ctx context.Context, nodes []node, traffic scenario.Transactions, random *rand.Rand, getLimit func() int,
) int64 {
	var batches sync.WaitGroup
	var refusedCount atomic.Int64
	slots := make(chan struct{}, maxBatchesInFlight)
	ticker := time.NewTicker(batchInterval)
	start := time.Now()
	sentCount := 0
	defer ticker.Stop()
	dueCount := 0
	for ctx.Err() == nil {
		<-ticker.C
		var transactions [][]byte
		for limit := getLimit(); float64(dueCount) < time.Since(start).Seconds()*traffic.PerSecond; dueCount++ {
			if sentCount >= limit {
				continue
			}
			sentCount++
			transaction := fmt.Appendf(nil, "%d=%d-", random.IntN(max(traffic.Accounts, 1)), sentCount)
			transactions = append(transactions, append(transaction,
				bytes.Repeat([]byte{'x'}, transactionSize-len(transaction))...))
		}
		if len(transactions) == 0 {
			continue
		}
		batch := nodes[random.IntN(len(nodes))].client.NewBatch()
		select {
		case slots <- struct{}{}:
		default:
			refusedCount.Add(int64(len(transactions)))
			continue
		}
		batches.Go(func() {
			defer func() { <-slots }()
			for _, transaction := range transactions {
				_, _ = batch.BroadcastTxAsync(ctx, transaction) // Only queues the call.
			}
			if _, err := batch.Send(ctx); err != nil && ctx.Err() == nil {
				refusedCount.Add(int64(len(transactions)))
			}
		})
	}
	batches.Wait()
	return refusedCount.Load()
}
