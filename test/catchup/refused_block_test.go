package catchup_test

import (
	"context"
	"errors"
	"testing"
	"time"

	abciserver "github.com/cometbft/cometbft/abci/server"
	abci "github.com/cometbft/cometbft/abci/types"
	cmthttp "github.com/cometbft/cometbft/rpc/client/http"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/node"
)

const upgradeHeight = 3

// outdatedApplication refuses the block at upgradeHeight, as a Cosmos SDK application does.
type outdatedApplication struct{ *heightApplication }

func (a outdatedApplication) FinalizeBlock(
	ctx context.Context, request *abci.RequestFinalizeBlock,
) (*abci.ResponseFinalizeBlock, error) {
	if request.Height == upgradeHeight {
		return nil, errors.New("UPGRADE NEEDED")
	}
	return a.heightApplication.FinalizeBlock(ctx, request)
}

func TestNodeShowsUpgradeHeightAndContinuesWithNewApplication(t *testing.T) {
	t.Parallel()
	application := &heightApplication{}
	network, servers := startWithServers(t, func(*chain.Genesis) {}, outdatedApplication{application})
	member, _ := selectNode(t, network, "node:1")
	client, err := cmthttp.New(member.GetURL(), "/websocket")
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		status, err := client.Status(t.Context())
		return err == nil && status.SyncInfo.LatestBlockHeight == upgradeHeight && status.SyncInfo.CatchingUp
	}, waitTimeout, 10*time.Millisecond)
	refused, err := client.Block(t.Context(), new(int64(upgradeHeight)))
	require.NoError(t, err)
	require.Equal(t, refused.BlockID.Hash, refused.Block.Hash())
	commit, err := client.Commit(t.Context(), new(int64(upgradeHeight)))
	require.NoError(t, err)
	require.NoError(t, commit.ValidateBasic(network.Manifest.ChainID))
	_, err = client.BlockResults(t.Context(), new(int64(upgradeHeight)))
	require.Error(t, err)

	require.NoError(t, servers[0].Stop())
	config, err := node.LoadConfig(member.Home)
	require.NoError(t, err)
	upgraded := abciserver.NewSocketServer(config.ProxyApp, application)
	require.NoError(t, upgraded.Start())
	t.Cleanup(func() { require.NoError(t, upgraded.Stop()) })
	require.Eventually(t, func() bool {
		status, err := client.Status(t.Context())
		return err == nil && status.SyncInfo.LatestBlockHeight > upgradeHeight && !status.SyncInfo.CatchingUp
	}, waitTimeout, 10*time.Millisecond)
	executed, err := client.Block(t.Context(), new(int64(upgradeHeight)))
	require.NoError(t, err)
	require.Equal(t, refused.BlockID, executed.BlockID)

	// The running node also reports its consensus.
	require.NoError(t, client.Start())
	defer func() { require.NoError(t, client.Stop()) }()
	for _, eventType := range []string{cmttypes.EventVote, cmttypes.EventNewRoundStep, cmttypes.EventCompleteProposal} {
		events, err := client.Subscribe(t.Context(), "", cmttypes.QueryForEvent(eventType).String())
		require.NoError(t, err)
		select {
		case <-events:
		case <-time.After(waitTimeout):
			t.Fatalf("no %s event within %v", eventType, waitTimeout)
		}
	}
}
