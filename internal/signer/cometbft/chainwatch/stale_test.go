package chainwatch_test

import (
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/cometbft/chainwatch"
	"github.com/haltsafe/haltsafe/internal/signer/cometbft/chainwatch/rpctest"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
)

type staleRecorder struct {
	recorder
	wasStale atomic.Bool
}

func (r *staleRecorder) ObserveChain(chainID string, observation *lease.Observation) {
	if observation != nil && observation.IsStale {
		r.wasStale.Store(true)
	}
	r.recorder.ObserveChain(chainID, observation)
}

func TestObservationOfSlowPollIsStale(t *testing.T) {
	stock := rpctest.NewChain(t, chainID, 1, rpctest.NewSigner(9))
	stock.AddBlocks(5)
	var seconds atomic.Int64
	observer := &staleRecorder{recorder: recorder{roots: make(chan chainwatch.TrustRoot, 2)}}
	observer.address = stock.StartServer(func(result string) string {
		if strings.Contains(result, "signed_header") {
			seconds.Add(2)
		}
		return result
	})
	observer.Watcher = chainwatch.NewWatcher(chainwatch.Config{
		ChainID: chainID, Observer: observer, Logger: slog.New(slog.DiscardHandler),
		Now: func() time.Time { return time.Unix(seconds.Load(), 0) },
	})
	var tasks sync.WaitGroup
	observer.SetSources(t.Context(), &tasks, []chainwatch.Source{{Address: observer.address}}, nil)
	tasks.Go(func() { observer.Run(t.Context()) })
	t.Cleanup(tasks.Wait)
	require.Eventually(t, func() bool {
		observation, _ := observer.pollChain()
		return observation != nil && !observation.IsStale
	}, time.Minute, 10*time.Millisecond)
	require.True(t, observer.wasStale.Load(), "the first poll has taken 10 s")
	require.Equal(t, &chainwatch.NodeProgress{Height: 5}, observer.GetNodeProgress(observer.address))
}
