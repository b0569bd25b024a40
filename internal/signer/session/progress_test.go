package session_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHaltProofIsDescribedOnlyDuringHalt(t *testing.T) {
	network, first := startLiveNetwork(t, 1)
	first.lastProgress = ""
	first.restartWithSigner("", first.backUpSigner()...)
	network.run(200 * time.Millisecond)
	require.False(t, first.GetStatus().Ready)
	require.Empty(t, first.lastProgress)
	network.passQuietPeriod()
	require.NotEmpty(t, first.lastProgress)
}
