package admin

import (
	"context"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/platform"
)

// pausedNetwork stands for a host that is paused until resumeTime: each dial of that period finds its deadline expired.
type pausedNetwork struct {
	platform.Network
	resumeTime time.Time
}

func (n pausedNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	if remaining := time.Until(n.resumeTime); remaining > 0 {
		time.Sleep(remaining)
		return nil, context.DeadlineExceeded
	}
	return n.Network.Dial(ctx, address)
}

func TestWaitForMajorityTriesAgainAfterPause(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	options := c.getOptions(adminHost)
	options.Environment.Network = pausedNetwork{options.Environment.Network, time.Now().Add(majorityTimeout + time.Second)}
	paused, err := Open(c.admin.home.Path, options)
	require.NoError(t, err)
	require.NoError(t, paused.waitForMajority(t.Context()))
}

// lateTimerContext has passed its deadline, but ends only when it is canceled.
type lateTimerContext struct{ context.Context }

func (lateTimerContext) Deadline() (time.Time, bool) { return time.Unix(0, 0), true }

func TestPollThatFailsAtDeadlineReportsTimeout(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	err := pollUntilDone(lateTimerContext{ctx}, MigrateOptions{}, func() (map[string]string, error) {
		time.AfterFunc(pollInterval, cancel)
		return nil, os.ErrDeadlineExceeded
	})
	require.ErrorContains(t, err, "repeat the command to continue")
}
