package admin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

func TestNodeThatIsCutOffIsNoHalt(t *testing.T) {
	report := reportKey(func(status *protocol.KeyStatus) { status.Halted = status.Replica.Index == 0 })
	require.True(t, report.Signing)
	require.False(t, report.Halted)

	report = reportKey(func(status *protocol.KeyStatus) { status.Halted, status.MayBeIsolated = true, true })
	require.False(t, report.Signing)
	require.Contains(t, diagnoseNodes(report).Remedy, "isolated")

	report = reportKey(func(status *protocol.KeyStatus) {
		status.Halted, status.MayBeIsolated = true, status.Replica.Index == 0
	})
	require.Equal(t, "the chain is halted", diagnoseNodes(report).Summary)
}

func TestLiveNodeOfFencedReplicaHidesNoIsolation(t *testing.T) {
	report := reportKey(func(status *protocol.KeyStatus) {
		if status.Replica.Index == 1 {
			status.Fence = &protocol.Fence{Missing: "a peer"}
			status.Height, status.HighWaterMark.Height = 1000, 1000
		} else {
			status.Halted, status.MayBeIsolated = true, true
		}
	})
	require.False(t, report.Signing)
	require.Contains(t, diagnoseNodes(report).Remedy, "isolated")
}

func TestKeyWithoutRecentSignatureIsNotSigning(t *testing.T) {
	contents, all := newHealthyCluster(1)
	for _, reply := range all {
		reply.status.Uptime = time.Hour
	}
	require.False(t, newStatus(contents, all).Keys[0].Signing)
}

func TestFencedReplicaShowsThatChainContinuesWithoutKey(t *testing.T) {
	for _, isPrimaryRunning := range []bool{true, false} {
		for lag, isExpectedToSign := range map[int64]bool{1: true, 2: false} {
			report := reportKey(func(status *protocol.KeyStatus) {
				status.Height, status.HighWaterMark.Height = 100, 100
				switch {
				case status.Replica.Index == 1:
					status.Fence, status.Height = &protocol.Fence{Missing: "a peer"}, 100+lag
				case isPrimaryRunning:
					status.Halted = true
				default:
					status.NodeCount = 0
				}
			})
			require.Equal(t, isExpectedToSign, report.Signing, "lag %d", lag)
			require.Equal(t, isPrimaryRunning && !isExpectedToSign, report.MayBeIsolated, "lag %d", lag)
		}
	}
}
