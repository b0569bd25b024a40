package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"time"

	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/platform/dial"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
)

const (
	handshakeTimeout    = 5 * time.Second
	maxHandshakeTimeout = 45 * time.Second

	// An attempt that has lasted backoffResetTime is followed by minRedialDelay.
	backoffResetTime = time.Second
	minRedialDelay   = 10 * time.Millisecond
	maxRedialDelay   = 200 * time.Millisecond
	// maxRefusedRedialDelay is reached only by repeated refusals. The first may just mean that a
	// certificate was rotated, and that the next attempt will succeed.
	maxRefusedRedialDelay = time.Second
	// maxBusyRedialDelay bounds the random delay after ErrBusy.
	maxBusyRedialDelay = 4 * time.Second
)

// Endpoint is a replica's name and the address at which others reach it.
type Endpoint struct {
	Name    string `toml:"name" json:"name"`
	Address string `toml:"address" json:"address"`
}

func newTLSConfig(credential *pki.Credential, services ...Service) *tls.Config {
	config := credential.NewTLSConfig()
	for _, service := range services {
		config.NextProtos = append(config.NextProtos, service.listProtocolNames()...)
	}
	return config
}

// Dial connects to the Signing service of a replica.
func Dial(
	ctx context.Context, network platform.Network, credential *pki.Credential, endpoint Endpoint,
) (*Connection, error) {
	return Signing.Dial(ctx, network, credential, endpoint)
}

// Dialer connects to the Signing service of one replica, again and again. A handshake that is given up still costs the
// replica its CPU time, so each timeout makes the next attempt wait three times as long. The zero value is ready.
type Dialer struct{ timeout time.Duration }

// Dial is the function Dial with the dialer's handshake timeout.
func (d *Dialer) Dial(
	ctx context.Context, network platform.Network, credential *pki.Credential, endpoint Endpoint,
) (*Connection, error) {
	timeout := max(d.timeout, handshakeTimeout)
	d.timeout = 0
	connection, err := Signing.dialWithTimeout(ctx, network, credential, endpoint, timeout)
	if errors.Is(err, errHandshakeTimeout) {
		d.timeout = min(3*timeout, maxHandshakeTimeout)
	}
	return connection, err
}

var errHandshakeTimeout = errors.New("timed out")

// Dial connects to a replica and checks that its certificate has the endpoint's name.
func (s Service) Dial(
	ctx context.Context, network platform.Network, credential *pki.Credential, endpoint Endpoint,
) (*Connection, error) {
	return s.dialWithTimeout(ctx, network, credential, endpoint, handshakeTimeout)
}

func (s Service) dialWithTimeout(
	ctx context.Context, network platform.Network, credential *pki.Credential, endpoint Endpoint, timeout time.Duration,
) (*Connection, error) {
	started := time.Now()
	socket, err := dial.Connect(ctx, network, endpoint.Address)
	if err != nil {
		return nil, err
	}
	connectDuration := time.Since(started)
	stream := tls.Client(socket, newTLSConfig(credential, s))
	connection, err := completeHandshake(ctx, socket, stream, credential, true, timeout)
	if isAlert(err, noApplicationProtocolAlert) {
		return nil, fmt.Errorf("%s supports none of the protocol versions %q, so %w",
			endpoint.Address, s.listProtocolNames(), ErrIncompatibleRelease)
	}
	if isAlert(err, busyAlert) {
		return nil, fmt.Errorf("TLS handshake with %s: %w", endpoint.Address, ErrBusy)
	}
	if err != nil {
		return nil, err
	}
	if connection.Remote.Role != pki.RoleReplica || connection.Remote.Name != endpoint.Name {
		err := fmt.Errorf(
			"%s has the certificate of %v, expected replica %q",
			endpoint.Address,
			connection.Remote,
			endpoint.Name,
		)
		connection.Close(err)
		return nil, err
	}
	connection.connectDuration = connectDuration
	return connection, nil
}

// Accept authenticates an incoming socket, and closes it on failure.
func Accept(ctx context.Context, socket net.Conn, credential *pki.Credential) (*Connection, error) {
	admitted := &admittedSocket{Conn: socket, queueDeadline: time.Now().Add(MaxHandshakeQueueTime)}
	config := newTLSConfig(credential, Signing, Administration)
	defer admitted.releaseSlot()
	isIncompatible := false
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		isIncompatible = Signing.isIncompatible(hello.SupportedProtos) || Administration.isIncompatible(hello.SupportedProtos)
		return admitted.acquireSlot(hello)
	}
	// acquireSlot lifts this deadline: giving up on a slow client would waste the work that is done for it.
	_ = socket.SetReadDeadline(time.Now().Add(handshakeTimeout)) // The handshake reports a closed socket.
	connection, err := completeHandshake(ctx, socket, tls.Server(admitted, config), credential, false, maxHandshakeTimeout)
	if err != nil && isIncompatible {
		return nil, fmt.Errorf("%w, so %w", err, ErrIncompatibleRelease)
	}
	return connection, err
}

func completeHandshake(
	ctx context.Context,
	socket net.Conn,
	stream *tls.Conn,
	credential *pki.Credential,
	isDialer bool,
	timeout time.Duration,
) (*Connection, error) {
	started := time.Now()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var connection *Connection
	err := stream.HandshakeContext(ctx)
	if err == nil {
		connection, err = newConnection(socket, stream, credential.Subject, isDialer)
	}
	if errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf("%w: %w", errHandshakeTimeout, err)
	}
	if err != nil {
		_ = socket.Close()
		return nil, fmt.Errorf("TLS handshake with %v: %w", socket.RemoteAddr(), err)
	}
	// An end that was slow to answer the handshake will be slow to send its first heartbeat too.
	if duration := time.Since(started); duration > time.Second {
		connection.roundTrip.Store(int64(duration))
	}
	return connection, nil
}

// Redial calls connect, which blocks while its connection lasts, again and again until ctx ends.
func Redial(ctx context.Context, connect func() error) {
	delay := minRedialDelay
	for ctx.Err() == nil {
		started := time.Now()
		err := connect()
		limit := maxRedialDelay
		if _, refused := errors.AsType[*RefusalError](err); refused {
			limit = maxRefusedRedialDelay
		}
		if delay = min(2*delay, limit); time.Since(started) >= backoffResetTime {
			delay = minRedialDelay
		}
		if errors.Is(err, ErrBusy) {
			delay += rand.N(maxBusyRedialDelay)
		}
		select {
		case <-ctx.Done():
		case <-time.After(delay):
		}
	}
}
