package safety

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

func TestSettledChallengeIsReadOnceUntilTheStateChanges(t *testing.T) {
	first, second := chain.Address{1}, chain.Address{2}
	claims := []protocol.PendingClaim{{Validator: first, Sequence: 2}, {Validator: second, Sequence: 2}}
	challenge := protocol.AttesterRecord{
		Asked: []protocol.Asked{{Height: 5, Validators: second[:]}}, Pending: claims[:1],
	}
	var state AttesterState
	for range 3 {
		state.StoreChallenge(challenge)
	}
	require.Len(t, state.settled, 1)
	require.Equal(t, claims[:1], state.listExceptions(challenge))
	require.Same(t, &state.listExceptions(challenge)[0], &state.listExceptions(challenge)[0])

	// Each of these shares one slice with the settled challenge.
	state.StoreChallenge(protocol.AttesterRecord{Asked: challenge.Asked, Pending: claims})
	require.Len(t, state.listExceptions(challenge), 2)
	state.StoreChallenge(challenge)
	state.StoreChallenge(protocol.AttesterRecord{
		Asked: []protocol.Asked{{Height: 6, Validators: second[:]}}, Pending: challenge.Pending,
	})
	require.EqualValues(t, 6, state.requestHeights[second])
}
