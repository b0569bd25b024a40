package lease_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

// countAbsences returns the number of commits above height that have no precommit of the key.
func (n *network) countAbsences(height int64) (count int) {
	for _, commit := range n.commits[height:] {
		if !commit.Precommits[testKey.PublicKey].IsPresent {
			count++
		}
	}
	return count
}

// waitForLease follows the chain with cluster, and returns the number of blocks before it signs a prevote.
func (n *network) waitForLease(cluster *signertest.Cluster, maxBlockCount int) (blockCount int) {
	for ; n.followChain(1, cluster) > 0; blockCount++ {
		require.Less(n.t, blockCount, maxBlockCount, "the key has no lease at height %d", n.height)
	}
	return blockCount
}

func (n *network) countNonceClaims() (count int) {
	for _, messages := range n.signed {
		if lease.IsNonceClaimTimestamp(messages[0].Block.Time) {
			count++
		}
	}
	return count
}

// runEarlierRelease makes the lease messages of the replica at index those of release 0.4.0.
func (n *network) runEarlierRelease(index int) {
	n.IsHeld = func(_, _ *signertest.Process) bool {
		for _, envelope := range n.InFlight {
			if control := envelope.Frame.Control; control != nil && envelope.From.Index == index {
				for leaseIndex := range control.Leases {
					message := &control.Leases[leaseIndex]
					message.KnowsNonceClaims, message.Terms.IncumbentHeight = false, 0
					message.Terms.LastPrecommit = lease.ElectionCommit{}
				}
			}
		}
		return false
	}
}

func TestImportMissesFewBlocks(t *testing.T) {
	skipInShortMode(t)
	for lastHeight := int64(2); lastHeight < 42; lastHeight++ {
		n := newNetwork(t, smallPower)
		for n.height <= lastHeight {
			n.commitBlock(1)
		}
		n.commitBlock(0)
		blockCount := 2 + n.waitForLease(n.startImported("main"), lease.NonceClaimLength-2)
		absenceCount := n.countAbsences(lastHeight)
		t.Logf("lastHeight=%d blockCount=%d absenceCount=%d", lastHeight, blockCount, absenceCount)
		if lastHeight%2 == 1 {
			require.Equal(t, lease.Length+4, blockCount, "lastHeight=%d", lastHeight)
			require.LessOrEqual(t, absenceCount, lease.Length+3, "lastHeight=%d", lastHeight)
		}
	}
}

func TestIncumbentMissesFewBlocksAfterLongAbsence(t *testing.T) {
	skipInShortMode(t)
	for absenceCount := 55; absenceCount < 95; absenceCount++ {
		n := newNetwork(t, smallPower)
		cluster := n.startGenerated(3)
		for range absenceCount {
			n.commitSigned()
			n.showChain(cluster.Replicas[0], n.height)
		}
		returnHeight := n.height
		blockCount := n.waitForLease(cluster, 15)
		t.Logf("blockCount=%d absenceCount=%d", blockCount, n.countAbsences(returnHeight))
		require.Zero(t, n.countNonceClaims())
	}
}

func TestClusterInUpgradeHoldsWholeElection(t *testing.T) {
	skipInShortMode(t)
	for _, index := range []int{1, witnessIndex} {
		n := newNetwork(t, smallPower)
		n.runEarlierRelease(index)
		cluster := n.startImported("main")
		require.Greater(t, n.waitForLease(cluster, maxElectionLength), 55)
		require.Zero(t, n.countNonceClaims())
	}
}

// The former holder misses the commits of its successor, and so takes itself for the incumbent.
func TestWinnerOfNonceClaimDoesNotClaimBesideIncumbent(t *testing.T) {
	skipInShortMode(t)
	for _, blockCount := range []int{3, 5, 7, 9, 11} {
		n := newNetwork(t, smallPower)
		former, successor := n.startGenerated(blockCount), n.startImported("successor")
		n.commitSigned()
		n.showChain(former.Replicas[0], n.height)
		n.waitForLease(successor, lease.Length+4)
		n.followChain(lease.Length + 2)
		require.Less(t, n.followChain(20, former, successor), 15)
	}
}
