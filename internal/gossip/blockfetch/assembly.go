package blockfetch

import (
	"bytes"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform/virtual"
)

// Assembly collects the chunks of one coding of a block.
type Assembly struct {
	Header
	// Proposal is the latest whose proposer has signed Header, and Origin is that proof. Without one, Origin is nil.
	Proposal chain.SignedMessage
	Origin   []byte
	// Forwarded and Rooted mark the chunks of Proposal that the node has passed on as a subscriber and as a root.
	Forwarded, Rooted chain.Bitmap
	// Seen marks the chunks that have arrived, verified or not.
	Seen chain.Bitmap

	buffer []byte
	chunks []Chunk
	held   chain.Bitmap
	// isValid or isInvalid is set once the chunks have been decoded and compared with the block's ID.
	isValid, isInvalid bool
	// head is set if the chunks have decoded to one, and isJoined once its body is complete.
	head     *Head
	isJoined bool
}

// NewLocalAssembly takes the result of Encode for this node's own copy of a block.
func NewLocalAssembly(header Header, chunks []Chunk) *Assembly {
	return &Assembly{Header: header, chunks: chunks, isValid: true}
}

// IsSignedFor reports whether a proposer of round or a later one has signed the header. a may be nil.
func (a *Assembly) IsSignedFor(round int32) bool {
	return a != nil && a.Origin != nil && a.Proposal.Round >= round
}

func (a *Assembly) countMissing() int { return max(0, a.CountDataChunks()-len(a.chunks)) }

func (a *Assembly) addChunk(chunk Chunk) {
	added := Chunk{Index: chunk.Index, Proof: bytes.Clone(chunk.Proof)}
	if virtual.IsEnabled {
		added.Data = virtual.CloneReadOnly(chunk.Data)
	} else {
		added.Data = a.copyData(chunk)
	}
	a.chunks = append(a.chunks, added)
	a.held.Set(chunk.Index)
}

// copyData returns a copy of chunk.Data. That of a data chunk is a slice of a.buffer.
func (a *Assembly) copyData(chunk Chunk) []byte {
	if a.buffer == nil {
		a.buffer = make([]byte, a.CountDataChunks()*a.getChunkBytes())
	}
	var data []byte
	if chunk.Index < a.CountDataChunks() {
		data = a.buffer[chunk.Index*a.getChunkBytes():][:0:a.getChunkBytes()]
	}
	return append(data, chunk.Data...)
}

// Decode needs no lock, since an assembly with enough chunks accepts no more.
func (a *Assembly) Decode() []byte {
	virtual.Charge(virtual.CodedKilobyte, a.BlockBytes>>10)
	if virtual.IsEnabled {
		return a.decodeShared()
	}
	return a.decode(a.buffer, a.chunks)
}

// ListChunks returns up to count chunks outside excluded. Different offsets give different ones.
func (a *Assembly) ListChunks(excluded chain.Bitmap, offset, count int) (chunks []Chunk) {
	for index := range a.chunks {
		if chunk := a.chunks[(offset+index)%len(a.chunks)]; len(chunks) < count && !excluded.Has(chunk.Index) {
			chunks = append(chunks, chunk)
		}
	}
	return chunks
}
