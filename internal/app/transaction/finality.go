package transaction

import (
	"bytes"
	"crypto/sha256"

	"github.com/haltsafe/haltsafe/internal/app/fastpath"
)

// The header has the chain tag, the sender key and the nonce between these offsets.
const (
	chainTagOffset = 2
	feeOffset      = 46
)

// HashNonce identifies the chain, sender and nonce of encoded. hasNonce is false for bytes without such a header.
func HashNonce(encoded []byte) (hash [sha256.Size]byte, hasNonce bool) {
	if len(encoded) < headerSize+SignatureSize || encoded[0] != Version {
		return hash, false
	}
	return sha256.Sum256(encoded[chainTagOffset:feeOffset]), true
}

// IsSameOperation reports whether two transactions that Decode accepts differ at most in their fees and signatures.
func IsSameOperation(first, second []byte) bool {
	first, _, _ = SplitSignature(first)
	second, _, _ = SplitSignature(second)
	return bytes.Equal(first[:feeOffset], second[:feeOffset]) && bytes.Equal(first[headerSize:], second[headerSize:])
}

// ClassifyCode returns the class of a result code.
func ClassifyCode(code uint32) fastpath.CodeClass {
	switch code {
	case CodeMalformed, CodeWrongChain, CodeBadSignature:
		return fastpath.ClassInvalid
	case CodeNonceGap, CodeNotExecuted, CodeUnknownSender:
		return fastpath.ClassSkipped
	case CodeNonceUsed:
		return fastpath.ClassNonceUsed
	}
	return fastpath.ClassExecuted
}
