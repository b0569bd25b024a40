// Package stream keeps the order in which a node accepts transactions.
//
// The accepting node, or origin, seals its transactions into entries. Each entry names the hash of the latest earlier
// one that still has a pending transaction, and a receiver releases it only after that one. Links join entries, never
// transactions, so a transaction that is refused, or that commits through another origin, releases nothing early.
//
// An entry has no signature and no sequence number. A forged entry has another ID, so no honest entry follows it.
// Anyone who knows a transaction can submit it elsewhere, and it then executes at the earlier of its two positions.
//
// The package is pure, and nothing in it is safe for concurrent use. Package streamlog is the origin's disk log.
package stream

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/bits"

	"github.com/haltsafe/haltsafe/internal/chain/wire"
)

const (
	// IDSize is the length of an ID.
	IDSize = 20
	// TargetEntryBytes bounds the encoded transactions of an entry, unless it has only one.
	TargetEntryBytes = 4 << 10
	// MaxTransactionBytes bounds a transaction, and MaxEntryTransactions their number in an entry.
	MaxTransactionBytes  = 1 << 20
	MaxEntryTransactions = 256

	incarnationSize = 8
)

// ErrMalformed is wrapped by every error of CutEntry.
var ErrMalformed = errors.New("malformed stream entry")

// ID is the start of the SHA-256 hash of an entry's encoding. The zero ID names no entry.
type ID [IDSize]byte

// IsZero reports whether id names no entry.
func (id ID) IsZero() bool { return id == ID{} }

// ComputeID returns the ID of an encoded entry.
func ComputeID(encoded []byte) ID {
	hash := sha256.Sum256(encoded)
	return ID(hash[:])
}

// Entry holds consecutive transactions of one origin. It is immutable.
type Entry struct {
	// Incarnation is random for each start of a stream. It proves nothing, and only keeps the IDs of streams distinct.
	Incarnation uint64
	// Height is the origin's last committed height. No block up to it holds the transactions.
	Height int64
	// Previous is zero if the origin had no earlier pending transaction.
	Previous ID
	// Settled, unless zero, is an earlier entry of the stream up to which no transaction is pending. It releases its
	// successor at a receiver that has joined the stream later. Only the first entry after a change carries it.
	Settled      ID
	Transactions [][]byte
}

// ComputeID encodes and hashes e. A caller that has the encoding uses the function ComputeID.
func (e Entry) ComputeID() ID { return ComputeID(e.AppendEncoding(make([]byte, 0, e.ComputeSize()))) }

// AppendEncoding appends the only valid encoding of e:
//
//	incarnation  8 bytes, big-endian
//	height       uvarint
//	count        uvarint: 4 times the number of transactions, plus 1 if previous follows, plus 2 if settled does
//	previous     20 bytes, omitted if zero
//	settled      20 bytes, omitted if zero
//	transactions each a uvarint length and its bytes
//
// Below height 2^28 and 32 transactions, the header has at most 13 bytes besides those IDs.
func (e Entry) AppendEncoding(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(buffer, e.Incarnation)
	buffer = binary.AppendUvarint(buffer, uint64(e.Height))
	countOffset := len(buffer)
	buffer = binary.AppendUvarint(buffer, uint64(4*len(e.Transactions)))
	for index, id := range e.listLinks() {
		if !id.IsZero() {
			buffer[countOffset] |= 1 << index
			buffer = append(buffer, id[:]...)
		}
	}
	for _, transaction := range e.Transactions {
		buffer = append(binary.AppendUvarint(buffer, uint64(len(transaction))), transaction...)
	}
	return buffer
}

func (e *Entry) listLinks() [2]*ID { return [2]*ID{&e.Previous, &e.Settled} }

// ComputeSize returns the length of the encoding.
func (e Entry) ComputeSize() int {
	size := incarnationSize + computeUvarintSize(uint64(e.Height)) + computeUvarintSize(uint64(4*len(e.Transactions)))
	for _, id := range e.listLinks() {
		if !id.IsZero() {
			size += IDSize
		}
	}
	for _, transaction := range e.Transactions {
		size += computeTransactionSize(transaction)
	}
	return size
}

func computeUvarintSize(value uint64) int { return (bits.Len64(value|1) + 6) / 7 }

func computeTransactionSize(transaction []byte) int {
	return computeUvarintSize(uint64(len(transaction))) + len(transaction)
}

// CutEntry decodes the entry at the start of encoded. Its transactions share the memory of encoded.
func CutEntry(encoded []byte) (entry Entry, id ID, remainder []byte, err error) {
	input := wire.NewReader(encoded)
	var incarnation [incarnationSize]byte
	copy(incarnation[:], input.ReadBytes("incarnation", incarnationSize))
	entry.Incarnation = binary.BigEndian.Uint64(incarnation[:])
	entry.Height = int64(input.ReadUvarint("height", math.MaxInt64))
	count := input.ReadUvarint("count", 4*MaxEntryTransactions+3)
	if count&1 != 0 {
		entry.Previous = readID(&input, "previous")
	}
	if count&2 != 0 {
		entry.Settled = readID(&input, "settled")
	}
	entry.Transactions = make([][]byte, count/4)
	for index := range entry.Transactions {
		size := input.ReadUvarint("transaction length", MaxTransactionBytes)
		entry.Transactions[index] = input.ReadBytes("transaction", int(size))
	}
	switch {
	case input.GetError() != nil:
		return Entry{}, ID{}, nil, fmt.Errorf("%w: %w", ErrMalformed, input.GetError())
	case len(entry.Transactions) == 0:
		return Entry{}, ID{}, nil, fmt.Errorf("%w: it has no transaction", ErrMalformed)
	}
	remainder = input.GetRemainder()
	return entry, ComputeID(encoded[:len(encoded)-len(remainder)]), remainder, nil
}

func readID(input *wire.Reader, field string) (id ID) {
	if input.ReadInto(field, id[:]); id.IsZero() {
		input.SetError(fmt.Errorf("%s is present and zero", field))
	}
	return id
}
