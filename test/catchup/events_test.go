package catchup_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/node"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

// eventApplication gives each block one event of eventType.
type eventApplication struct {
	heightApplication
	eventType string
}

func (a *eventApplication) FinalizeBlock(
	context.Context, *abci.RequestFinalizeBlock,
) (*abci.ResponseFinalizeBlock, error) {
	return &abci.ResponseFinalizeBlock{Events: []abci.Event{{Type: a.eventType}}}, nil
}

func TestEventsOfASingleHolderAreWithheldUntilOthersConnect(t *testing.T) {
	t.Parallel()
	var applications []abci.Application
	for _, eventType := range []string{"forged", "authentic", "authentic", "authentic"} {
		applications = append(applications, &eventApplication{eventType: eventType})
	}
	network, height := startWithApplications(t, applications...), int64(3)
	requireBlocks(t, network, "node:4", height+2)
	var peers []string
	for index := range 3 {
		peer, _ := selectNode(t, network, fmt.Sprint("node:", index+1))
		address, err := node.LoadPeerAddress(peer.Home)
		require.NoError(t, err)
		peers = append(peers, address)
	}
	archive, client := selectNode(t, network, "node:4")
	config, err := node.LoadConfig(archive.Home)
	require.NoError(t, err)

	restart := applyEvent(t, network, scenario.Kill, "node:4")
	waitForBlocks(t, network, 3)
	restartOthers := applyEvent(t, network, scenario.Kill, "node:2-3")
	require.NoError(t, os.RemoveAll(filepath.Join(archive.Home, "data")))
	config.Storage.RetainBlocks, config.P2P.PersistentPeers = 0, peers
	require.NoError(t, node.SaveConfig(archive.Home, config))
	for range 2 {
		require.NoError(t, restart())
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			results, err := client.BlockResults(t.Context(), &height)
			assert.Nil(t, results)
			require.ErrorContains(collect, err, "events are withheld")
		}, waitTimeout, 10*time.Millisecond)
		restart = applyEvent(t, network, scenario.Kill, "node:4")
	}

	require.NoError(t, restartOthers())
	require.NoError(t, restart())
	requireBlocks(t, network, "node:4", height)
	results, err := client.BlockResults(t.Context(), &height)
	require.NoError(t, err)
	require.Equal(t, "authentic", results.FinalizeBlockEvents[0].Type)
}
