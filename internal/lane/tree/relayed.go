package tree

// IsRelayedData reports whether a message, of which header is the first part, is one that a withholding node omits: a
// batch, or the submission of another node.
func IsRelayedData(header []byte) bool {
	return header[0] == kindBatch || header[0] == kindSubmission && header[3] > 0
}
