//go:build integration

package stock

import (
	"math/bits"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/testnet/testnettest"
)

func TestFirstNilElectionVoteMatchesEarlierRelease(t *testing.T) {
	t.Parallel()
	n := &mockNetwork{network: newNetwork(t, testnettest.BuildBinary(t), "v0.38.27", 0)}
	n.startSigning()
	n.loseLogs()
	n.node.waitForSigner()
	for n.followChain(1) == 0 {
		require.Less(t, n.height, int64(maxClaimBlockCount), "the key has cast no election vote")
	}
	require.True(t, n.height%4 == 0 && bits.OnesCount64(uint64(n.height))%2 == 1,
		"a copy on release 2c8fdea may precommit the block at height %d", n.height)
}
