package gossip

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/reedsolomon"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/gossip/blockfetch"
)

// A block's ID commits to its bytes through the parts hash: the digest of its size and of the digests of up to
// maxDataShards data shards and as many Reed-Solomon parity shards. That is a consensus rule. The shards never travel.
const (
	maxDataShards    = 8
	targetShardBytes = 32 << 10
)

var shardPool = sync.Pool{New: func() any { return new([]byte) }}

// getCoders returns the Reed-Solomon coder for each number of data shards.
var getCoders = sync.OnceValue(func() (coders [maxDataShards + 1]reedsolomon.Encoder) {
	for count := 1; count <= maxDataShards; count++ {
		coder, err := reedsolomon.New(count, count, reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false))
		if err != nil {
			panic(fmt.Sprintf("create Reed-Solomon coder with %d data shards: %v", count, err))
		}
		coders[count] = coder
	}
	return coders
})

// Parts is an encoded block that is ready to be sent.
type Parts struct {
	// Hash and Count are the PartsHash and PartCount of the block's ID.
	Hash  chain.Hash
	Count uint32

	encoded []byte
	header  blockfetch.Header
	chunks  []blockfetch.Chunk
}

// SplitBlock erasure-codes an encoded block, which must not be modified afterwards.
func SplitBlock(encoded []byte) *Parts { return splitBlock(encoded, nil) }

func splitBlock(encoded []byte, editShards func([][]byte)) *Parts {
	header, chunks := blockfetch.Encode(encoded)
	return &Parts{hashShards(encoded, editShards), uint32(2 * countDataShards(encoded)), encoded, header, chunks}
}

// ComputePartsHash returns SplitBlock(encoded).Hash.
func ComputePartsHash(encoded []byte) chain.Hash { return hashShards(encoded, nil) }

func matchesParts(id chain.BlockID, encoded []byte) bool {
	return id.PartCount == uint32(2*countDataShards(encoded)) && id.PartsHash == ComputePartsHash(encoded)
}

func countDataShards(encoded []byte) int {
	return min(maxDataShards, max(1, (len(encoded)+targetShardBytes-1)/targetShardBytes))
}

func hashShards(encoded []byte, editShards func([][]byte)) chain.Hash {
	dataCount := countDataShards(encoded)
	shardBytes := max(1, (len(encoded)+dataCount-1)/dataCount)
	dataBytes := dataCount * shardBytes
	buffer := shardPool.Get().(*[]byte)
	defer shardPool.Put(buffer)
	*buffer = slices.Grow((*buffer)[:0], 2*dataBytes)[:2*dataBytes]
	clear((*buffer)[copy(*buffer, encoded):dataBytes])
	shards := slices.Collect(slices.Chunk(*buffer, shardBytes))
	if err := getCoders()[dataCount].Encode(shards); err != nil {
		panic(fmt.Sprintf("encode block of %d bytes: %v", len(encoded), err))
	}
	if editShards != nil {
		editShards(shards)
	}
	manifest := binary.BigEndian.AppendUint32(nil, uint32(len(encoded)))
	for _, shard := range shards {
		digest := sha256.Sum256(shard)
		manifest = append(manifest, digest[:]...)
	}
	return sha256.Sum256(manifest)
}
