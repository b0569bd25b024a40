package lease_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

var nilBlock chain.BlockID

// The manual's bounds for a node that precommits every block, with and without a nonce claim.
const (
	maxClaimLength    = lease.NonceClaimLength
	maxElectionLength = 80
)

func TestColdStartClaimsAfterAbsence(t *testing.T) {
	skipInShortMode(t)
	for blockCount := 3; blockCount < 13; blockCount++ {
		n := newNetwork(t, smallPower)
		cluster := n.startGenerated(blockCount)
		cluster = n.restartCluster(cluster, copyDisks(cluster), "")
		n.followChain(1, cluster)
		require.Contains(t, n.getStatus(cluster).Fence.Missing, "claims after 10 commits")
		missedCount := 1 + n.followChain(100, cluster)
		require.GreaterOrEqual(t, missedCount, lease.Length+4)
		require.LessOrEqual(t, missedCount, maxClaimLength)
		require.Nil(t, n.getStatus(cluster).Fence)
		require.Equal(t, "the key had no lease", n.getStatus(cluster).Missed[0].Reason)
	}
}

func TestPeerProofAndMigrationPassTheLeaseOn(t *testing.T) {
	n := newNetwork(t, largePower)
	source := n.startGenerated(15)
	for index := range source.Replicas {
		source.Restart(index, nil, "")
		n.Advance(time.Second)
		require.Zero(t, n.followChain(1, source))
	}
	target, second := n.NewCluster("target", 3, false, testKey), n.NewCluster("second", 1, false, testKey)
	require.NotNil(t, n.migrateKey(source, target, 1))
	require.Nil(t, n.migrateKey(source, second, 2), "a lease is passed on once")
	require.Zero(t, n.followChain(30, target))
	require.NotEqual(t, protocol.OutcomeSigned, n.voteAt(second.Replicas[0], n.height+1, nilBlock)[0])
}

func TestRestoredSourceOfMigrationStaysFenced(t *testing.T) {
	n := newNetwork(t, smallPower)
	source, target := n.startGenerated(3), n.NewCluster("target", 3, false, testKey)
	backup := copyDisks(source)
	n.migrateKey(source, target, 1)
	source = n.restartCluster(source, backup, "copied")
	for range 30 {
		require.Equal(t, bothRefused, n.voteAt(source.Replicas[0], n.height+1, nilBlock))
		require.Zero(t, n.followChain(1, target))
	}
}

func TestAnotherSignerStopsTheKeyUntilResume(t *testing.T) {
	n := newNetwork(t, smallPower)
	cluster := n.startImported("main")
	for range 6 {
		require.Equal(t, bothRefused, n.voteAt(cluster.Replicas[0], n.height+1, polkaBlock))
		n.Advance(time.Second)
		n.commitBlock(int64(n.Now))
	}
	cluster = n.restartCluster(cluster, copyDisks(cluster), "")
	require.Equal(t, 30, n.followChain(30, cluster), "the other signer may only be pausing")
	require.Empty(t, n.signed)
	require.Equal(t, "signer resume --chain-id "+testKey.ChainID, n.getStatus(cluster).Fence.Command)
	require.ErrorContains(t, n.resumeKey(cluster, &lease.Halt{Height: n.height}), "stop that signer")

	require.NoError(t, n.resumeKey(cluster, nil))
	// The key has been absent for long, so it votes at once. Its nonce claim follows 12 heights after an odd vote.
	n.followChain(4, cluster)
	require.NotEmpty(t, n.signed)
	require.Equal(t, 19, n.followChain(30, cluster))
}

func TestRolledBackSignerAndNodeSignNothingAgain(t *testing.T) {
	skipInShortMode(t)
	for name, setup := range map[string]struct {
		power       int64
		clockOffset time.Duration
		expected    [2]protocol.Outcome
	}{
		"its absence halts the chain": {largePower, 0, bothHeld},
		"behind an isolated sentry":   {smallPower, 0, bothRefused},
		"block time is ahead":         {smallPower, 58 * time.Second, bothRefused},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, setup.power)
			n.clockOffset = setup.clockOffset
			cluster := n.startGenerated(3)
			backup := copyDisks(cluster)
			n.followChain(20, cluster)
			cluster = n.restartCluster(cluster, backup, "")
			for height := int64(4); height <= n.height; height++ {
				n.showChain(cluster.Replicas[0], height-1)
				if setup.clockOffset == 0 {
					n.Advance(time.Minute)
				}
				require.Equal(t, setup.expected, n.voteAt(cluster.Replicas[0], height, otherBlock))
			}
		})
	}
}

func TestCounterexample26TwoCopiesWaitTogether(t *testing.T) {
	n := newNetwork(t, smallPower)
	loser, winner := n.startImported("first"), n.startImported("second")
	n.followChain(2*maxClaimLength, loser, winner)
	if n.getStatus(loser).Lease.IsCurrent {
		loser, winner = winner, loser
	}
	require.Equal(t, bothSigned, n.voteAt(winner.Replicas[0], n.height+1, polkaBlock))
	require.Equal(t, bothRefused, n.voteAt(loser.Replicas[0], n.height+1, nilBlock))
}

func TestCounterexample26OldNodeVotesAsItCatchesUp(t *testing.T) {
	n := newNetwork(t, smallPower)
	paused := n.startGenerated(3)
	require.Less(t, n.followChain(maxClaimLength+5, n.startImported("new")), maxClaimLength)
	for height := int64(4); height <= n.height; height++ {
		outcomes := n.voteAt(paused.Replicas[0], height, nilBlock)
		require.Equal(t, height <= 3+lease.Length, outcomes == bothSigned, "height %d", height)
	}
}

func TestCounterexample27PrevoteBeforeTheRestore(t *testing.T) {
	n := newNetwork(t, largePower)
	cluster := n.startGenerated(3)
	backup, prevote := copyDisks(cluster), chain.Position{Height: 4, Step: chain.StepPrevote}
	n.sendVote(cluster.Replicas[0], prevote, otherBlock)
	n.Settle()
	cluster = n.restartCluster(cluster, backup, "copied")
	n.showChain(cluster.Replicas[0], 3)
	for _, shown := range []chain.Position{{}, prevote} {
		require.ErrorIs(t, n.resumeKey(cluster, &lease.Halt{Height: 3, Shown: shown}), lease.ErrLogsIncomplete)
	}
	require.Equal(t, bothHeld, n.voteAt(cluster.Replicas[0], 4, nilBlock))
	require.Empty(t, n.getStatus(cluster).Fence.Command)
}

func TestLaunchWithoutHistoryNeedsKeyWithoutVote(t *testing.T) {
	n := newNetwork(t, largePower)
	cluster := n.startImported("main")
	n.showChain(cluster.Replicas[0], 0)
	shown := chain.Position{Height: 1, Step: chain.StepPrevote}
	require.ErrorIs(t, n.resumeKey(cluster, &lease.Halt{Shown: shown}), lease.ErrLogsIncomplete)
	require.NoError(t, n.resumeKey(cluster, &lease.Halt{}))
	require.Zero(t, n.followChain(2, cluster))
}

func TestStatusCommandResumesHaltedChain(t *testing.T) {
	for name, restart := range map[string]func(*network, *signertest.Cluster) *signertest.Cluster{
		"one log is empty": func(n *network, cluster *signertest.Cluster) *signertest.Cluster {
			return n.restartCluster(cluster, append(copyDisks(cluster)[:2], disk{}), "")
		},
		"one log is a copy": func(n *network, cluster *signertest.Cluster) *signertest.Cluster {
			n.stopCluster(cluster)
			for index, restoreSign := range []string{"", "copied", ""} {
				cluster.Restart(index, nil, restoreSign)
			}
			n.Advance(time.Second)
			return cluster
		},
		"one replica restarts after another is lost": func(n *network, cluster *signertest.Cluster) *signertest.Cluster {
			cluster.Replicas[2].Stop()
			cluster.Restart(0, nil, "")
			n.Advance(10 * time.Second)
			return cluster
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, largePower)
			cluster := n.startGenerated(3)
			// One replica records a prevote that is never released, and that the chain needs.
			n.Isolate(cluster.Replicas[0])
			n.sendVote(cluster.Replicas[0], chain.Position{Height: 4, Step: chain.StepPrevote}, polkaBlock)
			n.IsHeld, n.InFlight = nil, nil
			cluster = restart(n, cluster)

			require.Equal(t, bothHeld, n.voteAt(cluster.Replicas[0], 4, polkaBlock))
			require.Equal(t, "signer resume --chain-id "+testKey.ChainID+" --height 3", n.getStatus(cluster).Fence.Command)
			require.ErrorContains(t, n.resumeKey(cluster, &lease.Halt{Height: 2}), "show block 3")
			require.NoError(t, n.resumeKey(cluster, &lease.Halt{Height: 3}))
			require.Zero(t, n.followChain(30, cluster))
		})
	}
}

func TestResumeReopensEveryVoteOfTheRound(t *testing.T) {
	n := newNetwork(t, largePower)
	cluster := n.startGenerated(3)
	n.Isolate(cluster.Replicas[0])
	n.voteAt(cluster.Replicas[0], 4, polkaBlock)
	n.InFlight = nil
	cluster.Restart(1, nil, "")
	cluster.Restart(2, disk{}, "")
	n.Advance(time.Second)
	n.IsHeld = nil
	n.Advance(2 * time.Second)
	require.Equal(t, bothHeld, n.voteAt(cluster.Replicas[0], 4, polkaBlock))
	require.NoError(t, n.resumeKey(cluster, &lease.Halt{Height: 3}))
	require.Zero(t, n.followChain(2, cluster))
}

func TestResumeDoesNotReopenVoteThatLostItsSlot(t *testing.T) {
	n := newNetwork(t, largePower)
	cluster, prevote := n.startGenerated(3), chain.Position{Height: 4, Step: chain.StepPrevote}
	n.Isolate(cluster.Replicas[0])
	n.sendVote(cluster.Replicas[0], prevote, polkaBlock)
	n.sendVote(cluster.Replicas[1], prevote, otherBlock)
	n.Settle()
	require.Len(t, n.signed[prevote], 1)
	n.IsHeld, n.InFlight = nil, nil
	cluster = n.restartCluster(cluster, append(copyDisks(cluster)[:2], disk{}), "")
	n.showChain(cluster.Replicas[0], 3)
	require.NoError(t, n.resumeKey(cluster, &lease.Halt{Height: 3}))
	require.Equal(t, protocol.OutcomeSigned, n.voteAt(cluster.Replicas[0], 4, polkaBlock)[1])
	require.Len(t, n.signed[prevote], 1)
}

func TestResumeAfterImportFreesLaggingNodeAndSignsNoProposal(t *testing.T) {
	n := newNetwork(t, largePower)
	cluster := n.startGenerated(3)
	n.followChain(2)
	history := n.getStatus(cluster).ProtectionState
	n.stopCluster(cluster)
	cluster = n.NewCluster("next", 3, false, testKey)
	cluster.Initialize(protocol.Initialize{History: &history})
	require.Equal(t, bothHeld, n.voteAt(cluster.Replicas[0], 5, nilBlock))
	require.ErrorContains(t, n.resumeKey(cluster, &lease.Halt{Height: 5}), "show block 4")
	require.Equal(t, bothRefused, n.voteAt(cluster.Replicas[0], 5, nilBlock))

	n.showChain(cluster.Replicas[0], 5)
	require.NoError(t, n.resumeKey(cluster, &lease.Halt{Height: 5}))
	outcome := n.sendVote(cluster.Replicas[0], chain.Position{Height: 6, Step: chain.StepProposal}, polkaBlock)
	n.Settle()
	require.Equal(t, protocol.OutcomeClosed, *outcome)
	require.Zero(t, n.followChain(2, cluster))
}

func TestCopyDoesNotClaimWithinFirstLease(t *testing.T) {
	for _, floor := range []lease.ClaimFloor{{IsPending: true}, lease.NewClaimFloor(15 + lease.Length)} {
		n := newNetwork(t, smallPower)
		n.claimFloor = floor
		n.followChain(15)
		original := n.startGenerated(0)
		copied := n.startCopy(original, copyDisks(original), "")
		for range lease.Length {
			require.Equal(t, bothRefused, n.voteAt(copied.Replicas[0], n.height+1, polkaBlock))
			require.Equal(t, bothSigned, n.voteAt(original.Replicas[0], n.height+1, nilBlock))
			n.commitBlock(0)
		}
	}
}

func TestCloneOfOneReplicaDoesNotDisplaceTheCluster(t *testing.T) {
	n := newNetwork(t, largePower)
	cluster := n.startGenerated(3)
	a, w := cluster.Replicas[0], cluster.Replicas[2]
	clone, b := cluster.Start(0, "elsewhere", a.Disk, ""), cluster.Restart(1, nil, "")
	n.Connect([2]*signertest.Process{clone, b}, [2]*signertest.Process{a, w})
	n.Advance(10 * time.Second)
	for range 15 {
		require.NotEqual(t, protocol.OutcomeSigned, n.voteAt(b, n.height+1, nilBlock)[0])
		require.Zero(t, n.followChain(1, cluster))
	}
}

func TestNodeThatPrecommitsOnlyNilClaims(t *testing.T) {
	skipInShortMode(t)
	for blockCount := 3; blockCount < 20; blockCount++ {
		n := newNetwork(t, smallPower)
		cluster := n.startGenerated(blockCount)
		replica := n.restartCluster(cluster, copyDisks(cluster), "").Replicas[0]
		for range maxClaimLength + 35 {
			n.voteAt(replica, n.height+1, nilBlock)
			n.commitSigned()
		}
		require.Equal(t, bothSigned, n.voteAt(replica, n.height+1, nilBlock), "blockCount=%d", blockCount)
	}
}

func TestLateAndTimelyCopiesNeverClaimOneHeight(t *testing.T) {
	skipInShortMode(t)
	for absentCount := range 30 {
		n := newNetwork(t, smallPower)
		original := n.startGenerated(3 + absentCount%4)
		timely := n.restartCluster(original, copyDisks(original), "")
		n.showChain(timely.Replicas[0], n.height)
		n.followChain(absentCount)
		late := n.startImported("late")
		for range 30 {
			n.voteAt(timely.Replicas[0], n.height+1, polkaBlock)
			n.voteAt(late.Replicas[0], n.height+1, nilBlock)
			n.commitBlock(0)
		}
		require.NotZero(t, n.getStatus(late).HighWaterMark)
	}
}

func TestResumeOnLostLogsIsRefused(t *testing.T) {
	for _, restoreEvidence := range []string{"copied", ""} {
		n := newNetwork(t, largePower)
		cluster := n.startGenerated(3)
		backup := copyDisks(cluster)
		n.followChain(3, cluster)
		cluster = n.restartCluster(cluster, backup, restoreEvidence)
		cluster.Replicas[1].Stop()
		n.Advance(5 * time.Second)
		require.Equal(t, bothHeld, n.voteAt(cluster.Replicas[0], 7, polkaBlock))
		require.ErrorContains(t, n.resumeKey(cluster, &lease.Halt{Height: 6}), "absent replica")

		cluster.Restart(1, nil, "")
		n.Advance(time.Second)
		require.ErrorIs(t, n.resumeKey(cluster, &lease.Halt{Height: 6}), lease.ErrLogsIncomplete)
		require.Equal(t, bothHeld, n.voteAt(cluster.Replicas[0], 7, polkaBlock))
	}
}

func TestResumeNeedsEveryNode(t *testing.T) {
	n := newNetwork(t, largePower)
	cluster := n.startGenerated(6)
	cluster = n.restartCluster(cluster, copyDisks(cluster), "")
	require.Equal(t, bothHeld, n.voteAt(cluster.Replicas[0], 7, polkaBlock))
	halt := &lease.Halt{Height: 6}
	require.ErrorIs(t, cluster.Replicas[0].RunCommand(newResumeCommand(halt)), lease.ErrNodeVotesUnknown)
	require.Equal(t, bothRefused, n.voteAt(cluster.Replicas[0], 7, polkaBlock), "a held node shows no votes")
	require.NoError(t, n.resumeKey(cluster, halt))
	require.Zero(t, n.followChain(2, cluster))
}

func TestVoteSurvivesLostLogBesideReplicaThatSkippedIt(t *testing.T) {
	for _, lostIndex := range []int{0, witnessIndex} {
		n := newNetwork(t, largePower)
		cluster, prevote := n.startGenerated(3), chain.Position{Height: 4, Step: chain.StepPrevote}
		n.Isolate(cluster.Replicas[1])
		n.sendVote(cluster.Replicas[0], prevote, polkaBlock)
		n.Settle()
		n.sendVote(cluster.Replicas[1], chain.Position{Height: 4, Step: chain.StepPrecommit}, polkaBlock)
		n.IsHeld, n.InFlight = nil, nil
		disks := copyDisks(cluster)
		disks[lostIndex] = disk{}
		cluster = n.restartCluster(cluster, disks, "")
		n.showChain(cluster.Replicas[0], 3)
		require.NoError(t, n.resumeKey(cluster, &lease.Halt{Height: 3}))
		require.Equal(t, bothSigned, n.voteAt(cluster.Replicas[0], 4, polkaBlock), "lostIndex=%d", lostIndex)
		require.Len(t, n.signed[prevote], 1)
	}
}

func TestRetiredReplicasBesideClonesDoNotEchoLeases(t *testing.T) {
	n := newNetwork(t, smallPower)
	source := n.startGenerated(3)
	for index, replica := range source.Replicas[:witnessIndex] {
		source.Start(index, "home", replica.Disk, "")
	}
	n.Advance(time.Second)
	frameCount := 0
	n.IsHeld = func(_, _ *signertest.Process) bool {
		frameCount++
		require.Less(t, frameCount, 2000)
		return false
	}
	n.migrateKey(source, n.NewCluster("target", 3, false, testKey), 1)
	for _, process := range n.Processes {
		process.HandlePeerConnected(n.Now, (process.Index+1)%witnessIndex)
		process.Step()
	}
	n.Settle()
}
