package lease_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
)

// This is an expected failure. An import should cost the same number of blocks after any height.
func TestImportAfterEvenHeightMissesMoreBlocks(t *testing.T) {
	countMissedBlocks := func(lastHeight int64) int {
		n := newNetwork(t, smallPower)
		for n.height <= lastHeight {
			n.commitBlock(1)
		}
		n.commitBlock(0)
		n.waitForLease(n.startImported("main"), lease.NonceClaimLength)
		return n.countAbsences(lastHeight)
	}
	require.LessOrEqual(t, countMissedBlocks(11), 13)
	require.GreaterOrEqual(t, countMissedBlocks(10), 20)
}

// This is an expected failure. The key should regain its lease as soon as one that has signed for longer.
func TestLeaseThatLapsesSoonAfterNonceClaimReturnsLater(t *testing.T) {
	countBlocksUntilLease := func(signedCount int) int {
		n := newNetwork(t, smallPower)
		n.commitBlock(1)
		cluster := n.startImported("main")
		n.waitForLease(cluster, maxElectionLength)
		require.NotZero(t, n.countNonceClaims())
		require.Zero(t, n.followChain(signedCount, cluster))
		for range lease.Length + 2 {
			n.commitSigned()
			n.showChain(cluster.Replicas[0], n.height)
		}
		return n.waitForLease(cluster, maxElectionLength)
	}
	require.LessOrEqual(t, countBlocksUntilLease(60), lease.Length+1)
	require.Greater(t, countBlocksUntilLease(6), lease.Length+1)
}
