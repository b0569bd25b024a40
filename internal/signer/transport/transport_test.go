package transport

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
)

func newAuthority(t *testing.T) *pki.Authority {
	authority, err := pki.NewAuthority("test", rand.Reader)
	require.NoError(t, err)
	return authority
}

func issueCredential(t *testing.T, authority *pki.Authority, role pki.Role, name string) *pki.Credential {
	credential, err := authority.Issue(pki.Subject{Role: role, Name: name}, rand.Reader)
	require.NoError(t, err)
	return credential
}

// startListener runs serve on each connection that presents a valid certificate.
func startListener(t *testing.T, credential *pki.Credential, serve func(*Connection)) Endpoint {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			socket, err := listener.Accept()
			if err != nil {
				return
			}
			if connection, err := Accept(t.Context(), socket, credential); err == nil {
				go serve(connection)
			}
		}
	}()
	return Endpoint{Name: "a", Address: listener.Addr().String()}
}

// connectNode returns a node's connection to a replica that runs serve.
func connectNode(t *testing.T, serve func(*Connection)) *Connection {
	authority := newAuthority(t)
	endpoint := startListener(t, issueCredential(t, authority, pki.RoleReplica, "a"), serve)
	connection, err := Dial(
		t.Context(),
		platform.NewProduction().Network,
		issueCredential(t, authority, pki.RoleNode, "node"),
		endpoint,
	)
	require.NoError(t, err)
	return connection
}

func discardFrames([]Frame) error { return nil }

func TestFramesArriveInOrder(t *testing.T) {
	connection := connectNode(t, func(accepted *Connection) {
		_ = accepted.Serve(t.Context(), func(frames []Frame) error {
			for _, frame := range frames {
				accepted.Send(frame.Kind, frame.Payload)
			}
			return nil
		})
	})
	var sent, received []Frame
	for size := range 3000 {
		sent = append(sent, Frame{KindMessage, bytes.Repeat([]byte{byte(size)}, size)})
		connection.Send(KindMessage, sent[size].Payload)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	require.ErrorIs(t, connection.Serve(ctx, func(frames []Frame) error {
		if received = append(received, frames...); len(received) == len(sent) {
			cancel()
		}
		return nil
	}), context.Canceled)
	require.Equal(t, sent, received)
}

func TestHandlerErrorReachesRemoteEnd(t *testing.T) {
	connection := connectNode(t, func(accepted *Connection) {
		_ = accepted.Serve(t.Context(), func([]Frame) error { return errors.New("malformed request") })
	})
	connection.Send(KindMessage, []byte("request"))
	require.Equal(t, &RefusalError{Reason: "malformed request"}, connection.Serve(t.Context(), discardFrames))
}

func TestOversizedFrameIsRefused(t *testing.T) {
	connection := connectNode(t, func(accepted *Connection) { _ = accepted.Serve(t.Context(), discardFrames) })
	connection.Send(KindMessage, make([]byte, MaxNodeFrameSize+1))
	require.ErrorContains(t, connection.Serve(t.Context(), discardFrames), "payload has 8388609 bytes, limit is 8388608")
}

func TestSilentConnectionCloses(t *testing.T) {
	t.Parallel()
	connection := connectNode(t, func(accepted *Connection) {
		<-t.Context().Done()
		accepted.Close(context.Canceled)
	})
	require.ErrorContains(t, connection.Serve(t.Context(), discardFrames), "no data received")
}

func TestFullSendQueueClosesInsteadOfBlocking(t *testing.T) {
	connection := connectNode(t, func(accepted *Connection) {
		<-t.Context().Done()
		accepted.Close(context.Canceled)
	})
	payload := make([]byte, MaxNodeFrameSize)
	for range 10 {
		connection.Send(KindMessage, payload)
	}
	require.ErrorContains(t, connection.Serve(t.Context(), discardFrames), "send queue has")
}

func TestDialChecksRemoteCertificate(t *testing.T) {
	authority, network := newAuthority(t), platform.NewProduction().Network
	node := issueCredential(t, authority, pki.RoleNode, "node")
	for expectedError, listening := range map[string]*pki.Credential{
		"unknown authority":    issueCredential(t, newAuthority(t), pki.RoleReplica, "a"),
		`expected replica "a"`: issueCredential(t, authority, pki.RoleReplica, "b"),
		"replica.haltsafe":     issueCredential(t, authority, pki.RoleNode, "a"),
	} {
		_, err := Dial(
			t.Context(),
			network,
			node,
			startListener(t, listening, func(accepted *Connection) { _ = accepted.Serve(t.Context(), discardFrames) }),
		)
		require.ErrorContains(t, err, expectedError)
	}
}

func FuzzReadFrame(f *testing.F) {
	f.Add(appendFrame(nil, KindMessage, []byte("payload")))
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 1})
	f.Fuzz(func(t *testing.T, stream []byte) {
		if frame, err := readFrame(bytes.NewReader(stream), 1024); err == nil {
			require.True(t, bytes.HasPrefix(stream, appendFrame(nil, frame.Kind, frame.Payload)))
		}
	})
}

func TestHandshakeSelectsHighestCommonVersion(t *testing.T) {
	authority, network := newAuthority(t), platform.NewProduction().Network
	endpoint := startListener(t, issueCredential(t, authority, pki.RoleReplica, "a"), func(accepted *Connection) {
		_ = accepted.Serve(t.Context(), discardFrames)
	})
	node, nextRelease := issueCredential(t, authority, pki.RoleNode, "node"), Signing
	nextRelease.MaxVersion++
	connection, err := nextRelease.Dial(t.Context(), network, node, endpoint)
	require.NoError(t, err)
	require.Equal(t, Signing.MaxVersion, connection.Version)
	connection.Close(context.Canceled)

	nextRelease.MinVersion = nextRelease.MaxVersion
	_, err = nextRelease.Dial(t.Context(), network, node, endpoint)
	require.ErrorContains(t, err, "supports none of the protocol versions")
}

func TestBothEndsOfVersion2HandshakeNameUpgradeStep(t *testing.T) {
	replica := issueCredential(t, newAuthority(t), pki.RoleReplica, "a")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	for _, service := range []Service{Signing, Administration} {
		service.MinVersion, service.MaxVersion = 2, 2
		dialErrors := make(chan error, 1)
		go func() {
			_, err := service.Dial(t.Context(), platform.NewProduction().Network, replica,
				Endpoint{Name: "a", Address: listener.Addr().String()})
			dialErrors <- err
		}()
		socket, err := listener.Accept()
		require.NoError(t, err)
		_, err = Accept(t.Context(), socket, replica)
		require.ErrorIs(t, err, ErrIncompatibleRelease)
		require.ErrorIs(t, <-dialErrors, ErrIncompatibleRelease)
	}
}
