package blockfetch

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// A proposer may send the end of its block, the body, before it can sign the proposal. The body is fetched like a block
// of its own, and the proposal's chunks then code only a reference to it and the rest, the head. A reference is a zero
// byte, with which no block starts, and the Header of the body.
const referenceBytes = 1 + len(chain.Hash{}) + 4

// GetBodyID returns the ID under which the coded bytes are tracked as a body.
func (h Header) GetBodyID() chain.BlockID {
	return chain.BlockID{Hash: h.Root, PartsHash: h.Root, PartCount: uint32(h.BlockBytes)}
}

// IsBodyID is false for the ID of any valid block.
func IsBodyID(id chain.BlockID) bool { return id.Hash == id.PartsHash }

// EncodeHead returns what is coded in place of a block that ends with body.
func EncodeHead(block []byte, body *Block) []byte {
	reference := binary.BigEndian.AppendUint32(append([]byte{0}, body.ID.Hash[:]...), body.ID.PartCount)
	return append(reference, block[:len(block)-len(body.Encoded)]...)
}

// Head is the start of a block, with the ID of its end.
type Head struct {
	Data   []byte
	BodyID chain.BlockID
}

// DecodeHead returns nil unless decoded is a result of EncodeHead.
func DecodeHead(decoded []byte) *Head {
	if len(decoded) < referenceBytes || decoded[0] != 0 {
		return nil
	}
	body := Header{Root: chain.Hash(decoded[1:]), BlockBytes: int(binary.BigEndian.Uint32(decoded[referenceBytes-4:]))}
	if body.BlockBytes == 0 || body.BlockBytes > chain.MaxBlockBytesLimit || body.Root.IsZero() {
		return nil
	}
	return &Head{decoded[referenceBytes:], body.GetBodyID()}
}

// AddHead makes assembly wait for its body. The block is requested again all the same, since the head may be false.
func (f *Fetcher) AddHead(block *Block, assembly *Assembly, head *Head, now, delay time.Duration) {
	assembly.head = head
	block.Expect(now + 4*delay)
	f.TrackBlock(head.BodyID).Expect(now + delay/2)
}

// Join is an assembly whose head and body have both arrived.
type Join struct {
	Block      *Block
	Assembly   *Assembly
	Head, Body []byte
}

// TakeJoins returns each Join once. The caller must call FinishAssembly for it.
func (f *Fetcher) TakeJoins() (joins []Join) {
	for _, block := range f.blocks {
		for _, assembly := range block.assemblies {
			if assembly.head == nil || assembly.isJoined {
				continue
			}
			if body := f.FindBlock(assembly.head.BodyID); body != nil && body.Encoded != nil {
				assembly.isJoined = true
				joins = append(joins, Join{block, assembly, assembly.head.Data, body.Encoded})
			}
		}
	}
	return joins
}

func (b *Block) refersTo(body *Block) bool {
	return slices.ContainsFunc(b.assemblies, func(a *Assembly) bool { return a.head != nil && a.head.BodyID == body.ID })
}

// isAwaited reports whether an incomplete block needs body.
func (f *Fetcher) isAwaited(body *Block) bool {
	return slices.ContainsFunc(f.blocks, func(block *Block) bool { return block.Encoded == nil && block.refersTo(body) })
}

// forgetReferences follows the eviction of body. A complete block is evicted too, and so is served whole from the
// store.
func (f *Fetcher) forgetReferences(body *Block) {
	f.blocks = slices.DeleteFunc(f.blocks, func(block *Block) bool { return block.Encoded != nil && block.refersTo(body) })
	for _, block := range f.blocks {
		if block.refersTo(body) {
			block.assemblies = nil
			clear(block.headerCounts)
		}
	}
}

// GetFirstChunkTime returns when the first chunk of block or of its body arrived, or zero.
func (f *Fetcher) GetFirstChunkTime(block *Block) time.Duration {
	first := block.firstChunkAt
	for _, body := range f.blocks {
		if body.firstChunkAt != 0 && block.refersTo(body) {
			first = min(first, body.firstChunkAt)
		}
	}
	return first
}

// GetSize returns the size that the block's proposer has stated, or zero.
func (b *Block) GetSize() int {
	switch assembly := b.GetServableAssembly(); {
	case assembly == nil:
		return 0
	case assembly.head == nil:
		return assembly.BlockBytes
	default:
		return len(assembly.head.Data) + int(assembly.head.BodyID.PartCount)
	}
}
