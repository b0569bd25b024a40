package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// This is an expected failure. The late validators have under a third of the power, so blocks should take one interval.
func TestValidatorsThatAreLateInTurnsSetThePace(t *testing.T) {
	const lateCount, blockCount, delay = 4, 48, 1200 * time.Millisecond
	node := newTestNodeWithConfig(t, noValidator, RolePrimary, slices.Repeat([]int64{1}, 3*lateCount+1)...)
	commitHeight := func(lateIndex int, delay time.Duration) {
		node.advanceClock(max(0, node.machine.getDueTime()-node.now))
		node.receiveProposal(0, blockX, noRound)
		node.advanceClock(200 * time.Millisecond)
		var timelyIndexes []int
		for index := range node.validators.Len() {
			if index != lateIndex {
				timelyIndexes = append(timelyIndexes, index)
			}
		}
		commit := node.newVotes(0, chain.StepPrecommit, blockX, timelyIndexes...)
		node.handle(Votes{Group: commit})
		node.startNextHeight(commit)
		// Each precommit arrives just before the next proposer would stop waiting for it.
		node.advanceClock(min(delay, max(node.machine.getDueTime(), node.machine.getLatePrecommitDeadline(true))-node.now))
		node.handle(Votes{Group: node.chain.SignGroup(node.validators, commit.Message, lateIndex)})
		node.lastCommit = node.chain.SignGroup(node.validators, commit.Message)
	}
	measureInterval := func(turnCount int) time.Duration {
		for range regularCommitCount {
			commitHeight(0, 0)
		}
		startedAt := node.now
		for index := range blockCount {
			commitHeight(index%turnCount, delay)
		}
		return (node.now - startedAt) / blockCount
	}
	require.Less(t, measureInterval(1), 1100*time.Millisecond)
	require.Greater(t, measureInterval(lateCount), 1250*time.Millisecond)
}
