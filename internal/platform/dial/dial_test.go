package dial

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/platform"
)

// mockNetwork accepts connections to liveAddress, and drops all others like a machine without power.
type mockNetwork struct {
	platform.Network
	liveAddress string
}

func (n mockNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	if address == n.liveAddress {
		conn, _ := net.Pipe()
		return conn, nil
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

func measureConnect(t *testing.T, d *dialer, liveAddress string) time.Duration {
	startedAt := time.Now()
	conn, err := d.connect(t.Context(), mockNetwork{liveAddress: liveAddress}, "peer.test:1")
	require.NoError(t, err)
	require.NoError(t, conn.Close())
	return time.Since(startedAt)
}

func TestConnectDespiteSlowNameServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lookupTime = 5 * time.Second
		d := newDialer(func(context.Context, string) ([]string, error) {
			time.Sleep(lookupTime)
			return []string{"192.0.2.1"}, nil
		})
		require.Equal(t, lookupTime, measureConnect(t, d, "192.0.2.1:1"))
		require.Zero(t, measureConnect(t, d, "192.0.2.1:1"))
		time.Sleep(lookupTime)
	})
}

func TestConnectDespiteDeadOrOutdatedAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDialer(func(context.Context, string) ([]string, error) { return []string{"192.0.2.1", "192.0.2.2"}, nil })
		require.Equal(t, attemptDelay, measureConnect(t, d, "192.0.2.2:1"))
		d.cache.Add("peer.test", []string{"192.0.2.9"})
		require.Equal(t, attemptDelay, measureConnect(t, d, "192.0.2.1:1"))
		_, err := d.connect(t.Context(), mockNetwork{}, "peer.test:1")
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}

func TestReportFailedLookup(t *testing.T) {
	d := newDialer(func(context.Context, string) ([]string, error) { return nil, errors.New("no such host") })
	_, err := d.connect(t.Context(), mockNetwork{}, "peer.test:1")
	require.EqualError(t, err, "dial peer.test:1: no such host")
}
