package transaction

import "github.com/haltsafe/haltsafe/internal/app/fastpath"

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
