package ecosystem_test

import (
	"encoding/base64"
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
	"github.com/haltsafe/haltsafe/internal/testnet/testnettest"
	"github.com/haltsafe/haltsafe/test/shell"
)

func TestCommandsGiveNoFalseOutcome(t *testing.T) {
	t.Parallel()
	network := startNetworkWith(t, scenario.NewUniform(1, 0), networkEdits{
		editNode:    func(_ *layout.Process, config *node.Config) { config.Storage.RetainBlocks = 50 },
		editGenesis: func(genesis *chain.Genesis, _ *app.GenesisState) { genesis.Params.BlockIntervalMs = 200 },
	})
	user := shell.New(t, network.executable)
	keyPath := t.TempDir() + "/hot.json"
	require.NoError(t, network.owner.Save(keyPath, nil))
	flags := " --node " + network.urls[0]
	sign := "haltsafe tx transfer " + client.Address{7}.String() + " 500 --sign-only --key-file " + keyPath + flags
	getStatus := func(signed string) string {
		receipt, _ := tryForReceipt(t, user, "haltsafe tx broadcast --json "+signed+flags)
		return receipt.Status
	}

	// Two equal payments read the same nonce. An explicit nonce gives the same bytes again.
	paid, equal := user.Run(sign), user.Run(sign)
	payment, err := tryForReceipt(t, user, "haltsafe tx broadcast --json "+paid+flags)
	require.NoError(t, err)
	require.Equal(t, "committed", payment.Status)
	require.Equal(t, "superseded", getStatus(equal))
	require.Equal(t, "superseded", getStatus(user.Run(sign+" --nonce 0 --fee 20000")))
	require.Equal(t, user.Run(sign+" --nonce 0"), user.Run(sign+" --nonce 0"))

	require.Equal(t, "unknown", getStatus(user.Run(sign+" --nonce 0 --chain-id before-relaunch")))
	altered, err := base64.StdEncoding.DecodeString(paid)
	require.NoError(t, err)
	altered[60] ^= 1
	for _, damaged := range []string{`""`, paid[:100], base64.StdEncoding.EncodeToString(altered)} {
		output, err := user.Try("haltsafe tx broadcast --json " + damaged + flags)
		require.ErrorContains(t, err, "may have committed")
		require.Empty(t, output)
	}

	network.waitForStatus(t, network.urls[0], func(status *rpcclient.Status) bool {
		return status.SyncInfo.EarliestBlockHeight > payment.Height
	})
	_, sinceHeight, _ := strings.Cut(user.Run("haltsafe query supply"+flags), "at height ")
	// The node may still have the pruned block of the payment in its cache.
	require.Contains(t, []string{"unknown", "superseded"},
		getStatus(user.Run(sign+" --nonce 0")+" --since-height "+sinceHeight))
	replaced := user.Run(sign + " --nonce 1")
	require.Equal(t, "committed", getStatus(user.Run(sign+" --nonce 1 --memo replacement")))
	require.Equal(t, "unknown", getStatus(replaced))
	require.Equal(t, "failed", getStatus(replaced+" --since-height "+sinceHeight))
}

func TestOverlappingKeygenCommandsPrintOneAddress(t *testing.T) {
	t.Parallel()
	user := shell.New(t, testnettest.BuildBinary(t))
	printed := user.Run(`echo a long test passphrase > passphrase; export HALTSAFE_PASSPHRASE_FILE=passphrase
		for attempt in 1 2; do haltsafe tx keygen --key-file hot.json & done; wait`)
	require.Equal(t, user.Run("haltsafe tx address --key-file hot.json"), printed)
}
