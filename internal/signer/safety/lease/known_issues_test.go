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
