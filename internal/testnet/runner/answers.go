package runner

import (
	"context"
	"sync"
	"time"

	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/rpc/rpcclient"
	"github.com/haltsafe/haltsafe/internal/testnet/history"
	"github.com/haltsafe/haltsafe/internal/testnet/localnet"
)

// Each node gets a state query every minQueryInterval, unless the host's nodes would exceed maxQueriesPerSecond.
const (
	minQueryInterval    = 100 * time.Millisecond
	maxQueriesPerSecond = 250
)

// sampleAnswers queries the state of each of this machine's nodes until ctx ends.
func (r *run) sampleAnswers(ctx context.Context) {
	nodes := r.network.ListOriginalNodes()
	interval := max(minQueryInterval, time.Duration(len(nodes))*time.Second/maxQueriesPerSecond)
	var clients sync.WaitGroup
	for index, member := range nodes {
		clients.Go(func() {
			platform.Sleep(ctx, interval*time.Duration(index)/time.Duration(len(nodes)))
			r.recordAnswers(ctx, member, interval)
		})
	}
	clients.Wait()
}

// recordAnswers sends one query at a time, so that the order of the records is that of the answers.
func (r *run) recordAnswers(ctx context.Context, member *localnet.Member, interval time.Duration) {
	rpc := rpcclient.New(member.GetURL())
	defer rpc.Close()
	for lastHeight := int64(-1); platform.Sleep(ctx, interval); {
		requestContext, cancel := context.WithTimeout(ctx, requestTimeout)
		response, err := rpc.Query(requestContext, app.QueryAccounts, new(app.Address)[:])
		cancel()
		if err == nil && response.IsOK() && response.Height != lastHeight {
			lastHeight = response.Height
			r.network.Record(history.Answer{Node: member.Name, Height: lastHeight, Time: history.GetCurrentTime()})
		}
	}
}
