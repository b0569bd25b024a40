//go:build integration

package promises_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	abciserver "github.com/cometbft/cometbft/abci/server"
	abci "github.com/cometbft/cometbft/abci/types"
	cmthttp "github.com/cometbft/cometbft/rpc/client/http"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/node"
	"github.com/haltsafe/haltsafe/internal/testnet/homes"
	"github.com/haltsafe/haltsafe/internal/testnet/layout"
	"github.com/haltsafe/haltsafe/internal/testnet/localnet"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
	"github.com/haltsafe/haltsafe/internal/testnet/testnettest"
)

// slowApplication spends delay nanoseconds in PrepareProposal.
type slowApplication struct {
	abci.BaseApplication
	delay *atomic.Int64
}

func (a slowApplication) PrepareProposal(
	context.Context, *abci.RequestPrepareProposal,
) (*abci.ResponsePrepareProposal, error) {
	time.Sleep(time.Duration(a.delay.Load()))
	return &abci.ResponsePrepareProposal{}, nil
}

// Votes stay fast, so a round ends before its proposal exists. Both delays are below CometBFT's timeout_propose.
func TestCommitsContinueWhenProposalsBecomeSlow(t *testing.T) {
	t.Parallel()
	const validatorCount, fastBlockCount, slowBlockCount = 4, 20, 8
	for _, prepareDelay := range []time.Duration{time.Second, 2500 * time.Millisecond} {
		t.Run(prepareDelay.String(), func(t *testing.T) {
			t.Parallel()
			var delay atomic.Int64
			socketDirectory := t.TempDir()
			getAddress := func(validator int) string { return fmt.Sprintf("unix://%s/%d", socketDirectory, validator) }
			for validator := 1; validator <= validatorCount; validator++ {
				server := abciserver.NewSocketServer(getAddress(validator), slowApplication{delay: &delay})
				require.NoError(t, server.Start())
				t.Cleanup(func() { _ = server.Stop() })
			}
			network := testnettest.Start(t, localnet.Options{
				Scenario: scenario.NewUniform(validatorCount, 0),
				Edits: homes.Edits{
					EditGenesis: func(genesis *chain.Genesis) { genesis.AppState = nil },
					EditNode: func(process *layout.Process, config *node.Config) {
						config.ProxyApp = getAddress(process.Validator)
					},
				},
			})
			waitForBlock := func() {
				height := network.GetHeight()
				require.Eventually(t, func() bool { return network.GetHeight() > height }, maxCommitGap, pollInterval,
					"no commit after height %d", height)
			}
			for range fastBlockCount {
				waitForBlock()
			}
			delay.Store(int64(prepareDelay))
			comet, err := cmthttp.New(network.GetRPCURL(), "/websocket")
			require.NoError(t, err)
			var rounds []int32
			for range slowBlockCount {
				waitForBlock()
				result, err := comet.Commit(t.Context(), new(network.GetHeight()-2))
				require.NoError(t, err)
				rounds = append(rounds, result.Commit.Round)
			}
			require.Contains(t, rounds[slowBlockCount/2:], int32(0), "the timeout has not adapted")
		})
	}
}
