package parts_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/parts"
)

// The expected value is from another implementation of SHA-256. It is a consensus rule.
func TestManifestHashIsUnchanged(t *testing.T) {
	require.Equal(t, "1E58701731482DBE4C0D288FBD8D3FADB3794130A5C6C727000FA6189F9321B5",
		parts.ComputeManifest(bytes.Repeat([]byte{7}, parts.PartBytes+1)).Hash().String())
}

// The expected values are those of the first release.
func TestShardHashOfStoredBlocksIsUnchanged(t *testing.T) {
	for size, expected := range map[int]string{
		0:      "91C2741BFD196F77",
		1:      "03B9B860DEFE2D3D",
		32769:  "2EB3D4BE020AA21F",
		100001: "B1DB813B35649091",
		600003: "7E4BCB523FC7472C",
	} {
		encoded := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(encoded)
		require.Equal(t, expected, parts.HashShards(encoded).String()[:len(expected)], "size %d", size)
	}
}

func TestIDCommitsToEveryByte(t *testing.T) {
	for _, rules := range []chain.RulesVersion{chain.RulesV3, chain.RulesV4} {
		encoded := make([]byte, 3*parts.PartBytes)
		id, _ := parts.ComputeID(rules, &chain.Block{}, encoded)
		require.Equal(t, rules == chain.RulesV4, parts.HasManifest(id))
		require.True(t, parts.MatchesID(id, encoded))
		changed := slices.Clone(encoded)
		changed[len(changed)-1] = 1
		for _, other := range [][]byte{changed, encoded[1:], append(encoded, 0)} {
			require.False(t, parts.MatchesID(id, other))
		}
	}
}

func BenchmarkHashBlock(b *testing.B) {
	encoded, hashes := bytes.Repeat([]byte{1}, 2_000_000), make([]chain.Hash, 10_000)
	transactions := slices.Collect(slices.Chunk(encoded, 200))
	for index := range hashes {
		hashes[index][0], hashes[index][1] = byte(index), byte(index>>8)
	}
	for name, hashBlock := range map[string]func(){
		"shards":       func() { parts.HashShards(encoded) },
		"manifest":     func() { parts.ComputeManifest(encoded) },
		"transactions": func() { chain.HashEachTransaction(transactions) },
		"data hash":    func() { chain.ComputeDataHash(hashes) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				hashBlock()
			}
		})
	}
}
