package p2p

import (
	"context"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/p2p/overlay"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ppb"
	"github.com/haltsafe/haltsafe/internal/platform"
)

func newTestHost(t *testing.T, seeds ...*Host) *Host {
	options := Options{
		Config: DefaultConfig(), Key: GenerateKey(), ChainID: chaintest.ChainID, Environment: platform.NewProduction(),
	}
	options.Listen = "127.0.0.1:0"
	options.Environment.Logger = slog.New(slog.DiscardHandler)
	for _, seed := range seeds {
		options.Seeds = append(options.Seeds, FormatAddress(seed.ID(), seed.ListenAddress()))
	}
	host, err := New(options)
	require.NoError(t, err)
	t.Cleanup(func() { _ = host.listener.Close() })
	return host
}

func runHosts(t *testing.T, hosts ...*Host) {
	for _, host := range hosts {
		ctx, cancel := context.WithCancel(context.Background())
		result := make(chan error)
		go func() { result <- host.Run(ctx) }()
		t.Cleanup(func() {
			cancel()
			require.NoError(t, <-result)
		})
	}
}

func waitForConnection(t *testing.T, first, second *Host) {
	t.Helper()
	require.Eventually(t, func() bool { return first.getConnection(second.id) != nil }, time.Minute, 10*time.Millisecond)
}

func TestNegotiateHighestCommonVersion(t *testing.T) {
	host := newTestHost(t)
	receiveHello := func(minVersion, maxVersion uint32) (uint32, error) {
		conn := &connection{host: host}
		err := conn.acceptHello(chain.MustMarshal(&p2ppb.Hello{
			MinVersion: minVersion, MaxVersion: maxVersion, ChainId: chaintest.ChainID, GenesisHash: host.hello.GenesisHash,
		}))
		return conn.Version, err
	}
	version, err := receiveHello(maxProtocolVersion, maxProtocolVersion+1)
	require.NoError(t, err)
	require.EqualValues(t, maxProtocolVersion, version)
	_, err = receiveHello(0, 1)
	require.ErrorContains(t, err, "speaks protocol versions 1 to 1")
	_, err = receiveHello(3, 3)
	require.ErrorContains(t, err, "versions 3 to 3, and this node 4 to 4: upgrade the older node")
	_, err = receiveHello(maxProtocolVersion+1, maxProtocolVersion+2)
	require.ErrorIs(t, err, errIncompatible)
}

func TestRefusePeerThatNamesValidatorWithoutProof(t *testing.T) {
	validator, _ := chaintest.NewKey("validator")
	claim := (&chain.Endorsement{Validator: validator, Credential: validator}).Encode()
	conn := &connection{host: newTestHost(t), Peer: Peer{ID: GenerateKey().ID()}}
	require.ErrorContains(t, conn.verifyIdentity(&p2ppb.Hello{Endorsement: claim}), "is invalid")
	appointment := &p2ppb.Appointment{Node: conn.ID[:], Endorsement: claim, Signature: make([]byte, 64)}
	require.ErrorContains(t, conn.verifyIdentity(&p2ppb.Hello{Appointment: appointment}), "is invalid")
	require.Zero(t, conn.Validator)
}

func TestAcceptPeerAmongIdleSockets(t *testing.T) {
	t.Parallel()
	require.LessOrEqual(t, newHandshakeTable(1024).capacity+overlay.MaxDegree, 512)
	host := newTestHost(t)
	host.handshakes.capacity = 4
	runHosts(t, host)
	var sockets []net.Conn
	for range 40 {
		socket, err := net.Dial("tcp", host.ListenAddress())
		require.NoError(t, err)
		defer socket.Close()
		sockets = append(sockets, socket)
	}
	peer := newTestHost(t, host)
	runHosts(t, peer)
	waitForConnection(t, host, peer)
	for _, socket := range sockets[:len(sockets)-host.handshakes.capacity] {
		require.NoError(t, socket.SetReadDeadline(time.Now().Add(handshakeTimeout/2)))
		_, err := socket.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
	}
}

func TestJoinThroughAddressBookOfEarlierRelease(t *testing.T) {
	t.Parallel()
	known, host := newTestHost(t), newTestHost(t)
	host.bookFile.path = filepath.Join(t.TempDir(), "peers")
	stored := &p2ppb.AddressBookFile{Version: 1, Records: []*p2ppb.AddressRecord{known.hello.Record}}
	require.NoError(t, os.WriteFile(host.bookFile.path, chain.MustMarshal(stored), 0o600))
	host.loadAddressBook()
	runHosts(t, known, host)
	waitForConnection(t, host, known)
}
