package session_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

// After a halt height, the next proposer may have stored a commit without the precommit that the key signed last.
func TestMissAfterRestartDoesNotDenyPrecommit(t *testing.T) {
	network, first := startLiveNetwork(t, 3)
	require.True(t, network.view.LastCommit.Signers.Has(0))
	commit := &chain.VoteGroup{Message: network.view.LastCommit.Message}
	for _, node := range network.nodes[1:] {
		index, _ := network.view.State.LastValidators.IndexOf(node.address)
		commit.Add(index, node.findResult(commit.Message).Signed.Signature)
	}
	network.view.LastCommit = commit
	first.restart(first.links[0].process, first.links[1].process, first.links[2].process)
	network.runUntilReady(first)
	network.commitBlocks(1)

	missed := first.getStatus().Missed
	require.Len(t, missed, 1)
	require.Equal(t, commit.Height, missed[0].FirstHeight)
	require.Equal(t, "the precommit was signed, but reached the next proposer too late", missed[0].Reason)
}

func TestHeightsThatSnapshotSkipsCountAboveMark(t *testing.T) {
	for _, standbyBlockCount := range []int{0, 3} {
		network, first := startLiveNetwork(t, 3)
		stoppedSession, stoppedLinks := first.Session, first.links
		first.links = nil
		first.restart(first.cluster.Replicas...)
		network.runUntilReady(first)
		network.commitBlocks(standbyBlockCount)
		markHeight := first.getStatus().HighWaterMark.Height
		first.isDown = true
		network.commitBlocks(6)
		first.Session, first.links, first.isDown = stoppedSession, stoppedLinks, false
		first.SetView(network.Now, protocol.View{State: network.view.State, LastCommit: network.view.LastCommit})
		first.flush()
		network.settle()
		network.commitBlocks(1)

		missed := first.getStatus().Missed
		require.NotEmpty(t, missed)
		require.Equal(t, []int64{markHeight + 1, markHeight + 5}, []int64{missed[0].FirstHeight, missed[0].LastHeight})
	}
}

// A replica that returns from a partition hears its peers before it knows what they have signed for the standby.
func TestReplicaAfterPartitionCountsNoSkippedHeight(t *testing.T) {
	network, first := startLiveNetwork(t, 3)
	stoppedSession, stoppedLinks, replicas := first.Session, first.links, first.cluster.Replicas
	first.links = nil
	first.restart(replicas[1:]...)
	network.runUntilReady(first)
	network.commitBlocks(1)
	network.Isolate(replicas[0])
	for range 4 {
		network.commitBlock()
	}
	require.True(t, network.view.LastCommit.Signers.Has(0))
	// A longer silence would end with a peer proof, which merges the marks.
	network.run(1200 * time.Millisecond)
	network.InFlight, network.IsHeld = nil, nil
	network.run(500 * time.Millisecond)

	first.Session, first.links = stoppedSession, stoppedLinks
	first.SetView(network.Now, protocol.View{State: network.view.State, LastCommit: network.view.LastCommit})
	first.flush()
	network.settle()
	require.Empty(t, first.getStatus().Missed)
}

func TestNodeReportsKeyWithoutStakeOnlyOnLiveChain(t *testing.T) {
	network, first := startLiveNetwork(t, 1)
	cluster := network.NewCluster("joining", 1, false, signertest.NewKey("unstaked", false))
	joining := network.addNode(cluster, cluster.Replicas...)
	network.run(time.Second)
	require.False(t, joining.getStatus().AwaitsStake(nil), "the node may be behind the key's stake")

	joining.isDown = true
	network.commitBlocks(1)
	joining.isDown = false
	network.setView(network.view)
	require.True(t, joining.getStatus().AwaitsStake(nil))
	network.run(time.Minute)
	require.True(t, joining.getStatus().AwaitsStake(nil))
	require.False(t, first.getStatus().NodeReportsNoStake)
}
