// Package virtual holds the hooks through which production code runs in virtual time: many nodes and signers in one
// operating-system process, on a clock that advances only while every goroutine is blocked.
//
// The CPU model and the caches exist only under the build tag virtualtime. Without it every hook is a stub that the
// compiler removes. See docs/testing/virtual-time.md.
package virtual

import "errors"

// ErrKilled is the result of I/O in a killed virtual process.
var ErrKilled = errors.New("the virtual process was killed")

// BatchResultCount is the Cache.MaxCount that covers the batches which the lanes retain.
const BatchResultCount = 2048

// Work is a unit for which a virtual process is charged CPU time. Each has a row in costs.go.
type Work uint8

// The units of work.
const (
	// SocketCall is one read or write, with its wake-up and the handling of its message.
	SocketCall Work = iota
	// Packet is a TCP segment or an acknowledgement, in either direction.
	Packet
	SocketKilobyte
	FileKilobyte
	// HashedKilobyte is SHA-256, and CodedKilobyte is the unit of compression.
	HashedKilobyte
	CodedKilobyte
	// HashedTransaction is one transaction's hash, and MerkleLeaf its share of a block's Merkle tree.
	HashedTransaction
	MerkleLeaf
	// CopiedKilobyte is a copy into new memory, and TableLookup one access to a large map or slice.
	CopiedKilobyte
	TableLookup
	CheckedTransaction
	ExecutedTransaction
	Signing
	SingleSignature
	// SignatureBatch is the fixed cost of a batch of HintedSignature or UnhintedSignature.
	SignatureBatch
	HintedSignature
	UnhintedSignature
	Handshake
	// MeshEvent is one event or flush of a mesh, with the work of its protocols that has no unit above.
	MeshEvent
	// LaneEntry is the decoding and ordering of one stream entry, without its hash.
	LaneEntry
	// PooledTransaction is the insertion and the removal of a transaction in a pool, or its
	// selection for a block. AcceptedTransaction is what its origin adds: the account, the log and the stream.
	PooledTransaction
	AcceptedTransaction
	// WorkKindCount is the number of units above.
	WorkKindCount
)
