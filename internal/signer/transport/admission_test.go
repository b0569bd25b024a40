package transport

import (
	"context"
	"crypto/tls"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
)

func TestHandshakeIsRefusedAsBusyWhileNoSlotIsFree(t *testing.T) {
	authority := newAuthority(t)
	endpoint := startListener(
		t,
		issueCredential(t, authority, pki.RoleReplica, "a"),
		func(accepted *Connection) { _ = accepted.Serve(t.Context(), discardFrames) },
	)
	credential := issueCredential(t, authority, pki.RoleNode, "node")
	for range maxComputingHandshakeCount {
		handshakeSlots <- struct{}{}
	}
	_, err := Dial(t.Context(), platform.NewProduction().Network, credential, endpoint)
	for range maxComputingHandshakeCount {
		<-handshakeSlots
	}
	require.ErrorIs(t, err, ErrBusy)

	for range maxComputingHandshakeCount + 1 {
		connection, err := Dial(t.Context(), platform.NewProduction().Network, credential, endpoint)
		require.NoError(t, err)
		require.Empty(t, handshakeSlots, "the slot is free before the client has the answer")
		connection.Close(net.ErrClosed)
	}
}

func TestRedialBacksOffFromOverloadedReplica(t *testing.T) {
	for failure, expectsBackoff := range map[error]bool{ErrBusy: true, net.ErrClosed: false} {
		synctest.Test(t, func(t *testing.T) {
			const secondCount = 1000
			ctx, cancel := context.WithTimeout(t.Context(), secondCount*time.Second)
			defer cancel()
			attemptCount := 0
			Redial(ctx, func() error {
				attemptCount++
				return failure
			})
			require.Equal(t, expectsBackoff, attemptCount < secondCount, "%d attempts after %v", attemptCount, failure)
		})
	}
}

// silentNetwork connects at once, and never answers.
type silentNetwork struct{ platform.Network }

func (silentNetwork) Dial(context.Context, string) (net.Conn, error) {
	socket, _ := net.Pipe()
	return socket, nil
}

func TestDialerWaitsLongerAfterEachHandshakeTimeout(t *testing.T) {
	credential := issueCredential(t, newAuthority(t), pki.RoleNode, "node")
	synctest.Test(t, func(t *testing.T) {
		var dialer Dialer
		for _, factor := range []int{1, 3, 9, 9} {
			start := time.Now()
			_, err := dialer.Dial(t.Context(), silentNetwork{}, credential, Endpoint{Address: "127.0.0.1:11000"})
			require.ErrorIs(t, err, context.DeadlineExceeded)
			require.Equal(t, time.Duration(factor)*handshakeTimeout, time.Since(start))
		}
	})
}

// slowSocket belongs to a client that waits for a processor before each read.
type slowSocket struct{ net.Conn }

func (s slowSocket) Read(data []byte) (int, error) {
	time.Sleep(2 * handshakeTimeout)
	return s.Conn.Read(data)
}

func TestCompleteHandshakeOfSlowClientButNotOfSilentOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority := newAuthority(t)
		replica := issueCredential(t, authority, pki.RoleReplica, "a")
		socket, _ := net.Pipe()
		start := time.Now()
		_, err := Accept(t.Context(), socket, replica)
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.Equal(t, handshakeTimeout, time.Since(start))

		socket, remote := net.Pipe()
		config := newTLSConfig(issueCredential(t, authority, pki.RoleNode, "node"), Signing)
		go func() { _ = tls.Client(slowSocket{remote}, config).HandshakeContext(t.Context()) }()
		connection, err := Accept(t.Context(), socket, replica)
		require.NoError(t, err)
		connection.Close(net.ErrClosed)
	})
}
