package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

func TestRecoveryAcceptsFormerHeightZeroBelowTrustRoot(t *testing.T) {
	var (
		key    registry.Key
		former registry.TrustRoot
	)
	former.Height = 96
	next := &change{Registry: &registry.Registry{Marks: map[protocol.KeyID]registry.Mark{}}}
	for _, height := range []*int64{nil, new(int64(94))} {
		require.ErrorContains(t, next.closeRecoveredSlots(key, former, PinOptions{FormerHeight: height}), "at least 95")
	}
	// The last step shows that 0 does not lower an earlier statement.
	for _, step := range []struct{ height, expected int64 }{{0, 0}, {95, 97}, {0, 97}} {
		require.NoError(t, next.closeRecoveredSlots(key, former, PinOptions{FormerHeight: &step.height}))
		require.Equal(t, step.expected, next.Marks[key.ID()].UnusedHeights[former.GenesisHash])
	}
}
