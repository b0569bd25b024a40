package session_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// startWindowNetwork returns four validators with halt proofs, under the newest rules.
func startWindowNetwork(t *testing.T) (*network, *node) {
	network := newNetworkWithRules(t, chain.NewestRules, 4, 3)
	network.runUntilReady(network.nodes...)
	return network, network.nodes[0]
}

func (n *node) hasGrant(windowIndex int32) bool {
	status := n.GetStatus().Endpoints[0]
	return status != nil &&
		slices.Contains(status.GrantedWindows, protocol.Window{Height: n.network.getHeight(), Index: windowIndex})
}

func TestGrantsAreCollectedAheadOfTheirWindows(t *testing.T) {
	network, first := startWindowNetwork(t)
	network.run(5 * time.Second)
	require.Equal(t, protocol.Window{Height: 1}, first.record.SkippedWindow)
	require.False(t, first.hasGrant(1), "round 0 collects none")

	network.enterRound(1)
	require.Less(t, network.runUntil(func() bool { return first.hasGrant(1) }), time.Second)
	network.enterRound(3)
	require.Zero(t, first.record.SkippedWindow)
	requireOutcome(t, protocol.OutcomeSigned, first.vote(3, chain.StepPrevote, noBlock))

	network.enterRound(5)
	require.Less(t, network.runUntil(func() bool { return first.hasGrant(2) }), time.Second)
	requireOutcome(t, protocol.OutcomeSigned, first.vote(6, chain.StepPrevote, noBlock))
}

func TestRestartInsideWindowCostsOnlyThatWindow(t *testing.T) {
	network, first := startWindowNetwork(t)
	network.enterRound(3)
	network.runUntil(func() bool { return first.hasGrant(1) })

	first.restartWithSigner("")
	network.runUntilReady(first)
	require.Less(t, network.runUntil(func() bool { return first.hasGrant(2) }), 2*time.Second)
	require.Equal(t, protocol.Window{Height: 1, Index: 1}, first.record.SkippedWindow)
	network.enterRound(7)
	require.Zero(t, first.record.SkippedWindow)
	requireOutcome(t, protocol.OutcomeSigned, first.vote(7, chain.StepPrevote, noBlock))
}

// An incomplete grant would still be stored, and a restart during the outage would then cost its window.
func TestNoGrantIsRequestedWithoutReachableQuorum(t *testing.T) {
	network, first := startWindowNetwork(t)
	network.view.Reachable = chain.Bitmap{0b11}
	network.enterRound(3)
	network.run(5 * time.Second)
	require.False(t, first.hasGrant(1))
}

// startCutCluster returns a halted network whose first key has replica 0 cut off, and a halt proof on replica 1.
func startCutCluster(t *testing.T) (*network, *node) {
	network, first := startWindowNetwork(t)
	for range 4 {
		network.commitInGrantedRound()
	}
	require.Equal(t, protocol.StateContinuous, first.getStatus().State)
	network.Isolate(first.cluster.Replicas[0])
	first.cluster.Restart(1, nil, "")
	first.restart(first.cluster.Replicas...)
	network.runUntil(first.isReplicaResumed)
	return network, first
}

func (n *node) isReplicaResumed() bool {
	status := n.cluster.GetStatuses(n.key)[1]
	return status.GetGroup(status.Claims.Latest.GetSequence()).IsResumed
}

func (n *network) commitInGrantedRound() {
	n.enterRound(3)
	n.run(time.Second)
	n.commitBlocks(1)
}

func TestReplicaThatIsCutOffTakesNoWindow(t *testing.T) {
	network, first := startCutCluster(t)
	network.enterRound(7)
	network.run(2 * time.Second)
	require.False(t, first.hasGrant(2), "the replica that is cut off reports a grant")
	requireOutcome(t, protocol.OutcomeSigned, first.vote(7, chain.StepPrevote, noBlock))
}

func TestResumedReplicaBesideContinuousMajorityClaims(t *testing.T) {
	network, first := startCutCluster(t)
	for range 4 {
		network.commitInGrantedRound()
	}
	require.False(t, first.isReplicaResumed())
	requireOutcome(t, protocol.OutcomeSigned, first.vote(0, chain.StepPrevote, noBlock))
}
