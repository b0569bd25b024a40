package chain_test

import (
	"slices"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
)

func TestVoteExtensionsNeedFifthRules(t *testing.T) {
	params := chaintest.NewChain(1).State.Params
	update := &cmtproto.ConsensusParams{Abci: &cmtproto.ABCIParams{VoteExtensionsEnableHeight: 100}}
	_, err := params.ApplyUpdate(update, chain.RulesV4, 1)
	require.ErrorContains(t, err, "vote extensions need rules version 5")
	_, err = params.ApplyUpdate(update, chain.RulesV5, 1)
	require.NoError(t, err)
}

func TestSmallBlocksAndOtherKeyTypesNeedFifthRules(t *testing.T) {
	params := chaintest.NewChain(1).State.Params
	evidence := &cmtproto.EvidenceParams{MaxAgeNumBlocks: 1, MaxAgeDuration: 1}
	for _, update := range []*cmtproto.ConsensusParams{
		{Block: &cmtproto.BlockParams{MaxBytes: chain.MinBlockBytesLimit - 1}, Evidence: evidence},
		{Validator: &cmtproto.ValidatorParams{PubKeyTypes: []string{"secp256k1"}}},
	} {
		_, err := params.ApplyUpdate(update, chain.RulesV4, 1)
		require.ErrorContains(t, err, "need rules version 5")
		_, err = params.ApplyUpdate(update, chain.RulesV5, 1)
		require.NoError(t, err)
	}
}

func TestSetTooLargeForAHaltProofIsRefused(t *testing.T) {
	full := chaintest.NewChain(slices.Repeat([]int64{1}, 2500)...)
	extraKey, _ := chaintest.NewKey("extra")
	response := &abci.ResponseFinalizeBlock{
		ValidatorUpdates: []abci.ValidatorUpdate{abci.Ed25519ValidatorUpdate(extraKey[:], 1)},
	}
	_, err := full.State.Advance(&chain.Block{}, chaintest.NewBlockID("block"), response, chain.Hash{})
	require.ErrorContains(t, err, "2501 validators, limit is 2500")
	full.Genesis.Validators = append(full.Genesis.Validators, chain.GenesisValidator{PublicKey: extraKey, Power: 1})
	_, err = full.Genesis.NewState()
	require.ErrorContains(t, err, "2501 validators, limit is 2500")
}
