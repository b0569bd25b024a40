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
func (a *Application) ExportGenesis(genesis *chain.Genesis, options ExportOptions) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.appHash == nil || !bytes.Equal(a.appHash, options.AppHash) {
		return fmt.Errorf("application has hash %X, expected %X: let the node sync first", a.appHash, options.AppHash)
	}
	state := a.state
	a.appHash = nil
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

func (s *state) applyExportOptions(options ExportOptions) error {
	for index, code := range computeStaticCodes(s.Domain, options.Entries, unlimitedBadSignatures) {
		if code == transaction.CodeOK {
			code = s.executeTransaction(options.Entries[index])
		}
		if code != transaction.CodeOK {
			return fmt.Errorf("entry %d of %d: %s", index+1, len(options.Entries), transaction.DescribeCode(code))
		}
	}
	for _, keyAddress := range options.Jailed {
		address, record, found := s.getValidator(keyAddress[:])
		if !found {
			return fmt.Errorf("no validator has consensus address %v", keyAddress)
		}
		record.Jailed = true
		s.validators.Put(address, record)
	}
	return nil
}

// exportValidators returns each validator's address on the new chain, which is that of its current key.
func (s *state) exportValidators(genesis *chain.Genesis, exported *GenesisState) map[Address]Address {
	for _, entry := range s.rankCandidates() {
		if entry.power > 0 {
			genesis.Validators = append(genesis.Validators, chain.GenesisValidator{
				Name: entry.record.Name.String(), PublicKey: entry.record.ConsensusKey, Power: entry.power,
			})
		}
	}
	delegations, addresses := map[Address][]GenesisDelegation{}, map[Address]Address{}
	for key, record := range s.delegations.Select(nil) {
		target, _ := s.validators.Get(key.Validator)
		s.payReward("reward", key, target.RewardIndex.computeReward(record.RewardIndex, record.Stake))
		delegations[key.Validator] = append(delegations[key.Validator], GenesisDelegation{key.Delegator, record.Stake})
	}
	for address, record := range s.validators.Select(nil) {
		s.payCommission(address, &record)
		addresses[address] = transaction.DeriveAddress(record.ConsensusKey)
		exported.Validators = append(exported.Validators, GenesisValidator{
			ConsensusAddress: addresses[address], Owner: record.Owner, Name: record.Name.String(),
			CommissionBasisPoints: record.CommissionBasisPoints, PublicKey: new(chain.PublicKey(record.ConsensusKey)),
			Jailed: record.Jailed, Tombstoned: record.Tombstoned, Delegations: delegations[address],
		})
	}
	return addresses
}
