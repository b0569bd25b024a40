//go:build integration

package ecosystem_test

import (
	"encoding/base64"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/client"
	"github.com/haltsafe/haltsafe/internal/testnet/homes"
)

func TestCosmJSReadsSendsAndSubscribes(t *testing.T) {
	network := startNetwork(t, []int64{4, 100})
	command := exec.CommandContext(network.ctx, "node", "cosmjs.js",
		network.urls[0], homes.ChainID, base64.StdEncoding.EncodeToString(network.signTransfer(t)))
	output, err := command.CombinedOutput()
	require.NoError(t, err, "run install.sh first; output: %s", output)
	recipient, err := network.wallet.GetAccount(network.ctx, client.Address{1})
	require.NoError(t, err)
	require.EqualValues(t, 5, recipient.Balance)
}
