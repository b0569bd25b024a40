package app

import (
	abcitypes "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/app/fastpath"
	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/chain"
)

// sharedResults holds one immutable result per code, so that executing a
// transaction allocates nothing.
var sharedResults = func() (results [transaction.CodeCount]*abcitypes.ExecTxResult) {
	for code := range transaction.CodeCount {
		results[code] = &abcitypes.ExecTxResult{Code: code, Log: transaction.DescribeCode(code)}
	}
	return results
}()

// executeBlock applies a block. staticCodes holds the result of the checks
// that need no state, for each transaction.
func (state *state) executeBlock(request *abcitypes.RequestFinalizeBlock, staticCodes []uint32) *abcitypes.ResponseFinalizeBlock {
	state.Height = request.Height
	initialRecordCount := state.countRecords()
	response := &abcitypes.ResponseFinalizeBlock{TxResults: make([]*abcitypes.ExecTxResult, len(request.Txs))}
	// Slashing comes first, so that no stake leaves in the block that carries the evidence.
	state.slashOffenders(request.Misbehavior)
	votes := state.mergeVotes(request.DecidedLastCommit.Votes)
	state.trackDowntime(votes)
	state.distributeRewards(votes)
	response.Events = state.events.takeEvents()
	for index, encoded := range request.Txs {
		code := staticCodes[index]
		if len(encoded) > 1 && !state.isKindActive(transaction.Kind(encoded[1])) {
			code = transaction.CodeMalformed
		} else if code == transaction.CodeOK {
			code = state.executeTransaction(encoded)
		}
		response.TxResults[index] = sharedResults[code]
		if len(state.events) > 0 {
			response.TxResults[index] = &abcitypes.ExecTxResult{Code: code, Events: state.events.takeEvents()}
		}
	}
	state.completeUnbondings()
	response.Events = append(response.Events, state.events.takeEvents()...)
	state.updateExcessRecords(initialRecordCount)
	response.ValidatorUpdates = state.updateValidatorSet()
	response.AppHash = state.computeHash()
	return response
}

func (state *state) isKindActive(kind transaction.Kind) bool {
	return state.Rules >= chain.RulesV2 || kind <= transaction.KindUnjail
}

// executeTransaction applies a transaction whose signature is valid. A failed
// one still uses up its nonce if that is the next one: otherwise anybody could
// replay it once the cause of the failure is gone.
func (state *state) executeTransaction(encoded []byte) uint32 {
	decoded, err := transaction.Decode(encoded)
	if err != nil {
		return transaction.CodeMalformed
	}
	sender := transaction.DeriveAddress(decoded.SenderKey)
	position, found := state.accounts.Find(sender[:])
	switch {
	case !found && state.Rules == chain.RulesV1:
		return transaction.CodeInsufficientFunds
	case !found:
		// No nonce is used up, so this must not look like a final failure.
		return transaction.CodeUnknownSender
	}
	account := accountValue(state.accounts.Modify(position))
	switch {
	case decoded.Nonce < account.nonce():
		return transaction.CodeNonceUsed
	case decoded.Nonce > account.nonce():
		return transaction.CodeNonceGap
	}
	account.setNonce(decoded.Nonce + 1)
	cost, code := state.checkOperation(sender, account.balance(), &decoded)
	if cost > 0 {
		account.setBalance(account.balance() - cost)
		state.sums.balances -= cost
		state.FeePool += decoded.Fee
	}
	switch {
	case code != transaction.CodeOK:
	case decoded.Kind == transaction.KindTransfer:
		state.credit(decoded.Target, decoded.Amount)
	default:
		state.applyStaking(sender, &decoded)
	}
	return code
}

// checkOperation returns what decoded takes from the sender's balance, and its
// result code. It changes nothing, and after CodeOK nothing can fail.
//
// A failure under a rule of the operation costs the fee. The mempool cannot foresee it for
// queued transactions, so without the fee one account could fill blocks for free.
func (state *state) checkOperation(sender Address, balance uint64, decoded *transaction.Transaction) (cost uint64, code uint32) {
	spent := decoded.Amount
	if decoded.Kind == transaction.KindUndelegate {
		spent = 0
	}
	if code := state.checkFee(sender, decoded); code != transaction.CodeOK {
		return 0, code
	}
	switch {
	case decoded.Fee > balance || spent > balance-decoded.Fee:
		return 0, transaction.CodeInsufficientFunds
	case decoded.Kind != transaction.KindTransfer:
		code = state.checkStaking(sender, decoded)
	case state.Rules >= chain.RulesV2 && state.isUnspendable(decoded.Target):
		code = transaction.CodeRecipientIsValidator
	}
	if code != transaction.CodeOK {
		spent = 0
	}
	return decoded.Fee + spent, code
}

// isUnspendable reports whether address is that of a consensus key that has never served as an account
// key. A signer signs no transactions.
func (state *state) isUnspendable(address Address) bool {
	validatorAddress := state.resolveValidator(address)
	if _, isValidator := state.validators.Find(validatorAddress[:]); !isValidator {
		return false
	}
	record, _ := state.validators.Get(validatorAddress)
	return record.Owner != address && state.getAccount(address).nonce() == 0
}

// admitTransaction decides whether a transaction whose signature is valid may
// enter the mempool.
func (state *state) admitTransaction(encoded []byte) fastpath.Admission {
	decoded, err := transaction.Decode(encoded)
	if err != nil {
		return fastpath.Admission{Code: transaction.CodeMalformed}
	}
	sender := transaction.DeriveAddress(decoded.SenderKey)
	position, found := state.accounts.Find(sender[:])
	if !found {
		return fastpath.Admission{Code: transaction.CodeInsufficientFunds}
	}
	account := accountValue(state.accounts.Value(position))
	if decoded.Nonce < account.nonce() {
		return fastpath.Admission{Code: transaction.CodeNonceUsed}
	}
	cost, code := state.checkOperation(sender, account.balance(), &decoded)
	return fastpath.Admission{Code: code, Sender: sender, Nonce: decoded.Nonce, NextNonce: account.nonce(), Fee: decoded.Fee, Cost: cost, Balance: account.balance()}
}
