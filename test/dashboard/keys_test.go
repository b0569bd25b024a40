//go:build integration

package dashboard_test

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/client"
	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/testnet/localnet"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
	"github.com/haltsafe/haltsafe/internal/testnet/testnettest"
	"github.com/haltsafe/haltsafe/test/shell"
)

// startOperatorNetwork returns a network whose operator has three keys, owned by the shell's owner.json.
func startOperatorNetwork(t *testing.T, keyPower, maxMissedBlocks int64) (*localnet.Network, *shell.Shell) {
	t.Parallel()
	options := localnet.Options{Scenario: scenario.NewUniform(5, 3), Executable: testnettest.BuildBinary(t)}
	options.Scenario.Stake = [][]int64{{3, keyPower}, {2, 100}}
	user := shell.New(t, options.Executable)
	owner, err := client.ParseAddress(user.Run("haltsafe tx keygen --key-file owner.json --unencrypted"))
	require.NoError(t, err)
	options.EditGenesis = func(genesis *chain.Genesis) {
		state := app.NewGenesisState()
		state.Accounts, state.Params.MaxMissedBlocks = []app.GenesisAccount{{Address: owner, Balance: 1e9}}, maxMissedBlocks
		for _, validator := range genesis.Validators[:3] {
			state.Validators = append(state.Validators, app.GenesisValidator{
				ConsensusAddress: client.Address(validator.PublicKey.Address()), Owner: owner,
			})
		}
		genesis.Params.BlockIntervalMs = 250
		genesis.AppState, err = json.Marshal(state)
		require.NoError(t, err)
	}
	network := testnettest.Start(t, options)
	user.Export("RPC", getNodeURL(network, "standby-1"))
	return network, user
}

func TestDashboardLeadsWithKeysAndNodes(t *testing.T) {
	network, user := startOperatorNetwork(t, 10, 5000)
	restart := startEvent(t, network, scenario.Event{Do: scenario.PowerLoss, Who: []string{"site:dc-a"}})
	runCommand := openBrowser(t, getNodeURL(network, "standby-1")+"/dashboard")
	runCommand("usePhoneViewport")
	runCommand("waitForText", "#attention li", "Primary node down: validator-1, validator-2, validator-3")
	runCommand("waitForText", "#key-count", "3 of 3 keys signing")
	require.NoError(t, restart())
	runCommand("waitForText", "#node-count", "6 of 6 nodes running")

	endDelay := startEvent(t, network, scenario.Event{
		Do: scenario.Delay, A: []string{"primary", "standby"}, B: []string{"signer"},
		ExtraRoundTrip: new(scenario.Milliseconds(2500)),
	})
	runCommand("waitForText", "#misses li", ": the signer ")
	runCommand("waitForText", "#misses li", "more missed blocks")
	require.NoError(t, endDelay())

	restart = startEvent(t, network, scenario.Event{Do: scenario.Kill, Who: []string{"signer@dc-a", "signer@third"}})
	runCommand("waitForText", "#key-count", "0 of 3 keys signing")
	runCommand("waitForText", "#attention li", "2 of 3 signer replicas are unreachable")
	runCommand("requireInView", "#key-count")
	runCommand("requireInView", "#attention li")
	runCommand("tabTo", "#misses")
	require.NoError(t, restart())
	runCommand("waitForText", "#key-count", "3 of 3 keys signing")

	user.Export("HALTSAFE_PASSPHRASE_FILE", network.Directory.GetPassphrasePath())
	user.Export("ADMIN", network.Directory.GetAdminHome("main"))
	user.Run(`KEY=$(haltsafe key generate new --home "$ADMIN" --chain-id ` +
		network.Manifest.ChainID + ` | grep -Eom1 '[A-Za-z0-9+/]{43}=')
		PROOF=$(haltsafe key prove new --home "$ADMIN" --owner "$(haltsafe tx address --key-file owner.json)")
		haltsafe tx create-validator "$KEY" 1000000 --proof "$PROOF" --name new --key-file owner.json --node "$RPC"`)
	runCommand("waitForText", "#key-count", "3 of 4 keys signing")
	runCommand("waitForText", "#grid-summary", "worst key 0.0%")
	runCommand("waitForText", "#attention li", "no node has ever run for this key. new")
}

func TestDashboardNamesKeysThatCauseHalt(t *testing.T) {
	network, user := startOperatorNetwork(t, 100, 5000)
	runCommand := openBrowser(t, getNodeURL(network, "primary-1")+"/dashboard")
	startEvent(t, network, scenario.Event{Do: scenario.Kill, Who: []string{"signer@dc-a", "signer@third"}})
	runCommand("waitForText", "#state", "Halted at height")
	runCommand("waitForText", "#power.below-quorum", "134 more must return")
	runCommand("waitForText", "#missing tr:nth-child(3)", "signer not ready")
	runCommand("waitForText", "#key-count", "0 of 3 keys signing")
	require.Regexp(t, `(?s)^0 of 3 keys signing.*not voting: \w+ "validator-1"`,
		user.Run("haltsafe node status --node $RPC"))
	require.NoError(t, startEvent(t, network, scenario.Event{Do: scenario.Kill, Who: []string{"signer@dc-b"}})())
	runCommand("waitForText", "#replicas li", "waiting for ")
}

func TestDashboardAndMetricsShowJail(t *testing.T) {
	network, _ := startOperatorNetwork(t, 10, 20)
	url := getNodeURL(network, "primary-1")
	runCommand := openBrowser(t, url+"/dashboard")
	startEvent(t, network, scenario.Event{Do: scenario.Kill, Who: []string{"signer", "standby"}})
	runCommand("waitForText", "#attention li", "Standby node down: validator-1")
	runCommand("waitForText", `#attention li:has-text("validator-1")`, "jailed; its owner can unjail it from height")
	response, err := http.Get(url + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Regexp(t, `haltsafe_node_key_jailed\{address="[0-9A-F]{40}"\} 1\n`, string(metrics))
	rules, err := os.ReadFile("../../deploy/prometheus/node-alerts.yml")
	require.NoError(t, err)
	// A name after a colon belongs to a recording rule.
	for _, match := range regexp.MustCompile(`[^:](haltsafe_node_\w+)`).FindAllStringSubmatch(string(rules), -1) {
		require.Contains(t, string(metrics), "# TYPE "+match[1]+" ")
	}
}
