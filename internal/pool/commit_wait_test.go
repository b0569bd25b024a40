package pool

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	abcitypes "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"
)

type slowCheckApplication struct {
	finishedCount atomic.Int64
}

func (a *slowCheckApplication) CheckTx(context.Context, *abcitypes.RequestCheckTx) (*abcitypes.ResponseCheckTx, error) {
	time.Sleep(2 * time.Millisecond)
	a.finishedCount.Add(1)
	return &abcitypes.ResponseCheckTx{}, nil
}

func TestCommitDoesNotQueueBehindAllClients(t *testing.T) {
	const clientCount = 60
	application := &slowCheckApplication{}
	node := openNode(t, newOptions(application))
	ctx, cancel := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer cancel()
	for range clientCount {
		clients.Go(func() {
			for ctx.Err() == nil {
				node.CheckTransaction(ctx, []byte("a"))
			}
		})
	}
	require.Eventually(t, func() bool { return application.finishedCount.Load() > clientCount }, time.Minute,
		time.Millisecond)
	// A pause of this goroutine can only raise a sample.
	fewestCount := int64(clientCount)
	for range 5 {
		startCount := application.finishedCount.Load()
		unlock := node.LockForCommit()
		fewestCount = min(fewestCount, application.finishedCount.Load()-startCount)
		unlock()
		time.Sleep(10 * time.Millisecond)
	}
	require.Less(t, fewestCount, int64(clientCount/2))
}
