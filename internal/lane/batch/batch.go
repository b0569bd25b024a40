// Package batch holds what packages lane and tree share: the signed, hash-linked batches of a lane, and the calls
// between the two. Package lane decides what a batch contains, and package tree gets it to every node.
package batch

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/platform/virtual"
)

const (
	// HeaderBytes is the size of an encoded batch without its body: the signature (64 bytes), the sequence number
	// (8 bytes, big-endian) and the previous hash (32 bytes). The lane is hashed and signed, but not encoded.
	HeaderBytes    = previousOffset + sha256.Size
	sequenceOffset = len(chain.Signature{})
	previousOffset = sequenceOffset + 8
	// MaxBodyBytes leaves room for the largest entry.
	MaxBodyBytes = 1<<20 + 64<<10
)

// LaneID names a lane. An owner draws a new Epoch whenever it opens one, so lanes need no disk.
type LaneID struct {
	Owner mesh.NodeID
	Epoch uint64
}

func (id LaneID) String() string { return fmt.Sprintf("%x/%x", id.Owner[:4], id.Epoch) }

// Descriptor is what a node needs to decide whether to follow a lane.
type Descriptor struct {
	Lane LaneID
	// Credential is the owner's mesh.Self.Credential. It can have kilobytes, so it is not part of a status.
	Credential []byte
}

// Reference names one batch, and through its links all earlier ones of the lane.
type Reference struct {
	Lane LaneID
	// Sequence counts from 1.
	Sequence uint64
	Hash     chain.Hash
}

// Batch is an immutable element of a lane.
type Batch struct {
	Reference
	// Previous is zero in the first batch.
	Previous chain.Hash
	// Encoded is the header and the body.
	Encoded  []byte
	bodyHash chain.Hash
}

// Summary is the header of a batch and the hash of its body, which suffice to verify the signature.
type Summary [HeaderBytes + sha256.Size]byte

// Seal returns the batch after previous, signed by node. Before the first batch, previous has only its Lane.
func Seal(node *mesh.Mesh, previous Reference, body []byte) *Batch {
	encoded := binary.BigEndian.AppendUint64(make([]byte, sequenceOffset, HeaderBytes+len(body)), previous.Sequence+1)
	sealed, err := Decode(previous.Lane, append(append(encoded, previous.Hash[:]...), body...))
	if err != nil {
		panic(err)
	}
	signature := node.Sign(sealed.getSignBytes(node))
	copy(sealed.Encoded, signature[:])
	return sealed
}

// PeekSequence returns the sequence number of an encoded batch without hashing it, or zero if it is truncated.
func PeekSequence(encoded []byte) uint64 {
	if len(encoded) < HeaderBytes {
		return 0
	}
	return binary.BigEndian.Uint64(encoded[sequenceOffset:])
}

// Decode parses and hashes a batch of lane, which shares the memory of encoded. It does not verify the signature.
func Decode(lane LaneID, encoded []byte) (*Batch, error) {
	sequence := PeekSequence(encoded)
	if sequence == 0 || len(encoded) > HeaderBytes+MaxBodyBytes {
		return nil, fmt.Errorf("batch has sequence %d and %d bytes, expected at least 1 and %d to %d", sequence,
			len(encoded), HeaderBytes, HeaderBytes+MaxBodyBytes)
	}
	virtual.Charge(virtual.HashedKilobyte, 1+len(encoded)>>10)
	return hashHeader(lane, encoded, virtual.SumSHA256(encoded[HeaderBytes:])), nil
}

// DecodeSummary returns a batch without its body. It does not verify the signature.
func DecodeSummary(lane LaneID, summary Summary) *Batch {
	return hashHeader(lane, summary[:HeaderBytes], chain.Hash(summary[HeaderBytes:]))
}

func hashHeader(lane LaneID, encoded []byte, bodyHash chain.Hash) *Batch {
	preimage := binary.BigEndian.AppendUint64(append(make([]byte, 0, 128), lane.Owner[:]...), lane.Epoch)
	preimage = append(append(preimage, encoded[sequenceOffset:HeaderBytes]...), bodyHash[:]...)
	reference := Reference{lane, PeekSequence(encoded), sha256.Sum256(preimage)}
	return &Batch{reference, chain.Hash(encoded[previousOffset:]), encoded, bodyHash}
}

// GetSummary returns the proof that the owner has signed b.
func (b *Batch) GetSummary() (summary Summary) {
	copy(summary[copy(summary[:], b.Encoded[:HeaderBytes]):], b.bodyHash[:])
	return summary
}

// GetBody returns the part that only package lane reads.
func (b *Batch) GetBody() []byte { return b.Encoded[HeaderBytes:] }

// VerifySignature reports whether the lane's owner has signed b for the chain of node.
func (b *Batch) VerifySignature(node *mesh.Mesh) bool {
	return node.VerifySignature(b.Lane.Owner, b.getSignBytes(node), chain.Signature(b.Encoded))
}

func (b *Batch) getSignBytes(node *mesh.Mesh) []byte {
	return append(chain.NewSigningDomain("batch/1", node.Self.ChainID), b.Hash[:]...)
}
