package replication_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/replication"
)

func TestShowHaltOnceAnyCurrentNodeReportsIt(t *testing.T) {
	world, _, replica := startRestarted(t)
	primary, standby := connectNode(replica), connectNode(replica)
	advanceChain(world, world.Chain.GetHeight()+1) // connectNode has reported a halt.
	for _, node := range []*testNode{primary, standby} {
		node.sendReport(protocol.Report{Halted: true, MayBeSlow: true})
	}
	require.True(t, getStatus(replica).Halted)
	require.False(t, getStatus(replica).ShowsHalt())

	standby.sendReport(protocol.Report{}) // It has restarted.
	primary.sendReport(protocol.Report{Halted: true, MayBeIsolated: true})
	require.True(t, getStatus(replica).ShowsHalt())
	require.True(t, getStatus(replica).MayBeIsolated)

	advanceChain(world, world.Chain.GetHeight()+1)
	standby.sendReport(protocol.Report{})
	require.False(t, getStatus(replica).ShowsHalt())
	require.False(t, getStatus(replica).MayBeIsolated)
}

func TestShowHaltAfterEveryNodeHasRestarted(t *testing.T) {
	world, _, replica := startRestarted(t)
	node := connectNode(replica)
	node.sendReport(protocol.Report{Halted: true})
	node.sendReport(protocol.Report{})
	require.True(t, getStatus(replica).ShowsHalt())

	advanceChain(world, world.Chain.GetHeight()+1)
	node.sendReport(protocol.Report{})
	require.False(t, getStatus(replica).ShowsHalt())
}

func TestStopIsPlannedOnlyOnceNoNodeMayVote(t *testing.T) {
	for name, confirmStop := range map[string]func(primary, standby *testNode){
		"primary stops too": func(primary, _ *testNode) { primary.sendReport(protocol.Report{IsAtHaltHeight: true}) },
		"chain halts": func(_, standby *testNode) {
			standby.sendReport(protocol.Report{IsAtHaltHeight: true, Halted: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			world, _, replica := startRestarted(t)
			primary, standby := connectNode(replica), connectNode(replica)
			advanceChain(world, world.Chain.GetHeight()+1) // connectNode has reported a halt.
			primary.sendReport(protocol.Report{})
			standby.sendReport(protocol.Report{IsAtHaltHeight: true})
			require.False(t, getStatus(replica).IsStopPlanned)

			confirmStop(primary, standby)
			require.True(t, getStatus(replica).IsStopPlanned)
			connectNode(replica).sendReport(protocol.Report{}) // An upgraded node has no halt height.
			require.True(t, getStatus(replica).IsStopPlanned)
		})
	}
}

func TestNodeIsCurrentOnlyAfterItHasShownWhetherChainIsLive(t *testing.T) {
	world, cluster := startCluster(t, 1, testKey)
	wallOrigin := world.Chain.Genesis.Time
	cluster.Configure = func(config *replication.Config) { config.WallOrigin = wallOrigin }
	replica := restartAll(cluster, "")[0]
	advanceChain(world, 2)
	node := connectNode(replica)
	getState := func(blockAge time.Duration) protocol.NodeState {
		now := world.Chain.State.LastBlockID.Timestamp().Sub(wallOrigin) + blockAge
		return replica.GetKeyStatus(now, node.key.ID()).NodeState
	}
	voteAtNextHeight := func() {
		node.sendFrame(justifyRequest(world, node.key, newPrevote(world.Chain.GetHeight()+1, 0, noBlock)))
	}
	require.Equal(t, protocol.NodeCurrent, getState(time.Hour), "the node reports a halt")
	// Each of these reports discards the progress of its iteration.
	for _, stop := range []protocol.Report{{Halted: true, MayBeIsolated: true}, {IsAtHaltHeight: true}, {Halted: true}} {
		node.sendReport(protocol.Report{})
		require.Equal(t, protocol.NodeCurrent, getState(time.Second))
		for range 3 {
			voteAtNextHeight()
			require.Equal(t, protocol.NodeUnknown, getState(time.Hour))
		}
		voteAtNextHeight()
		require.Equal(t, protocol.NodeCurrent, getState(time.Hour), "progress outweighs the replica's clock")
		node.sendReport(stop)
	}
}
