package table

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"runtime"
	"slices"
	"sort"
)

// A leaf or an inner node of at most 247 bytes fills four SHA-256 blocks with
// its padding.
const (
	maxLeafSize = 247
	arity       = 7
	hashSize    = sha256.Size
)

const prefetchCount = 32

// tree is a Merkle tree whose leaves are the nodes of the records.
// Leaves and inner nodes need no distinguishing prefix: the root includes the
// total length, which fixes the shape of the tree.
type tree struct {
	// levels holds concatenated hashes, from the leaves up to a single hash.
	levels []*pagedBytes
	// dirtyLeaves is a bitmap, which yields the leaves sorted and deduplicated.
	dirtyLeaves []uint64
	dirtyNodes  []int
}

func (t *tree) markDirty(leaf int) {
	for leaf/64 >= len(t.dirtyLeaves) {
		t.dirtyLeaves = append(t.dirtyLeaves, 0)
	}
	t.dirtyLeaves[leaf/64] |= 1 << (leaf % 64)
}

func (t *tree) takeDirtyLeaves() []int {
	t.dirtyNodes = t.dirtyNodes[:0]
	for wordIndex, word := range t.dirtyLeaves {
		for ; word != 0; word &= word - 1 {
			t.dirtyNodes = append(t.dirtyNodes, wordIndex*64+bits.TrailingZeros64(word))
		}
	}
	clear(t.dirtyLeaves)
	return t.dirtyNodes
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
	dirty = dirty[:sort.SearchInts(dirty, nodeCount)]
	parents = dirty[:0]
	for index, node := range dirty {
		if index%prefetchCount == 0 {
			prefetchNodes(children, dirty[index:min(index+prefetchCount, len(dirty))])
		}
		hash := sha256.Sum256(children.getNode(node))
		copy(hashes.modifyRange(node*hashSize, hashSize), hash[:])
		if len(parents) == 0 || parents[len(parents)-1] != node/arity {
			parents = append(parents, node/arity)
		}
	}
	return parents
}

// prefetchNodes reads each cache line of nodes, so that their cache misses overlap.
func prefetchNodes(source *pagedBytes, nodes []int) {
	var contents [prefetchCount][]byte
	for index, node := range nodes {
		contents[index] = source.getNode(node)
	}
	var sum byte
	for _, content := range contents[:len(nodes)] {
		last := len(content) - 1
		sum += content[0] + content[last/4] + content[last/2] + content[last*3/4] + content[last]
	}
	runtime.KeepAlive(sum)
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
