package replication_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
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
