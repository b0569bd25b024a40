package scenario_test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/rpc/rpcclient"
	"github.com/haltsafe/haltsafe/internal/testnet/localnet"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
	"github.com/haltsafe/haltsafe/internal/testnet/testnettest"
	"github.com/haltsafe/haltsafe/test/shell"
)

// waitForSigningKeys waits until the recorded commits of three new blocks in a row have exactly the operator's keys
// that expected marks with 1, and their standby has reported on those.
func waitForSigningKeys(t *testing.T, network *localnet.Network, standby *rpcclient.Client, expected string) {
	t.Helper()
	const blockCount = 3
	firstHeight := network.GetHeight() + 1
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		history, err := standby.GetSigningHistory(t.Context(), blockCount, false)
		require.NoError(collect, err)
		require.GreaterOrEqual(collect, history.FirstHeight, firstHeight)
		keys := map[string]rpcclient.KeyHistory{}
		for _, key := range history.Keys {
			keys[key.Validator.Address] = key
		}
		for index, mark := range expected {
			key := keys[network.Manifest.Keys[index].Address().String()]
			require.Equal(collect, strings.Repeat(string(mark), blockCount), key.Blocks, key.Validator.Name)
			require.Len(collect, key.Nodes, 2)
			require.Equal(collect, mark == '0', key.Nodes[1].IsDown, key.Validator.Name)
		}
	}, waitTimeout, pollInterval)
}

func TestStandbyTakesOverAllKeysAndFollowsItsCredential(t *testing.T) {
	t.Parallel()
	options := localnet.Options{
		Scenario: scenario.NewUniform(8, 6), Executable: testnettest.BuildBinary(t),
	}
	options.Scenario.Operator.KeysPerNode = new(6)
	options.EditGenesis = func(genesis *chain.Genesis) { genesis.Params.BlockIntervalMs = 250 }
	network := testnettest.Start(t, options)
	require.Len(t, network.ListOriginalNodes(), 4)
	standbys, err := network.SelectMembers([]string{"standby"})
	require.NoError(t, err)
	standby, user := rpcclient.New(standbys[0].HTTPAddress), shell.New(t, options.Executable)
	user.Export("HALTSAFE_PASSPHRASE_FILE", network.Directory.GetPassphrasePath())
	user.Export("ADMIN", network.Directory.GetAdminHome("main"))
	user.Export("NODE", standbys[0].Home)

	_, err = network.ApplyEvent(t.Context(), scenario.Event{Do: scenario.Kill, Who: []string{"primary"}})
	require.NoError(t, err)
	waitForSigningKeys(t, network, standby, "111111")

	user.Run(`haltsafe signer credential issue standby-1=$(echo validator-{1..5} | tr ' ' ,) --home "$ADMIN" \
		--node-home "$NODE"`)
	waitForSigningKeys(t, network, standby, "111110")
	require.Contains(t, user.Run(`haltsafe node status --home "$NODE"`), "this node serves 5 keys")

	user.Run(`haltsafe signer credential issue standby-1=validator-6 --add --home "$ADMIN" --node-home "$NODE"`)
	waitForSigningKeys(t, network, standby, "111111")
	log, err := os.ReadFile(network.Directory.GetLogPath(standbys[0].Process))
	require.NoError(t, err)
	require.Equal(t, 1, strings.Count(string(log), "node started"))
}
