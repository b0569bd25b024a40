package catchup_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	abciserver "github.com/cometbft/cometbft/abci/server"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/libs/service"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/node"
	"github.com/haltsafe/haltsafe/internal/testnet/homes"
	"github.com/haltsafe/haltsafe/internal/testnet/layout"
	"github.com/haltsafe/haltsafe/internal/testnet/localnet"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
	"github.com/haltsafe/haltsafe/internal/testnet/testnettest"
)

// heightApplication has no state but its height.
type heightApplication struct {
	abci.BaseApplication
	height atomic.Int64
}

func (a *heightApplication) Info(context.Context, *abci.RequestInfo) (*abci.ResponseInfo, error) {
	return &abci.ResponseInfo{LastBlockHeight: a.height.Load()}, nil
}

func (a *heightApplication) Commit(context.Context, *abci.RequestCommit) (*abci.ResponseCommit, error) {
	a.height.Add(1)
	return &abci.ResponseCommit{}, nil
}

// startWithApplications starts one validator for each external application.
func startWithApplications(t *testing.T, applications ...abci.Application) *localnet.Network {
	network, _ := startWithServers(t, func(*chain.Genesis) {}, applications...)
	return network
}

func startWithServers(
	t *testing.T, editGenesis func(*chain.Genesis), applications ...abci.Application,
) (_ *localnet.Network, servers []service.Service) {
	socketDirectory, err := os.MkdirTemp("", "abci") //nolint:usetesting // A socket's path has at most 107 bytes.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(socketDirectory)) })
	getAddress := func(validator int) string { return fmt.Sprintf("unix://%s/%d", socketDirectory, validator) }
	for index := range applications {
		server := abciserver.NewSocketServer(getAddress(index+1), applications[index])
		require.NoError(t, server.Start())
		t.Cleanup(func() { _ = server.Stop() }) // The test may have stopped it.
		servers = append(servers, server)
	}
	return testnettest.Start(t, localnet.Options{Scenario: scenario.NewUniform(len(applications), 0), Edits: homes.Edits{
		EditGenesis: func(genesis *chain.Genesis) {
			genesis.Params.BlockIntervalMs, genesis.AppState = 200, nil
			editGenesis(genesis)
		},
		EditNode: func(process *layout.Process, config *node.Config) { config.ProxyApp = getAddress(process.Validator) },
	}}), servers
}

// Every block needs all three validators. The only peer of the last one has a third of the power, which proves nothing.
func TestResumeAfterValidatorBehindSentryLosesItsData(t *testing.T) {
	t.Parallel()
	const remainingBlocks = 8
	var applications [3]heightApplication
	network := startWithApplications(t, &applications[0], &applications[1], &applications[2])
	guarded, _ := selectNode(t, network, "node:3")
	sentry, _ := selectNode(t, network, "node:1")
	sentryAddress, err := node.LoadPeerAddress(sentry.Home)
	require.NoError(t, err)
	config, err := node.LoadConfig(guarded.Home)
	require.NoError(t, err)

	// The block after halt_height gets no vote of this key, so no header can prove the state before it.
	restart := applyEvent(t, network, scenario.Kill, "node:3")
	config.HaltHeight = applications[2].height.Load() + remainingBlocks
	require.NoError(t, node.SaveConfig(guarded.Home, config))
	require.NoError(t, restart())
	require.Eventually(t, func() bool {
		return min(applications[0].height.Load(), applications[1].height.Load(),
			applications[2].height.Load()) == config.HaltHeight
	}, waitTimeout, 10*time.Millisecond)

	restart = applyEvent(t, network, scenario.Kill, "node:3")
	require.NoError(t, os.RemoveAll(filepath.Join(guarded.Home, "data")))
	config.HaltHeight = 0
	config.P2P.Private, config.P2P.Seeds, config.P2P.PersistentPeers = true, nil, []string{sentryAddress}
	require.NoError(t, node.SaveConfig(guarded.Home, config))
	require.NoError(t, restart())
	waitForBlocks(t, network, 3)
}
