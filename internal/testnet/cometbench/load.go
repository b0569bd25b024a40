package cometbench

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	cmthttp "github.com/cometbft/cometbft/rpc/client/http"

	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

const (
	batchInterval      = 10 * time.Millisecond
	maxBatchesInFlight = 512
	transactionSize    = 200
)

// sendLoad submits key-value transactions at the scenario's rate, whether or not the chain keeps
// up, until ctx ends. It returns the number that were refused or could not be sent.
func sendLoad(ctx context.Context, clients []*cmthttp.HTTP, traffic scenario.Transactions, random *rand.Rand) int64 {
	var batches sync.WaitGroup
	var refusedCount atomic.Int64
	slots, ticker, start, sentCount := make(chan struct{}, maxBatchesInFlight), time.NewTicker(batchInterval), time.Now(), 0
	defer ticker.Stop()
	for ctx.Err() == nil {
		<-ticker.C
		var transactions [][]byte
		for ; float64(sentCount) < time.Since(start).Seconds()*traffic.PerSecond; sentCount++ {
			transaction := fmt.Appendf(nil, "%d=%d-", random.IntN(max(traffic.Accounts, 1)), sentCount)
			transactions = append(transactions, append(transaction, bytes.Repeat([]byte{'x'}, transactionSize-len(transaction))...))
		}
		if len(transactions) == 0 {
			continue
		}
		batch := clients[random.IntN(len(clients))].NewBatch()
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
