package p2p

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLateHandshakeOfEndedProcessIsNoIdentityConflict(t *testing.T) {
	t.Parallel()
	reporter := newTestHost(t)
	restarted := newTestHost(t, reporter)
	runHosts(t, reporter, restarted)
	waitForConnection(t, reporter, restarted)
	current := reporter.getConnection(restarted.id)
	// This is what admit does with a connection of a displaced process, which then never answers.
	current.sendIdentityConflict(&connection{incarnation: current.incarnation + 1})
	require.Eventually(t, func() bool { return current.cloneProof.Load() != nil }, time.Minute, time.Millisecond)
	require.Never(t, func() bool { return restarted.GetIdentityConflict() != "" }, 50*time.Millisecond, time.Millisecond)
}
