package gossip

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sync"

	"github.com/klauspost/reedsolomon"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// A block is cut into up to maxDataShards data shards, and gets as many parity shards. Any half of
// the shards restores it. The layout depends only on the block's size, so every node derives the
// same parts hash from the same bytes.
const (
	maxDataShards = 8
	maxShardCount = 2 * maxDataShards
	// targetShardBytes keeps small blocks from costing many messages.
	targetShardBytes     = 32 << 10
	manifestSizeBytes    = 4
	maxShardMessageBytes = chain.MaxBlockBytesLimit/maxDataShards + 4<<10
)

var errInconsistentShards = errors.New("shards are not the encoding of one block")

var parityPool, splitPool = sync.Pool{New: newBuffer}, sync.Pool{New: newBuffer}

func newBuffer() any { return new([]byte) }

// getCoders returns the Reed-Solomon coder for each number of data shards.
var getCoders = sync.OnceValue(func() (coders [maxDataShards + 1]reedsolomon.Encoder) {
	for count := 1; count <= maxDataShards; count++ {
		var err error
		if coders[count], err = reedsolomon.New(count, count, reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false)); err != nil {
			panic(fmt.Sprintf("create Reed-Solomon coder with %d data shards: %v", count, err))
		}
	}
	return coders
})

// manifest is the block's size followed by the digest of each shard. Its digest is the parts hash.
type manifest []byte

func (m manifest) getBlockBytes() int { return int(binary.BigEndian.Uint32(m)) }

func (m manifest) matches(index int, shard []byte) bool {
	digest := sha256.Sum256(shard)
	return bytes.Equal(digest[:], m[manifestSizeBytes+index*sha256.Size:][:sha256.Size])
}

// computeLayout returns the number of data shards and the size of every shard.
func computeLayout(blockBytes int) (dataCount, shardBytes int) {
	dataCount = min(maxDataShards, max(1, (blockBytes+targetShardBytes-1)/targetShardBytes))
	return dataCount, max(1, (blockBytes+dataCount-1)/dataCount)
}

// Parts is the erasure coding of one block, complete or in assembly.
type Parts struct {
	// Hash and Count are the PartsHash and PartCount of the block's ID.
	Hash  chain.Hash
	Count uint32

	manifest manifest
	// shards are empty until received. The data shards are slices of data, so assembly copies once.
	shards [][]byte
	data   []byte
	// parity backs the other shards during assembly, and then returns to parityPool.
	parity *[]byte
	// held has bit i set if shards[i] is present.
	held uint32
}

func allocateParts(blockBytes int) *Parts {
	dataCount, shardBytes := computeLayout(blockBytes)
	parts := &Parts{Count: uint32(2 * dataCount), shards: make([][]byte, 2*dataCount), data: make([]byte, dataCount*shardBytes)}
	for index := range dataCount {
		parts.shards[index] = parts.data[index*shardBytes:][:0:shardBytes]
	}
	return parts
}

// SplitBlock erasure-codes an encoded block.
func SplitBlock(encoded []byte) *Parts { return splitIntoBuffer(encoded, new([]byte), nil) }

// ComputePartsHash returns SplitBlock(encoded).Hash without allocating the shards.
func ComputePartsHash(encoded []byte) chain.Hash {
	buffer := splitPool.Get().(*[]byte)
	defer splitPool.Put(buffer)
	return splitIntoBuffer(encoded, buffer, nil).Hash
}

// splitIntoBuffer returns parts whose shards are slices of *buffer, which it grows as needed.
func splitIntoBuffer(encoded []byte, buffer *[]byte, editShards func([][]byte)) *Parts {
	dataCount, shardBytes := computeLayout(len(encoded))
	dataBytes := dataCount * shardBytes
	*buffer = slices.Grow((*buffer)[:0], 2*dataBytes)[:2*dataBytes]
	parts := &Parts{Count: uint32(2 * dataCount), shards: slices.Collect(slices.Chunk(*buffer, shardBytes)), data: (*buffer)[:dataBytes]}
	clear(parts.data[copy(parts.data, encoded):])
	if err := getCoders()[dataCount].Encode(parts.shards); err != nil {
		panic(fmt.Sprintf("encode block of %d bytes: %v", len(encoded), err))
	}
	if editShards != nil {
		editShards(parts.shards)
	}
	parts.manifest = binary.BigEndian.AppendUint32(nil, uint32(len(encoded)))
	for _, shard := range parts.shards {
		digest := sha256.Sum256(shard)
		parts.manifest = append(parts.manifest, digest[:]...)
	}
	parts.Hash, parts.held = sha256.Sum256(parts.manifest), 1<<parts.Count-1
	return parts
}

// newEmptyParts starts the assembly of the block id from its manifest.
func newEmptyParts(id chain.BlockID, encodedManifest []byte, maxBlockBytes int64) (*Parts, error) {
	if sha256.Sum256(encodedManifest) != id.PartsHash || len(encodedManifest) < manifestSizeBytes {
		return nil, fmt.Errorf("manifest does not match the parts hash of block %v", id)
	}
	blockBytes := manifest(encodedManifest).getBlockBytes()
	dataCount, shardBytes := computeLayout(blockBytes)
	if int64(blockBytes) > maxBlockBytes {
		return nil, fmt.Errorf("block %v has %d bytes, limit is %d", id, blockBytes, maxBlockBytes)
	}
	if id.PartCount != uint32(2*dataCount) || len(encodedManifest) != manifestSizeBytes+2*dataCount*sha256.Size {
		return nil, fmt.Errorf("manifest of block %v with %d bytes and %d parts is invalid", id, blockBytes, id.PartCount)
	}
	parts := allocateParts(blockBytes)
	parts.Hash, parts.manifest, parts.parity = id.PartsHash, bytes.Clone(encodedManifest), parityPool.Get().(*[]byte)
	*parts.parity = slices.Grow(*parts.parity, len(parts.data))
	for index := range dataCount {
		parts.shards[dataCount+index] = (*parts.parity)[index*shardBytes : index*shardBytes : (index+1)*shardBytes]
	}
	return parts, nil
}

func (p *Parts) getDataCount() int { return int(p.Count / 2) }

func (p *Parts) getEncoded() []byte {
	return p.data[:p.manifest.getBlockBytes():p.manifest.getBlockBytes()]
}

func (p *Parts) has(index uint32) bool { return p.held&(1<<index) != 0 }

func (p *Parts) checkShard(index uint32, shard []byte) error {
	if _, shardBytes := computeLayout(p.manifest.getBlockBytes()); index >= p.Count || len(shard) != shardBytes || !p.manifest.matches(int(index), shard) {
		return fmt.Errorf("shard %d with %d bytes does not match the manifest of %d shards", index, len(shard), p.Count)
	}
	return nil
}

// addShard copies a checked shard, and reports whether there are now enough to restore the block.
func (p *Parts) addShard(index uint32, shard []byte) bool {
	p.shards[index] = append(p.shards[index], shard...)
	p.held |= 1 << index
	return bits.OnesCount32(p.held) >= p.getDataCount()
}

// restore computes the missing shards and compares all of them with the manifest. A proposer could
// otherwise sign shards that decode for some subsets only, or that no stored block reproduces.
func (p *Parts) restore() error {
	if err := getCoders()[p.getDataCount()].Reconstruct(p.shards); err != nil {
		return err
	}
	for index, shard := range p.shards {
		if !p.has(uint32(index)) && !p.manifest.matches(index, shard) {
			return errInconsistentShards
		}
	}
	if len(bytes.TrimLeft(p.data[p.manifest.getBlockBytes():], "\x00")) > 0 {
		return errInconsistentShards
	}
	// The data shards alone can answer any request.
	clear(p.shards[p.getDataCount():])
	parityPool.Put(p.parity)
	p.held, p.parity = 1<<p.getDataCount()-1, nil
	return nil
}
