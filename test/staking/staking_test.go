// Package staking follows the manual's staking procedures on a network of real processes.
package staking

import (
	"encoding/json"
	"regexp"
	"slices"
	"strings"
	"testing"

	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/client"
	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/rpc/rpcclient"
	"github.com/haltsafe/haltsafe/internal/testnet/localnet"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
	"github.com/haltsafe/haltsafe/internal/testnet/testnettest"
	"github.com/haltsafe/haltsafe/test/shell"
)

var publicKeyPattern = regexp.MustCompile(`[A-Za-z0-9+/]{43}=`)

// shortenPeriods makes jailing and unbonding happen within seconds.
func shortenPeriods(t *testing.T, genesis *chain.Genesis) {
	state, err := app.ParseGenesisState(genesis.AppState)
	require.NoError(t, err)
	genesis.Params.BlockIntervalMs = 200
	genesis.Params.MaxEvidenceAgeBlocks = 10
	state.Params.UnbondingBlocks = 10
	state.Params.DowntimeWindowBlocks = 50
	state.Params.MaxMissedBlocks = 40
	state.Params.JailBlocks = 2
	genesis.AppState, err = json.Marshal(state)
	require.NoError(t, err)
}

func runQuery[Value any](t *testing.T, user *shell.Shell, arguments string) (value Value) {
	require.NoError(t, json.Unmarshal([]byte(user.Run("haltsafe query "+arguments+" --node $RPC --json")), &value))
	return value
}

func waitForPrecommit(t *testing.T, url string, address chain.Address) {
	node, err := rpchttp.New(url, "/websocket")
	require.NoError(t, err)
	shell.WaitUntil(t, "the new validator signs", func() bool {
		commit, err := node.Commit(t.Context(), nil)
		return err == nil && slices.ContainsFunc(commit.Commit.Signatures, func(signature cmttypes.CommitSig) bool {
			return signature.BlockIDFlag == cmttypes.BlockIDFlagCommit &&
				chain.Address(signature.ValidatorAddress) == address
		})
	})
}

type newValidator struct {
	network   *localnet.Network
	user      *shell.Shell
	owner     string
	publicKey chain.PublicKey
	killNode  func()
}

// joinValidatorSet runs the manual's blocks for an owner with balance, until the new validator signs.
func joinValidatorSet(
	t *testing.T, blocks []string, balance string,
) newValidator {
	options := localnet.Options{Scenario: scenario.NewUniform(4, 0), Executable: testnettest.BuildBinary(t)}
	options.EditGenesis = func(genesis *chain.Genesis) { shortenPeriods(t, genesis) }
	network, user := testnettest.Start(t, options), shell.New(t, options.Executable)
	rpcURL := network.GetRPCURL()
	shell.WaitUntil(t, "the first node has confirmed its height", func() bool {
		status, err := rpcclient.New(rpcURL).GetStatus(t.Context())
		return err == nil && !status.SyncInfo.CatchingUp
	})
	user.Export("RPC", rpcURL)
	user.Export("CHAIN_ID", network.Manifest.ChainID)
	user.Export("SEED", user.Run("haltsafe node address --home "+network.ListRunningNodes()[0].Home))
	user.Export("HOST", user.GetHost(0))
	user.Export("FAUCET", network.Directory.GetFaucetKeyPath())

	require.Len(t, blocks, 5)
	owner := user.Run(blocks[0])
	var receipt client.Receipt
	require.NoError(t, json.Unmarshal(
		[]byte(user.Run("haltsafe tx transfer "+owner+" "+balance+" --key-file $FAUCET --node $RPC --json")), &receipt))
	require.Equal(t, receipt, runQuery[client.Receipt](t, user, "tx "+receipt.Hash))
	user.Run(blocks[1])
	user.Start("signer", blocks[2])
	killNode := user.Start("node", blocks[3])
	newNode, startHeight := rpcclient.New(user.GetHost(0)+":26657"), network.GetHeight()
	shell.WaitUntil(t, "the new node has caught up", func() bool {
		status, err := newNode.GetStatus(t.Context())
		return err == nil && !status.SyncInfo.CatchingUp && status.SyncInfo.LatestBlockHeight > startHeight+1
	})
	var publicKey chain.PublicKey
	require.NoError(t,
		publicKey.UnmarshalText([]byte(publicKeyPattern.FindString(user.Run("haltsafe key list --home cluster/admin")))))
	user.Export("PUBLIC_KEY", publicKey.String())
	user.Export("VALIDATOR", publicKey.Address().String())
	user.Run(blocks[4])
	waitForPrecommit(t, rpcURL, publicKey.Address())
	return newValidator{network, user, owner, publicKey, killNode}
}

// The key's power applies before its first claim can, and the chain cannot advance without it.
func TestMovedSignerJoinsWithOverOneThird(t *testing.T) {
	blocks := shell.ReadCodeBlocks(t, "chain-operations.md", "Becoming a validator")
	blocks[1] += "\ntimeout 2 " + strings.TrimSpace(blocks[2]) + " || true\ncp -r cluster/a moved"
	blocks[2] = strings.Replace(blocks[2], "cluster/a", "moved", 1)
	blocks[4] = strings.Replace(blocks[4], "5000000", "240000000", 1)
	user := joinValidatorSet(t, blocks, "250000000").user
	require.Regexp(t, `"alice" +240000000 +240 `, user.Run("haltsafe query validators --node $RPC"))
}

func TestValidatorLifecycleByTheManual(t *testing.T) {
	blocks := shell.ReadCodeBlocks(t, "chain-operations.md", "Becoming a validator")
	joined := joinValidatorSet(t, blocks, "9000000")
	network, user, owner, publicKey := joined.network, joined.user, joined.owner, joined.publicKey
	rpcURL := network.GetRPCURL()

	getValidator := func() client.Validator { return runQuery[client.Validator](t, user, "validator $VALIDATOR") }
	user.Run("haltsafe tx delegate $VALIDATOR 1000000 --key-file $FAUCET --node $RPC")
	require.EqualValues(t, 6, getValidator().Power)
	require.Regexp(t, `"alice" +6000000 +6 +5% `, user.Run("haltsafe query validators --node $RPC"))

	joined.killNode()
	shell.WaitUntil(t, "the validator is jailed", func() bool { return getValidator().Jailed })
	_, err := user.Try("haltsafe tx unjail $VALIDATOR --key-file $FAUCET --node $RPC")
	require.ErrorContains(t, err, "sender does not own the validator")
	user.Start("node", blocks[3])
	require.NoError(t, network.WaitForHeight(t.Context(), getValidator().JailedUntilHeight+1))
	user.Run(
		`haltsafe tx broadcast "$(haltsafe tx unjail $VALIDATOR --key-file owner.json --node $RPC --sign-only)" --node $RPC`)
	waitForPrecommit(t, rpcURL, publicKey.Address())

	user.Run("haltsafe tx undelegate $VALIDATOR 5000000 --key-file owner.json --node $RPC")
	shell.WaitUntil(t, "the stake is unbonded", func() bool {
		return len(runQuery[client.Delegations](t, user, "delegations "+owner).Unbondings) == 0
	})
	user.Run("haltsafe tx withdraw-rewards $VALIDATOR --key-file owner.json --node $RPC")
	require.Greater(t, runQuery[client.Account](t, user, "account "+owner).Balance, uint64(9_000_000),
		"stake and rewards are back")
	supply := runQuery[client.Supply](t, user, "supply")
	require.Equal(t, supply.Total,
		supply.Balances+supply.Staked+supply.Unbonding+supply.RewardReserve+supply.FeePool+supply.UnclaimedRewards)
}
