package app

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	abcitypes "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/configfile"
)

// GenesisState is the app_state of the genesis file.
type GenesisState struct {
	Params Params `json:"params"`
	// RewardReserve pays the block rewards.
	RewardReserve uint64             `json:"reward_reserve"`
	Accounts      []GenesisAccount   `json:"accounts,omitempty"`
	AccountGroups []AccountGroup     `json:"account_groups,omitempty"`
	Validators    []GenesisValidator `json:"validators,omitempty"`
}

// GenesisAccount is one funded account.
type GenesisAccount struct {
	Address Address `json:"address"`
	Balance uint64  `json:"balance"`
}

// AccountGroup is a compact form for many accounts with the same balance.
type AccountGroup struct {
	Balance uint64 `json:"balance"`
	// Addresses holds 20 bytes for each account.
	Addresses []byte `json:"addresses"`
}

// GenesisValidator describes a validator of the engine's genesis set. Without
// an entry, its stake belongs to the zero address, for which no key is known.
type GenesisValidator struct {
	ConsensusAddress      Address `json:"consensus_address"`
	Owner                 Address `json:"owner"`
	CommissionBasisPoints uint16  `json:"commission_basis_points"`
	Name                  string  `json:"name,omitempty"`
}

// NewGenesisState returns the defaults, which apply to every omitted field.
func NewGenesisState() GenesisState {
	return GenesisState{Params: NewDefaultParams(), RewardReserve: 100_000_000_000_000}
}

// ParseGenesisState decodes app_state. An unknown field is an error.
func ParseGenesisState(encoded []byte) (GenesisState, error) {
	genesis := NewGenesisState()
	if len(bytes.TrimSpace(encoded)) == 0 {
		return genesis, nil
	}
	if err := configfile.DecodeJSON(encoded, &genesis); err != nil {
		return genesis, err
	}
	return genesis, genesis.Params.Validate()
}

func newGenesisState(request *abcitypes.RequestInitChain, rules chain.RulesVersion) (*state, error) {
	genesis, err := ParseGenesisState(request.AppStateBytes)
	if err != nil {
		return nil, err
	}
	if maxAge := request.ConsensusParams.GetEvidence().GetMaxAgeNumBlocks(); genesis.Params.UnbondingBlocks < maxAge {
		return nil, fmt.Errorf("unbonding_blocks is %d, below the maximum evidence age of %d blocks: an offender could withdraw before it is slashed",
			genesis.Params.UnbondingBlocks, maxAge)
	}
	created := newState(stateHeader{headerV1: headerV1{
		Rules: rules, Domain: transaction.NewDomain(request.ChainId), Params: genesis.Params,
		RewardReserve: genesis.RewardReserve,
	}})
	if err := errors.Join(created.addSupply(genesis.RewardReserve, 1), created.addGenesisAccounts(&genesis), created.addGenesisValidators(request.Validators, genesis.Validators)); err != nil {
		return nil, err
	}
	if maxPower := created.TotalSupply / genesis.Params.StakePerPower; maxPower > uint64(cmttypes.MaxTotalVotingPower) {
		return nil, fmt.Errorf("total supply / stake_per_power is %d, above the maximum voting power %d", maxPower, cmttypes.MaxTotalVotingPower)
	}
	return created, nil
}

// addSupply adds amount*count to the total supply.
func (state *state) addSupply(amount, count uint64) error {
	if count > 0 && amount > (MaxSupply-state.TotalSupply)/count {
		return fmt.Errorf("total supply exceeds %d after adding %d x %d", uint64(MaxSupply), count, amount)
	}
	state.TotalSupply += amount * count
	return nil
}

func (state *state) addGenesisAccounts(genesis *GenesisState) error {
	groups := genesis.AccountGroups
	for _, account := range genesis.Accounts {
		groups = append(groups, AccountGroup{Balance: account.Balance, Addresses: account.Address[:]})
	}
	var records []byte
	for groupIndex, group := range groups {
		if len(group.Addresses)%transaction.AddressSize != 0 {
			return fmt.Errorf("account_groups[%d].addresses has %d bytes, expected a multiple of %d", groupIndex, len(group.Addresses), transaction.AddressSize)
		}
		count := len(group.Addresses) / transaction.AddressSize
		if err := state.addSupply(group.Balance, uint64(count)); err != nil {
			return err
		}
		value := make(accountValue, accountValueSize)
		value.setBalance(group.Balance)
		records = slices.Grow(records, count*(transaction.AddressSize+accountValueSize))
		for address := range slices.Chunk(group.Addresses, transaction.AddressSize) {
			records = append(append(records, address...), value...)
		}
	}
	if err := state.accounts.Load(records); err != nil {
		return fmt.Errorf("accounts: %w", err)
	}
	return nil
}

func (state *state) addGenesisValidators(engineSet []abcitypes.ValidatorUpdate, entries []GenesisValidator) error {
	if int64(len(engineSet)) > state.Params.MaxValidators {
		return fmt.Errorf("genesis has %d validators, above max_validators %d", len(engineSet), state.Params.MaxValidators)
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
		if err := state.addGenesisValidator([32]byte(key), member.Power, descriptions[address]); err != nil {
			return fmt.Errorf("validator %v: %w", address, err)
		}
		delete(descriptions, address)
	}
	for address := range descriptions {
		return fmt.Errorf("validators lists consensus_address %v, which is not in the genesis validator set", address)
	}
	state.isPowerStale = false
	return nil
}

func (state *state) addGenesisValidator(key [32]byte, power int64, description GenesisValidator) error {
	name, nameErr := transaction.ParseName(description.Name)
	if err := errors.Join(nameErr,
		checkRange("commission_basis_points", uint64(description.CommissionBasisPoints), 0, transaction.BasisPointsPerUnit),
		state.addSupply(state.Params.StakePerPower, uint64(power)),
	); err != nil {
		return err
	}
	address := transaction.DeriveAddress(key)
	record := validator{ConsensusKey: key, Owner: description.Owner, Name: name}
	record.CommissionBasisPoints, record.Power = description.CommissionBasisPoints, power
	state.changeDelegation(delegationKey{description.Owner, address}, &record, state.Params.StakePerPower*uint64(power), 0)
	state.validators.Put(address, record)
	return nil
}
