package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

func TestRestoredKeyAwaitsStakeOnlyWithCurrentNode(t *testing.T) {
	var status protocol.KeyStatus
	status.Key.ChainID, status.State, status.TotalPower, status.ProvenHeight = "test-1", protocol.StateRestored, 10, 100
	require.True(t, status.AwaitsStake(protocol.SignedHeights{"test-1": 101}))
	require.False(t, status.AwaitsStake(protocol.SignedHeights{"test-1": 200}))
	require.False(t, status.AwaitsStake(protocol.SignedHeights{"other-1": 101}))
}
