package session_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/session/recovery/recoverypb"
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
	require.Less(t, network.runUntil(func() bool { return first.hasGrant(3) }), time.Second)
	requireOutcome(t, protocol.OutcomeSigned, first.vote(6, chain.StepPrevote, noBlock))
}

// startClaimedNetwork returns four validators whose claims are in force, at the start of a height.
func startClaimedNetwork(t *testing.T) (*network, *node) {
	network, first := startWindowNetwork(t)
	for range 3 {
		network.commitInGrantedRound()
	}
	network.run(5 * time.Second)
	network.commitInGrantedRound()
	require.Empty(t, first.listGrantedIndexes(0))
	require.Equal(t, protocol.StateContinuous, first.getStatus().State)
	return network, first
}

// listGrantedIndexes returns those of the windows at the current height plus offset.
func (n *node) listGrantedIndexes(offset int64) (indexes []int32) {
	for _, window := range n.GetStatus().Endpoints[0].GrantedWindows {
		if window.Height == n.network.getHeight()+offset {
			indexes = append(indexes, window.Index)
		}
	}
	return indexes
}

// The key then skips rounds 2 to 4, which is as many as after a restart in round 0.
func TestRestartInStalledHeightCostsThreeRounds(t *testing.T) {
	network, first := startClaimedNetwork(t)
	network.run(5 * time.Second)
	network.enterRound(2)
	network.run(time.Second)
	require.Equal(t, []int32{1}, first.listGrantedIndexes(0))

	first.restartWithSigner("")
	network.runUntilReady(first)
	network.run(2 * time.Second)
	require.Equal(t, []int32{2}, first.listGrantedIndexes(0))
	require.Equal(t, []int32{1, 2}, first.listGrantedIndexes(1))
	network.enterRound(4)
	require.Equal(t, protocol.FindWindow(network.getHeight(), 4), first.record.SkippedWindow)
	network.enterRound(5)
	require.Zero(t, first.record.SkippedWindow)
	requireOutcome(t, protocol.OutcomeSigned, first.vote(5, chain.StepPrevote, noBlock))
}

func TestKeyIsGrantedLateForBlockThatCommittedWithoutIt(t *testing.T) {
	network, first := startClaimedNetwork(t)
	network.isRecoveryDropped = func(sender, _ *node) bool { return sender == first }
	network.commitInGrantedRoundWithoutPause()
	commit := network.view.LastCommit
	require.False(t, commit.Signers.Has(0))

	// Consensus prevotes at once if the next proposer is absent.
	require.Zero(t, first.vote(0, chain.StepPrevote, noBlock))
	network.isRecoveryDropped = nil
	network.run(time.Second)
	requireOutcome(t, protocol.OutcomeSigned, first.findResult(commit.Message))
	requireOutcome(t, protocol.OutcomeSigned, first.findResult(network.newMessage(0, chain.StepPrevote, noBlock)))
}

func TestKeyWithoutLateGrantVotesAtNextHeight(t *testing.T) {
	network, first := startClaimedNetwork(t)
	network.isRecoveryDropped = func(sender, _ *node) bool { return sender == first }
	network.commitInGrantedRoundWithoutPause()
	first.vote(0, chain.StepPrevote, noBlock)
	network.run(1600 * time.Millisecond)
	requireOutcome(t, protocol.OutcomeSigned, first.findResult(network.newMessage(0, chain.StepPrevote, noBlock)))
}

func TestSecondRestartCostsOnlyRequestedWindows(t *testing.T) {
	network, first := startWindowNetwork(t)
	network.enterRound(3)
	network.runUntil(func() bool { return first.hasGrant(2) })

	first.restartWithSigner("")
	network.runUntilReady(first)
	require.Less(t, network.runUntil(func() bool { return first.hasGrant(3) }), 2*time.Second)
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
	network, first := startClaimedNetwork(t)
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
	n.commitInGrantedRoundWithoutPause()
	n.run(time.Second)
}

func (n *network) commitInGrantedRoundWithoutPause() {
	n.enterRound(5)
	n.run(1500 * time.Millisecond)
	n.commitBlock()
}

func TestReplicaThatIsCutOffTakesNoWindow(t *testing.T) {
	network, first := startCutCluster(t)
	network.enterRound(7)
	network.run(2 * time.Second)
	require.False(t, first.hasGrant(3), "the replica that is cut off reports a grant")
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

// enterLiveRound commits a block, and opens round with all validators reachable but the proposers of absentRounds.
func (n *network) enterLiveRound(round int32, absentRounds ...int32) {
	n.run(5 * time.Second)
	n.commitInGrantedRoundWithoutPause()
	validators := n.view.State.Validators
	var absent chain.Bitmap
	for _, absentRound := range absentRounds {
		absent.Set(validators.ProposerAt(absentRound))
	}
	n.view.Reachable = chain.Bitmap{0b1111}.Without(absent)
	n.enterRound(round)
	n.run(time.Second)
}

func TestLiveHeightRequestsWindowsUpToReachableProposer(t *testing.T) {
	network, first := startClaimedNetwork(t)
	network.enterLiveRound(2)
	require.Equal(t, []int32{1}, first.listGrantedIndexes(0))
	require.Empty(t, first.listGrantedIndexes(1))

	network.enterLiveRound(4, 4)
	require.Equal(t, []int32{1, 2}, first.listGrantedIndexes(0))
	require.Equal(t, []int32{1, 2}, first.listGrantedIndexes(1))
}

func TestRequestDoesNotCoverHeightOfAnotherClaim(t *testing.T) {
	network, first := startWindowNetwork(t)
	network.commitInGrantedRound()
	require.Equal(t, network.getHeight()+1, network.view.State.Claims.Get(first.key.PublicKey).EffectiveHeight)
	network.enterRound(5)
	network.runUntil(func() bool { return first.hasGrant(3) })
	require.Empty(t, first.listGrantedIndexes(1))
}

func TestRequestsThatCrossTheirBundleStartNoFurtherCollection(t *testing.T) {
	network, first := startClaimedNetwork(t)
	network.run(5 * time.Second)
	network.getRecoveryDelay = func(*node) time.Duration { return 150 * time.Millisecond }
	salts := map[uint64]bool{}
	network.editRecovery = func(payload *recoverypb.Payload) {
		if challenge := payload.GetChallenge(); challenge != nil {
			salts[challenge.Salt] = true
		}
	}
	network.enterRound(2)
	network.run(3 * time.Second)
	require.True(t, first.hasGrant(1))
	require.LessOrEqual(t, len(salts), 2)
}

func TestFirstClaimIsSignedAheadAndSubmittedWithHaltProof(t *testing.T) {
	network := newNetworkWithRules(t, chain.NewestRules, 4, 3)
	first := network.nodes[0]
	network.passQuietPeriod()
	require.Empty(t, network.claims, "another copy of the key may get the proof")

	// From now on no replica is asked to sign a claim.
	first.isFrameDropped = func(frame *protocol.NodeFrame) bool {
		return frame.Control != nil && frame.Control.SignClaim != nil
	}
	network.runUntilReady(first)
	require.Contains(t, network.claims, first.key.PublicKey)
}
