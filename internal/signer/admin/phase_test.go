package admin

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/cometbft/privval"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
)

func formatScreen(status Status) string {
	var screen strings.Builder
	status.WriteText(&screen, false)
	return screen.String()
}

// newStockCluster has one stock key that signs at block 32, with a current node on each key holder.
func newStockCluster(t *testing.T) (*registry.Registry, replies) {
	contents, all := newHealthyCluster(1)
	key := contents.ListKeys()[0]
	clear(contents.Keys)
	key.Stock = true
	contents.Keys[key.ID()] = key
	contents.Attachments["node"] = registry.Attachment{Key: key.ID(), RPCAddress: "node"}
	for index, reply := range all {
		status := reply.status.Keys[0]
		status.Key, status.Height, status.HighWaterMark.Height, status.NodeCount = key.ToProtocol(), 33, 33, 0
		status.Lease.View = lease.View{IsKnown: true, HasBlocks: true, Height: 32, PresentHeight: 31}
		if index < 2 {
			status.NodeCount = 1
			reply.status.Attachments = []privval.AttachmentStatus{
				{Attachment: privval.Attachment{Key: status.Key}, Connected: true, NodeState: protocol.NodeCurrent},
			}
		}
	}
	require.Contains(t, formatScreen(newStatus(contents, all)), "1 of 1 keys signing.\nCluster : ready. Signing survives")
	return contents, all
}

func TestStockKeyNeedsFreshCommitsToCountAsSigning(t *testing.T) {
	for view, expected := range map[lease.View]Verdict{
		{}: VerdictUnknown,
		{IsKnown: true, Height: 32, PresentHeight: 31, IsStale: true, IsHalted: true}: VerdictUnknown,
		{IsKnown: true, Height: 32, PresentHeight: 21}:                                VerdictNotSigning,
	} {
		contents, all := newStockCluster(t)
		for _, reply := range all {
			reply.status.Keys[0].Lease.View, reply.status.Keys[0].Halted = view, view.IsHalted
		}
		status := newStatus(contents, all)
		require.Equal(t, expected, status.Verdict, "%+v", view)
		require.False(t, status.Ready || status.Keys[0].Signing || status.Keys[0].Halted, "%+v", view)
	}
}

func TestResumeThatEarlierReleaseAdvisesFromStaleViewIsWithdrawn(t *testing.T) {
	contents, all := newStockCluster(t)
	for _, reply := range all {
		reply.status.Keys[0].Fence = &protocol.Fence{Command: "signer resume --chain-id  --height 32"}
	}
	require.Contains(t, formatScreen(newStatus(contents, all)), "resume")
	all[0].status.Keys[0].Lease.View.IsStale = true
	require.NotContains(t, formatScreen(newStatus(contents, all)), "resume")
}

func TestStockStandbyMustBeCurrentToCountAsSpare(t *testing.T) {
	for state, expected := range map[protocol.NodeState]string{
		protocol.NodeBehind: "One failure would stop signing", protocol.NodeUnknown: "Redundancy is unknown",
	} {
		contents, all := newStockCluster(t)
		all[1].status.Attachments[0].NodeState = state
		status := newStatus(contents, all)
		require.False(t, status.SurvivesFailure)
		require.Contains(t, formatScreen(status), "ready. "+expected)
		require.Equal(t, state == protocol.NodeBehind, status.checkReplicaLoss(0) != nil)
		require.NoError(t, status.checkReplicaLoss(1))
	}
}

func TestNativeStandbyMustBeCurrentToCountAsSpare(t *testing.T) {
	for state, expected := range map[protocol.NodeState]string{
		protocol.NodeBehind: "its nodes on replica b are behind", protocol.NodeUnknown: "Redundancy is unknown",
		protocol.NodeCurrent: "Signing survives",
	} {
		contents, all := newHealthyCluster(1)
		all[1].status.Keys[0].NodeCount, all[1].status.Keys[0].NodeState = 1, state
		status := newStatus(contents, all)
		require.Equal(t, state == protocol.NodeCurrent, status.SurvivesFailure)
		require.Contains(t, formatScreen(status), expected)
	}
}

func TestNativeKeyNeedsCurrentNodeToCountAsSigning(t *testing.T) {
	contents, all := newHealthyCluster(1)
	all[0].status.Keys[0].NodeState, all[1].status.Keys[0].NodeState = protocol.NodeUnknown, protocol.NodeUnknown
	status := newStatus(contents, all)
	require.Regexp(t, "(?s)^0 of 1 keys signing.*UNKNOWN.*neither a recent block nor a halt", formatScreen(status))
	require.True(t, status.ReplicasReady)

	all[1].status.Keys[0].NodeState = protocol.NodeCurrent
	require.True(t, newStatus(contents, all).Ready)

	all[1].status.Keys[0].NodeReportsHalt = new(true)
	require.Equal(t, VerdictUnknown, newStatus(contents, all).Verdict, "only one replica has the report of the halt")
}

func TestStopIsNotPlannedWhileNodeOfAnotherReplicaVotes(t *testing.T) {
	contents, all := newHealthyCluster(1)
	standbyReplica, primaryReplica := all[0].status.Keys[0], all[1].status.Keys[0]
	standbyReplica.IsStopPlanned = true
	primaryReplica.NodeCount, primaryReplica.Nodes = 1, []protocol.NodeProgress{{Height: primaryReplica.Height}}
	require.Equal(t, PhaseSigning, newStatus(contents, all).Keys[0].Phase)

	primaryReplica.NodeReportsHalt = new(true)
	require.Equal(t, PhasePlannedStop, newStatus(contents, all).Keys[0].Phase)
}

func TestFailedWriteIsReportedUntilOneSucceeds(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	repair := c.failDisk("w")
	_ = c.admin.SetOperator(t.Context(), "next") // Only its write on w matters.
	require.NotEmpty(t, c.admin.GetStatus(t.Context()).Replicas[2].WriteError)
	repair()
	c.waitUntilReady()
}

func TestReplicaWhoseWritesFailIsNotReady(t *testing.T) {
	contents, all := newHealthyCluster(1)
	all[1].status.WriteError = "no space left on device"
	status := newStatus(contents, all)
	require.False(t, status.Ready || status.ReplicasReady || status.SurvivesFailure)
	require.Regexp(t, "(?s)DEGRADED.*replica b cannot write to its disk: no space", formatScreen(status))
}

func TestHeadlineCountsKeysThatDoNotSign(t *testing.T) {
	contents, all := newHealthyCluster(1)
	for _, reply := range all {
		reply.status.Keys[0].NodeCount, reply.status.Keys[0].HighWaterMark.Height = 0, 5
	}
	const expected = "0 of 1 keys signing.\nCluster : NOT SIGNING. 1 of 1 keys should sign and do not."
	require.Contains(t, formatScreen(newStatus(contents, all)), expected)

	contents, all = newStockCluster(t)
	all[0].status.Attachments[0].NeedsRestart, all[0].status.Attachments[0].Problem = true, "it lacks a vote"
	require.Contains(t, formatScreen(newStatus(contents, all)), expected)
}

func TestStaleClaimAdvisesNoRecovery(t *testing.T) {
	for markHeight, isStale := range map[int64]bool{3: false, 50: true} {
		report := reportKey(func(status *protocol.KeyStatus) {
			setForeignClaim(status)
			status.Fence.Remedy = "take it over with `signer recover`"
			if status.Replica.Index == 0 {
				status.HighWaterMark.Height = markHeight
			}
		})
		require.Len(t, report.Fences, 3)
		for _, fence := range report.Fences {
			require.Equal(t, !isStale, strings.Contains(fence.Remedy, "recover"))
		}
	}
}

func TestStaleClaimShowsNoMigrationButPreventsRemoval(t *testing.T) {
	report := reportKey(func(status *protocol.KeyStatus) {
		setForeignClaim(status)
		status.NodeCount, status.HighWaterMark.Height = 0, 50
		status.Migration = protocol.Migration{Claim: &chain.Claim{Sequence: 2}, Signed: true}
	})
	require.ErrorContains(t, report.checkRemovable(false, true), "last copy")
	require.ErrorContains(t, report.checkRemovable(true, true), "claims are stale")
}

// The old key of a rotation and a jailed key without nodes look the same.
func TestKeyWithoutPowerOrNodeIsNeitherReadyNorCritical(t *testing.T) {
	for _, test := range []struct {
		oldPower     int64
		newNodeCount int
		expected     Phase
	}{{0, 1, PhaseInactive}, {1, 1, PhaseFenced}, {0, 0, PhaseFenced}} {
		contents, all := newHealthyCluster(2)
		for _, reply := range all {
			old, next := reply.status.Keys[0], reply.status.Keys[1]
			old.NodeCount, old.Power, old.HighWaterMark.Height, old.Fence = 0, test.oldPower, 20, &protocol.Fence{}
			old.TotalPower, old.ProvenHeight = 100, 50
			next.NodeCount, next.Power, next.HighWaterMark.Height = test.newNodeCount, 10, 50
		}
		status := newStatus(contents, all)
		require.Equal(t, test.expected, status.Keys[0].Phase, "%+v", test)
		require.False(t, status.Ready, "%+v", test)
		if test.expected == PhaseInactive {
			require.True(t, status.ReplicasReady && status.SurvivesFailure)
			require.Regexp(t, "(?s)Cluster : UNKNOWN.*WARNING: key key-0: .*may be jailed", formatScreen(status))
		}
	}
}

func TestKeyWithPowerAndNoNodeIsNotSigning(t *testing.T) {
	for power, expected := range []Phase{PhaseUnused, PhaseDisconnected} {
		contents, all := newTwoSiteCluster()
		for _, reply := range all {
			key := reply.status.Keys[1]
			key.Nodes, key.NodeCount, key.HighWaterMark.Height, key.Fence = nil, 0, 0, &protocol.Fence{}
			key.State, key.Power = protocol.StateIntact, int64(power)
		}
		status := newStatus(contents, all)
		require.Equal(t, expected, status.Keys[1].Phase)
		require.True(t, status.ReplicasReady)
		require.Equal(t, power == 0, status.Ready)
		answer := formatStopCheck(t, StopSpec{Replicas: []string{"w"}}, contents, all)
		require.Regexp(t, []string{"^Yes", "^No"}[power], answer)
	}
}

func TestSlowStockChainIsNotHaltedBetweenBlocks(t *testing.T) {
	for age, expected := range map[time.Duration]Phase{12 * time.Second: PhaseSigning, 31 * time.Second: PhaseHalted} {
		contents, all := newStockCluster(t)
		for _, reply := range all {
			key := reply.status.Keys[0]
			key.Nodes = []protocol.NodeProgress{{Height: 33, Timeliness: &protocol.Timeliness{BlockIntervalMs: 15_000}}}
			reply.status.Uptime, key.Halted = age, true
		}
		require.Equal(t, expected, newStatus(contents, all).Keys[0].Phase)
	}
}

func TestOnlyElectionOnLiveChainNeedsNoCommand(t *testing.T) {
	for _, isBlocked := range []bool{false, true} {
		contents, all := newStockCluster(t)
		for _, reply := range all {
			key := reply.status.Keys[0]
			key.Fence = &protocol.Fence{Command: key.Lease.View.FormatResumeCommand("")}
			key.Lease.View.IsBlocked = isBlocked
		}
		require.Equal(t, !isBlocked, newStatus(contents, all).Keys[0].isPending())
	}
}

// The test covers every combination of the inputs of decidePhase.
func TestPhaseAgreesWithProblemsAndGlossary(t *testing.T) {
	key := KeyReport{hasKeyHolder: true}
	var hasNode, hasMark, hasRefusal, hasMinHeight bool
	inputs := []*bool{
		&key.Leaving, &key.isAboutToArrive, &key.Moved, &key.CanSign, &key.mayHaveUnseenNode, &key.awaitsStake,
		&key.isSpare, &key.Stock, &key.isInactive, &key.MayBeIsolated, &key.lacksChainView, &key.isVoteMissing,
		&key.Halted, &key.isVoting, &key.isStopPlanned, &key.lacksCurrentNode,
		&key.hasPower, &hasNode, &hasMark, &hasRefusal, &hasMinHeight,
	}
	phases, counts, refusals := map[Phase]bool{}, map[bool]int64{true: 1}, map[bool]string{true: "refused"}
	for combination := range 1 << len(inputs) {
		for index, input := range inputs {
			*input = combination>>index&1 == 1
		}
		if key.isSpare && (hasNode || hasMark) {
			continue
		}
		key.NodeCount, key.HighWaterMark.Height = int(counts[hasNode]), counts[hasMark]
		key.Refusal, key.minHeight = refusals[hasRefusal], counts[hasMinHeight]
		key.applyPhase()
		phases[key.Phase] = true
		// The problem of a missing vote is that of its attachment.
		isCritical := key.Phase == PhaseVoteMissing ||
			slices.ContainsFunc(diagnoseKey(key), func(problem Problem) bool { return problem.Severity == SeverityCritical })
		if isCritical != key.isFailing() || key.Signing && (isCritical || !key.CanSign || !key.isVoting) {
			t.Fatalf("isCritical is %v for %+v", isCritical, key)
		}
	}
	glossary, err := os.ReadFile("../../../docs/glossary.md")
	require.NoError(t, err)
	for phase := range phases {
		require.Contains(t, string(glossary), "`"+string(phase)+"`")
	}
}
