package app

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/chain"
)

// LaunchEntry is a signed transaction that executes before a chain starts.
type LaunchEntry struct {
	Name        string
	Transaction []byte
}

// ExportOptions name the state to export, and the changes to make to it.
type ExportOptions struct {
	AppHash []byte
	// Entries execute in the order of their nonces, and else in this order. Each must succeed.
	Entries []LaunchEntry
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
	state.continueSlashes(math.MaxInt)
	if err := state.applyExportOptions(options); err != nil {
		return err
	}
	exported := GenesisState{Params: state.Params}
	genesis.Validators = nil
	state.unfreezeValidatorSet()
	state.exportValidators(genesis, &exported)
	if len(genesis.Validators) == 0 {
		return errors.New("no validator would have power")
	}
	for sequence := state.FirstUnbonding; sequence < state.NextUnbonding; sequence++ {
		entry, found := state.unbondings.Get(sequence)
		if !found {
			continue
		}
		exported.Unbondings = append(exported.Unbondings, GenesisUnbonding{
			Delegator: entry.Key.Delegator, Validator: entry.Key.Validator, Amount: entry.Amount,
			// A pending slash, or the limit per block, can make an entry overdue.
			ElapsedBlocks: min(state.Height-entry.StartHeight, state.Params.UnbondingBlocks),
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
	getNonce := func(entry LaunchEntry) uint64 {
		decoded, _ := transaction.Decode(entry.Transaction) // Its execution reports the error.
		return decoded.Nonce
	}
	compareNonces := func(a, b LaunchEntry) int { return cmp.Compare(getNonce(a), getNonce(b)) }
	for _, entry := range slices.SortedStableFunc(slices.Values(options.Entries), compareNonces) {
		code := computeStaticCodes(s.Domain, [][]byte{entry.Transaction}, unlimitedBadSignatures)[0]
		if code == transaction.CodeOK {
			code = s.executeTransaction(entry.Transaction)
		}
		if code != transaction.CodeOK {
			return fmt.Errorf("%s: %s", entry.Name, transaction.DescribeCode(code))
		}
	}
	// The genesis set would give all of their power to a key that may be lost.
	for address := range s.exclusiveTrials.Select(nil) {
		options.Jailed = append(slices.Clip(options.Jailed), address)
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

func (s *state) exportValidators(genesis *chain.Genesis, exported *GenesisState) {
	for _, entry := range s.rankCandidates() {
		if entry.power > 0 {
			genesis.Validators = append(genesis.Validators, chain.GenesisValidator{
				Name: entry.record.Name.String(), PublicKey: entry.record.ConsensusKey, Power: entry.power,
			})
		}
	}
	delegations, rotatedAddresses := map[Address][]GenesisDelegation{}, map[Address][]Address{}
	for keyAddress, address := range s.rotatedKeys.Select(nil) {
		rotatedAddresses[address] = append(rotatedAddresses[address], keyAddress)
	}
	for key, record := range s.delegations.Select(nil) {
		target, _ := s.validators.Get(key.Validator)
		s.payReward("reward", key, target.RewardIndex.computeReward(record.RewardIndex, record.Stake))
		delegations[key.Validator] = append(delegations[key.Validator], GenesisDelegation{key.Delegator, record.Stake})
	}
	for address, record := range s.validators.Select(nil) {
		s.payCommission(address, &record)
		var nextKey *chain.PublicKey
		if pending, isRotating := s.rotations.Get(address); isRotating {
			nextKey = new(chain.PublicKey(pending.NextKey))
		}
		exported.Validators = append(exported.Validators, GenesisValidator{
			ConsensusAddress: address, Owner: record.Owner, Name: record.Name.String(),
			CommissionBasisPoints: record.CommissionBasisPoints, PublicKey: new(chain.PublicKey(record.ConsensusKey)),
			Jailed: record.Jailed, Tombstoned: record.Tombstoned, Delegations: delegations[address],
			RotatedAddresses: rotatedAddresses[address], NextPublicKey: nextKey,
		})
	}
}
