// Package parts computes the PartsHash, through which a block's ID commits to the block's bytes.
//
// It has two forms, which the ID's PartCount distinguishes. The hash of a Manifest is valid from rules version 4 on. It
// needs one pass over the block, and lets a receiver verify each part alone. The shard hash is valid under all rules.
package parts

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform/virtual"
)

const (
	// PartBytes is the size of each part of a block but the last.
	PartBytes = 16 << 10
	// MaxPartCount is the number of parts of the largest block.
	MaxPartCount = chain.MaxBlockBytesLimit / PartBytes
	// manifestPartCount is the PartCount of an ID whose PartsHash is that of a Manifest.
	manifestPartCount = 1
	manifestDomain    = "haltsafe/parts/1"
	sizeFieldBytes    = 4
)

// Manifest is the size of a block (4 bytes, big-endian), followed by the SHA-256 hash of each part.
type Manifest []byte

// CountParts returns the number of parts of a block of blockBytes.
func CountParts(blockBytes int) int { return (blockBytes + PartBytes - 1) / PartBytes }

// GetPart returns the part of encoded at index.
func GetPart(encoded []byte, index int) []byte {
	return encoded[index*PartBytes : min(len(encoded), (index+1)*PartBytes)]
}

// HashPart returns the hash that a Manifest lists for part.
func HashPart(part []byte) chain.Hash {
	virtual.Charge(virtual.HashedKilobyte, 1+len(part)>>10)
	return virtual.SumSHA256(part)
}

// NewManifest returns the manifest of a block of blockBytes whose parts have hashes.
func NewManifest(blockBytes int, hashes []chain.Hash) Manifest {
	manifest := binary.BigEndian.AppendUint32(make([]byte, 0, sizeFieldBytes+len(hashes)*sha256.Size), uint32(blockBytes))
	for index := range hashes {
		manifest = append(manifest, hashes[index][:]...)
	}
	return manifest
}

// ComputeManifest hashes an encoded block.
func ComputeManifest(encoded []byte) Manifest {
	hashes := make([]chain.Hash, CountParts(len(encoded)))
	for index := range hashes {
		hashes[index] = HashPart(GetPart(encoded, index))
	}
	return NewManifest(len(encoded), hashes)
}

// DecodeManifest checks the size of a manifest, and copies it.
func DecodeManifest(encoded []byte) (Manifest, error) {
	if len(encoded) < sizeFieldBytes {
		return nil, fmt.Errorf("manifest has %d bytes, expected at least %d", len(encoded), sizeFieldBytes)
	}
	blockBytes := Manifest(encoded).GetBlockBytes()
	if blockBytes == 0 || blockBytes > chain.MaxBlockBytesLimit ||
		len(encoded) != sizeFieldBytes+CountParts(blockBytes)*sha256.Size {
		return nil, fmt.Errorf("manifest of %d bytes does not describe a block of %d bytes, limit is %d", len(encoded),
			blockBytes, chain.MaxBlockBytesLimit)
	}
	return slices.Clone(encoded), nil
}

// GetBlockBytes returns the size of the block.
func (m Manifest) GetBlockBytes() int { return int(binary.BigEndian.Uint32(m)) }

// GetPartHash returns the hash of the part at index.
func (m Manifest) GetPartHash(index int) chain.Hash {
	return chain.Hash(m[sizeFieldBytes+index*sha256.Size:])
}

// Hash returns the PartsHash of the block.
func (m Manifest) Hash() chain.Hash { return sha256.Sum256(append([]byte(manifestDomain), m...)) }

// HasManifest reports whether the PartsHash of id is that of a Manifest.
func HasManifest(id chain.BlockID) bool { return id.PartCount == manifestPartCount }

// ComputeID returns the ID of a block under the rules in force before it, in the cheapest form that they allow.
func ComputeID(rules chain.RulesVersion, block *chain.Block, encoded []byte) (chain.BlockID, Manifest) {
	manifest := ComputeManifest(encoded)
	id := chain.BlockID{
		Hash: block.Hash(), PartsHash: manifest.Hash(), PartCount: manifestPartCount, Time: block.Header.Time.UnixNano(),
	}
	if rules < chain.RulesV4 {
		id.PartsHash, id.PartCount = HashShards(encoded), CountShards(encoded)
	}
	return id, manifest
}

// MatchesID reports whether id commits to exactly the bytes encoded.
func MatchesID(id chain.BlockID, encoded []byte) bool {
	if HasManifest(id) {
		return ComputeManifest(encoded).Hash() == id.PartsHash
	}
	return id.PartCount == CountShards(encoded) && id.PartsHash == HashShards(encoded)
}
