package table

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
)

// A leaf or an inner node of at most 247 bytes fills four SHA-256 blocks with
// its padding.
const (
	maxLeafSize = 247
	arity       = 7
	hashSize    = sha256.Size
)

// tree is a Merkle tree over consecutive leafSize-byte ranges of the records.
// Leaves and inner nodes need no distinguishing prefix: the root includes the
// total length, which fixes the shape of the tree.
type tree struct {
	leafSize int
	// levels holds concatenated hashes, from the leaves up to a single node.
	levels [][]byte
	// dirtyLeaves is a bitmap, which yields the leaves sorted and deduplicated.
	dirtyLeaves []uint64
	dirtyNodes  []int
}

func (tree *tree) markDirty(offset int) {
	leaf := offset / tree.leafSize
	for leaf/64 >= len(tree.dirtyLeaves) {
		tree.dirtyLeaves = append(tree.dirtyLeaves, 0)
	}
	tree.dirtyLeaves[leaf/64] |= 1 << (leaf % 64)
}

func (tree *tree) takeDirtyLeaves() []int {
	tree.dirtyNodes = tree.dirtyNodes[:0]
	for wordIndex, word := range tree.dirtyLeaves {
		for ; word != 0; word &= word - 1 {
			tree.dirtyNodes = append(tree.dirtyNodes, wordIndex*64+bits.TrailingZeros64(word))
		}
	}
	clear(tree.dirtyLeaves)
	return tree.dirtyNodes
}

func (tree *tree) computeRoot(records []byte) [hashSize]byte {
	dirty := tree.takeDirtyLeaves()
	children, nodeSize := records, tree.leafSize
	for level := 0; level == 0 || len(children) > hashSize; level++ {
		if level == len(tree.levels) {
			tree.levels = append(tree.levels, nil)
		}
		tree.levels[level], dirty = updateLevel(tree.levels[level], children, nodeSize, dirty)
		children, nodeSize = tree.levels[level], arity*hashSize
	}
	return sha256.Sum256(append(binary.BigEndian.AppendUint64(nil, uint64(len(records))), children...))
}

// updateLevel resizes hashes to one per nodeSize bytes of children, rehashes
// the sorted dirty nodes, and returns their parents in the same slice.
func updateLevel(hashes, children []byte, nodeSize int, dirty []int) (updated []byte, parents []int) {
	nodeCount := (len(children) + nodeSize - 1) / nodeSize
	if missing := nodeCount*hashSize - len(hashes); missing > 0 {
		hashes = append(hashes, make([]byte, missing)...)
	}
	parents = dirty[:0]
	for _, node := range dirty {
		if node >= nodeCount {
			break
		}
		hash := sha256.Sum256(children[node*nodeSize : min((node+1)*nodeSize, len(children))])
		copy(hashes[node*hashSize:], hash[:])
		if len(parents) == 0 || parents[len(parents)-1] != node/arity {
			parents = append(parents, node/arity)
		}
	}
	return hashes[:nodeCount*hashSize], parents
}
