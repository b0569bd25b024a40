package app

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
)

func TestGenesisMustListEveryStakedValidator(t *testing.T) {
	for _, isJailed := range []bool{false, true} {
		genesis := newTestGenesis()
		omitted := &genesis.Validators[2]
		omitted.PublicKey, omitted.Jailed = new(chain.PublicKey(getPublicKey(2))), isJailed
		omitted.Delegations = []GenesisDelegation{{getAddress(2), 1000}}
		request := newInitChainRequest(t, genesis)
		request.Validators = request.Validators[:2]
		_, err := newGenesisState(request, chain.NewestRules)
		require.Equal(t, isJailed, err == nil, "error: %v", err)
		_, err = newGenesisState(request, chain.RulesV2)
		require.NoError(t, err, "a chain that began with this file must replay")
	}
}

func TestAmbiguousAppStateIsRefused(t *testing.T) {
	for expected, text := range map[string]string{
		"occurs twice":      `{"accounts": [], "Accounts": []}`,
		"has no address":    `{"accounts": [{"address": null, "balance": 7}]}`,
		"needs a delegator": `{"unbondings": [{"amount": 7}]}`,
	} {
		request := newInitChainRequest(t, newTestGenesis())
		request.AppStateBytes = []byte(text)
		_, err := newGenesisState(request, chain.NewestRules)
		require.ErrorContains(t, err, expected)
		_, err = newGenesisState(request, chain.RulesV2)
		require.NoError(t, err, "a chain that began with this file must replay")
	}
}

func TestGenesisKeepsTheOrderOfItsValidators(t *testing.T) {
	request := newInitChainRequest(t, newTestGenesis())
	slices.Reverse(request.Validators)
	created, err := newGenesisState(request, chain.NewestRules)
	require.NoError(t, err)
	for index, entry := range created.rankCandidates() {
		require.Equal(t, getAddress(index), entry.address)
	}
}
