package transaction

import "fmt"

// ABCI result codes. They are part of the results hash: never renumber them.
const (
	CodeOK uint32 = iota
	CodeMalformed
	CodeWrongChain
	CodeBadSignature
	CodeNonceUsed
	CodeNonceGap
	CodeInsufficientFunds
	CodeFeeTooLow
	CodeUnknownValidator
	CodeValidatorExists
	CodeInvalidConsensusKey
	CodeStakeTooLow
	CodeInsufficientStake
	CodeTombstoned
	CodeNotOwner
	CodeNotJailed
	CodeStillJailed
	CodeNoDelegation
	CodeInvalidQuery
	CodeBadPossessionProof
	CodeRecipientIsValidator
	CodeRecordFeeTooLow
	CodeNotExecuted
	CodeUnknownSender
	// CodeCount is the number of result codes.
	CodeCount
)

var codeDescriptions = [CodeCount]string{
	CodeMalformed:           "transaction is malformed, truncated or of an unknown version",
	CodeWrongChain:          "transaction is signed for another chain ID",
	CodeBadSignature:        "signature is invalid",
	CodeNonceUsed:           "nonce is below the sender's next nonce",
	CodeNonceGap:            "nonce is above the sender's next nonce",
	CodeInsufficientFunds:   "amount plus fee exceeds the sender's balance",
	CodeFeeTooLow:           "fee is below the parameter minimum_fee",
	CodeUnknownValidator:    "no validator has this consensus address",
	CodeValidatorExists:     "a validator with this consensus key exists",
	CodeInvalidConsensusKey: "consensus key is not a valid ed25519 public key",
	CodeStakeTooLow:         "amount is zero, or the validator's stake is below the parameter stake_per_power",
	CodeInsufficientStake:   "amount exceeds the delegated stake",
	CodeTombstoned:          "validator is tombstoned",
	CodeNotOwner:            "sender does not own the validator",
	CodeNotJailed:           "validator is not jailed",
	CodeStillJailed:         "validator's jailed_until_height has not been reached",
	CodeNoDelegation:        "sender has no delegation to this validator",
	CodeInvalidQuery:        "query is invalid",
	CodeBadPossessionProof:  "proof of possession is not the consensus key's signature for the sender's address",
	CodeRecipientIsValidator: "recipient is a consensus address, which cannot spend; delegate, or pay the validator's " +
		"owner",
	CodeRecordFeeTooLow: "transaction creates a record, and its fee is below the record_fee of the query /fees",
	CodeNotExecuted:     "transaction follows too many bad signatures in its block; a later block may execute it",
	CodeUnknownSender:   "sender has no account; a later block may execute the transaction once it is funded",
}

// IsFeeCharged reports whether a transaction that a block executed with code has paid its fee.
func IsFeeCharged(code uint32) bool {
	return code == CodeOK || code > CodeFeeTooLow && code < CodeRecordFeeTooLow
}

// DescribeCode returns the log message of a result code, empty for CodeOK.
func DescribeCode(code uint32) string {
	if code >= CodeCount {
		return fmt.Sprintf("result code %d", code)
	}
	return codeDescriptions[code]
}
