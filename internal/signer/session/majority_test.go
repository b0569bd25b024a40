package session_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyMajorityRenewsRecord(t *testing.T) {
	network, first := startLiveNetwork(t, 3)
	replicas := first.cluster.Replicas
	for connectedCount := 3; connectedCount > 0; connectedCount-- {
		first.restart(replicas[3-connectedCount:]...)
		network.run(time.Second)
		require.GreaterOrEqual(t, first.GetMajorityView(network.Now).RecordAge, time.Second/2)
		first.enqueue(func() { first.RequestRecord(network.Now) })
		network.settle()
		view := first.GetMajorityView(network.Now)
		require.Equal(t, connectedCount > 1, view.RecordAge == 0)
	}
}

func TestUnansweredReadDoesNotRenewRecord(t *testing.T) {
	network, first := startLiveNetwork(t, 3)
	first.RequestRecord(network.Now + time.Minute)
	first.Flush()
	require.GreaterOrEqual(t, first.GetMajorityView(network.Now+time.Minute).RecordAge, time.Minute)
}

func TestRestoredMajorityIsNotIntactAfterHaltProof(t *testing.T) {
	for _, restoreSign := range []string{"", "the log was copied"} {
		network, first := startLiveNetwork(t, 3)
		first.restartWithSigner(restoreSign)
		network.runUntilReady(first)
		require.Equal(t, restoreSign == "", first.GetMajorityView(network.Now).IsIntact)
	}
}
