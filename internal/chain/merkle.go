package chain

import (
	"bytes"
	"crypto/sha256"
)

// HashTransactions returns the hash of each transaction and the header's DataHash.
func HashTransactions(transactions [][]byte) ([]Hash, Hash) {
	hashes := HashEachTransaction(transactions)
	return hashes, ComputeDataHash(hashes)
}

// ComputeDataHash returns the header's DataHash for transactions with hashes.
func ComputeDataHash(hashes []Hash) Hash {
	return ComputeMerkleRoot(len(hashes), func(index int) []byte { return hashes[index][:] })
}

// HashEachTransaction is HashTransactions without the root.
func HashEachTransaction(transactions [][]byte) []Hash {
	hashes := make([]Hash, len(transactions))
	for index, transaction := range transactions {
		hashes[index] = sha256.Sum256(transaction)
	}
	return hashes
}

// ComputeMerkleRoot returns the RFC 6962 root of leafCount leaves. It equals CometBFT's
// merkle.HashFromByteSlices, which allocates for every node of the tree. A run of equal leaves, as in a
// block's results, is hashed once per level. It calls getLeaf once for each index, in ascending order.
func ComputeMerkleRoot(leafCount int, getLeaf func(index int) []byte) Hash {
	if leafCount == 0 {
		return sha256.Sum256(nil)
	}
	level := make([]Hash, leafCount)
	buffer, previousInput := make([]byte, 0, 128), make([]byte, 0, 128)
	var previousHash Hash
	hashBuffer := func() Hash {
		if !bytes.Equal(buffer, previousInput) {
			previousHash = sha256.Sum256(buffer)
			buffer, previousInput = previousInput, buffer
		}
		return previousHash
	}
	for index := range level {
		buffer = append(append(buffer[:0], 0), getLeaf(index)...)
		level[index] = hashBuffer()
	}
	for len(level) > 1 {
		for index := 0; index < len(level); index += 2 {
			if index+1 == len(level) {
				level[index/2] = level[index]
				break
			}
			buffer = append(append(append(buffer[:0], 1), level[index][:]...), level[index+1][:]...)
			level[index/2] = hashBuffer()
		}
		level = level[:(len(level)+1)/2]
	}
	return level[0]
}
