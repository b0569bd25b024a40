package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
)

func TestRefuseBlockTimeThatLightClientsRefuse(t *testing.T) {
	now := time.Now()
	near, far := chain.BlockID{Time: now.Add(time.Second).UnixNano()}, chain.BlockID{Time: now.UnixNano() + 10e9}
	require.True(t, isBlockTimely(near, chain.BlockID{}, now))
	require.False(t, isBlockTimely(far, chain.BlockID{}, now))
	require.True(t, isBlockTimely(chain.BlockID{Time: far.Time + 1}, far, now))
}
