package safety_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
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

func runChecks(t *testing.T, record *safety.Record, cases []checkCase) {
	t.Helper()
	for _, testCase := range cases {
		decision := record.Check(
			&protocol.AcceptRequest{
				SignPayload:      protocol.SignPayload{Message: testCase.message},
				ProofOfLockRound: testCase.proofOfLockRound,
			},
		)
		require.Equal(t, testCase.expected.String(), decision.Refusal.String(), testCase.name)
		require.Equal(t, testCase.expected == 0, decision.IsAllowed(), testCase.name)
	}
}

func TestMarkAndLock(t *testing.T) {
	var record safety.Record
	record.Add(
		&protocol.AcceptRequest{SignPayload: protocol.SignPayload{Message: newMessage(5, 2, chain.StepPrecommit, blockX)}},
	)
	record.Add(
		&protocol.AcceptRequest{SignPayload: protocol.SignPayload{Message: newMessage(5, 3, chain.StepPrecommit, noBlock)}},
	)
	runChecks(t, &record, []checkCase{
		{"below the mark", newMessage(5, 3, chain.StepPrevote, blockX), -1, protocol.OutcomeClosed},
		{"skip below the mark", newMessage(5, 1, chain.StepSkip, noBlock), -1, 0},
		{"other block", newMessage(5, 4, chain.StepPrevote, blockY), -1, protocol.OutcomeLocked},
		{"other block with an older polka", newMessage(5, 4, chain.StepPrevote, blockY), 1, protocol.OutcomeLocked},
		{"other block with a newer polka", newMessage(5, 4, chain.StepPrevote, blockY), 3, 0},
		{"other block with a polka of the lock's round", newMessage(5, 4, chain.StepPrevote, blockY), 2, 0},
		{"precommit of another block", newMessage(5, 4, chain.StepPrecommit, blockY), -1, 0},
		{"locked block", newMessage(5, 4, chain.StepPrevote, blockX), -1, 0},
		{"nil", newMessage(5, 4, chain.StepPrevote, noBlock), -1, 0},
		{"next height", newMessage(6, 0, chain.StepPrevote, blockY), -1, 0},
	})
}

func TestFencedRounds(t *testing.T) {
	record := safety.NewRecord(
		protocol.ProtectionState{FencedRounds: protocol.FencedRounds{Height: 5, Round: 3, LockUnknown: true}},
	)
	runChecks(t, record, []checkCase{
		{"earlier height", newMessage(4, 9, chain.StepPrecommit, blockX), -1, protocol.OutcomeFencedRound},
		{"next round", newMessage(5, 3, chain.StepPrecommit, noBlock), -1, protocol.OutcomeFencedRound},
		{"skip", newMessage(5, 3, chain.StepSkip, noBlock), -1, 0},
		{"prevote", newMessage(5, 4, chain.StepPrevote, blockX), 3, protocol.OutcomeNilOnly},
		{"nil prevote", newMessage(5, 4, chain.StepPrevote, noBlock), -1, 0},
		{"round 0 of the next height", newMessage(6, 0, chain.StepPrevote, noBlock), -1, protocol.OutcomeFencedRound},
		{"round 1 of the next height", newMessage(6, 1, chain.StepPrevote, blockX), -1, 0},
	})
	runChecks(
		t,
		safety.NewRecord(protocol.ProtectionState{FencedRounds: protocol.FencedRounds{Height: 5, Round: 3}}),
		[]checkCase{
			{"prevote with a known lock", newMessage(5, 4, chain.StepPrevote, blockX), -1, 0},
		},
	)
}

func TestEntriesAreBoundedAndTheirSlotsStayClosed(t *testing.T) {
	var record safety.Record
	for round := range int32(1000) {
		record.Add(
			&protocol.AcceptRequest{
				SignPayload: protocol.SignPayload{Message: newMessage(1, round, chain.StepPrevote, noBlock)},
			},
		)
	}
	oldest := newMessage(1, 1000-safety.MaxEntries, chain.StepPrevote, blockX)
	require.NotNil(t, record.Find(oldest.Position))
	oldest.Round--
	require.Nil(t, record.Find(oldest.Position))
	runChecks(t, &record, []checkCase{{"dropped entry", oldest, -1, protocol.OutcomeClosed}})
}
