package app

import (
	"errors"
	"fmt"

	abcitypes "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/app/transaction"
)

func (s *state) addGenesisValidators(engineSet []abcitypes.ValidatorUpdate, entries []GenesisValidator) error {
	if int64(len(engineSet)) > s.Params.MaxValidators {
		return fmt.Errorf("genesis has %d validators, above max_validators %d", len(engineSet), s.Params.MaxValidators)
	}
	descriptions := make(map[Address]GenesisValidator, len(entries))
	for _, entry := range entries {
		if _, isDuplicate := descriptions[entry.ConsensusAddress]; isDuplicate {
			return fmt.Errorf("validators lists consensus_address %v twice", entry.ConsensusAddress)
		}
		descriptions[entry.ConsensusAddress] = entry
	}
	for _, member := range engineSet {
		key := member.PubKey.GetEd25519()
		if len(key) != 32 || member.Power <= 0 {
			return fmt.Errorf("genesis validator %X with power %d needs an ed25519 key and positive power", key, member.Power)
		}
		address := transaction.DeriveAddress([32]byte(key))
		if err := s.addGenesisValidator([32]byte(key), member.Power, descriptions[address]); err != nil {
			return fmt.Errorf("validator %v: %w", address, err)
		}
		delete(descriptions, address)
	}
	for _, entry := range entries {
		if _, isInactive := descriptions[entry.ConsensusAddress]; !isInactive {
			continue
		}
		if entry.PublicKey == nil || Address(entry.PublicKey.Address()) != entry.ConsensusAddress {
			return fmt.Errorf("validators lists consensus_address %v, which is not in the genesis validator set "+
				"and has no matching public_key", entry.ConsensusAddress)
		}
		if err := s.addGenesisValidator(*entry.PublicKey, 0, entry); err != nil {
			return fmt.Errorf("validator %v: %w", entry.ConsensusAddress, err)
		}
	}
	s.isPowerStale = false
	return nil
}

func (s *state) addGenesisValidator(key [32]byte, power int64, description GenesisValidator) error {
	name, nameErr := transaction.ParseName(description.Name)
	if err := errors.Join(nameErr,
		checkRange("commission_basis_points", uint64(description.CommissionBasisPoints), 0, transaction.BasisPointsPerUnit),
		checkRange("power", uint64(power), 0, MaxSupply/s.Params.StakePerPower),
	); err != nil {
		return err
	}
	address := transaction.DeriveAddress(key)
	record := validator{ConsensusKey: key, Owner: description.Owner, Name: name, validatorStatus: validatorStatus{
		CommissionBasisPoints: description.CommissionBasisPoints, Power: power,
		Jailed: description.Jailed || description.Tombstoned, Tombstoned: description.Tombstoned,
	}}
	if description.Delegations == nil {
		description.Delegations = []GenesisDelegation{{description.Owner, s.Params.StakePerPower * uint64(power)}}
	}
	for _, entry := range description.Delegations {
		if err := s.addSupply(entry.Stake, 1); err != nil {
			return err
		}
		s.changeDelegation(delegationKey{entry.Delegator, address}, &record, entry.Stake, 0)
	}
	if power > 0 && (record.Jailed || record.Stake/s.Params.StakePerPower != uint64(power)) {
		return fmt.Errorf("power is %d, but stake is %d and jailed is %v", power, record.Stake, record.Jailed)
	}
	s.validators.Put(address, record)
	return nil
}

func (s *state) addGenesisUnbondings(entries []GenesisUnbonding) error {
	maxElapsedBlocks := s.Params.UnbondingBlocks
	for index, entry := range entries {
		err := errors.Join(checkRange("elapsed_blocks", entry.ElapsedBlocks, 0, maxElapsedBlocks),
			s.addSupply(entry.Amount, 1))
		if err != nil {
			return fmt.Errorf("unbondings[%d]: %w", index, err)
		}
		maxElapsedBlocks = entry.ElapsedBlocks
		s.enqueueUnbonding(unbonding{delegationKey{entry.Delegator, entry.Validator}, entry.Amount, -entry.ElapsedBlocks})
	}
	return nil
}
