package lease

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
)

func TestTieOfThreeKeyHoldersNeedsRefutedRival(t *testing.T) {
	slot, ballot := chain.Position{Height: 5, Step: chain.StepPrevote}, NewBallot(2)
	newSummary := func(hashPrefix byte, ballot Ballot) LogSummary {
		message := chain.Message{Position: slot, Block: chain.BlockID{Hash: chain.Hash{hashPrefix}}}
		return LogSummary{HighWaterMark: slot, Votes: RecentVotes{{Message: message, Ballot: ballot}}, IsIntact: true}
	}
	for name, testCase := range map[string]struct {
		thirdLog LogSummary
		// expectedHashPrefix is zero for an undecided slot.
		expectedHashPrefix byte
	}{
		"replaced":                 {LogSummary{}, 0},
		"replaced and resumed":     {LogSummary{HighWaterMark: slot, IsIntact: true}, 0},
		"vote of an earlier epoch": {newSummary(1, NewBallot(1)), 0},
		"unreplicated rival":       {newSummary(2, ballot), 0},
		"intact below the slot":    {LogSummary{IsIntact: true}, 1},
		"third vote":               {newSummary(3, ballot), 1},
		"replicated rival":         {newSummary(2, ballot.ToReplicated()), 2},
	} {
		t.Run(name, func(t *testing.T) {
			summaries := []LogSummary{newSummary(1, ballot), newSummary(2, ballot), testCase.thirdLog}
			vote, found := Logs{Summaries: summaries, ReplicaCount: 3, HasOnlyKeyHolders: true}.ChooseVote(slot)
			require.Equal(t, testCase.expectedHashPrefix != 0, found)
			if found {
				require.Equal(t, testCase.expectedHashPrefix, vote.Block.Hash[0])
			}
			_, found = Logs{Summaries: summaries, ReplicaCount: 3, HasWitness: true}.ChooseVote(slot)
			require.True(t, found, "a witness releases no vote")
		})
	}
}

func TestClosedSlotOfThreeKeyHoldersNeedsIntactThirdLog(t *testing.T) {
	slot := chain.Position{Height: 5, Step: chain.StepPrevote}
	votes := RecentVotes{{Message: chain.Message{Position: slot}, Ballot: NewBallot(1)}}
	for _, isIntact := range []bool{false, true} {
		summaries := []LogSummary{
			{HighWaterMark: slot, IsIntact: true}, {HighWaterMark: slot, Votes: votes, IsIntact: true}, {IsIntact: isIntact},
		}
		_, found := Logs{Summaries: summaries, ReplicaCount: 3, HasOnlyKeyHolders: true}.ChooseVote(slot)
		require.Equal(t, isIntact, found)
	}
}
