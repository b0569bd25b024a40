package lane

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/haltsafe/haltsafe/internal/platform/virtual"
	"github.com/haltsafe/haltsafe/internal/stream"
)

// The body of a batch, a submission and a reply are each a fixed-size header, in big-endian order, followed by entries.

// stakeClass selects one of an owner's queues.
type stakeClass int

const (
	classStaked stakeClass = iota
	classUnstaked
	classCount
)

func getStakeClass(isStaked bool) stakeClass {
	if isStaked {
		return classStaked
	}
	return classUnstaked
}

// queueState is what an owner announces of one queue.
type queueState struct {
	DelayMillis uint16
	// MinPrice is the lowest price for which origins admit new transactions. It is zero while the queue has room.
	MinPrice Price
}

func (s queueState) getDelay() time.Duration { return time.Duration(s.DelayMillis) * time.Millisecond }

type batchHeader struct {
	// Height is the owner's last committed one.
	Height int64
	// IsClosing is set once the lane takes no more submissions.
	IsClosing bool
	Queues    [classCount]queueState
}

type submissionHeader struct {
	// Number is random, and identifies the reply.
	Number uint64
	// Price is the lowest among the entries.
	Price Price
	// NeedsAcknowledgement requests a reply even if the owner queues the entries.
	NeedsAcknowledgement bool
}

type replyHeader struct {
	Number   uint64
	IsQueued bool
}

func encodeMessage[Header any](header Header, entries []Entry) []byte {
	encoded, err := binary.Append(make([]byte, 0, binary.Size(header)+sumBytes(entries)), binary.BigEndian, header)
	if err != nil {
		panic(err)
	}
	for _, entry := range entries {
		encoded = append(encoded, entry.Encoded...)
	}
	return encoded
}

// decodeMessage returns entries that share the memory of encoded.
func decodeMessage[Header any](encoded []byte) (header Header, entries []Entry, err error) {
	headerBytes, err := binary.Decode(encoded, binary.BigEndian, &header)
	if err != nil {
		return header, nil, fmt.Errorf("decode %T from %d bytes: %w", header, len(encoded), err)
	}
	for remainder := encoded[headerBytes:]; len(remainder) > 0; {
		entry, id, next, err := stream.CutEntry(remainder)
		if err != nil {
			return header, nil, fmt.Errorf("entry %d: %w", len(entries), err)
		}
		size := len(remainder) - len(next)
		entries, remainder = append(entries, Entry{entry, id, remainder[:size:size]}), next
	}
	chargeHashing(entries)
	return header, entries, nil
}

func chargeHashing(entries []Entry) {
	const paddingBytes = 256
	virtual.Charge(virtual.HashedKilobyte, (sumBytes(entries)+paddingBytes*len(entries)+1023)>>10)
}

func sumBytes(entries []Entry) (byteCount int) {
	for _, entry := range entries {
		byteCount += len(entry.Encoded)
	}
	return byteCount
}
