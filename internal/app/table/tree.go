package table

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"slices"
)

// A leaf or an inner node of at most 247 bytes fills four SHA-256 blocks with
// its padding.
const (
	maxLeafSize = 247
	arity       = 7
	hashSize    = sha256.Size
)

// tree is a Merkle tree whose leaves are the nodes of the records.
// Leaves and inner nodes need no distinguishing prefix: the root includes the
// total length, which fixes the shape of the tree.
type tree struct {
	// levels holds concatenated hashes, from the leaves up to a single hash.
	levels []*pagedBytes
	// dirtyLeaves is a bitmap, which yields the leaves sorted and deduplicated.
	dirtyLeaves []uint64
}

func (t *tree) markDirty(leaf int) {
	for leaf/64 >= len(t.dirtyLeaves) {
		t.dirtyLeaves = append(t.dirtyLeaves, 0)
	}
	t.dirtyLeaves[leaf/64] |= 1 << (leaf % 64)
}

func (t *tree) takeDirtyLeaves() (leaves []int) {
	for wordIndex, word := range t.dirtyLeaves {
		for ; word != 0; word &= word - 1 {
			leaves = append(leaves, wordIndex*64+bits.TrailingZeros64(word))
		}
	}
	clear(t.dirtyLeaves)
	return leaves
}

// update rehashes the dirty leaves and their ancestors.
func (t *tree) update(records *pagedBytes) {
	dirty, level := t.takeDirtyLeaves(), 0
	for children := records; level == 0 || children.size > hashSize; level++ {
		if level == len(t.levels) {
			t.levels = append(t.levels, &pagedBytes{nodeSize: arity * hashSize})
		}
		dirty = updateLevel(t.levels[level], children, dirty)
		children = t.levels[level]
	}
	t.levels = t.levels[:level]
}

// updateLevel resizes hashes to one per node of children, rehashes the sorted
// dirty nodes, and returns their parents in the same slice.
func updateLevel(hashes, children *pagedBytes, dirty []int) (parents []int) {
	nodeCount := children.countNodes()
	hashes.resize(nodeCount * hashSize)
	parents = dirty[:0]
	for _, node := range dirty {
		if node >= nodeCount {
			break
		}
		hash := sha256.Sum256(children.getNode(node))
		copy(hashes.modifyRange(node*hashSize, hashSize), hash[:])
		if len(parents) == 0 || parents[len(parents)-1] != node/arity {
			parents = append(parents, node/arity)
		}
	}
	return parents
}

// copyLevel returns the hashes of level, or those of the top level if the tree is lower.
func (t *tree) copyLevel(level int) (hashes []byte) {
	source := t.levels[min(level, len(t.levels)-1)]
	for node := range source.countNodes() {
		hashes = append(hashes, source.getNode(node)...)
	}
	return hashes
}

// hashNodes returns the concatenated hashes of each nodeSize bytes of children.
func hashNodes(children []byte, nodeSize int) []byte {
	hashes := make([]byte, 0, divideRoundingUp(len(children), nodeSize)*hashSize)
	for node := range slices.Chunk(children, nodeSize) {
		hash := sha256.Sum256(node)
		hashes = append(hashes, hash[:]...)
	}
	return hashes
}

// computeRoot returns the hash of size bytes of records from any level of their tree.
func computeRoot(size int, hashes []byte) [hashSize]byte {
	for len(hashes) > hashSize {
		hashes = hashNodes(hashes, arity*hashSize)
	}
	return sha256.Sum256(append(binary.BigEndian.AppendUint64(nil, uint64(size)), hashes...))
}
