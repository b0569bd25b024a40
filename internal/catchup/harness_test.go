package catchup

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/internal/catchup/catchuppb"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/execution/executiontest"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
)

func newConfig(host *p2p.Host, node *executiontest.Node) Config {
	return Config{
		Host: host, Executor: node.Executor, Store: node.Store, Application: node.Application,
		Logger:          slog.New(slog.DiscardHandler),
		SendToValidator: func(chain.Address, []byte) {},
		Now:             func() time.Time { return node.State().LastBlockID.Timestamp().Add(time.Hour) },
	}
}

func startSyncer(t testing.TB, config Config) *Syncer {
	syncer := New(config)
	p2ptest.RunInBackground(t, syncer.Run)
	return syncer
}

// startEditingServer serves node's data after edit, and sends nothing if edit returns false.
func startEditingServer(t testing.TB, host *p2p.Host, node *executiontest.Node,
	edit func(*catchuppb.Request, *catchuppb.Response) bool) {
	honest, limits := newServer(newConfig(host, node)), p2p.Limits{MaxMessageBytes: maxResponseBytes,
		MaxQueueBytes: maxResponseBytes}
	host.Register(responseChannel, limits, nil)
	host.Register(requestChannel, limits, func(from p2p.ID, payload []byte) error {
		request := &catchuppb.Request{}
		if err := request.UnmarshalVT(payload); err != nil {
			return err
		}
		// The clone keeps edit away from the node's own state.
		response := &catchuppb.Response{}
		if err := response.UnmarshalVT(chain.MustMarshal(honest.answerRequest(context.Background(),
			request))); err != nil {
			return err
		}
		if edit(request, response) {
			honest.sendResponse(from, request, response)
		}
		return nil
	})
}

// waitForState reports the height of source as that of every peer, as gossip does, until node has its state.
func waitForState(t testing.TB, syncer *Syncer, source *executiontest.Node, peers ...*p2p.Host) {
	t.Helper()
	require.Eventually(t, func() bool {
		for _, peer := range peers {
			syncer.SetPeerHeight(peer.ID(), source.State().Height)
		}
		return syncer.getHeight() == source.State().Height && !syncer.IsCatchingUp()
	}, p2ptest.Timeout, 2*time.Millisecond)
	executiontest.RequireSameState(t, source.State(), syncer.config.Executor.State())
}

// countingApplication counts the blocks whose transaction signatures are verified.
type countingApplication struct {
	*app.Application
	verifiedCount atomic.Int64
}

func (a *countingApplication) wrap(builtIn *app.Application) abci.Application {
	a.Application = builtIn
	return a
}

func (a *countingApplication) FinalizeBlock(
	ctx context.Context, request *abci.RequestFinalizeBlock,
) (*abci.ResponseFinalizeBlock, error) {
	a.verifiedCount.Add(1)
	return a.Application.FinalizeBlock(ctx, request)
}
