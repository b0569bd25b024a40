package app

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	abcitypes "github.com/cometbft/cometbft/abci/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/chain"
)

// sumHoldings returns each account's liquid and claimable tokens, its stake, and its unbonding stake.
func sumHoldings(summed *state) (holdings [testAccountCount][3]uint64) {
	for index := range holdings {
		owned, _ := summed.validators.Get(getAddress(index))
		holdings[index][0] = summed.getAccount(getAddress(index)).balance() + owned.Commission
		view := summed.newDelegationsView(getAddress(index))
		for _, entry := range view.Delegations {
			holdings[index][0] += entry.UnclaimedReward
			holdings[index][1] += entry.Stake
		}
		for _, entry := range view.Unbondings {
			holdings[index][2] += entry.Amount
		}
	}
	return holdings
}

func TestExportKeepsEveryHolding(t *testing.T) {
	initial := newTestGenesis()
	initial.RewardReserve, initial.Params.BlockReward = 1e6, 997
	network := startChain(t, vfs.NewMem(), initial)
	require.Zero(t, network.rotateKey(0, 0, 20))
	require.Zero(t, network.execute(4, transaction.KindDelegate, 0, 777))
	require.Zero(t, network.execute(5, transaction.KindDelegate, 1, 333))
	network.addEvidence(2, 1)
	network.finalizeBlocks(4)
	require.Zero(t, network.execute(4, transaction.KindUndelegate, 0, 111))
	network.finalizeBlock()
	require.Zero(t, network.rotateKey(0, 0, 21))
	expectedHoldings, expectedSupply := sumHoldings(network.state), network.state.TotalSupply-network.state.Burned
	remainingBlocks := network.state.newDelegationsView(getAddress(4)).Unbondings[0].CompletionHeight - network.height

	var genesis chain.Genesis
	require.NoError(t, network.ExportGenesis(&genesis, ExportOptions{
		AppHash: network.appHash, Jailed: []Address{getAddress(1)},
	}))
	require.Equal(t, []chain.GenesisValidator{{PublicKey: getPublicKey(20), Power: 16}}, genesis.Validators)
	relaunched, err := newGenesisState(&abcitypes.RequestInitChain{
		AppStateBytes: genesis.AppState, Validators: []abcitypes.ValidatorUpdate{
			abcitypes.Ed25519ValidatorUpdate(getKey(20)[32:], 16),
		},
	}, chain.NewestRules)
	require.NoError(t, err)
	requireInvariants(t, relaunched)
	require.Equal(t, expectedHoldings, sumHoldings(relaunched))
	require.Equal(t, expectedSupply, relaunched.TotalSupply)
	require.Equal(t, []UnbondingView{{getAddress(0), 111, remainingBlocks}},
		relaunched.newDelegationsView(getAddress(4)).Unbondings)
	offender, _ := relaunched.validators.Get(getAddress(2))
	require.True(t, offender.Tombstoned)
	for _, keyIndex := range []int{0, 20, 21} {
		require.Equal(t, getAddress(0), relaunched.resolveValidator(getAddress(keyIndex)))
	}
	require.Empty(t, relaunched.executeBlock(&abcitypes.RequestFinalizeBlock{Height: 1}, nil).ValidatorUpdates)
	firstCommit := abcitypes.CommitInfo{Votes: []abcitypes.VoteInfo{{
		Validator: abcitypes.Validator{Address: new(getAddress(20))[:], Power: 16}, BlockIdFlag: cmtproto.BlockIDFlagCommit,
	}}}
	require.ElementsMatch(t, []abcitypes.ValidatorUpdate{
		abcitypes.Ed25519ValidatorUpdate(getKey(20)[32:], 15), abcitypes.Ed25519ValidatorUpdate(getKey(21)[32:], 1),
	}, relaunched.executeBlock(&abcitypes.RequestFinalizeBlock{Height: 2, DecidedLastCommit: firstCommit},
		nil).ValidatorUpdates)
}
