package ecosystem_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/client"
	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/node"
	"github.com/haltsafe/haltsafe/internal/rpc/rpcclient"
	"github.com/haltsafe/haltsafe/internal/testnet/layout"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
	"github.com/haltsafe/haltsafe/test/shell"
)

func shortenBlockInterval(genesis *chain.Genesis, _ *app.GenesisState) {
	genesis.Params.BlockIntervalMs = 200
}

func TestIsolatedNodeCallsCommittedTransferUnknown(t *testing.T) {
	t.Parallel()
	network := startNetworkWith(t, scenario.NewUniform(4, 0), networkEdits{editGenesis: shortenBlockInterval})
	user, recipient := shell.New(t, network.executable), client.Address{7}
	isolatedURL := network.getURL(t, "node:1")
	user.Export("ISOLATED", isolatedURL)
	user.Export("CONNECTED", network.urls[0])
	heal := network.startEvent(t, scenario.Event{
		Do: scenario.Cut, A: []string{"validator:1"}, B: []string{"validator:2-4"},
	})
	output := user.Run(fmt.Sprintf("haltsafe tx transfer %v 500 --no-wait --node $CONNECTED --key-file %s",
		recipient, network.Directory.GetFaucetKeyPath()))
	hash := regexp.MustCompile(`[0-9A-F]{64}`).FindString(output)

	// The first lookup precedes the node's halt timeout, and the second follows it.
	for range 2 {
		_, err := user.Try("haltsafe query tx " + hash + " --node $ISOLATED")
		require.Regexp(t, `is unknown.* heights? \d+`, err)
		network.waitForStatus(t, isolatedURL, func(status *rpcclient.Status) bool { return status.Liveness.MayBeIsolated })
	}
	require.Contains(t, user.Run("haltsafe node status --node $ISOLATED"), "this node may be isolated")
	retry := regexp.MustCompile(`haltsafe tx broadcast \S+`).FindString(output)
	_, err := user.Try(retry + " --node $ISOLATED")
	require.ErrorContains(t, err, "may be isolated")

	heal()
	shell.WaitUntil(t, "the retry reports the commit", func() bool {
		receipt, _ := tryForReceipt(t, user, retry+" --node $ISOLATED --json")
		return receipt.AlreadyCommitted
	})
	require.Regexp(t, `(?s)balance +500\n.*at height \d+`,
		user.Run(fmt.Sprintf("haltsafe query account %v --node $CONNECTED", recipient)))
}

// While validator 4 is paused, validators with 80% of the power leave, and validator 3 prunes its blocks
// and loses the proofs of that change.
func TestNodeThatCannotSyncRefusesAndNamesTheRemedy(t *testing.T) {
	t.Parallel()
	plan := scenario.NewUniform(1, 0)
	plan.Stake = [][]int64{{2, 100}, {1, 40}, {1, 10}}
	network := startNetworkWith(t, plan, networkEdits{
		editGenesis: shortenBlockInterval,
		editNode: func(_ *layout.Process, config *node.Config) {
			config.Storage = node.StorageConfig{RetainBlocks: 5, CheckpointInterval: 5}
		},
	})
	pausedURL := network.urls[0]
	network.wallet = client.New(network.urls[1])
	resume := network.startEvent(t, scenario.Event{Do: scenario.Pause, Who: []string{"node:4"}})
	for _, validator := range network.validators[:2] {
		network.sendTransaction(t, client.NewUndelegate(validator, 100*app.NewDefaultParams().StakePerPower))
	}
	require.NoError(t, network.WaitForHeight(network.ctx, network.GetHeight()+40))
	network.startEvent(t, scenario.Event{Do: scenario.Kill, Who: []string{"validator:1-2"}})
	restart := network.startEvent(t, scenario.Event{Do: scenario.Kill, Who: []string{"node:3"}})
	peers, err := network.SelectMembers([]string{"node:3"})
	require.NoError(t, err)
	shell.New(t, network.executable).Run("rm " + peers[0].Home + "/data/blocks/*.link")
	restart()
	// A restarted node serves all that its segment files hold, until its next commit prunes again.
	network.waitForStatus(t, peers[0].GetURL(), func(status *rpcclient.Status) bool {
		return status.SyncInfo.EarliestBlockHeight > status.SyncInfo.LatestBlockHeight-20
	})
	resume()
	status := network.waitForStatus(t, pausedURL, func(status *rpcclient.Status) bool {
		_, err := client.New(pausedURL).GetAccount(network.ctx, network.owner.Address())
		require.ErrorContains(t, err, "ask another node")
		return status.SyncInfo.CatchingUp && strings.Contains(fmt.Sprint(status.Problems), "trusted_h")
	})
	require.False(t, status.Liveness.Halted)
}
