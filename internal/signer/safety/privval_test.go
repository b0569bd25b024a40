package safety_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/lease"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/protocol/signerpb"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
)

// newStockFixture returns a stock key that has entered an epoch with the running processes.
func newStockFixture(t *testing.T) *fixture {
	f := &fixture{t: t, key: protocol.Key{PublicKey: publicKey, Stock: true}}
	f.startProcess(runningMembers[0], &signerpb.LogKey{})
	charter := lease.Charter{Epoch: 1}
	for index, member := range runningMembers {
		charter.Founders[index].Incarnation = member.Incarnation
	}
	f.applyEvent(safety.EpochEntered{Charter: charter})
	return f
}

func TestStockKeyHasNoLockRuleAndNoListedMachines(t *testing.T) {
	f := newStockFixture(t)
	require.Zero(t, f.GetMachines(), "only a lease binds the log to a machine")
	f.AcceptRequest(f.newRequest(1, 0, chain.StepPrecommit, blockX))
	require.True(t, f.CheckRequest(f.newRequest(1, 1, chain.StepPrevote, blockY)).IsAllowed())
	moved := f.newJoin(1)
	moved.Member = false
	moved.Incarnations[1].Counter++
	require.Equal(t, moved.Incarnations, f.applyEvent(moved).Joins[0].Incarnations)
}

func TestReturningStockKeyIsCompleteOnlyWithItsHistory(t *testing.T) {
	for command, expected := range map[*protocol.Initialize]protocol.Provenance{
		{}: protocol.ProvenanceRestored, {Generated: true}: protocol.ProvenanceComplete,
		{History: &protocol.ProtectionState{}}: protocol.ProvenanceComplete,
	} {
		f := newStockFixture(t)
		require.NotZero(t, f.applyEvent(safety.LeaseSurrendered{}))
		require.Zero(t, f.applyEvent(safety.LeaseSurrendered{}))
		command.Members = runningMembers
		f.applyEvent(safety.Initialized{Initialize: command})
		require.Equal(t, expected, f.GetProvenance())
		require.False(t, f.IsRetired(f.GetLatestGroup()))
	}
}

func TestBoundaryReopensOnlyVoteThatNoOtherContradicts(t *testing.T) {
	own, later := newMessage(3, 0, chain.StepPrevote, blockX), newMessage(4, 0, chain.StepPrevote, blockY)
	for boundary, expected := range map[lease.Boundary]bool{
		{Mark: own.Position, Last: own}:                                                    true,
		{Mark: later.Position, Last: later}:                                                true,
		{Mark: own.Position, Last: newMessage(3, 0, chain.StepPrevote, blockY)}:            false,
		{Mark: atHeight(5), Last: later}:                                                   false,
		{Mark: later.Position, Last: chain.Message{Position: later.Position, POLRound: 1}}: false,
	} {
		f := newStockFixture(t)
		f.acceptPrevote(3)
		f.restartProcess(nil)
		for _, isAccepted := range []bool{expected, false} {
			entry, _ := f.AcceptBoundary(boundary)
			require.Equal(t, isAccepted, entry != nil)
			require.Equal(t, boundary.Mark, f.GetHighWaterMark())
		}
	}
}
