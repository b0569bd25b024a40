package cometgenesis_test

import (
	"strings"
	"testing"
	"time"

	cmtjson "github.com/cometbft/cometbft/libs/json"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/configfile"
	"github.com/haltsafe/haltsafe/internal/node"
)

const sdkFile = `{
  "app_name": "simd", "app_version": "", "genesis_time": "2027-01-09T22:00:00Z", "chain_id": "sdk-1",
  "initial_height": 1, "app_hash": null, "app_state": {"bank": {"balances": []}},
  "consensus": {
    "validators": [{
      "address": "72CD6E8422C407FB6D098690F1130B7DED7EC2F7", "power": "10", "name": "alice",
      "pub_key": {"type": "tendermint/PubKeyEd25519", "value": "AQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQE="}
    }],
    "params": {
      "block": {"max_bytes": "22020096", "max_gas": "75000000"},
      "evidence": {"max_age_num_blocks": "1000", "max_age_duration": "1814400000000000", "max_bytes": "1048576"},
      "validator": {"pub_key_types": ["ed25519"]}, "version": {"app": "0"},
      "abci": {"vote_extensions_enable_height": "0"}
    }
  }
}`

func readGenesis(t *testing.T, text string) (*chain.Genesis, error) {
	path := t.TempDir() + "/genesis.json"
	require.NoError(t, configfile.WriteFile(path, []byte(text), 0o644))
	genesis, err := node.ReadGenesis(path)
	if err == nil {
		_, err = genesis.NewState()
	}
	return genesis, err
}

func TestEveryFormOfAFileGivesTheSameState(t *testing.T) {
	genesis, err := readGenesis(t, sdkFile)
	require.NoError(t, err)
	expected, err := genesis.NewState()
	require.NoError(t, err)
	params := expected.Params.ToComet()
	require.Equal(t, cmttypes.BlockParams{MaxBytes: 22020096, MaxGas: 75000000}, params.Block)
	require.Equal(t, 21*24*time.Hour, params.Evidence.MaxAgeDuration)
	require.EqualValues(t, 1000, expected.Params.MaxEvidenceAgeBlocks)
	require.EqualValues(t, 10, expected.Validators.TotalPower())
	// No release, and no update of CometBFT's types, may change the hash.
	require.Equal(t, "146393136CAE5969F99601966879ECA413BF063EA6B25AA97675285D72933C33", expected.GenesisHash.String())

	converted := t.TempDir() + "/converted.json"
	require.NoError(t, node.WriteGenesis(converted, genesis))
	nativeFile, err := configfile.ReadText(converted)
	require.NoError(t, err)
	cometFile, err := cmtjson.Marshal(cmttypes.GenesisDoc{
		GenesisTime: genesis.Time, ChainID: genesis.ChainID, InitialHeight: 1, ConsensusParams: params,
		AppState: genesis.AppState, Validators: []cmttypes.GenesisValidator{
			{PubKey: expected.Validators.ToComet().Validators[0].PubKey, Power: 10, Name: "alice"},
		},
	})
	require.NoError(t, err)
	windowsFile := "\ufeff" + strings.ReplaceAll(sdkFile, "\n", "\r\n")
	for _, text := range []string{string(nativeFile), string(cometFile), windowsFile} {
		genesis, err := readGenesis(t, text)
		require.NoError(t, err, text)
		state, err := genesis.NewState()
		require.NoError(t, err)
		require.Equal(t, expected.EncodeWithoutClaims(), state.EncodeWithoutClaims(), text)
	}

	_, err = readGenesis(t, strings.Replace(string(nativeFile), `num_blocks": 1000`, `num_blocks": 7`, 1))
	require.ErrorContains(t, err, "params.max_evidence_age_blocks 7")
}

func TestRefuseWhatCannotBeHonored(t *testing.T) {
	for _, test := range []struct{ old, replacement, expectedError string }{
		{`"initial_height": 1`, `"initial_height": -5`, "initial_height is -5"},
		{`"app_hash": null`, `"app_hash": "AB"`, "app_hash is"},
		{`"max_gas"`, `"maxgas"`, `unknown field "maxgas"`},
		{`"max_gas": "75000000"`, `"max_gas": "1", "max_gas": "2"`, "occurs twice"},
		{`"22020096"`, `"1000"`, "block.max_bytes is 1000"},
		{`["ed25519"]`, `["secp256k1"]`, "only ed25519"},
		{`PubKeyEd25519`, `PubKeySecp256k1`, "pub_key has type"},
		{`"72CD`, `"00CD`, "but pub_key has 72CD"},
		{`"app_name"`, `"consensus_params": {}, "app_name"`, "keep one form"},
		{`"app_name"`, `"block_interval_ms": 0, "app_name"`, "block_interval_ms is 0"},
	} {
		_, err := readGenesis(t, strings.Replace(sdkFile, test.old, test.replacement, 1))
		require.ErrorContains(t, err, test.expectedError)
	}
}
