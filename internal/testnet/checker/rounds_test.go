package checker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/testnet/history"
)

func TestSlowHeightExplainsEachRound(t *testing.T) {
	sample := newSample()
	// Round n starts at 40+n s. A vote is b for the block, n for nil, or - for none.
	rounds := []struct {
		proposalOffset                 float64
		prevotes, precommits, expected string
	}{
		{0, "nnn", "nnn", "no proposal was signed"},
		{0.1, "bb-", "---", "too little power prevoted"},
		{0.6, "nnn", "nnn", "the proposal was signed after the first nil prevotes"},
		{0.1, "bbn", "nnn", "the block arrived too late for a polka, or was rejected"},
		{0.1, "bbb", "bbn", "too little power precommitted the block of the polka"},
		{0.1, "bbb", "bbb", "a quorum precommitted the block, but a later round's commit arrived first"},
		{0.25, "bbb", "bbb", ""},
	}
	for number, round := range rounds {
		start := float64(40 + number)
		if round.proposalOffset > 0 {
			proposal := newVote(21, chain.StepProposal)
			proposal.Round = int32(number)
			sample.addSignature(1, proposal, start+round.proposalOffset)
		}
		addVotes := func(step chain.Step, values string, seconds float64) {
			for index, value := range values {
				vote := newVote(21, step)
				if vote.Round = int32(number); value == 'n' {
					vote.Block = chain.BlockID{}
				}
				if value != '-' {
					sample.addSignature(index, vote, seconds)
				}
			}
		}
		addVotes(chain.StepPrevote, round.prevotes, start+0.5)
		addVotes(chain.StepPrecommit, round.precommits, start+0.75)
	}
	sample.scenario.Duration = 50
	sample.records = append(sample.records,
		history.Commit{Height: 21, Round: 6, BlockHash: chain.Hash{21}, Signers: chain.Bitmap{7}, Time: computeTime(47)})
	height := sample.check(t).SlowestHeights[1]
	require.Len(t, height.Rounds, len(rounds))
	for number, round := range rounds {
		require.Equal(t, round.expected, height.Rounds[number].Failure)
	}
	require.Equal(t, 2, height.Rounds[6].Proposer)
	require.InDelta(t, 1.0/3, height.Rounds[3].Prevotes.NilShare, 1e-9)
	require.Equal(t, "proposal after 6.25 s; prevotes after 6.50 s (100% block, 0% nil); "+
		"precommits after 6.75 s (100% block, 0% nil)", height.Rounds[6].String())
}
