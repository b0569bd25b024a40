package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLateDecisionIsDatedByItsBlockDespiteWrongWallClock(t *testing.T) {
	for name, test := range map[string]struct {
		delay, expectedAge time.Duration
		peerHeight         int64
	}{
		"slow height":              {3 * time.Second, 0, firstHeight + 2},
		"peers committed it first": {3 * time.Second, 2 * time.Second, firstHeight + 3},
		"after a halt":             {9 * time.Second, 8 * time.Second, firstHeight + 2},
	} {
		n := startConfirmedNode()
		for range 2 {
			n.advanceTime(time.Second)
			n.receivePrecommits()
			n.startHeightAfter(n.commitHeight)
		}
		n.advanceTime(test.delay)
		n.receiveStatements(4, 0, newStatementAt(test.peerHeight))
		n.receivePrecommits()
		n.startHeightAfter(n.commitHeight)
		wallTime := n.State.LastBlockID.Timestamp().Add(time.Hour)
		require.Equal(t, test.expectedAge, n.driver.EstimateCommitAge(n.now, wallTime, n.State.LastBlockID), name)
	}
}

func TestRespondentsLastUntilTheyMissAPoll(t *testing.T) {
	n := startConfirmedNode()
	for pollDelay, expectedCount := range map[time.Duration]int{0: 4, time.Second: 0} {
		respondents, readySigners := n.driver.ListRespondents(n.now+time.Minute, n.now+pollDelay, n.State.Validators)
		require.Equal(t, []int{expectedCount, expectedCount}, []int{respondents.Count(), readySigners.Count()})
	}
}

func TestLateBlockWithoutRecentQuorumIsNotServedAsLatest(t *testing.T) {
	n := startConfirmedNode()
	n.advanceTime(3 * time.Second)
	n.startHeightAfter(firstHeight + 1)
	n.advanceTime(3 * time.Second)
	require.False(t, n.driver.ApplyCommitAge(n.now, n.getStatus(), 3*time.Second).IsCatchingUp)
	require.True(t, n.driver.ApplyCommitAge(n.now, n.getStatus(), 6*time.Second).IsCatchingUp)
	n.receiveStatements(4, 0, newStatementAt(firstHeight+1))
	require.Equal(t, Status{SinceCommit: 6 * time.Second}, n.driver.ApplyCommitAge(n.now, n.getStatus(), 6*time.Second))
}

func TestSlowFetchOfLastBlockDoesNotPostponeHaltReport(t *testing.T) {
	n := startConfirmedNode()
	n.receivePrecommits()
	n.advanceTime(3 * time.Second)
	n.startHeightAfter(n.commitHeight)
	n.advanceTime(3 * time.Second)
	require.Equal(t, Status{IsHalted: true, MayBeIsolated: true, SinceCommit: 6 * time.Second},
		n.driver.ApplyCommitAge(n.now, n.getStatus(), 6*time.Second))
}

func TestPauseAfterDecisionCountsTowardCommitAge(t *testing.T) {
	n := startConfirmedNode()
	for _, pauseDuration := range []time.Duration{0, 10 * time.Second} {
		n.advanceTime(time.Second)
		n.receivePrecommits()
		n.now += pauseDuration
		n.startHeightAfter(n.commitHeight)
	}
	require.Greater(t, n.driver.EstimateCommitAge(n.now, time.Time{}, n.State.LastBlockID), 9*time.Second)
}
