package catchup_test

import (
	"context"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

const initialHeight = 1_000_000

// continuingApplication requires consecutive heights, from the one that InitChain or its data gives.
type continuingApplication struct {
	abci.BaseApplication
	height, nextHeight, initChainCount atomic.Int64
}

func (a *continuingApplication) Info(context.Context, *abci.RequestInfo) (*abci.ResponseInfo, error) {
	return &abci.ResponseInfo{LastBlockHeight: a.height.Load()}, nil
}

func (a *continuingApplication) InitChain(
	_ context.Context, request *abci.RequestInitChain,
) (*abci.ResponseInitChain, error) {
	a.initChainCount.Add(1)
	a.nextHeight.Store(request.InitialHeight)
	return &abci.ResponseInitChain{}, nil
}

func (a *continuingApplication) FinalizeBlock(
	ctx context.Context, request *abci.RequestFinalizeBlock,
) (*abci.ResponseFinalizeBlock, error) {
	if request.Height != a.nextHeight.Load() {
		return nil, os.ErrInvalid
	}
	return a.BaseApplication.FinalizeBlock(ctx, request)
}

func (a *continuingApplication) Commit(context.Context, *abci.RequestCommit) (*abci.ResponseCommit, error) {
	a.height.Store(a.nextHeight.Add(1) - 1)
	return &abci.ResponseCommit{}, nil
}

// Every block needs all three validators.
func TestChainStartsAtItsInitialHeight(t *testing.T) {
	t.Parallel()
	for name, predecessor := range map[string]*chain.Predecessor{
		"InitChain": nil, "predecessor": {BlockHash: chain.Hash{1}, PartsHash: chain.Hash{2}, PartCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var applications [3]continuingApplication
			resetApplication := func(application *continuingApplication) {
				application.height.Store(0)
				if predecessor != nil {
					application.height.Store(initialHeight - 1)
					application.nextHeight.Store(initialHeight)
				}
			}
			for index := range applications {
				resetApplication(&applications[index])
			}
			network, _ := startWithServers(t, func(genesis *chain.Genesis) {
				genesis.InitialHeight, genesis.Predecessor = initialHeight, predecessor
			}, &applications[0], &applications[1], &applications[2])
			waitForBlocks(t, network, 2)
			member, client := selectNode(t, network, "node:3")
			first, err := client.Block(t.Context(), new(int64(initialHeight)))
			require.NoError(t, err)
			require.Equal(t, predecessor != nil, first.Block.LastBlockID.IsComplete())
			committed, err := client.BroadcastTxCommit(t.Context(), []byte("transaction"))
			require.NoError(t, err)
			require.Greater(t, committed.Height, int64(initialHeight))

			restart := applyEvent(t, network, scenario.Kill, "node:3")
			require.NoError(t, os.RemoveAll(filepath.Join(member.Home, "data")))
			resetApplication(&applications[2])
			require.NoError(t, restart())
			waitForBlocks(t, network, 3)
			require.Equal(t, predecessor == nil, applications[2].initChainCount.Load() > 0)
		})
	}
}
