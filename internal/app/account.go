package app

import "encoding/binary"

const accountValueSize = 16

// accountValue is a record of the account table: balance, then next nonce.
type accountValue []byte

var absentAccount = make(accountValue, accountValueSize)

func (v accountValue) balance() uint64 { return binary.BigEndian.Uint64(v) }
func (v accountValue) nonce() uint64   { return binary.BigEndian.Uint64(v[8:]) }

func (v accountValue) setBalance(balance uint64) { binary.BigEndian.PutUint64(v, balance) }
func (v accountValue) setNonce(nonce uint64)     { binary.BigEndian.PutUint64(v[8:], nonce) }

// getAccount returns the read-only account at address, all zero if it is absent.
func (s *state) getAccount(address Address) accountValue {
	if position, found := s.accounts.Find(address[:]); found {
		return s.accounts.Value(position)
	}
	return absentAccount
}

// credit adds amount to a balance. Only a non-zero amount creates an account.
func (s *state) credit(address Address, amount uint64) {
	if amount > 0 {
		account := accountValue(s.accounts.Modify(s.accounts.Insert(address[:])))
		account.setBalance(account.balance() + amount)
		s.sums.balances += amount
	}
}
