//go:build integration

// Package abci_test runs nodes with external applications, and compares their calls with CometBFT's.
package abci_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/node"
	"github.com/haltsafe/haltsafe/internal/testnet/homes"
	"github.com/haltsafe/haltsafe/internal/testnet/layout"
	"github.com/haltsafe/haltsafe/internal/testnet/localnet"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
	"github.com/haltsafe/haltsafe/internal/testnet/testnettest"
	"github.com/haltsafe/haltsafe/test/shell"
)

const (
	validatorCount = 4
	waitTimeout    = 2 * time.Minute
	pollInterval   = 100 * time.Millisecond
)

// startKVStore starts an application whose state is in memory only.
func startKVStore(t *testing.T, address string) (stop func()) {
	command := exec.CommandContext(t.Context(), filepath.Join("..", "..", ".tools", "bin", "abci-cli"), "kvstore",
		"--address", address)
	command.Env = append(command.Environ(), "TMPDIR="+t.TempDir())
	require.NoError(t, command.Start(), "test/abci/install.sh installs abci-cli")
	stop = func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	}
	t.Cleanup(stop)
	return stop
}

func TestRunKVStoreAsExternalApplication(t *testing.T) {
	t.Parallel()
	socketDirectory := t.TempDir()
	getAddress := func(validator int) string { return fmt.Sprintf("unix://%s/%d", socketDirectory, validator) }
	stops := map[int]func(){}
	for validator := 1; validator <= validatorCount; validator++ {
		stops[validator] = startKVStore(t, getAddress(validator))
	}
	network := testnettest.Start(t,
		localnet.Options{Scenario: scenario.NewUniform(validatorCount, 0), Edits: homes.Edits{
			EditGenesis: func(genesis *chain.Genesis) { genesis.Params.BlockIntervalMs, genesis.AppState = 200, nil },
			EditNode: func(process *layout.Process,
				config *node.Config) {
				config.ProxyApp = getAddress(process.Validator)
			},
		}})
	clients := map[int]*rpchttp.HTTP{}
	for _, member := range network.ListRunningNodes() {
		client, err := rpchttp.New(member.GetURL(), "/websocket")
		require.NoError(t, err)
		clients[member.Validator] = client
	}
	submitTransaction := func(validator int, transaction string) uint32 {
		var result *coretypes.ResultBroadcastTx
		var err error
		shell.WaitUntil(t, "the node knows that it is current", func() bool {
			result, err = clients[validator].BroadcastTxSync(t.Context(), []byte(transaction))
			return err == nil || !strings.Contains(err.Error(), "catching up")
		})
		require.NoError(t, err)
		return result.Code
	}
	waitForValue := func(validator int, key, expected string) {
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			result, err := clients[validator].ABCIQuery(t.Context(), "", []byte(key))
			require.NoError(collect, err)
			require.Equal(collect, expected, string(result.Response.Value))
		}, waitTimeout, pollInterval)
	}

	require.NotZero(t, submitTransaction(1, "no separator"))
	require.Zero(t, submitTransaction(1, "first=1"))
	for validator := range clients {
		waitForValue(validator, "first", "1")
	}

	// The restarted application is empty: its node replays its own blocks, and then those that it missed.
	restartNode, err := network.ApplyEvent(t.Context(), scenario.Event{Do: "kill", Who: []string{"node:4"}})
	require.NoError(t, err)
	stops[4]()
	require.Zero(t, submitTransaction(2, "second=2"))
	waitForValue(3, "second", "2")
	require.NoError(t, os.Remove(strings.TrimPrefix(getAddress(4), "unix://")))
	require.NoError(t, restartNode())
	startKVStore(t, getAddress(4))
	waitForValue(4, "first", "1")
	waitForValue(4, "second", "2")

	_, err = network.ApplyEvent(t.Context(), scenario.Event{Do: "kill", Who: []string{"node:1"}})
	require.NoError(t, err)
	require.Zero(t, submitTransaction(2, "third=3"))
	waitForValue(4, "third", "3")

	// The killed node has lost the end of its event index.
	for _, key := range []string{"first", "second", "third"} {
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			found, err := clients[4].TxSearch(t.Context(), "app.key = '"+key+"'", false, nil, nil, "")
			require.NoError(collect, err)
			require.Len(collect, found.Txs, 1)
			require.Contains(collect, string(found.Txs[0].Tx), key)
		}, waitTimeout, pollInterval)
	}
}
