// Package ecosystem_test runs existing CometBFT clients against localnets of real processes.
package ecosystem_test

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"testing"
	"time"

	cmthttp "github.com/cometbft/cometbft/rpc/client/http"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/client"
	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/node"
	"github.com/haltsafe/haltsafe/internal/rpc/rpcclient"
	"github.com/haltsafe/haltsafe/internal/testnet/homes"
	"github.com/haltsafe/haltsafe/internal/testnet/layout"
	"github.com/haltsafe/haltsafe/internal/testnet/localnet"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
	"github.com/haltsafe/haltsafe/internal/testnet/testnettest"
)

// testTimeout is generous enough for a loaded two-core machine.
const testTimeout = 4 * time.Minute

// testNetwork is a localnet in which one funded account owns every validator.
type testNetwork struct {
	*localnet.Network
	ctx        context.Context
	owner      *client.Key
	validators []client.Address
	urls       []string
	wallet     *client.Client
	comet      *cmthttp.HTTP
}

// startNetwork takes [validator count, power] tiers.
func startNetwork(t *testing.T, stake ...[]int64) *testNetwork {
	t.Helper()
	network, plan := &testNetwork{owner: client.GenerateKey()}, scenario.NewUniform(1, 0)
	plan.Stake = stake
	network.Network = testnettest.Start(t, localnet.Options{
		Scenario: plan,
		Edits: homes.Edits{
			EditNode: func(_ *layout.Process, config *node.Config) {
				config.RPC.CommitTimeoutMs = int(testTimeout.Milliseconds())
			},
			EditGenesis: func(genesis *chain.Genesis) {
				state, err := app.ParseGenesisState(genesis.AppState)
				require.NoError(t, err)
				state.Accounts, state.Validators = append(state.Accounts, app.GenesisAccount{Address: network.owner.Address(), Balance: 1e12}), nil
				for _, validator := range genesis.Validators {
					address := client.Address(validator.PublicKey.Address())
					network.validators = append(network.validators, address)
					state.Validators = append(state.Validators, app.GenesisValidator{ConsensusAddress: address, Owner: network.owner.Address()})
				}
				genesis.AppState, err = json.Marshal(state)
				require.NoError(t, err)
			},
		},
	})
	var cancel context.CancelFunc
	network.ctx, cancel = context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	for _, process := range network.Manifest.Processes {
		if process.IsNode() {
			network.urls = append(network.urls, process.GetURL())
		}
	}
	// Tests stop the lowest-numbered validators, so clients use the highest.
	slices.Reverse(network.urls)
	var err error
	network.wallet = client.New(network.urls[0])
	network.comet, err = cmthttp.New(network.urls[0], "/websocket")
	require.NoError(t, err)
	return network
}

// signTransfer returns a transfer with the owner's next nonce.
func (network *testNetwork) signTransfer(t *testing.T) []byte {
	t.Helper()
	transfer := client.NewTransfer(client.Address{1}, 5)
	require.NoError(t, network.wallet.Prepare(network.ctx, network.owner.Address(), &transfer))
	signed, err := network.owner.Sign(homes.ChainID, transfer)
	require.NoError(t, err)
	return signed
}

func (network *testNetwork) sendTransaction(t *testing.T, unsigned client.Transaction) (height int64) {
	t.Helper()
	receipt, err := network.wallet.Send(network.ctx, network.owner, unsigned)
	require.NoError(t, err)
	return receipt.Height
}

// waitForHeight returns once every node serves height.
func (network *testNetwork) waitForHeight(t *testing.T, height int64) {
	t.Helper()
	for _, url := range network.urls {
		observer, err := rpcclient.New(url), rpcclient.ErrNotCommitted
		for errors.Is(err, rpcclient.ErrNotCommitted) {
			_, err = observer.GetCompactBlock(network.ctx, height, true)
		}
		require.NoError(t, err)
	}
}
