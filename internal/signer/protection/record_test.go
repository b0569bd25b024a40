package protection_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/signer/protection"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

var blockX, blockY, noBlock = chaintest.NewBlockID("X"), chaintest.NewBlockID("Y"), chain.BlockID{}

func newMessage(height int64, round int32, step chain.Step, block chain.BlockID) chain.Message {
	return chain.Message{Position: chain.Position{Height: height, Round: round, Step: step}, Block: block}
}

type checkCase struct {
	name             string
	message          chain.Message
	proofOfLockRound int32
	expected         protocol.Outcome
}

func runChecks(t *testing.T, record *protection.Record[struct{}], cases []checkCase) {
	t.Helper()
	for _, testCase := range cases {
		require.Equal(t, testCase.expected.String(), record.Check(testCase.message, testCase.proofOfLockRound, false).String(), testCase.name)
	}
}

func TestMarkAndLock(t *testing.T) {
	var record protection.Record[struct{}]
	record.Accept(protocol.Vote{Message: newMessage(5, 2, chain.StepPrecommit, blockX)})
	record.Accept(protocol.Vote{Message: newMessage(5, 3, chain.StepPrecommit, noBlock)})
	runChecks(t, &record, []checkCase{
		{"below the mark", newMessage(5, 3, chain.StepPrevote, blockX), -1, protocol.OutcomeClosed},
		{"skip below the mark", newMessage(5, 1, chain.StepSkip, noBlock), -1, 0},
		{"other block", newMessage(5, 4, chain.StepPrevote, blockY), -1, protocol.OutcomeLocked},
		{"other block with an older polka", newMessage(5, 4, chain.StepPrevote, blockY), 1, protocol.OutcomeLocked},
		{"other block with a newer polka", newMessage(5, 4, chain.StepPrevote, blockY), 3, 0},
		{"locked block", newMessage(5, 4, chain.StepPrevote, blockX), -1, 0},
		{"nil", newMessage(5, 4, chain.StepPrevote, noBlock), -1, 0},
		{"next height", newMessage(6, 0, chain.StepPrevote, blockY), -1, 0},
	})
	require.Zero(t, record.Check(newMessage(5, 4, chain.StepPrevote, blockY), -1, true), "a stock key has no lock rule")
}

func TestBurnsAndLockProof(t *testing.T) {
	var record protection.Record[struct{}]
	record.ApplyHaltProof(5, 2)
	require.Zero(t, record.Mark, "burns are never attested")
	runChecks(t, &record, []checkCase{
		{"earlier height", newMessage(4, 9, chain.StepPrecommit, blockX), -1, protocol.OutcomeBurned},
		{"next round", newMessage(5, 3, chain.StepPrecommit, noBlock), -1, protocol.OutcomeBurned},
		{"skip", newMessage(5, 3, chain.StepSkip, noBlock), -1, 0},
		{"prevote", newMessage(5, 4, chain.StepPrevote, blockX), 3, protocol.OutcomeNilOnly},
		{"nil prevote", newMessage(5, 4, chain.StepPrevote, noBlock), -1, 0},
		{"round 0 of the next height", newMessage(6, 0, chain.StepPrevote, noBlock), -1, protocol.OutcomeBurned},
		{"round 1 of the next height", newMessage(6, 1, chain.StepPrevote, blockX), -1, 0},
	})
	require.False(t, record.ApplyLockProof(protocol.LockProof{Height: 5, Round: 1}))
	require.False(t, record.ApplyLockProof(protocol.LockProof{Height: 4, Round: 2}))
	require.True(t, record.ApplyLockProof(protocol.LockProof{Height: 5, Round: 2, Lock: protocol.Lock{Height: 5, Round: 1, Block: blockY}}))
	runChecks(t, &record, []checkCase{
		{"adopted lock", newMessage(5, 4, chain.StepPrevote, blockY), -1, 0},
		{"other block", newMessage(5, 4, chain.StepPrevote, blockX), -1, protocol.OutcomeLocked},
	})
}

func TestEntriesAreBoundedAndTheirSlotsStayClosed(t *testing.T) {
	var record protection.Record[struct{}]
	for round := range int32(1000) {
		record.Accept(protocol.Vote{Message: newMessage(1, round, chain.StepPrevote, noBlock)})
	}
	require.Len(t, record.Entries, protection.MaxEntries)
	require.Equal(t, protocol.OutcomeClosed, record.Check(newMessage(1, 0, chain.StepPrevote, blockX), -1, false))
}
