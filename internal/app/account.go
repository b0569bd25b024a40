package app

import "encoding/binary"

const accountValueSize = 16

// accountValue is a record of the account table: balance, then next nonce.
type accountValue []byte

var absentAccount = make(accountValue, accountValueSize)

func (account accountValue) balance() uint64 { return binary.BigEndian.Uint64(account) }
func (account accountValue) nonce() uint64   { return binary.BigEndian.Uint64(account[8:]) }

func (account accountValue) setBalance(balance uint64) { binary.BigEndian.PutUint64(account, balance) }
func (account accountValue) setNonce(nonce uint64)     { binary.BigEndian.PutUint64(account[8:], nonce) }

// getAccount returns the read-only account at address, all zero if it is absent.
func (state *state) getAccount(address Address) accountValue {
	if position, found := state.accounts.Find(address[:]); found {
		return state.accounts.Value(position)
	}
	return absentAccount
}

// credit adds amount to a balance. Only a non-zero amount creates an account.
func (state *state) credit(address Address, amount uint64) {
	if amount > 0 {
		account := accountValue(state.accounts.Modify(state.accounts.Insert(address[:])))
		account.setBalance(account.balance() + amount)
		state.sums.balances += amount
	}
}
