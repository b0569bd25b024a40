package client

import (
	"bytes"
	"slices"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// maxUnansweredFrames bounds a repeatFilter. The oldest frame is evicted.
const maxUnansweredFrames = 8

// repeatFilter holds the hellos, reports and reads that a connection has carried since its last message from the replica.
// The session repeats them in case they were lost, but a stream loses none and the replica answers each. A repeat would
// only add to the backlog of a slow replica (journal/large-migration.md).
type repeatFilter struct{ unanswered [][]byte }

// admitFrame reports whether frame, whose encoding is encoded, should be sent.
func (filter *repeatFilter) admitFrame(frame *protocol.NodeFrame, encoded []byte) bool {
	if control := frame.Control; control == nil || control.Hello == nil && control.Report == nil && control.Read == nil {
		return true
	}
	if slices.ContainsFunc(filter.unanswered, func(sent []byte) bool { return bytes.Equal(sent, encoded) }) {
		return false
	}
	filter.unanswered = append(filter.unanswered[max(0, len(filter.unanswered)-maxUnansweredFrames+1):], encoded)
	return true
}

func (filter *repeatFilter) reset() { filter.unanswered = nil }
