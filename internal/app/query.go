package app

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"

	abcitypes "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/app/table"
	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/chain"
)

// Query paths. The data is one address, as 20 bytes or as hexadecimal text,
// where the path needs one. Values are JSON except for QueryAccounts.
const (
	QueryAccount     = "/account"
	QueryValidator   = "/validator"
	QueryValidators  = "/validators"
	QueryDelegations = "/delegations"
	QuerySupply      = "/supply"
	QueryParams      = "/params"
	QueryFees        = "/fees"
	// QueryAccounts takes up to MaxQueriedAccounts concatenated addresses, and
	// returns for each a big-endian balance and nonce of 8 bytes each.
	QueryAccounts = "/accounts"

	MaxQueriedAccounts = 10_000
	// ValidatorsPerPage bounds the value of QueryValidators. With a decimal index as data, it starts there.
	ValidatorsPerPage = 20_000
)

// Query reads the latest state. It returns no proofs.
func (a *Application) Query(_ context.Context, request *abcitypes.RequestQuery) (*abcitypes.ResponseQuery, error) {
	a.mutex.RLock()
	defer a.mutex.RUnlock()
	value, err := a.state.answerQuery(request)
	response := &abcitypes.ResponseQuery{Height: a.state.Height, Value: value}
	if err != nil {
		response.Code, response.Log = transaction.CodeInvalidQuery, err.Error()
	}
	return response, nil
}

func (s *state) answerQuery(request *abcitypes.RequestQuery) ([]byte, error) {
	if request.Height != 0 && request.Height != s.Height {
		return nil, fmt.Errorf("height is %d, but only the latest height %d can be queried", request.Height, s.Height)
	}
	switch request.Path {
	case QueryAccount, QueryValidator, QueryDelegations:
		return s.answerAddressQuery(request.Path, request.Data)
	case QueryAccounts:
		return s.encodeAccounts(request.Data)
	case QueryValidators:
		return s.encodeValidators(string(request.Data))
	case QuerySupply:
		return json.Marshal(s.newSupplyView())
	case QueryFees:
		return json.Marshal(FeesView{MinimumFee: s.Params.MinimumFee, RecordFee: s.getRecordFee()})
	case QueryParams:
		return json.Marshal(s.Params)
	default:
		return nil, fmt.Errorf("unknown query path %.80q, expected one of %v", request.Path,
			[]string{
				QueryAccount, QueryAccounts, QueryValidator, QueryValidators, QueryDelegations, QuerySupply, QueryParams, QueryFees,
			})
	}
}

func (s *state) answerAddressQuery(path string, data []byte) ([]byte, error) {
	var address Address
	if len(data) == len(address) {
		address = Address(data)
	} else if text, cursor, isPaged := bytes.Cut(data, []byte(":")); isPaged && path == QueryDelegations {
		return s.encodeDelegationsPage(text, cursor)
	} else if err := address.UnmarshalText(data); err != nil {
		return nil, err
	}
	switch path {
	case QueryAccount:
		account := s.getAccount(address)
		return json.Marshal(AccountView{Address: address, Balance: account.balance(), Nonce: account.nonce()})
	case QueryValidator:
		address, record, found := s.getValidator(address[:])
		if !found {
			return nil, fmt.Errorf("no validator has consensus address %v", address)
		}
		return json.Marshal(s.newValidatorView(address, record))
	default:
		return s.encodeDelegations(address)
	}
}

func (s *state) encodeValidators(firstIndexText string) ([]byte, error) {
	count := s.validators.Len()
	firstIndex, err := strconv.ParseUint(cmp.Or(firstIndexText, "0"), 10, 31)
	if err != nil || firstIndexText == "" && count > ValidatorsPerPage {
		return nil, fmt.Errorf("data is %.20q, expected the decimal index at which a page of %d of the %d validators starts",
			firstIndexText, ValidatorsPerPage, count)
	}
	views := []ValidatorView{}
	for index := int(firstIndex); index < count && len(views) < ValidatorsPerPage; index++ {
		record := table.Decode[validator](s.validators.Value(index))
		views = append(views, s.newValidatorView(Address(s.validators.Key(index)), record))
	}
	return json.Marshal(views)
}

// DescribeValidators returns the validators of keys, and with includesJailed all jailed ones.
func (a *Application) DescribeValidators(
	keys []chain.PublicKey, includesJailed bool,
) (map[chain.PublicKey]ValidatorView, Params) {
	a.mutex.RLock()
	defer a.mutex.RUnlock()
	views := map[chain.PublicKey]ValidatorView{}
	for _, key := range keys {
		keyAddress := key.Address()
		if address, record, found := a.state.getValidator(keyAddress[:]); found {
			views[key] = a.state.newValidatorView(address, record)
		}
	}
	isListed := func(_, value []byte) bool {
		return includesJailed && table.Decode[validatorStatus](value[validatorStatusOffset:]).Jailed
	}
	for address, record := range a.state.validators.Select(isListed) {
		views[record.ConsensusKey] = a.state.newValidatorView(address, record)
	}
	return views, a.state.Params
}

func (s *state) encodeAccounts(addresses []byte) ([]byte, error) {
	count := len(addresses) / transaction.AddressSize
	if len(addresses)%transaction.AddressSize != 0 || count > MaxQueriedAccounts {
		return nil, fmt.Errorf("data has %d bytes, expected %d for each of at most %d addresses", len(addresses),
			transaction.AddressSize, MaxQueriedAccounts)
	}
	values := make([]byte, 0, count*accountValueSize)
	for address := range slices.Chunk(addresses, transaction.AddressSize) {
		values = append(values, s.getAccount(Address(address))...)
	}
	return values, nil
}

func (s *state) newValidatorView(address Address, record validator) ValidatorView {
	view := ValidatorView{
		ConsensusAddress:      address,
		ConsensusKey:          record.ConsensusKey[:],
		Owner:                 record.Owner,
		Name:                  record.Name.String(),
		Stake:                 record.Stake,
		Power:                 record.Power,
		CommissionBasisPoints: record.CommissionBasisPoints,
		UnclaimedCommission:   record.Commission,
		Jailed:                record.Jailed,
		JailedUntilHeight:     record.JailedUntilHeight,
		Tombstoned:            record.Tombstoned,
		MissedBlockCount:      s.getMissedCount(address),
	}
	view.BlockSizeVote, _ = s.blockSizeVotes.Get(address)
	if pending, isRotating := s.rotations.Get(address); isRotating {
		view.NextKeyAddress = new(transaction.DeriveAddress(pending.NextKey))
	}
	return view
}
