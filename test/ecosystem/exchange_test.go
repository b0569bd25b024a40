package ecosystem_test

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmthttp "github.com/cometbft/cometbft/rpc/client/http"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/haltsafe/haltsafe/client"
	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/node"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/testnet/layout"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
	"github.com/haltsafe/haltsafe/test/shell"
)

// ledger holds balances that are computed from the genesis file and events alone.
type ledger struct {
	balances    map[string]int64
	eventCounts map[string]int
}

func newLedger(genesis app.GenesisState) *ledger {
	created := &ledger{balances: map[string]int64{}, eventCounts: map[string]int{}}
	for _, account := range genesis.Accounts {
		created.balances[account.Address.String()] = int64(account.Balance)
	}
	for _, group := range genesis.AccountGroups {
		for address := range slices.Chunk(group.Addresses, len(client.Address{})) {
			created.balances[client.Address(address).String()] = int64(group.Balance)
		}
	}
	return created
}

func (l *ledger) applyEvent(t *testing.T, event abci.Event) {
	attributes := map[string]string{"amount": "0"}
	for _, attribute := range event.Attributes {
		attributes[attribute.Key] = attribute.Value
		require.NoError(t, new(app.Application).CheckEventCondition(event.Type+"."+attribute.Key, &attribute.Value))
	}
	amount, err := strconv.ParseInt(attributes["amount"], 10, 64)
	require.NoError(t, err)
	for role, sign := range map[string]int64{"sender": -1, "recipient": 1} {
		if address, found := attributes[role]; found {
			l.balances[address] += sign * amount
		}
	}
	l.eventCounts[event.Type]++
}

// scanEvents follows the guide's deposit procedure until lastHeight is set and reached. It stays with a
// node until that fails.
func scanEvents(ctx context.Context, urls []string, lastHeight *atomic.Int64) (blocks [][]abci.Event, err error) {
	for nodeIndex := 0; lastHeight.Load() == 0 || int64(len(blocks)) < lastHeight.Load(); nodeIndex++ {
		source, err := cmthttp.New(urls[nodeIndex%len(urls)], "/websocket")
		for err == nil {
			results, resultsErr := source.BlockResults(ctx, new(int64(len(blocks)+1)))
			if err = resultsErr; err == nil {
				events := results.FinalizeBlockEvents
				for _, result := range results.TxsResults {
					events = append(events, result.Events...)
				}
				blocks = append(blocks, events)
			}
		}
		if !platform.Sleep(ctx, 200*time.Millisecond) {
			return nil, fmt.Errorf("scan height %d: %w", len(blocks)+1, err)
		}
	}
	return blocks[:lastHeight.Load()], nil
}

type commandReceipt struct {
	client.Receipt
	Status string
}

// tryForReceipt runs a command with --json, which prints a receipt even if it fails.
func tryForReceipt(t *testing.T, user *shell.Shell, script string) (receipt commandReceipt, err error) {
	output, err := user.Try(script)
	require.NoError(t, json.Unmarshal([]byte(output), &receipt), "%v", err)
	return receipt, err
}

func TestExchangeGuideThroughFailoverHaltAndRestore(t *testing.T) {
	t.Parallel()
	const withdrawalAmount = 1000
	var books *ledger
	equivocation := scenario.Event{Do: scenario.Equivocate, Who: []string{"validator:6"}}
	plan := scenario.NewUniform(6, 1)
	plan.Timeline = append(plan.Timeline, equivocation)
	network := startNetworkWith(t, plan, networkEdits{
		editNode: func(_ *layout.Process, config *node.Config) { config.Storage.RetainBlocks = 0 },
		editGenesis: func(genesis *chain.Genesis, state *app.GenesisState) {
			genesis.Params.BlockIntervalMs, genesis.Params.MaxEvidenceAgeBlocks, state.Params.UnbondingBlocks = 200, 40, 40
			state.Validators[0].CommissionBasisPoints = 777
			books = newLedger(*state)
		},
	})
	var background errgroup.Group
	var auditHeight atomic.Int64
	var blocks [][]abci.Event
	loadContext, stopLoad := context.WithCancel(network.ctx)
	defer stopLoad()
	background.Go(func() error { return network.RunLoad(loadContext) })
	urls := []string{network.getURL(t, "primary"), network.getURL(t, "standby")}
	background.Go(func() (err error) {
		blocks, err = scanEvents(network.ctx, urls, &auditHeight)
		return err
	})

	user, customer := shell.New(t, network.executable), client.GenerateKey().Address()
	hotAddress, err := client.ParseAddress(user.Run("haltsafe tx keygen --key-file hot.json --unencrypted"))
	require.NoError(t, err)
	network.sendTransaction(t, client.NewTransfer(hotAddress, 1e9))
	steps := shell.ReadCodeBlocks(t, "exchanges.md", "Withdrawals")
	user.Export("CUSTOMER", customer.String())
	user.Export("AMOUNT", fmt.Sprint(withdrawalAmount))
	var withdrawalCount int64
	signWithdrawal := func() {
		user.Export("NONCE", fmt.Sprint(withdrawalCount))
		withdrawalCount++
		shell.WaitUntil(t, "a withdrawal is signed", func() bool {
			_, err := user.Try("RPC=" + urls[1] + "\n" + steps[0])
			return err == nil
		})
	}
	sendWithdrawal := func(url string) commandReceipt {
		receipt, _ := tryForReceipt(t, user, "RPC="+url+"\n"+steps[1])
		require.Contains(t, []string{"committed", "unknown"}, receipt.Status)
		return receipt
	}
	// Both nodes are asked, as after a crash that lost the first answer.
	completeWithdrawal := func() {
		var heights [2]int64
		for index, url := range urls {
			shell.WaitUntil(t, "a withdrawal is committed", func() bool {
				heights[index] = sendWithdrawal(url).Height
				return heights[index] != 0
			})
		}
		require.Equal(t, heights[0], heights[1])
	}

	network.startEvent(t, scenario.Event{Do: scenario.Snapshot, Who: []string{"primary"}, ID: "backup"})
	network.sendTransaction(t, client.NewDelegate(network.validators[5], 1_234_567))
	network.sendTransaction(t, client.NewUndelegate(network.validators[5], 7_654_321))

	// A failover, just after the primary has accepted a withdrawal. Nobody sends it again before it commits.
	signWithdrawal()
	shell.WaitUntil(t, "the primary accepts a withdrawal", func() bool {
		_, err := user.Try(`haltsafe tx broadcast "$(cat withdrawal-0.txt)" --no-wait --node ` + urls[0])
		return err == nil
	})
	restart := network.startEvent(t, scenario.Event{Do: scenario.Kill, Who: []string{"primary"}})
	require.Equal(t, "unknown", sendWithdrawal(urls[0]).Status)
	shell.WaitUntil(t, "the customer is paid", func() bool {
		account, err := network.wallet.GetAccount(network.ctx, customer)
		return err == nil && account.Balance == withdrawalAmount
	})
	restart()
	completeWithdrawal()

	// A halt.
	signWithdrawal()
	restart = network.startEvent(t, scenario.Event{Do: scenario.Kill, Who: []string{"validator:2-4"}})
	network.waitForStatus(t, urls[1], isHalted)
	require.Equal(t, "unknown", sendWithdrawal(urls[1]).Status)
	restart()
	completeWithdrawal()

	// A restore of the primary to before every withdrawal.
	restart = network.startEvent(t, scenario.Event{Do: scenario.Kill, Who: []string{"primary"}})
	network.startEvent(t, scenario.Event{Do: scenario.Restore, Who: []string{"primary"}, ID: "backup"})
	restart()
	completeWithdrawal()

	network.wallet = client.New(urls[1])
	network.sendTransaction(t, client.NewWithdrawRewards(network.validators[0]))
	user.Export("HALTSAFE_ACCOUNT_KEY_FILE", "hot.json")
	output, err := user.Try(
		fmt.Sprintf(`for validator in %[2]v %[4]v; do haltsafe tx delegate $validator 5000 --node %[1]s >&2; done
		haltsafe tx withdraw-rewards %v %v %v --node %[1]s`, urls[1], network.validators[0], network.validators[1],
			network.validators[2]))
	require.ErrorContains(t, err, network.validators[1].String()+": transaction refused with code 17")
	require.Equal(t, 2, strings.Count(output, "committed at height"))
	endEquivocation := network.startEvent(t, equivocation)
	shell.WaitUntil(t, "the validator is slashed and its unbonding is paid", func() bool {
		validator, validatorErr := network.wallet.GetValidator(network.ctx, network.validators[5])
		stake, stakeErr := network.wallet.GetDelegations(network.ctx, network.owner.Address())
		return validatorErr == nil && stakeErr == nil && validator.Tombstoned && len(stake.Unbondings) == 0
	})
	endEquivocation()
	outcome, err := client.CommitWithRetry(network.ctx, []*client.Client{network.wallet}, network.signTransfer(t), 0)
	require.NoError(t, err)
	require.Equal(t, client.StatusCommitted, outcome.Status)

	for _, created := range []client.Address{customer, hotAddress, {1}} {
		books.balances[created.String()] = 0
	}
	var addresses []byte
	for text := range books.balances {
		address, err := client.ParseAddress(text)
		require.NoError(t, err)
		addresses = append(addresses, address[:]...)
	}
	actual, err := network.comet.ABCIQuery(network.ctx, app.QueryAccounts, addresses)
	require.NoError(t, err)
	auditHeight.Store(actual.Response.Height)
	stopLoad()
	require.NoError(t, background.Wait())
	for _, event := range slices.Concat(blocks...) {
		books.applyEvent(t, event)
	}
	actualBalances := map[string]int64{}
	for index := range len(addresses) / 20 {
		balance := binary.BigEndian.Uint64(actual.Response.Value[16*index:])
		actualBalances[client.Address(addresses[20*index:]).String()] = int64(balance)
	}
	require.Equal(t, actualBalances, books.balances)
	require.Equal(t, withdrawalCount*withdrawalAmount, books.balances[customer.String()])
	t.Logf("%d accounts, %d blocks, events %v", len(actualBalances), len(blocks), books.eventCounts)
	for _, eventType := range []string{
		"fee", "transfer", "delegate", "reward", "commission", "complete_unbonding", "slash_delegation",
	} {
		require.Positive(t, books.eventCounts[eventType], eventType)
	}
}
