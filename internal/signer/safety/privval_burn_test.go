package safety_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
)

func TestResumeOpensNoBurnedSlot(t *testing.T) {
	for name, setup := range map[string]struct {
		message       chain.Message
		isLockUnknown bool
		expected      protocol.Outcome
	}{
		"burned round":      {newMessage(5, 3, chain.StepPrecommit, blockX), false, protocol.OutcomeFencedRound},
		"unknown lock":      {newMessage(5, 4, chain.StepPrevote, blockX), true, protocol.OutcomeNilOnly},
		"known lock":        {newMessage(5, 4, chain.StepPrevote, blockX), false, 0},
		"nil prevote":       {newMessage(5, 4, chain.StepPrevote, chain.BlockID{}), true, 0},
		"precommit":         {newMessage(5, 4, chain.StepPrecommit, blockX), true, 0},
		"at a later height": {newMessage(6, 1, chain.StepPrevote, blockX), true, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := startWithVote(t, lease.Vote{}, false, false)
			burn := protocol.FencedRounds{Height: 5, Round: 3, LockUnknown: setup.isLockUnknown}
			f.applyEvent(safety.Initialized{Initialize: &protocol.Initialize{
				Members: make([]chain.ClaimMember, 3), History: &protocol.ProtectionState{FencedRounds: burn},
			}})
			f.applyEvent(safety.EpochEntered{EpochConfig: lease.EpochConfig{Epoch: 1}})
			boundary := lease.Boundary{HighWaterMark: chain.Position{Height: 5, Step: chain.StepProposal}}
			f.applyEvent(safety.Resumed{Boundary: boundary})
			request := &protocol.AcceptRequest{SignPayload: protocol.SignPayload{Message: setup.message}}
			require.Equal(t, setup.expected, f.CheckRequest(request).Refusal)
			require.Equal(t, setup.expected == 0, f.CheckRequest(request).IsAllowed())

			boundary.Votes[0] = setup.message
			f.applyEvent(safety.Resumed{Boundary: boundary})
			require.Equal(t, setup.expected == 0, f.FindEntry(setup.message.Position) != nil)
		})
	}
}
