package app

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	abcitypes "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/app/transaction"
)

// finalizeWithEvents executes a block under an unchanging validator set, and returns all of its events.
func finalizeWithEvents(t *testing.T, network *testChain, encoded []byte) []abcitypes.Event {
	response, err := network.FinalizeBlock(t.Context(), network.newRequest([][]byte{encoded}))
	require.NoError(t, err)
	network.height++
	network.evidence = nil
	network.powers[network.height] = network.powers[1]
	result := response.TxResults[0]
	return slices.Concat(response.Events, network.DeriveEvents(encoded, result.Code), result.Events)
}

func TestEventsAccountForEveryMovementOfFunds(t *testing.T) {
	genesis := newTestGenesis()
	genesis.RewardReserve, genesis.Params.BlockReward = 1e9, 997
	network, random := startChain(t, vfs.NewMem(), genesis), rand.New(rand.NewPCG(1, 2))
	changes, totals := map[string]int64{}, map[string]int64{}
	for blockIndex := range 1500 {
		if blockIndex == 1000 {
			network.addEvidence(0, network.height-5)
			network.addEvidence(1, network.height-5)
		}
		sender, kind, target := random.IntN(testAccountCount), transaction.Kind(1+random.IntN(6)), random.IntN(5)
		operation := newOperation(kind, target, 100<<random.IntN(15))
		if blockIndex == 999 {
			sender, operation = 0, newOperation(transaction.KindUndelegate, 0, 100)
		}
		for _, event := range finalizeWithEvents(t, network, network.sign(sender, operation)) {
			values := map[string]string{AttributeAmount: "0"}
			for _, attribute := range event.Attributes {
				values[attribute.Key] = attribute.Value
			}
			amount, err := strconv.ParseInt(values[AttributeAmount], 10, 64)
			require.NoError(t, err)
			changes[values[AttributeSender]] -= amount
			changes[values[AttributeRecipient]] += amount
			totals[event.Type] += amount
		}
		for index := range testAccountCount {
			require.EqualValues(t, network.getBalance(index), testBalance+changes[getAddress(index).String()])
		}
		supply := queryView[SupplyView](network, QuerySupply, 0)
		require.EqualValues(t, supply.Staked, 3000+totals["delegate"]-totals["undelegate"]-totals["slash_delegation"])
		require.EqualValues(t, supply.Unbonding, totals["undelegate"]-totals["complete_unbonding"]-totals["slash_unbonding"])
		require.EqualValues(t, supply.UnclaimedRewards, totals["distribution"]-totals["reward"]-totals["commission"])
	}
	for _, eventType := range []string{
		"fee", "transfer", "delegate", "reward", "commission", "complete_unbonding", "slash_delegation", "slash_unbonding",
	} {
		require.Positive(t, totals[eventType], eventType)
	}
}
