package safety_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/protocol/signerpb"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
)

// newStockFixture returns a stock key that has entered an epoch with the running processes.
func newStockFixture(t *testing.T) *fixture {
	f := &fixture{t: t, key: protocol.Key{PublicKey: publicKey, Stock: true}}
	f.startProcess(runningMembers[0], &signerpb.LogKey{})
	epochConfig := lease.EpochConfig{Epoch: 1}
	for index, member := range runningMembers {
		epochConfig.InitialMembers[index].Incarnation = member.Incarnation
	}
	f.applyEvent(safety.EpochEntered{EpochConfig: epochConfig})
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
		require.NotZero(t, f.applyEvent(safety.LeaseReleased{}))
		require.Zero(t, f.applyEvent(safety.LeaseReleased{}))
		command.Members = runningMembers
		f.applyEvent(safety.Initialized{Initialize: command})
		require.Equal(t, expected, f.GetProvenance())
		require.False(t, f.IsRetired(f.GetLatestGroup()))
	}
}

func TestIssuedVoteIsLoggedOnce(t *testing.T) {
	f := newStockFixture(t)
	last := protocol.SignPayload{Message: newMessage(3, 0, chain.StepPrevote, blockX)}
	f.applyEvent(safety.Initialized{Initialize: &protocol.Initialize{
		Members: runningMembers, History: &protocol.ProtectionState{HighWaterMark: last.Position}, LastIssued: &last,
	}})
	f.restartProcess(nil)
	require.Len(t, f.ToProto().GetVotes(), 1)
}

func TestBoundaryReopensDroppedVotesOnce(t *testing.T) {
	f := newStockFixture(t)
	for height := range int64(lease.RecentVoteCount + 1) {
		f.acceptPrevote(height + 1)
	}
	f.applyEvent(safety.Fenced{})
	expected := f.ListRecentVotes()
	require.EqualValues(t, 2, expected[0].Height)
	f.restartProcess(nil)
	f.restartProcess(nil)
	require.Equal(t, expected, f.ListRecentVotes())

	boundary := lease.Boundary{HighWaterMark: atHeight(9)}
	boundary.Votes[0] = expected[1].Message
	for _, acceptedCount := range []int{1, 0} {
		require.Len(t, f.applyEvent(safety.Resumed{Boundary: boundary}).Accepted, acceptedCount)
		require.Equal(t, boundary.HighWaterMark, f.GetHighWaterMark())
		require.Equal(t, expected, f.ListRecentVotes())
	}
}

func TestRemovedKeyReturnsUnderRulesOfItsNewProtocol(t *testing.T) {
	f := newClaimedFixture(t, ownCluster, runningMembers)
	f.acceptPrevote(3)
	changeProtocol := func() {
		f.applyEvent(safety.Fenced{})
		f.key.Stock = !f.key.Stock
		f.Activate(f.key, f.shared)
	}
	f.Activate(f.key, f.shared)
	require.NotNil(t, f.GetClaims().Latest)
	changeProtocol()
	f.applyEvent(safety.EpochEntered{EpochConfig: lease.EpochConfig{Epoch: 1}})
	require.Equal(t, atHeight(3), f.GetHighWaterMark())
	require.True(t, f.CheckRequest(f.newRequest(9, 0, chain.StepPrevote, blockX)).IsAllowed())

	changeProtocol()
	f.proveHeight()
	require.False(t, f.describeLatest().Member, "no claim admits a process twice")
	f.commitClaim(f.newClaim(2, ownCluster, runningMembers))
	decision := f.CheckRequest(f.newRequest(9, 0, chain.StepPrevote, blockX))
	require.Equal(t, protocol.OutcomeNeedsCertificates, decision.Refusal)
}
