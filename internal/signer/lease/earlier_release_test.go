package lease_test

import (
	"math/bits"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/lease"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

// getEarlierClaimKinds returns the precommits that a copy on release 2c8fdea may sign at height without a lease.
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

// runEarlierRelease makes the lease messages of the replica at index those of release 2c8fdea, with stop.
func (n *network) runEarlierRelease(index int, stop lease.Stop) {
	n.IsHeld = func(_, _ *signertest.Process) bool {
		for _, envelope := range n.InFlight {
			if control := envelope.Frame.Control; control != nil && envelope.From.Index == index {
				for leaseIndex := range control.Leases {
					control.Leases[leaseIndex].KnowsElections = false
					control.Leases[leaseIndex].Terms.Stop = stop
				}
			}
		}
		return false
	}
	n.Advance(6 * time.Second)
}

func TestElectionWaitsForUpgradeOfReplicaWithNode(t *testing.T) {
	for index, awaitsUpgrade := range map[int]bool{1: true, witnessIndex: false} {
		n := newNetwork(t, smallPower)
		cluster := n.startImported("main")
		cluster.Replicas[0].SetAttachedReplicas(map[protocol.KeyID][3]bool{testKey.ID(): {true, true}})
		n.runEarlierRelease(index, lease.Stop{})
		n.followChain(20, cluster)
		require.Equal(t, awaitsUpgrade, len(n.signed) == 0)
		require.Equal(t, awaitsUpgrade, strings.Contains(n.getStatus(cluster).Fence.Remedy, "upgraded"))
		require.True(t, n.getStatus(cluster).Lease.HasEarlierRelease)
		n.IsHeld = nil
		require.Less(t, n.followChain(maxClaimLength, cluster), maxClaimLength)
		require.False(t, n.getStatus(cluster).Lease.HasEarlierRelease)
	}
}

func TestEarlierReleaseCannotStopKeyForElectionVote(t *testing.T) {
	for _, hasElectionEnded := range []bool{false, true} {
		n := newNetwork(t, smallPower)
		cluster := n.startImported("main")
		n.followChain(20, cluster)
		stop := lease.Stop{Height: n.getStatus(cluster).Lease.View.PresentHeight}
		require.True(t, stop.IsActive())
		if hasElectionEnded {
			n.followChain(maxClaimLength, cluster)
		}
		n.runEarlierRelease(1, stop)
		require.False(t, n.getStatus(cluster).Lease.Stop.IsActive())
		if hasElectionEnded {
			require.Zero(t, n.followChain(3, cluster))
		}
		n.runEarlierRelease(1, lease.Stop{Height: n.height})
		require.True(t, n.getStatus(cluster).Lease.Stop.IsActive())
	}
}

func TestWitnessClearsStopForElectionVote(t *testing.T) {
	witness := lease.NewHolder([32]byte{}, lease.Stop{})
	witness.SetReplica(lease.Replica{Index: witnessIndex, Count: 3})
	var election lease.Election
	election.Votes[0] = lease.ElectionCommit{Height: 20, IsNil: true}
	witness.HandleMessage(0, lease.Message{Terms: lease.Terms{Election: election}})
	for _, height := range []int64{20, 21} {
		witness.HandleMessage(1, lease.Message{Terms: lease.Terms{Stop: lease.Stop{Height: height}}})
		require.Equal(t, height == 21, witness.GetMessage().Terms.Stop.IsActive())
	}
}
