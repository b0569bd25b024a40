package parts

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"sync"

	"github.com/klauspost/reedsolomon"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform/virtual"
)

// The shard hash is the digest of a block's size and of the digests of up to maxDataShards data shards and as many
// Reed-Solomon parity shards. The shards never travel.
const (
	maxDataShards    = 8
	targetShardBytes = 32 << 10
	stripeBytes      = 4 << 10
)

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

var shardHashCache virtual.Cache[chain.Hash]

// HashShards returns the PartsHash over the shards of encoded.
func HashShards(encoded []byte) chain.Hash {
	virtual.Charge(virtual.HashedKilobyte, 2*len(encoded)>>10)
	hash, _ := shardHashCache.Get(func() (chain.Hash, error) { return hashShards(encoded), nil }, encoded)
	return hash
}

// CountShards returns the PartCount that goes with HashShards. It is even.
func CountShards(encoded []byte) uint32 { return uint32(2 * countDataShards(encoded)) }

func countDataShards(encoded []byte) int {
	return min(maxDataShards, max(1, (len(encoded)+targetShardBytes-1)/targetShardBytes))
}

// hashShards computes the parity one stripe at a time, so that it needs little memory and stays in the cache.
func hashShards(encoded []byte) chain.Hash {
	dataCount := countDataShards(encoded)
	shardBytes := max(1, (len(encoded)+dataCount-1)/dataCount)
	shards, digests := make([][]byte, 2*dataCount), make([]hash.Hash, 2*dataCount)
	for index := range digests {
		digests[index] = sha256.New()
	}
	buffer := make([]byte, len(shards)*min(shardBytes, stripeBytes))
	for offset := 0; offset < shardBytes; offset += stripeBytes {
		size := min(stripeBytes, shardBytes-offset)
		for index := range shards {
			shards[index] = buffer[index*size:][:size]
			start := min(len(encoded), index*shardBytes+offset)
			if start+size <= len(encoded) {
				shards[index] = encoded[start:][:size]
			} else if index < dataCount {
				clear(shards[index][copy(shards[index], encoded[start:]):])
			}
		}
		if err := getCoders()[dataCount].Encode(shards); err != nil {
			panic(fmt.Sprintf("encode block of %d bytes: %v", len(encoded), err))
		}
		for index, shard := range shards {
			_, _ = digests[index].Write(shard) // A hash does not fail.
		}
	}
	manifest := binary.BigEndian.AppendUint32(nil, uint32(len(encoded)))
	for _, digest := range digests {
		manifest = digest.Sum(manifest)
	}
	return sha256.Sum256(manifest)
}
