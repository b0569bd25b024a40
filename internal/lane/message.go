package lane

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/lane/batch"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/platform/virtual"
	"github.com/haltsafe/haltsafe/internal/stream"
)

// The body of a batch, a submission and a reply are each a fixed-size header, in big-endian order, followed by entries.
// The body is compressed as one S2 block, which saves a sixth of the packets for transfers.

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
	// SealedAt is on the owner's clock.
	SealedAt time.Duration
	// IsClosing is set once the lane takes no more submissions.
	IsClosing bool
	// LagPercent is how late the median lane arrives at the owner, in percent of its target.
	LagPercent uint8
	Queues     [classCount]queueState
}

type submissionHeader struct {
	// Number is random, so that no reply to an earlier submission counts.
	Number uint64
	// Price is the lowest among the entries.
	Price Price
}

// replyHeader is an acknowledgement if the owner has signed it, and otherwise a refusal. A hop that forges a refusal
// gains no more than by dropping the submission.
type replyHeader struct {
	Digest    chain.Hash
	Signature chain.Signature
}

func (r replyHeader) getSignBytes(node *mesh.Mesh) []byte {
	return append(chain.NewSigningDomain("lane-acknowledgement/1", node.Self.ChainID), r.Digest[:]...)
}

// computeDigest covers the whole submission, since any hop can change it.
func computeDigest(lane batch.LaneID, header submissionHeader, entries []Entry) chain.Hash {
	preimage := binary.BigEndian.AppendUint64(append(encodeMessage(header, nil), lane.Owner[:]...), lane.Epoch)
	for _, entry := range entries {
		preimage = append(preimage, entry.ID[:]...)
	}
	return sha256.Sum256(preimage)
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
		entries, remainder = append(entries, Entry{Entry: entry, ID: id, Encoded: remainder[:size:size]}), next
	}
	chargeHashing(entries)
	return header, entries, nil
}

func encodeBatchBody(header batchHeader, entries []Entry) []byte {
	encoded := encodeMessage(header, entries)
	virtual.Charge(virtual.CodedKilobyte, 1+len(encoded)>>9) // S2 takes up to twice as long as that unit.
	return s2.Encode(nil, encoded)
}

type batchBody struct {
	header  batchHeader
	entries []Entry
}

var bodyCache = virtual.Cache[batchBody]{MaxCount: virtual.BatchResultCount}

func decodeBatchBody(body []byte) (batchHeader, []Entry, error) {
	size, _ := s2.DecodedLen(body) // Decode returns the same error.
	if size > batch.MaxBodyBytes {
		return batchHeader{}, nil, fmt.Errorf("body expands to %d bytes, limit is %d", size, batch.MaxBodyBytes)
	}
	virtual.Charge(virtual.CodedKilobyte, 1+size>>11) // S2 takes up to half as long as that unit.
	decoded, err := bodyCache.Get(func() (decoded batchBody, err error) {
		encoded, err := s2.Decode(nil, body)
		if err != nil {
			return decoded, fmt.Errorf("decompress body of %d bytes: %w", len(body), err)
		}
		decoded.header, decoded.entries, err = decodeMessage[batchHeader](encoded)
		return decoded, err
	}, body)
	if virtual.IsEnabled {
		chargeHashing(decoded.entries)
	}
	return decoded.header, decoded.entries, err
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
