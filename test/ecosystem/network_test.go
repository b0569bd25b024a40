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
	"github.com/haltsafe/haltsafe/test/shell"
)

// testTimeout is generous enough for a loaded two-core machine.
const testTimeout = 4 * time.Minute

// testNetwork is a localnet in which one funded account owns every validator.
type testNetwork struct {
	*localnet.Network
	ctx        context.Context
	executable string
	owner      *client.Key
	validators []client.Address
	urls       []string
	wallet     *client.Client
	comet      *cmthttp.HTTP
}

// startNetwork takes [validator count, power] tiers.
func startNetwork(t *testing.T, stake ...[]int64) *testNetwork {
	t.Helper()
	plan := scenario.NewUniform(1, 0)
	plan.Stake = stake
	return startNetworkWith(t, plan, networkEdits{})
}

// networkEdits run after the defaults. Each may be nil.
type networkEdits struct {
	editNode    func(*layout.Process, *node.Config)
	editGenesis func(*chain.Genesis, *app.GenesisState)
}

func startNetworkWith(t *testing.T, plan *scenario.Scenario, edits networkEdits) *testNetwork {
	t.Helper()
	network := &testNetwork{owner: client.GenerateKey(), executable: testnettest.BuildBinary(t)}
	network.Network = testnettest.Start(t, localnet.Options{
		Scenario: plan, Executable: network.executable,
		Edits: homes.Edits{
			EditNode: func(process *layout.Process, config *node.Config) {
				config.RPC.CommitTimeoutMs = int(testTimeout.Milliseconds())
				if edits.editNode != nil {
					edits.editNode(process, config)
				}
			},
			EditGenesis: func(genesis *chain.Genesis) {
				state, err := app.ParseGenesisState(genesis.AppState)
				require.NoError(t, err)
				state.Accounts = append(state.Accounts, app.GenesisAccount{Address: network.owner.Address(), Balance: 1e12})
				state.Validators = nil
				for _, validator := range genesis.Validators {
					address := client.Address(validator.PublicKey.Address())
					network.validators = append(network.validators, address)
					state.Validators = append(state.Validators, app.GenesisValidator{
						ConsensusAddress: address, Owner: network.owner.Address(),
					})
				}
				if edits.editGenesis != nil {
					edits.editGenesis(genesis, &state)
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
	for _, url := range network.urls {
		network.waitForStatus(t, url, func(status *rpcclient.Status) bool {
			return !status.SyncInfo.CatchingUp && !isHalted(status)
		})
	}
	return network
}

// signTransfer returns a transfer with the owner's next nonce.
func (n *testNetwork) signTransfer(t *testing.T) []byte {
	t.Helper()
	transfer := client.NewTransfer(client.Address{1}, 5)
	require.NoError(t, n.wallet.Prepare(n.ctx, n.owner.Address(), &transfer))
	signed, err := n.owner.Sign(homes.ChainID, transfer)
	require.NoError(t, err)
	return signed
}

func (n *testNetwork) sendTransaction(t *testing.T, unsigned client.Transaction) (height int64) {
	t.Helper()
	receipt, err := n.wallet.Send(n.ctx, n.owner, unsigned)
	require.NoError(t, err)
	return receipt.Height
}

// waitForHeight returns once every node serves height.
func (n *testNetwork) waitForHeight(t *testing.T, height int64) {
	t.Helper()
	for _, url := range n.urls {
		observer, err := rpcclient.New(url), rpcclient.ErrNotCommitted
		for errors.Is(err, rpcclient.ErrNotCommitted) {
			_, err = observer.GetCompactBlock(n.ctx, height, true)
		}
		require.NoError(t, err)
	}
}

func (n *testNetwork) getURL(t *testing.T, selector string) string {
	members, err := n.SelectMembers([]string{selector})
	require.NoError(t, err)
	return members[0].GetURL()
}

func (n *testNetwork) startEvent(t *testing.T, event scenario.Event) (end func()) {
	endEvent, err := n.ApplyEvent(n.ctx, event)
	require.NoError(t, err)
	return func() { require.NoError(t, endEvent()) }
}

func isHalted(status *rpcclient.Status) bool { return status.Liveness.Halted }

func (n *testNetwork) waitForStatus(
	t *testing.T, url string, matches func(*rpcclient.Status) bool,
) (status *rpcclient.Status) {
	t.Helper()
	observer := rpcclient.New(url)
	defer observer.Close()
	shell.WaitUntil(t, url+" has the expected status", func() bool {
		var err error
		status, err = observer.GetStatus(n.ctx)
		return err == nil && matches(status)
	})
	return status
}
