// Package cometgenesis reads the genesis files of the Cosmos SDK and of CometBFT.
package cometgenesis

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	cmtbytes "github.com/cometbft/cometbft/libs/bytes"
	cmttypes "github.com/cometbft/cometbft/types"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/configfile"
)

// rulesVersion enters the genesis hash, so it stays when a release adds rules. The first block activates those.
const rulesVersion = chain.RulesV5

// document has the fields of both formats. The SDK's nests two of CometBFT's under Consensus.
type document struct {
	AppName       string          `json:"app_name"`
	AppVersion    string          `json:"app_version"`
	Time          time.Time       `json:"genesis_time"`
	ChainID       string          `json:"chain_id"`
	InitialHeight int64           `json:"initial_height"`
	AppHash       string          `json:"app_hash"`
	AppState      json.RawMessage `json:"app_state"`
	Consensus     *struct {
		Validators []validator               `json:"validators"`
		Params     *cmttypes.ConsensusParams `json:"params"`
	} `json:"consensus"`
	Validators []validator               `json:"validators"`
	Params     *cmttypes.ConsensusParams `json:"consensus_params"`
	// The SDK and CometBFT ignore Haltsafe's additions. Only the RPC method genesis sets GenesisHash.
	BlockIntervalMs *int64            `json:"block_interval_ms"`
	GenesisHash     cmtbytes.HexBytes `json:"haltsafe_genesis_hash"`
}

type validator struct {
	Address   cmtbytes.HexBytes `json:"address"`
	PublicKey struct {
		Type  string `json:"type"`
		Value []byte `json:"value"`
	} `json:"pub_key"`
	Power int64  `json:"power"`
	Name  string `json:"name"`
}

// IsDocument reports whether text has a key of these formats, and none that only Haltsafe's has.
func IsDocument(text []byte) bool {
	var keys struct {
		Consensus       json.RawMessage `json:"consensus"`
		ConsensusParams json.RawMessage `json:"consensus_params"`
		AppHash         json.RawMessage `json:"app_hash"`
		Version         json.RawMessage `json:"version"`
		RulesVersion    json.RawMessage `json:"rules_version"`
	}
	return json.Unmarshal(text, &keys) == nil && len(keys.Version)+len(keys.RulesVersion) == 0 &&
		len(keys.Consensus)+len(keys.ConsensusParams)+len(keys.AppHash) > 0
}

// Decode converts a file without changing any parameter. Genesis.NewState validates the result.
func Decode(text []byte) (*chain.Genesis, error) {
	var file document
	if err := configfile.DecodeJSON(text, &file); err != nil {
		return nil, err
	}
	if file.Consensus != nil {
		if file.Params != nil || len(file.Validators) > 0 {
			return nil, errors.New("genesis has consensus, and also consensus_params or validators: keep one form")
		}
		file.Params, file.Validators = file.Consensus.Params, file.Consensus.Validators
	}
	if file.AppHash != "" {
		return nil, fmt.Errorf("app_hash is %.80q, expected none: InitChain must return the hash", file.AppHash)
	}
	genesis := chain.NewGenesis(file.ChainID, file.Time)
	genesis.RulesVersion, genesis.AppState = rulesVersion, file.AppState
	if file.InitialHeight != 1 {
		genesis.InitialHeight = file.InitialHeight
	}
	genesis.Params.BlockIntervalMs = *cmp.Or(file.BlockIntervalMs, &genesis.Params.BlockIntervalMs)
	if err := genesis.SetConsensusParams(*cmp.Or(file.Params, cmttypes.DefaultConsensusParams())); err != nil {
		return nil, err
	}
	for index, entry := range file.Validators {
		converted, err := entry.convertToGenesis()
		if err != nil {
			return nil, fmt.Errorf("genesis validator %d: %w", index, err)
		}
		genesis.Validators = append(genesis.Validators, converted)
	}
	return genesis, checkHash(genesis, file.GenesisHash)
}

func checkHash(genesis *chain.Genesis, expected []byte) error {
	if len(expected) == 0 {
		return nil
	}
	hash, err := genesis.Hash()
	if err == nil && !bytes.Equal(hash[:], expected) {
		err = fmt.Errorf("genesis has hash %v, but haltsafe_genesis_hash is %.32X: the RPC method genesis omits fields; "+
			"use the node's /genesis.json", hash, expected)
	}
	return err
}

func (v validator) convertToGenesis() (chain.GenesisValidator, error) {
	converted := chain.GenesisValidator{Name: v.Name, Power: v.Power}
	if v.PublicKey.Type != cmted25519.PubKeyName {
		return converted, fmt.Errorf("pub_key has type %.80q, expected %s", v.PublicKey.Type, cmted25519.PubKeyName)
	}
	if err := chain.CopyExact("pub_key", converted.PublicKey[:], v.PublicKey.Value); err != nil {
		return converted, err
	}
	if expected := converted.PublicKey.Address(); len(v.Address) > 0 && !bytes.Equal(v.Address, expected[:]) {
		return converted, fmt.Errorf("address is %.80s, but pub_key has %v", v.Address, expected)
	}
	return converted, nil
}
