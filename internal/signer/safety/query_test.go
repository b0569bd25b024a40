package safety_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
)

func TestQueryAnswerRemovesOnlyUnissuedVoteOfItsSlot(t *testing.T) {
	f := newClaimedFixture(t, ownCluster, runningMembers)
	f.acceptPrevote(3)
	later, _ := f.acceptPrevote(4)
	vote, keyHolder := newAcknowledgement(f.newRequest(3, 0, chain.StepPrevote, noBlock)), senderB
	vote.Issued, keyHolder.IsKeyHolder = true, true
	f.BeginQuery(vote.Position)
	issued := f.NoteQueryAnswer(keyHolder, vote)
	require.Equal(t, []*safety.Entry{later, issued}, slices.Collect(f.ListEntries()))
	require.Panics(t, func() { f.NoteQueryAnswer(keyHolder, vote) }, "an issued vote is never replaced")
	require.Same(t, issued, f.FindEntry(vote.Position))
}
