package byzantine

import (
	"crypto/ed25519"
	"slices"

	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

func (a *adversary) editTransactions(transactions [][]byte) [][]byte {
	if len(transactions) > 1 && a.countIfActive(scenario.ReorderTransactions) {
		transactions = slices.Clone(transactions)
		slices.Reverse(transactions)
	}
	if a.countIfActive(scenario.InvalidTransactions) {
		index := int(a.invalidBlockCount.Add(1)-1) % len(invalidBlockBuilders)
		transactions = invalidBlockBuilders[index](a.executor.State(), transactions)
	}
	return transactions
}

// invalidBlockBuilders take turns to replace a block's valid transactions.
var invalidBlockBuilders = []func(state *chain.State, valid [][]byte) [][]byte{
	// Bad signatures, among which the valid transactions are scattered.
	func(state *chain.State, valid [][]byte) [][]byte {
		transactions := signUnfundedTransfers(state)
		for index, encoded := range transactions {
			encoded[len(encoded)-ed25519.SignatureSize/2] ^= 1
			if index%2 == 0 && index/2 < len(valid) {
				transactions[index] = valid[index/2]
			}
		}
		return transactions
	},
	// As many empty transactions as a valid block may have.
	func(state *chain.State, _ [][]byte) [][]byte {
		return make([][]byte, state.Params.GetMaxTransactionCount())
	},
	// Repeated and unfunded transactions, all of whose signatures must be verified.
	func(state *chain.State, valid [][]byte) [][]byte {
		return slices.Concat(valid, valid, signUnfundedTransfers(state))
	},
	// As many empty transactions as the size limit allows.
	func(state *chain.State, _ [][]byte) [][]byte { return make([][]byte, state.Params.MaxBlockBytes*2/5) },
}

// signUnfundedTransfers fills half a block.
func signUnfundedTransfers(state *chain.State) [][]byte {
	key, domain := ed25519.NewKeyFromSeed(state.LastBlockID.Hash[:]), transaction.NewDomain(state.ChainID)
	transactions := make([][]byte, state.Params.MaxBlockBytes/2/transaction.TransferSize)
	for index := range transactions {
		unsigned := transaction.Transaction{Kind: transaction.KindTransfer, Nonce: uint64(index), Fee: 1, Amount: 1}
		transactions[index] = unsigned.Sign(domain, []byte(key))
	}
	return transactions
}
