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
func (s *state) executeBlock(
	request *abcitypes.RequestFinalizeBlock, staticCodes []uint32,
) *abcitypes.ResponseFinalizeBlock {
	s.Height = request.Height
	initialRecordCount := s.countRecords()
	response := &abcitypes.ResponseFinalizeBlock{TxResults: make([]*abcitypes.ExecTxResult, len(request.Txs))}
	// Slashing comes first, so that no stake leaves in the block that carries the evidence.
	s.slashOffenders(request.Misbehavior)
	slashEventCount := len(s.events)
	votes := s.mergeVotes(request.DecidedLastCommit.Votes)
	s.trackDowntime(votes)
	s.distributeRewards(votes)
	response.Events = s.events.takeEvents()
	var operations [lookaheadCount]operation
	for index, encoded := range request.Txs {
		if index%lookaheadCount == 0 {
			s.prepareOperations(&operations, request.Txs[index:])
		}
		code := staticCodes[index]
		if s.Rules == chain.RulesV1 && len(encoded) > 1 && !s.isKindActive(transaction.Kind(encoded[1])) {
			code = transaction.CodeMalformed
		} else if code == transaction.CodeOK {
			code = s.executeOperation(&operations[index%lookaheadCount])
		}
		response.TxResults[index] = sharedResults[code]
		if len(s.events) > 0 {
			response.TxResults[index] = &abcitypes.ExecTxResult{Code: code, Events: s.events.takeEvents()}
		}
	}
	s.completeUnbondings(slashEventCount)
	response.Events = append(response.Events, s.events.takeEvents()...)
	s.updateExcessRecords(initialRecordCount)
	response.ValidatorUpdates = s.updateValidatorSet(votes)
	response.ConsensusParamUpdates = s.tallyBlockSizeVotes()
	s.setResponseHash(response)
	return response
}

func (s *state) isKindActive(kind transaction.Kind) bool {
	if kind == transaction.KindVoteBlockSize {
		return s.Rules >= chain.RulesV4
	}
	return s.Rules >= chain.RulesV2 || kind <= transaction.KindUnjail
}

// lookaheadCount is the number of transactions whose accounts are fetched from memory together.
const lookaheadCount = 32

// operation is a decoded transaction.
type operation struct {
	transaction.Transaction
	sender      Address
	isMalformed bool
}

func decodeOperation(encoded []byte) operation {
	decoded, err := transaction.Decode(encoded)
	return operation{decoded, transaction.DeriveAddress(decoded.SenderKey), err != nil}
}

// prepareOperations decodes the first transactions, and prefetches their accounts.
func (s *state) prepareOperations(operations *[lookaheadCount]operation, transactions [][]byte) {
	addresses := make([]byte, 0, 2*lookaheadCount*transaction.AddressSize)
	for index := range min(lookaheadCount, len(transactions)) {
		next := &operations[index]
		*next = decodeOperation(transactions[index])
		addresses = append(append(addresses, next.sender[:]...), next.Target[:]...)
	}
	s.accounts.Prefetch(addresses)
}

func (s *state) executeTransaction(encoded []byte) uint32 {
	return s.executeOperation(new(decodeOperation(encoded)))
}

// executeOperation applies a transaction whose signature is valid. A failed
// one still uses up its nonce if that is the next one: otherwise anybody could
// replay it once the cause of the failure is gone.
func (s *state) executeOperation(next *operation) uint32 {
	if next.isMalformed {
		return transaction.CodeMalformed
	}
	sender, decoded := next.sender, &next.Transaction
	position, found := s.accounts.Find(sender[:])
	switch {
	case !found && s.Rules == chain.RulesV1:
		return transaction.CodeInsufficientFunds
	case !found:
		// No nonce is used up, so this must not look like a final failure.
		return transaction.CodeUnknownSender
	}
	account := accountValue(s.accounts.Modify(position))
	switch {
	case decoded.Nonce < account.nonce():
		return transaction.CodeNonceUsed
	case decoded.Nonce > account.nonce():
		return transaction.CodeNonceGap
	}
	account.setNonce(decoded.Nonce + 1)
	cost, code := s.checkOperation(sender, account.balance(), decoded)
	if cost > 0 {
		account.setBalance(account.balance() - cost)
		s.sums.balances -= cost
		s.FeePool += decoded.Fee
	}
	switch {
	case code != transaction.CodeOK:
	case decoded.Kind == transaction.KindTransfer:
		s.credit(decoded.Target, decoded.Amount)
	default:
		s.applyStaking(sender, decoded)
	}
	return code
}

// checkOperation returns what decoded takes from the sender's balance, and its
// result code. It changes nothing, and after CodeOK nothing can fail.
//
// A failure under a rule of the operation costs the fee. The mempool cannot foresee it for
// queued transactions, so without the fee one account could fill blocks for free.
func (s *state) checkOperation(
	sender Address, balance uint64, decoded *transaction.Transaction,
) (cost uint64, code uint32) {
	spent := decoded.Amount
	if decoded.Kind == transaction.KindUndelegate || decoded.Kind == transaction.KindVoteBlockSize {
		spent = 0
	}
	if code := s.checkFee(sender, decoded); code != transaction.CodeOK {
		return 0, code
	}
	switch {
	case decoded.Fee > balance || spent > balance-decoded.Fee:
		return 0, transaction.CodeInsufficientFunds
	case decoded.Kind != transaction.KindTransfer:
		code = s.checkStaking(sender, decoded)
	case s.Rules >= chain.RulesV2 && s.isUnspendable(decoded.Target):
		code = transaction.CodeRecipientIsValidator
	}
	if code != transaction.CodeOK {
		spent = 0
	}
	return decoded.Fee + spent, code
}

// isUnspendable reports whether address is that of a consensus key that has never served as an account
// key. A signer signs no transactions.
func (s *state) isUnspendable(address Address) bool {
	validatorAddress := s.resolveValidator(address)
	if _, isValidator := s.validators.Find(validatorAddress[:]); !isValidator {
		return false
	}
	record, _ := s.validators.Get(validatorAddress)
	return record.Owner != address && s.getAccount(address).nonce() == 0
}

// admitTransaction decides whether a transaction whose signature is valid may
// enter the mempool.
func (s *state) admitTransaction(encoded []byte) fastpath.Admission {
	decoded, err := transaction.Decode(encoded)
	if err != nil {
		return fastpath.Admission{Code: transaction.CodeMalformed}
	}
	sender := transaction.DeriveAddress(decoded.SenderKey)
	position, found := s.accounts.Find(sender[:])
	if !found {
		return fastpath.Admission{Code: transaction.CodeInsufficientFunds}
	}
	account := accountValue(s.accounts.Value(position))
	if decoded.Nonce < account.nonce() {
		return fastpath.Admission{Code: transaction.CodeNonceUsed}
	}
	cost, code := s.checkOperation(sender, account.balance(), &decoded)
	return fastpath.Admission{
		Code: code, Sender: sender, Nonce: decoded.Nonce, NextNonce: account.nonce(), Fee: decoded.Fee, Cost: cost,
		Balance: account.balance(),
	}
}
