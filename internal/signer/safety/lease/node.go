package lease

// A node ID names a stock node's attachment in its upper half, and one connection to that node in its lower half. An
// odd ID names no connection, as do all those of release 0.2.0.
const connectionBits = 32

// NewAttachmentID returns the node ID for requests that belong to no connection.
func NewAttachmentID(digest uint64) uint64 { return digest | 1 }

// NewConnectionID returns the node ID of one connection of an attachment.
func NewConnectionID(attachmentID uint64, random uint32) uint64 {
	return attachmentID>>connectionBits<<connectionBits | uint64(random&^1)
}

// isConnectionID is false for zero, which stands for any vote that a resume or a peer proof has accepted.
func isConnectionID(node uint64) bool { return node != 0 && node%2 == 0 }

func isSameAttachment(first, second uint64) bool {
	return first>>connectionBits == second>>connectionBits
}
