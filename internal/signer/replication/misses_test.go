package replication

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

func newBlockMessage(height int64, round int32, step chain.Step) chain.Message {
	return chain.Message{
		Position: chain.Position{Height: height, Round: round, Step: step}, Block: chain.BlockID{Hash: chain.Hash{1}},
	}
}

func TestMissedBlocksAreCountedOnceByCause(t *testing.T) {
	var key keyState
	key.misses.noteIssued(newBlockMessage(10, 0, chain.StepPrecommit))
	key.misses.noteIssued(newBlockMessage(11, 0, chain.StepPrecommit))
	key.misses.noteRequest(newBlockMessage(11, 0, chain.StepPrecommit))
	key.misses.noteRequest(newBlockMessage(12, 0, chain.StepPrecommit))
	key.misses.noteIssued(chain.Message{Position: chain.Position{Height: 13, Step: chain.StepPrecommit}})
	key.misses.noteIssued(newBlockMessage(14, 0, chain.StepPrevote))
	for _, lastHeight := range []int64{-5, 12, 113, 113} {
		key.addMissed(protocol.MissedBlocks{FirstHeight: 9, LastHeight: lastHeight})
	}
	require.Equal(t, [...]int64{
		protocol.MissUnknown: 2, protocol.MissSignedLate: 1, protocol.MissNotSigned: 1, protocol.MissSignedNil: 1,
		protocol.MissNeverRequested: 100,
	}, key.misses.counts.Blocks)

	key.addMissed(protocol.MissedBlocks{FirstHeight: math.MinInt64, LastHeight: math.MaxInt64})
	key.addMissed(protocol.MissedBlocks{FirstHeight: 1, LastHeight: math.MaxInt64})
	require.Equal(t, int64(100+maxClassifiedCount), key.misses.counts.Blocks[protocol.MissNeverRequested])
}

func TestLostProposalsAreCountedOnceByCause(t *testing.T) {
	var counter missCounter
	counter.noteIssued(newBlockMessage(1, 0, chain.StepPrecommit))
	for index, test := range []struct {
		isSigned  bool
		lastRound int32
	}{{true, 0}, {true, 2}, {false, 0}, {false, 1}} {
		proposal := newBlockMessage(int64(2+2*index), 0, chain.StepProposal)
		if counter.noteRequest(proposal); test.isSigned {
			counter.noteIssued(proposal)
		}
		for round := range test.lastRound + 1 {
			counter.noteIssued(newBlockMessage(proposal.Height, round, chain.StepPrecommit))
		}
		counter.noteIssued(newBlockMessage(proposal.Height+1, 0, chain.StepPrevote))
		// The standby asks late.
		counter.noteRequest(proposal)
	}
	counter.noteIssued(newBlockMessage(20, 0, chain.StepPrevote))
	require.Equal(t, [...]int64{protocol.MissNotSigned: 2, protocol.MissSignedLate: 1}, counter.counts.Proposals)
}
