package lease_test

import (
	"math/bits"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
)

// getEarlierClaimKinds returns the precommits that a copy on release 0.2.0 may sign at height without a lease.
func (n *network) getEarlierClaimKinds(height int64) (allowsNil, allowsBlock bool) {
	var presentHeight int64
	for _, commit := range n.commits {
		if commit.Height <= height-2 && commit.Precommits[testKey.PublicKey].IsPresent {
			presentHeight = commit.Height
		}
	}
	absentCount := height - 2 - presentHeight
	if height%2 != 0 || absentCount < 10 {
		return false, false
	}
	isNil := height%4 == 0 && bits.OnesCount64(uint64(height))%2 == 1 && absentCount >= 12
	return isNil, !isNil
}

// TestNoDoubleVoteBesideEarlierRelease loses most precommits, so that absences of every length occur.
func TestNoDoubleVoteBesideEarlierRelease(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		n := newNetwork(t, smallPower)
		cluster := n.startGenerated(3 + random.IntN(20))
		n.showChain(cluster.Replicas[0], n.height)
		n.followChain(lease.Length + 1)
		for checkedCount := 0; checkedCount < 15; {
			height, block := n.height+1, polkaBlock
			require.Less(t, height, int64(2000), "checkedCount=%d", checkedCount)
			if random.IntN(2) == 0 {
				block = nilBlock
			}
			isLeased := n.voteAt(cluster.Replicas[0], height, block) == bothSigned
			if !isLeased && len(n.listPrecommits(height)) > 0 {
				checkedCount++
				allowsNil, allowsBlock := n.getEarlierClaimKinds(height)
				require.False(t, block.IsNil() && allowsBlock || !block.IsNil() && allowsNil,
					"the other copy may claim height %d with the other kind", height)
				allowsNil, allowsBlock = n.getEarlierClaimKinds(height - 1)
				require.False(t, allowsNil || allowsBlock, "the other copy may have a lease for height %d", height)
			}
			if random.IntN(4) == 0 {
				n.commitSigned()
			} else {
				n.commitBlock(0)
			}
		}
	})
}
