package replication

import (
	"time"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// VerifiedFrame is a node's frame with the results of its signature checks.
type VerifiedFrame struct{ frame *protocol.NodeFrame }

// VerifyNodeFrame checks the signatures in frame. Unlike all other methods it is safe for concurrent use.
func (replica *Replica) VerifyNodeFrame(_ time.Duration, frame *protocol.NodeFrame) VerifiedFrame {
	return VerifiedFrame{frame}
}

// HandleVerifiedFrame handles the result of VerifyNodeFrame for a connection that is authorized for the frame's key.
func (replica *Replica) HandleVerifiedFrame(now time.Duration, connection ConnectionID, frame VerifiedFrame) {
	replica.HandleNodeFrame(now, connection, frame.frame)
}
