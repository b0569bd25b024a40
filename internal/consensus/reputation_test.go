package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// measureWithheldTurn ends a round 0 that has no proposal, and returns how long after the due time the node prevoted.
func (n *testNode) measureWithheldTurn() time.Duration {
	for n.machine.Status().Step == chain.StepProposal {
		n.advanceClock(10 * time.Millisecond)
	}
	wait := n.now - n.machine.height.schedule.dueAt
	n.receiveVotes(0, chain.StepPrevote, nilBlock, 0, 1, 2, 3)
	n.receiveVotes(0, chain.StepPrecommit, nilBlock, 0, 1, 2, 3)
	return wait
}

func (n *testNode) commitWhenDue() {
	n.advanceClock(max(0, n.machine.height.schedule.dueAt-n.now))
	round := n.machine.round.number
	n.receiveProposal(round, blockX, noRound)
	commit := n.newVotes(round, chain.StepPrecommit, blockX, 0, 1, 2, 3)
	n.handle(Votes{Group: commit})
	n.startNextHeight(commit)
}

func TestKeepPaceWhileProposerVotesButWithholdsItsBlocks(t *testing.T) {
	const withholder, heightCount = 0, 100
	node := newTestNode(t, nonProposer)
	node.machine.height.schedule.isInPhase = true
	var waitedTurnCount, skippedTurnCount int
	for height := range heightCount {
		if node.machine.height.validators.ProposerAt(0) == withholder {
			switch wait := node.measureWithheldTurn(); {
			case height < 20:
			case wait > 0:
				waitedTurnCount++
				require.LessOrEqual(t, wait, timeouts.MinPropose)
			default:
				skippedTurnCount++
			}
		}
		node.commitWhenDue()
	}
	require.LessOrEqual(t, node.now, heightCount*time.Second)
	require.Positive(t, waitedTurnCount, "the proposer must get chances to recover")
	require.Greater(t, skippedTurnCount, waitedTurnCount)
}

func TestSkipRoundOfUnreachableProposerOnlyAfterHalt(t *testing.T) {
	for silence, expected := range map[time.Duration]chain.Step{0: chain.StepPrevote, time.Minute: chain.StepSkip} {
		node := newUnreadTestNode(t, nonProposer, RolePrimary, 1, 1, 1, 1)
		node.advanceClock(silence)
		node.handle(Reachability{Reachable: chain.Bitmap{0b1110}})
		node.receiveRecord(protocol.Record{})
		node.takeRequest(0, expected, nilBlock)
	}
}

func TestStandbyProposesAtOnceWhilePrimaryIsCongested(t *testing.T) {
	node := newTestNodeWithConfig(t, 0, RoleStandby, 1, 1, 1, 1)
	requireNoEffect[BuildBlock](node)
	node.handle(RoleOverride{Role: RolePrimary, IsSet: true})
	takeEffect[BuildBlock](node)
}

func TestVotePastCongestedProposer(t *testing.T) {
	node := newTestNode(t, nonProposer)
	node.handle(Congestion{Height: 1, Validators: chain.Bitmap{0b0001}})
	node.takeRequest(0, chain.StepPrevote, nilBlock)
}

func TestWaitForAProposalByWhatIsKnownOfItsProposer(t *testing.T) {
	const heightCount = 20
	var withholders chain.Bitmap
	withholders.Set(0)
	for expected, event := range map[time.Duration]Event{
		0:                          Congestion{Height: heightCount + 1, Withholders: withholders},
		2 * timeouts.Hedge:         Timer{},
		timeouts.ExpectedPrecommit: BodyAnnounced{Height: heightCount + 1},
	} {
		node := newTestNode(t, nonProposer)
		for range heightCount {
			node.commitWhenDue()
		}
		node.advanceClock(node.machine.height.schedule.dueAt - node.now)
		node.handle(event)
		require.Equal(t, expected, node.measureWithheldTurn())
	}
}
