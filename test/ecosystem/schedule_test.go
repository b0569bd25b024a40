package ecosystem_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/client"
	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/node"
	"github.com/haltsafe/haltsafe/internal/rpc/rpcclient"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
	"github.com/haltsafe/haltsafe/test/shell"
)

func TestFirstBlockWaitsForGenesisTime(t *testing.T) {
	t.Parallel()
	var genesisTime time.Time
	startNetworkWith(t, scenario.NewUniform(2, 0),
		networkEdits{editGenesis: func(genesis *chain.Genesis, _ *app.GenesisState) {
			genesisTime = time.Now().Add(10 * time.Second).UTC()
			genesis.Time = genesisTime
		}})
	require.False(t, time.Now().Before(genesisTime), "the chain committed before its genesis_time")
}

func TestChainStopsAtHaltHeightAndResumesWithoutIt(t *testing.T) {
	t.Parallel()
	network := startNetworkWith(t, scenario.NewUniform(4, 0), networkEdits{editGenesis: shortenBlockInterval})
	restartNodes := func(getHaltHeight func() int64) (haltHeight int64) {
		members, err := network.SelectMembers([]string{"node:1-4"})
		require.NoError(t, err)
		defer network.startEvent(t, scenario.Event{Do: scenario.Kill, Who: []string{"node:1-4"}})()
		haltHeight = getHaltHeight()
		for _, member := range members {
			config, err := node.LoadConfig(member.Home)
			require.NoError(t, err)
			config.HaltHeight = haltHeight
			require.NoError(t, node.SaveConfig(member.Home, config))
		}
		return haltHeight
	}
	lateHome := network.ListRunningNodes()[0].Home
	startLateNode := network.startEvent(t, scenario.Event{Do: scenario.Kill, Who: []string{"node:1"}})
	haltHeight := restartNodes(func() int64 { return network.GetHeight() + 8 })
	requireStopped := func(urls []string) {
		for _, url := range urls {
			status := network.waitForStatus(t, url, func(status *rpcclient.Status) bool { return status.Liveness.AtHaltHeight })
			require.EqualValues(t, chain.NewestRules, status.RulesVersion)
			var height int64
			shell.WaitUntil(t, "the validators confirm the node's height", func() bool {
				var err error
				_, height, err = client.QueryState[client.Supply](network.ctx, client.New(url), app.QuerySupply, nil)
				return err == nil
			})
			require.Equal(t, haltHeight, height)
			network.waitForStatus(t, url, func(status *rpcclient.Status) bool {
				return status.Liveness.ReachablePower == status.Liveness.TotalPower*int64(len(urls))/4
			})
		}
	}
	requireStopped(network.urls[:3])
	startLateNode()
	requireStopped(network.urls)
	restartNodes(func() int64 { return haltHeight })
	requireStopped(network.urls)
	transfer := network.signTransfer(t)
	_, err := network.wallet.Broadcast(network.ctx, transfer)
	require.ErrorContains(t, err, "stopped at its halt_height")

	restartNodes(func() int64 {
		_, err := shell.New(t, network.executable).Try("haltsafe node start --halt-height 1 --home " + lateHome)
		require.ErrorContains(t, err, "halt_height is 1, but the node has already committed")
		return 0
	})
	outcome, err := client.CommitWithRetry(network.ctx, []*client.Client{network.wallet}, transfer, haltHeight)
	require.NoError(t, err)
	require.Greater(t, outcome.Height, haltHeight)
}
