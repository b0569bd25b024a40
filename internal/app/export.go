package app

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/chain"
)

// ExportOptions name the state to export, and the changes to make to it.
type ExportOptions struct {
	AppHash []byte
	// Entries are signed transactions, executed in order. Each must succeed.
	Entries [][]byte
	// Jailed validators start the new chain without power, and can unjail at once.
	Jailed []Address
}

// ExportGenesis sets the validators and app_state of genesis to the current state, with all rewards
// paid out. Afterwards the application can only be closed; its files are unchanged.
func (application *Application) ExportGenesis(genesis *chain.Genesis, options ExportOptions) error {
	application.mutex.Lock()
	defer application.mutex.Unlock()
	if application.appHash == nil || !bytes.Equal(application.appHash, options.AppHash) {
		return fmt.Errorf("application has hash %X, expected %X: let the node sync first", application.appHash, options.AppHash)
	}
	state := application.state
	application.appHash = nil
	if err := state.applyExportOptions(options); err != nil {
		return err
	}
	exported := GenesisState{Params: state.Params}
	genesis.Validators = nil
	addresses := state.exportValidators(genesis, &exported)
	if len(genesis.Validators) == 0 {
		return errors.New("no validator would have power")
	}
	for sequence := state.FirstUnbonding; sequence < state.NextUnbonding; sequence++ {
		entry, _ := state.unbondings.Get(sequence)
		exported.Unbondings = append(exported.Unbondings, GenesisUnbonding{
			Delegator: entry.Key.Delegator, Validator: addresses[entry.Key.Validator], Amount: entry.Amount,
			ElapsedBlocks: state.Height - state.getPowerRemovalHeight(entry),
		})
	}
	for position := range state.accounts.Len() {
		account := accountValue(state.accounts.Value(position))
		exported.Accounts = append(exported.Accounts, GenesisAccount{
			Address: Address(state.accounts.Key(position)), Balance: account.balance(), Nonce: account.nonce(),
		})
	}
	exported.RewardReserve = state.RewardReserve + state.FeePool + state.UnclaimedRewards
	var err error
	genesis.AppState, err = json.Marshal(exported)
	return err
}

func (state *state) applyExportOptions(options ExportOptions) error {
	for index, code := range computeStaticCodes(state.Domain, options.Entries, unlimitedBadSignatures) {
		if code == transaction.CodeOK {
			code = state.executeTransaction(options.Entries[index])
		}
		if code != transaction.CodeOK {
			return fmt.Errorf("entry %d of %d: %s", index+1, len(options.Entries), transaction.DescribeCode(code))
		}
	}
	for _, keyAddress := range options.Jailed {
		address, record, found := state.getValidator(keyAddress[:])
		if !found {
			return fmt.Errorf("no validator has consensus address %v", keyAddress)
		}
		record.Jailed = true
		state.validators.Put(address, record)
	}
	return nil
}

// exportValidators returns each validator's address on the new chain, which is that of its current key.
func (state *state) exportValidators(genesis *chain.Genesis, exported *GenesisState) map[Address]Address {
	for _, entry := range state.rankCandidates() {
		if entry.power > 0 {
			genesis.Validators = append(genesis.Validators, chain.GenesisValidator{
				Name: entry.record.Name.String(), PublicKey: entry.record.ConsensusKey, Power: entry.power,
			})
		}
	}
	delegations, addresses := map[Address][]GenesisDelegation{}, map[Address]Address{}
	for key, record := range state.delegations.Select(nil) {
		target, _ := state.validators.Get(key.Validator)
		state.payReward("reward", key, target.RewardIndex.computeReward(record.RewardIndex, record.Stake))
		delegations[key.Validator] = append(delegations[key.Validator], GenesisDelegation{key.Delegator, record.Stake})
	}
	for address, record := range state.validators.Select(nil) {
		state.payCommission(address, &record)
		addresses[address] = transaction.DeriveAddress(record.ConsensusKey)
		exported.Validators = append(exported.Validators, GenesisValidator{
			ConsensusAddress: addresses[address], Owner: record.Owner, Name: record.Name.String(),
			CommissionBasisPoints: record.CommissionBasisPoints, PublicKey: new(chain.PublicKey(record.ConsensusKey)),
			Jailed: record.Jailed, Tombstoned: record.Tombstoned, Delegations: delegations[address],
		})
	}
	return addresses
}
