package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
)

const attendanceValidatorCount = 20

// newAttendanceNode returns a node whose validators each hold 5% of the power, and are all regular signers.
func newAttendanceNode(t *testing.T) *testNode {
	node := newTestNodeWithConfig(t, noValidator, RolePrimary, slices.Repeat([]int64{100}, attendanceValidatorCount)...)
	node.commitHeights(2 * regularCommitCount)
	return node
}

// commitWithout commits a height on schedule, without the precommits of the first missingCount validators.
func (n *testNode) commitWithout(missingCount int) {
	n.advanceClock(max(0, n.machine.getDueTime()-n.now))
	signers := slices.Collect(chain.Bitmap{0xff, 0xff, 0x0f}.All())
	n.commitHeight(signers[missingCount:]...)
}

func (n *testNode) commitHeights(heightCount int) {
	for range heightCount {
		n.commitWithout(0)
	}
}

// getWait returns the time from the last decision until a proposer stops waiting for precommits.
func (n *testNode) getWait(isOwnWait bool) time.Duration {
	return n.machine.getLatePrecommitDeadline(isOwnWait) - n.machine.previous.decidedAt
}

func TestLapsesLengthenTheRunThatMakesASignerRegular(t *testing.T) {
	for name, test := range map[string]struct {
		// runLengths lists the commits that validator 0 signs after each one that it misses.
		runLengths []int
		isRegular  bool
	}{
		"no lapse":                {nil, true},
		"one lapse, short run":    {[]int{63}, false},
		"one lapse, full run":     {[]int{64}, true},
		"miss during the penalty": {[]int{10, 64}, true},
		"two lapses, short run":   {[]int{64, 511}, false},
		"three lapses, full run":  {[]int{64, 512, 512}, true},
		"expired lapse":           {[]int{1024, 64}, true},
	} {
		node := newAttendanceNode(t)
		for _, runLength := range test.runLengths {
			node.commitWithout(1)
			node.commitHeights(runLength)
		}
		node.commitWithout(1)
		require.Equal(t, test.isRegular, node.getWait(true) > timeouts.LatePrecommit, name)
		// The proposer may have started after the lapses.
		require.GreaterOrEqual(t, node.getWait(false), timeouts.ExpectedPrecommit, name)
	}
}

func TestMissedCommitIsNoLapse(t *testing.T) {
	for name, missCommit := range map[string]func(*testing.T) *testNode{
		"a tenth of the power fails together": func(t *testing.T) *testNode {
			node := newAttendanceNode(t)
			node.commitWithout(2)
			return node
		},
		"the proposer omits a punctual precommit": func(t *testing.T) *testNode {
			node := newAttendanceNode(t)
			node.commitWithout(1)
			node.handle(Votes{Group: node.chain.SignGroup(node.validators, node.lastCommit.Message, 0)})
			return node
		},
		"the chain has just started": func(t *testing.T) *testNode {
			node := newTestNodeWithConfig(t, noValidator, RolePrimary, slices.Repeat([]int64{100}, attendanceValidatorCount)...)
			node.commitHeights(2)
			node.commitWithout(1)
			return node
		},
	} {
		node := missCommit(t)
		node.commitHeights(regularCommitCount)
		node.commitWithout(1)
		require.GreaterOrEqual(t, node.getWait(true), timeouts.ExpectedPrecommit, name)
	}
}

func TestLapseFollowsValidatorToAnotherIndex(t *testing.T) {
	node := newAttendanceNode(t)
	node.commitWithout(1)
	promoted := node.validators.At(attendanceValidatorCount - 1)
	promoted.Power++
	node.updates = []chain.Validator{promoted}
	node.commitWithout(0)
	node.updates = nil
	node.commitHeights(regularCommitCount)
	for index, record := range node.machine.height.presence.attendance {
		require.Equal(t, index != 1, record.isRegular(), "index %d", index)
	}
}
