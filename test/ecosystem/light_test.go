package ecosystem_test

import (
	"context"
	"testing"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	cmtmath "github.com/cometbft/cometbft/libs/math"
	"github.com/cometbft/cometbft/light"
	"github.com/cometbft/cometbft/light/provider"
	providerhttp "github.com/cometbft/cometbft/light/provider/http"
	lightrpc "github.com/cometbft/cometbft/light/rpc"
	lightdb "github.com/cometbft/cometbft/light/store/db"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/client"
	"github.com/haltsafe/haltsafe/internal/testnet/homes"
)

// recordingProvider lists the heights that a light client fetches.
type recordingProvider struct {
	provider.Provider
	heights []int64
}

func (p *recordingProvider) LightBlock(ctx context.Context, height int64) (*cmttypes.LightBlock, error) {
	p.heights = append(p.heights, height)
	return p.Provider.LightBlock(ctx, height)
}

// The two validators with 5/6 of the power leave, so the set of height 1 cannot vouch for the final
// one and the skipping client must bisect. A third leaves and returns with other power.
func TestLightClientFollowsValidatorSetChanges(t *testing.T) {
	network := startNetwork(t, []int64{2, 1000}, []int64{4, 100})
	ctx := network.ctx
	params, err := network.wallet.GetParams(ctx)
	require.NoError(t, err)
	network.waitForHeight(t, 2)
	for index, power := range []uint64{1000, 1000, 100} {
		network.sendTransaction(t, client.NewUndelegate(network.validators[index], power*params.StakePerPower))
	}
	lastChange := network.sendTransaction(t, client.NewDelegate(network.validators[2], 150*params.StakePerPower))
	transfer, err := network.comet.BroadcastTxCommit(ctx, network.signTransfer(t))
	require.NoError(t, err)
	targetHeight := max(lastChange+6, transfer.Height+1)
	network.waitForHeight(t, targetHeight+1)
	first, err := network.comet.Header(ctx, new(int64(1)))
	require.NoError(t, err)

	for name, verification := range map[string]light.Option{
		"sequential": light.SequentialVerification(),
		"skipping":   light.SkippingVerification(cmtmath.Fraction{Numerator: 1, Denominator: 3}),
	} {
		t.Run(name, func(t *testing.T) {
			primary := &recordingProvider{Provider: providerhttp.NewWithClient(homes.ChainID, network.comet)}
			witness, err := providerhttp.New(homes.ChainID, network.urls[1])
			require.NoError(t, err)
			lightClient, err := light.NewClient(ctx, homes.ChainID,
				light.TrustOptions{Period: time.Hour, Height: 1, Hash: first.Header.Hash()}, primary, []provider.Provider{witness},
				lightdb.New(dbm.NewMemDB(), homes.ChainID), verification)
			require.NoError(t, err)
			verified, err := lightClient.VerifyLightBlockAtHeight(ctx, targetHeight, time.Now())
			require.NoError(t, err)
			require.Equal(t, 4, verified.ValidatorSet.Size())
			require.EqualValues(t, 450, verified.ValidatorSet.TotalVotingPower())
			if name == "sequential" {
				require.Len(t, primary.heights, int(targetHeight))
			} else {
				require.Greater(t, len(primary.heights), 2, "the client did not bisect")
				require.Less(t, len(primary.heights), int(targetHeight))
			}

			// The verifying proxy checks these answers against the light client's headers.
			proxy := lightrpc.NewClient(network.comet, lightClient)
			_, err = proxy.Block(ctx, &transfer.Height)
			require.NoError(t, err)
			_, err = proxy.BlockResults(ctx, &transfer.Height)
			require.NoError(t, err)
			_, err = proxy.Tx(ctx, transfer.Hash, true)
			require.NoError(t, err)
			_, err = lightClient.Update(ctx, time.Now())
			require.NoError(t, err)
		})
	}
}
