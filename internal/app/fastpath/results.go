package fastpath

import "errors"

// ErrWrongChain means that a transaction is signed for another chain, which alone knows its outcome.
var ErrWrongChain = errors.New("it is signed for another chain ID, and may have committed on that chain")

// CodeClass says what a result code implies about a transaction's other executions.
type CodeClass uint8

const (
	// ClassExecuted in a block means that the transaction used its nonce, with or without success. From
	// CheckTx it holds only for the current state.
	ClassExecuted CodeClass = iota
	// ClassInvalid means that this chain does not take the bytes for a signed transaction under its current rules.
	// That is no outcome: they may be a damaged copy of one, have executed on another chain, or become valid later.
	ClassInvalid
	// ClassSkipped means that the transaction had no effect, and may execute in a later block.
	ClassSkipped
	// ClassNonceUsed means that the transaction cannot execute any more, but may have executed earlier.
	ClassNonceUsed
)

// IsFinal reports whether a result of this class in a block is the transaction's outcome.
func (c CodeClass) IsFinal() bool { return c == ClassExecuted }

// ResultInterpreter lets the RPC server give only final results, and refuse queries that cannot match.
type ResultInterpreter interface {
	ClassifyCode(code uint32) CodeClass
	// VerifyTransaction checks the encoding and the signature, which CheckTx skips for a used nonce. The error is
	// ErrWrongChain for a transaction of another chain.
	VerifyTransaction(encoded []byte) error
	// CheckEventCondition returns an error if no event has the attribute key ("type.attribute") or,
	// unless equals is nil, if that attribute never has this value.
	CheckEventCondition(key string, equals *string) error
}
