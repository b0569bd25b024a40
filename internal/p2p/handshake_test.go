package p2p

import (
	"context"
	"io"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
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
	_, err = receiveHello(maxProtocolVersion+1, maxProtocolVersion+2)
	require.ErrorIs(t, err, errIncompatible)
}

func TestRefusePeerThatNamesValidatorWithoutProof(t *testing.T) {
	validator, _ := chaintest.NewKey("validator")
	claim := (&chain.Endorsement{Validator: validator, Credential: validator}).Encode()
	conn := &connection{host: newTestHost(t), Peer: Peer{ID: GenerateKey().ID()}}
	require.ErrorContains(t, conn.verifyIdentity(&p2ppb.Hello{Endorsement: claim}), "is invalid")
	appointment := &p2ppb.Appointment{Node: conn.ID[:], Endorsement: claim, Signature: make([]byte, 64)}
	require.ErrorContains(t, conn.host.acceptAppointments(conn, []*p2ppb.Appointment{appointment}), "is invalid")
	require.Zero(t, conn.Validator)
}

func TestAcceptPeerAmongIdleSockets(t *testing.T) {
	t.Parallel()
	maxHandshakes, maxPeers := computeConnectionLimits(1024, DefaultConfig().MaxPeers)
	require.LessOrEqual(t, maxHandshakes+maxPeers, 512)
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

func TestEvictStrangerForValidatorAtPeerLimit(t *testing.T) {
	host, validators := newTestHost(t), chaintest.NewChain(1).State.Validators
	host.SetValidators(validators)
	host.maxPeers = 1
	stranger := &connection{Peer: Peer{ID: ID{1}}}
	host.insertConnection(stranger)
	_, refusal := host.checkAdmission(&connection{Peer: Peer{ID: ID{2}}}, nil)
	require.ErrorContains(t, refusal, "limit of 1 peers")
	evicted, refusal := host.checkAdmission(&connection{Peer: Peer{ID: ID{2}, Validator: validators.At(0).Address}}, nil)
	require.NoError(t, refusal)
	require.Same(t, stranger, evicted)
}

// A full relay set is connected, and the only address on the other side of the partition has failed for a day.
func TestRedialAddressThatHasFailedForLong(t *testing.T) {
	t.Parallel()
	hosts := make([]*Host, MinRelayCount+2)
	for index := range hosts {
		hosts[index] = newTestHost(t)
	}
	hosts = RankCandidates(hosts, nil, func(host *Host) Candidate { return host.record.Candidate })
	distant, observer := hosts[0], hosts[len(hosts)-1]
	for _, host := range hosts[1:] {
		observer.book.addRecord(host.record)
	}
	runHosts(t, hosts...)
	require.Eventually(t, func() bool { return len(observer.Relays()) == MinRelayCount }, time.Minute, 10*time.Millisecond)
	observer.book.mutex.Lock()
	entry := observer.book.getOrInsert(distant.id)
	entry.address = distant.ListenAddress()
	entry.failureCount = 1
	entry.failingSince = time.Now().Add(-24 * time.Hour)
	entry.attemptedAt = time.Now().Add(2*tickInterval - dormantRedialInterval)
	observer.book.mutex.Unlock()
	waitForConnection(t, observer, distant)
}
