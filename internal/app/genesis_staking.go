package app

import (
	"errors"
	"fmt"
	"slices"

	abcitypes "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/chain"
)

// getKeyAddress returns the address of the key with which the validator votes.
func (v *GenesisValidator) getKeyAddress() Address {
	if v.PublicKey != nil && slices.Contains(v.RotatedAddresses, Address(v.PublicKey.Address())) {
		return Address(v.PublicKey.Address())
	}
	return v.ConsensusAddress
}

// indexGenesisValidators returns entries by the address of each of their keys.
func indexGenesisValidators(entries []GenesisValidator) (map[Address]GenesisValidator, error) {
	descriptions := make(map[Address]GenesisValidator, len(entries))
	for _, entry := range entries {
		for _, address := range append([]Address{entry.ConsensusAddress}, entry.RotatedAddresses...) {
			if _, isDuplicate := descriptions[address]; isDuplicate {
				return nil, fmt.Errorf("validators lists consensus_address %v twice", address)
			}
			descriptions[address] = entry
		}
	}
	return descriptions, nil
}

func (s *state) addGenesisValidators(engineSet []abcitypes.ValidatorUpdate, entries []GenesisValidator) error {
	if int64(len(engineSet)) > s.Params.MaxValidators {
		return fmt.Errorf("genesis has %d validators, above max_validators %d", len(engineSet), s.Params.MaxValidators)
	}
	descriptions, err := indexGenesisValidators(entries)
	if err != nil {
		return err
	}
	if s.Rules >= chain.RulesV3 {
		// The order of the table decides between equal powers, and engineSet has lost it.
		for _, entry := range entries {
			s.validators.Put(entry.ConsensusAddress, validator{})
		}
	}
	for _, member := range engineSet {
		key := member.PubKey.GetEd25519()
		if len(key) != 32 || member.Power <= 0 {
			return fmt.Errorf("genesis validator %X with power %d needs an ed25519 key and positive power", key, member.Power)
		}
		address := transaction.DeriveAddress([32]byte(key))
		description, found := descriptions[address]
		if !found {
			description.ConsensusAddress = address
		}
		if description.getKeyAddress() != address {
			return fmt.Errorf("genesis validator %v is not the public_key of consensus_address %v, which lists it",
				address, description.ConsensusAddress)
		}
		if err := s.addGenesisValidator([32]byte(key), member.Power, description); err != nil {
			return fmt.Errorf("validator %v: %w", address, err)
		}
		delete(descriptions, address)
	}
	for _, entry := range entries {
		if _, isInactive := descriptions[entry.getKeyAddress()]; !isInactive {
			continue
		}
		if entry.PublicKey == nil || Address(entry.PublicKey.Address()) != entry.getKeyAddress() {
			return fmt.Errorf("validators lists consensus_address %v, which is not in the genesis validator set "+
				"and has no matching public_key", entry.ConsensusAddress)
		}
		if err := s.addGenesisValidator(*entry.PublicKey, 0, entry); err != nil {
			return fmt.Errorf("validator %v: %w", entry.ConsensusAddress, err)
		}
	}
	s.isPowerStale = false
	if s.Rules < chain.RulesV3 {
		return nil
	}
	// The first change of any stake would give such a validator its power, although it may be gone.
	for _, entry := range s.rankCandidates() {
		if entry.power > entry.record.Power {
			return fmt.Errorf("validator %v has the stake for power %d, but is not in the genesis validator set: "+
				`add it there, or set "jailed": true in its app_state entry`, entry.address, entry.power)
		}
	}
	return nil
}

func (s *state) addGenesisRotations(record *validator, description GenesisValidator) error {
	if len(description.RotatedAddresses) > 0 && s.Rules < chain.RulesV3 {
		return fmt.Errorf("rotated_addresses needs rules_version %d", chain.RulesV3)
	}
	for _, address := range description.RotatedAddresses {
		s.rotatedKeys.Put(address, description.ConsensusAddress)
	}
	if next := description.NextPublicKey; next != nil {
		if *next == record.ConsensusKey || !slices.Contains(description.RotatedAddresses, Address(next.Address())) {
			return errors.New("next_public_key must differ from public_key, and have its address in rotated_addresses")
		}
		s.startRotation(description.ConsensusAddress, record, *next)
		s.IsSetProvisional = true
	}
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
	address := description.ConsensusAddress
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
	return s.addGenesisRotations(&record, description)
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
