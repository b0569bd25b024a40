package pool

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// countCommittedNonces spreads 60 consecutive nonces over two nodes, which then propose 30 blocks in turn. With
// isPartitioned, each node has missed the first delivery of the other's transactions, and gets only resends.
func countCommittedNonces(t *testing.T, isPartitioned bool) (committedCount int) {
	nodes := []*testNode{openNode(t, newOptions(&nonceApplication{})), openNode(t, newOptions(&nonceApplication{}))}
	for nonce := range 60 {
		if entries := nodes[nonce%2].acceptAll(fmt.Sprintf("1 %d 1", nonce)); !isPartitioned {
			nodes[1-nonce%2].deliverEntries(entries...)
		}
	}
	for height := range 30 {
		for index, node := range nodes {
			node.runWork()
			nodes[1-index].deliverEntries(node.echoEntries()...)
		}
		block := nodes[height%2].reapTexts(1 << 20)
		for _, node := range nodes {
			node.commitBlock(block...)
		}
		committedCount += len(block)
	}
	return committedCount
}

// This is an expected failure. The lanes of the test never start a stream again, so only the pool resends.
func TestNoncesFromBothSidesOfAPartitionCommitSlowly(t *testing.T) {
	require.Equal(t, 60, countCommittedNonces(t, false))
	require.Less(t, countCommittedNonces(t, true), 40, "the issue no longer shows: update the manual")
}
