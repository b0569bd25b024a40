package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/execution"
	"github.com/haltsafe/haltsafe/internal/store"
)

func TestRepeatedBlockAsksTheApplicationForNoExtension(t *testing.T) {
	// This extender has no application, so a call of it would panic.
	extender, keys := execution.VoteExtender{State: &chain.State{Height: 7}}, []chain.PublicKey{{1}}
	stored := &store.Extensions{Accepted: chain.ExtensionGroup{Height: 8}, OwnData: []byte("price"), HasOwnData: true}
	stored.Rejected.Set(2)
	source := selectExtensionSource(extender, stored)
	own, err := source.ExtendVote(t.Context(), keys)
	require.NoError(t, err)
	require.Equal(t, execution.OwnExtension{Data: stored.OwnData, Keys: keys}, own)
	for index, expected := range map[int]bool{1: true, 2: false} {
		isAccepted, err := source.VerifyExtension(t.Context(), index, nil)
		require.NoError(t, err)
		require.Equal(t, expected, isAccepted, "index %d", index)
	}
	stored.Accepted.Height = 7
	require.Equal(t, extender, selectExtensionSource(extender, stored))
}
