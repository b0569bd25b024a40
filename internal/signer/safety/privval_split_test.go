package safety_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
)

func TestOnlyCompleteLogDecidesSlotThatPeersLeaveUndecided(t *testing.T) {
	x := func(ballot lease.Ballot) lease.Vote { return newStockVote(blockX, ballot) }
	y := func(ballot lease.Ballot) lease.Vote { return newStockVote(blockY, ballot) }
	invalid, precommit := x(8), x(10)
	invalid.POLRound, precommit.Step = 1, chain.StepPrecommit
	for name, setup := range map[string]struct {
		own, first, second, expected lease.Vote
		isRestored, isAccepted       bool
	}{
		"own vote has decided the split":     {y(11), x(10), y(10), y(11), false, true},
		"restored log decides nothing":       {y(11), x(10), y(10), y(11), true, false},
		"own vote is not replicated":         {y(10), precommit, x(8), y(10), false, false},
		"split has a higher ballot":          {y(11), x(12), y(12), y(11), false, false},
		"complete log keeps its older vote":  {y(8), x(10), y(10), y(8), false, false},
		"restored log drops its older vote":  {y(8), x(10), y(10), lease.Vote{}, true, false},
		"invalid vote displaces no own vote": {y(6), invalid, lease.Vote{}, y(6), true, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := startWithVote(t, setup.own, false, setup.isRestored)
			f.joinPeers(setup.first, setup.second)
			require.Equal(t, setup.isAccepted, f.FindEntry(atHeight(3)) != nil)
			require.Equal(t, setup.expected, f.ListRecentVotes()[0])
		})
	}
}

func TestRestoredPeerOpensOnlySlotThatNoTieHasClosed(t *testing.T) {
	vote, adopted := newStockVote(blockX, 10), newStockVote(blockX, 11)
	for provenance, expected := range map[protocol.Provenance]lease.Vote{
		protocol.ProvenanceComplete: adopted, protocol.ProvenanceRestored: {},
	} {
		f := startWithVote(t, lease.Vote{}, false, false)
		f.joinPeers(newStockVote(blockY, 10), vote)
		f.restartProcess(nil)
		f.joinPeersWith(provenance, lease.Vote{}, vote)
		require.Equal(t, lease.RecentVotes{expected}, f.ListRecentVotes())
	}
	f := startWithVote(t, newStockVote(blockY, 8), false, false)
	f.joinPeersWith(protocol.ProvenanceRestored, lease.Vote{}, vote)
	require.Equal(t, lease.RecentVotes{adopted}, f.ListRecentVotes())
}

func TestResumeLogsPeerLocksUpToItsMark(t *testing.T) {
	f := newStockFixture(t)
	locks := []protocol.Lock{{Height: 3, Block: blockX}, {Height: 3, Round: 1, Block: blockY}}
	mark := chain.Position{Height: 3, Step: chain.StepPrecommit}
	f.applyEvent(safety.Resumed{Boundary: lease.Boundary{HighWaterMark: mark}, PeerLocks: locks})
	require.Equal(t, locks[0], f.NewJoinReply(f.GetLatestGroup(), senderB.Incarnation).ProtectionState.Lock)
}

func TestWinnerOfQueryIsIssuedOnlyAfterItsWrite(t *testing.T) {
	f, sender := newStockFixture(t), senderB
	answer := newAcknowledgement(f.newRequest(3, 0, chain.StepPrevote, blockX))
	answer.Issued, sender.IsKeyHolder = true, true
	f.BeginQuery(answer.Position)
	entry := f.NoteQueryAnswer(sender, answer)
	require.False(t, f.TryIssue(entry))
	require.True(t, f.NoteDurable(entry))
	require.True(t, f.TryIssue(entry))
}
