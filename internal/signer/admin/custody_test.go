package admin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

func TestKeyIsSigningBeforeFirstVoteAfterMigration(t *testing.T) {
	isSigning := func(previousCluster chain.Hash, height, power int64) bool {
		contents, all := newHealthyCluster(1)
		for _, reply := range all {
			status := reply.status.Keys[0]
			reply.status.Uptime, status.Height, status.Power = time.Hour, height, power
			status.Claims = chain.ClaimEntry{
				Previous: &chain.Claim{Sequence: 1, ClusterID: previousCluster}, Latest: &chain.Claim{Sequence: 2},
				EffectiveHeight: 100,
			}
		}
		return newStatus(contents, all).Keys[0].Signing
	}
	require.True(t, isSigning(chain.Hash{1}, 100, 1))
	require.False(t, isSigning(chain.Hash{1}, 101+maxMarkLag, 1), "its nodes have had time to ask")
	require.False(t, isSigning(chain.Hash{1}, 100, 0), "the key is jailed")
	require.False(t, isSigning(chain.Hash{}, 100, 1), "the key has not migrated")
}

func TestSourceReportsInterruptedMigration(t *testing.T) {
	diagnoseAtSequence := func(sequence uint64) []Problem {
		return diagnoseKey(reportKey(func(status *protocol.KeyStatus) {
			status.Claims.Latest = &chain.Claim{Sequence: sequence}
			if status.Replica.Index == 1 {
				status.Migration.Claim = &chain.Claim{Sequence: 2, ClusterID: chain.Hash{1}}
			}
		}))
	}
	require.Len(t, diagnoseAtSequence(1), 1)
	require.Contains(t, diagnoseAtSequence(1)[0].Remedy, "Repeat `haltsafe key migrate`")
	require.Empty(t, diagnoseAtSequence(2), "the cluster's own claim has won")
}

func TestTargetReportsNoOutageWhileSourceSignsLastHeights(t *testing.T) {
	for isHalted, expected := range map[bool]Severity{false: SeverityNotice, true: SeverityCritical} {
		report := reportKey(func(status *protocol.KeyStatus) {
			setForeignClaim(status)
			status.Power, status.Halted = 1, isHalted
			status.Claims = chain.ClaimEntry{
				Previous: status.Claims.Latest, Latest: &chain.Claim{Sequence: 2}, EffectiveHeight: status.Height + 1,
			}
		})
		require.Equal(t, expected, diagnoseKey(report)[0].Severity)
	}
}

func TestSpareKeyIsNoProblemAfterReplacement(t *testing.T) {
	isReady := func(intactCount int, isGenerated bool) bool {
		contents, all := newHealthyCluster(1)
		key := contents.ListKeys()[0]
		key.Activated = isGenerated
		contents.Keys[key.ID()] = key
		for index, reply := range all {
			status := reply.status.Keys[0]
			status.NodeCount, status.Fence, status.State = 0, &protocol.Fence{}, protocol.StateRestored
			if index < intactCount {
				status.State = protocol.StateIntact
			}
		}
		return newStatus(contents, all).Ready
	}
	require.True(t, isReady(1, false))
	require.True(t, isReady(0, true))
	require.False(t, isReady(0, false))
}

func TestWaitForReusedKeyNamesItsChain(t *testing.T) {
	keys := []registry.Key{
		{Name: "old", ChainID: "test-1"}, {Name: "next", ChainID: "test-2"}, {Name: "other", PublicKey: chain.PublicKey{1}},
	}
	explained := explainFormerChains(map[string]string{"old": "a node", "other": "a node"}, keys)
	require.Len(t, explained, 2)
	require.Contains(t, explained["old"], "if chain test-1 has ended")
	require.Equal(t, "a node", explained["other"])
}

func TestReplicaThatAwaitsPendingClaimsIsReported(t *testing.T) {
	report := reportKey(func(status *protocol.KeyStatus) {
		status.State, status.AwaitsPendingClaims = protocol.StateContinuous, status.Replica.Index == 0
	})
	require.Equal(t, protocol.StateRestored, report.State)
	require.Contains(t, diagnoseKey(report)[0].Summary, "counts as restored on a,")
}

func TestTargetReportsNoOutageWhileOnlyWitnessIsAtFirstHeight(t *testing.T) {
	for _, test := range []struct {
		witnessHeight int64
		isMember      bool
		expected      Severity
	}{{100, true, SeverityNotice}, {100, false, SeverityCritical}, {102, true, SeverityCritical}} {
		report := reportKey(func(status *protocol.KeyStatus) {
			setForeignClaim(status)
			status.Power, status.Height = 1, 99
			status.Groups = []protocol.GroupStatus{{Sequence: 2, Member: test.isMember}}
			status.Claims = chain.ClaimEntry{
				Previous: status.Claims.Latest, Latest: &chain.Claim{Sequence: 2}, EffectiveHeight: 100,
			}
			if status.Replica.Index == 2 {
				status.Height, status.Fence = test.witnessHeight, nil
			}
		})
		require.Equal(t, test.expected, diagnoseKey(report)[0].Severity, "%+v", test)
	}
}

func TestRecoveryOrderOfAnyReplicaKeepsKeyInService(t *testing.T) {
	for _, test := range []struct {
		firstSequence uint64
		isMoved       bool
	}{{1, false}, {2, true}} {
		report := reportKey(func(status *protocol.KeyStatus) {
			setForeignClaim(status)
			status.Claims.Latest.Sequence, status.TakeOver = 1, status.Replica.Index > 0
			if status.Replica.Index == 0 {
				status.Claims.Latest.Sequence = test.firstSequence
			}
		})
		require.Equal(t, test.isMoved, report.Moved, "%+v", test)
	}
}
