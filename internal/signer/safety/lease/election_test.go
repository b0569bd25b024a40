package lease_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

// TestOneOfSeveralCopiesWinsTheElection loses a tenth of the precommits, and has nil in another tenth of the requests.
func TestOneOfSeveralCopiesWinsTheElection(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		n := newNetwork(t, smallPower)
		n.followChain(random.IntN(1000))
		// A copy with three replicas is in mid-upgrade, and so holds a whole election.
		n.runEarlierRelease(witnessIndex)
		var copies []*signertest.Cluster
		for index := range 1 + random.IntN(3) {
			copies = append(copies, n.NewCluster(fmt.Sprint("copy", index), choose(random, []int{1, 3}), false, testKey))
		}
		firstHeight := n.height
		hasLease := func(cluster *signertest.Cluster) bool { return n.getStatus(cluster).Lease.IsCurrent }
		for !slices.ContainsFunc(copies, hasLease) {
			require.Less(t, n.height-firstHeight, int64(350))
			for _, cluster := range copies {
				block := polkaBlock
				if random.IntN(10) == 0 {
					block = nilBlock
				}
				n.voteAt(cluster.Replicas[0], n.height+1, block)
			}
			if random.IntN(10) == 0 {
				n.commitBlock(0)
			} else {
				n.commitSigned()
			}
		}
		n.followChain(lease.Length, copies...)
		t.Logf("copyCount=%d blockCount=%d", len(copies), n.height-firstHeight)
	})
}

func TestLastHolderClaimsWithoutAnElection(t *testing.T) {
	skipInShortMode(t)
	for absentCount := lease.Length + 2; absentCount < 40; absentCount++ {
		n := newNetwork(t, smallPower)
		cluster := n.startGenerated(3)
		n.showChain(cluster.Replicas[0], n.height)
		n.followChain(absentCount)
		require.LessOrEqual(t, n.followChain(15, cluster), 11, "absentCount=%d", absentCount)
	}
}

func (n *network) startImportedWithHistory(name string) *signertest.Cluster {
	cluster := n.NewCluster(name, 3, false, testKey)
	cluster.Initialize(protocol.Initialize{History: &protocol.ProtectionState{HighWaterMark: chain.Position{Height: 1}}})
	return cluster
}

func TestCopyDoesNotVoteBesideResumeAfterStall(t *testing.T) {
	skipInShortMode(t)
	for blockCount := 15; blockCount < 25; blockCount++ {
		n := newNetwork(t, smallPower)
		n.followChain(blockCount)
		resumed, other := n.startImportedWithHistory("resumed"), n.startImported("other")
		for range 2 {
			n.Advance(5 * time.Second)
			n.showChain(resumed.Replicas[0], n.height)
			n.showChain(other.Replicas[0], n.height)
		}
		require.NoError(t, n.resumeKey(resumed, &lease.Halt{Height: n.height}))
		require.Zero(t, n.followChain(lease.Length, resumed, other))
	}
}

func TestEitherNodeCastsElectionVoteAtOnce(t *testing.T) {
	n := newNetwork(t, smallPower)
	n.runEarlierRelease(witnessIndex)
	replica := n.startImported("main").Replicas[0]
	for n.height < 50 {
		n.nodeID = lease.NewAttachmentID(uint64(n.height+1) << 32)
		n.voteAt(replica, n.height+1, polkaBlock)
		n.commitSigned()
	}
	require.Greater(t, len(n.signed), 10)
}

func TestElectionVoteFollowsItsBlockOnSlowChain(t *testing.T) {
	for _, intervals := range [][]time.Duration{{time.Minute}, {time.Second, time.Second, 40 * time.Second}} {
		n := newNetwork(t, smallPower)
		cluster := n.NewCluster("main", 1, false, testKey)
		for n.voteAt(cluster.Replicas[0], n.height+1, polkaBlock) != bothSigned {
			require.Less(t, n.height, int64(200), "intervals=%v", intervals)
			for _, vote := range n.listPrecommits(n.height + 1) {
				require.GreaterOrEqual(t, vote.Block.Time, int64(n.Now), "the vote precedes block %d", vote.Height)
			}
			n.commitSigned()
			n.Advance(intervals[int(n.height)%len(intervals)])
		}
	}
}

func TestCopyThatMissedTheStallDoesNotVoteBesideResume(t *testing.T) {
	skipInShortMode(t)
	for blockCount := 15; blockCount < 25; blockCount++ {
		n := newNetwork(t, smallPower)
		n.followChain(blockCount)
		resumed, other := n.startImportedWithHistory("resumed"), n.startImported("other")
		n.Advance(35 * time.Second)
		n.showChain(resumed.Replicas[0], n.height)
		require.NoError(t, n.resumeKey(resumed, &lease.Halt{Height: n.height}))
		require.Zero(t, n.followChain(1, resumed, other))
		// A block has the time of the precommits for the one before it.
		n.commits[blockCount-1].NextBlockTime = n.commits[blockCount-2].NextBlockTime
		require.Zero(t, n.followChain(lease.Length, resumed, other))
	}
}

// requireClaimWithin commits the key's precommit only at the heights that isCommitted selects.
func (n *network) requireClaimWithin(blockCount int64, isCommitted func(height int64) bool) {
	cluster, lastHeight := n.NewCluster("main", 1, false, testKey), n.height+blockCount
	for n.voteAt(cluster.Replicas[0], n.height+1, polkaBlock) != bothSigned {
		require.Less(n.t, n.height, lastHeight)
		if isCommitted(n.height) {
			n.commitSigned()
		} else {
			n.commitBlock(0)
		}
	}
	n.t.Logf("blockCount=%d", n.height-lastHeight+blockCount)
}

func TestClaimAvoidsProposerThatOmitsThePrecommit(t *testing.T) {
	skipInShortMode(t)
	for _, proposerCount := range []int64{4, 5, 10, 19} {
		for omittingIndex := range proposerCount {
			newNetwork(t, smallPower).requireClaimWithin(130, func(height int64) bool {
				return height%proposerCount != omittingIndex
			})
		}
	}
}

func TestElectionEndsIfMostPrecommitsAreLate(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		n := newNetwork(t, smallPower)
		n.followChain(random.IntN(1000))
		n.requireClaimWithin(700, func(int64) bool { return random.IntN(10) < 3 })
	})
}
