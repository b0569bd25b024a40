package link

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/testnet/conditions"
)

const (
	// silenceTime is how long a test waits for something that must not happen.
	silenceTime = 250 * time.Millisecond
	testTimeout = 30 * time.Second
)

// fixture has three processes at one site. The first has dialed the second.
type fixture struct {
	table            *conditions.Table
	networks         []*Network
	address          string
	dialed, accepted net.Conn
}

func newFixture(t *testing.T, roundTrip time.Duration, lossPercent float64) *fixture {
	subnet, err := ReserveSubnet()
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, subnet.Close()) })
	fixture := &fixture{address: netip.AddrPortFrom(subnet.GetAddress(1), 16001).String()}
	fixture.table, err = conditions.Create(3)
	require.NoError(t, err)
	config := Config{
		RoundTrips: [][]time.Duration{{roundTrip}}, JitterPercent: 10, LossPercent: lossPercent, Table: fixture.table,
	}
	for index := range 3 {
		config.Endpoints = append(config.Endpoints, Endpoint{IP: subnet.GetAddress(index)})
	}
	for config.Self = range 3 {
		network, err := NewNetwork(config)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, network.Close()) })
		fixture.networks = append(fixture.networks, network)
	}
	fixture.dialed, fixture.accepted = fixture.connect(t, 1)
	return fixture
}

// connect makes the first process dial the second one's address, on which the given process listens.
func (f *fixture) connect(t *testing.T, listenerIndex int) (dialed, accepted net.Conn) {
	listener, err := f.networks[listenerIndex].Listen(f.address)
	require.NoError(t, err)
	defer listener.Close()
	dialed, err = f.networks[0].Dial(t.Context(), f.address)
	require.NoError(t, err)
	accepted, err = listener.Accept()
	require.NoError(t, err)
	return dialed, accepted
}

func writeText(t *testing.T, connection net.Conn, text string) {
	_, err := io.WriteString(connection, text)
	require.NoError(t, err)
}

func requireText(t *testing.T, connection net.Conn, expected string) {
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(testTimeout)))
	actual := make([]byte, len(expected))
	_, err := io.ReadFull(connection, actual)
	require.NoError(t, err)
	require.Equal(t, expected, string(actual))
}

func requireReadError(t *testing.T, connection net.Conn, timeout time.Duration, expected error) {
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(timeout)))
	_, err := connection.Read(make([]byte, 1))
	require.ErrorIs(t, err, expected)
}

func TestDelayIsAtLeastTheModelsMinimum(t *testing.T) {
	fixture := newFixture(t, 40*time.Millisecond, 0)
	_, err := fixture.table.AddLinkRule(conditions.LinkRule{A: []int{1}, B: []int{0}, ExtraDelay: 30 * time.Millisecond})
	require.NoError(t, err)
	start := time.Now()
	writeText(t, fixture.dialed, "ping")
	requireText(t, fixture.accepted, "ping")
	writeText(t, fixture.accepted, "pong")
	requireText(t, fixture.dialed, "pong")
	require.GreaterOrEqual(t, time.Since(start), (36-1+60)*time.Millisecond)
}

func TestStreamSurvivesLossBackpressureAndClose(t *testing.T) {
	fixture := newFixture(t, time.Millisecond, 1)
	expected := make([]byte, 5*maxSendBufferBytes)
	_, _ = rand.Read(expected)
	writeErr := make(chan error, 1)
	go func() {
		_, err := io.CopyBuffer(fixture.dialed, struct{ io.Reader }{bytes.NewReader(expected)}, make([]byte, 10_000))
		writeErr <- err
		_ = fixture.dialed.Close()
	}()
	time.Sleep(silenceTime)
	actual, err := io.ReadAll(fixture.accepted)
	require.NoError(t, err)
	require.NoError(t, <-writeErr)
	require.True(t, bytes.Equal(expected, actual))
}

func TestOneWayCutHoldsDataCloseAndDials(t *testing.T) {
	fixture := newFixture(t, 0, 0)
	heal, err := fixture.table.AddLinkRule(conditions.LinkRule{A: []int{0}, B: []int{1}, Cut: true, OneWay: true})
	require.NoError(t, err)
	writeText(t, fixture.accepted, "passes")
	requireText(t, fixture.dialed, "passes")
	writeText(t, fixture.dialed, "held")
	require.NoError(t, fixture.dialed.Close())
	requireReadError(t, fixture.accepted, silenceTime, os.ErrDeadlineExceeded)
	ctx, cancel := context.WithTimeout(t.Context(), silenceTime)
	defer cancel()
	_, err = fixture.networks[0].Dial(ctx, fixture.address)
	require.ErrorIs(t, err, context.DeadlineExceeded)

	heal()
	requireText(t, fixture.accepted, "held")
	requireReadError(t, fixture.accepted, testTimeout, io.EOF)
}

func TestPowerLossHidesTheKernelsClose(t *testing.T) {
	fixture := newFixture(t, 0, 0)
	fixture.table.GetProcess(1).PoweredOff.Store(true)
	require.NoError(t, fixture.accepted.(*connection).Conn.Close())
	writeText(t, fixture.dialed, "lost")
	requireReadError(t, fixture.dialed, silenceTime, os.ErrDeadlineExceeded)
	fixture.table.GetProcess(1).PoweredOff.Store(false)
	requireReadError(t, fixture.dialed, testTimeout, io.EOF)
}

func TestWriteToCutLinkHonorsDeadlineWhenBufferIsFull(t *testing.T) {
	fixture := newFixture(t, 0, 0)
	fixture.table.GetProcess(1).PoweredOff.Store(true)
	writeText(t, fixture.dialed, string(make([]byte, initialWindow*sendBufferPerPacket)))
	require.NoError(t, fixture.dialed.SetWriteDeadline(time.Now().Add(silenceTime)))
	_, err := fixture.dialed.Write([]byte{0})
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestCloneTakesOverItsOriginalsAddress(t *testing.T) {
	fixture := newFixture(t, 0, 0)
	fixture.table.GetProcess(1).CloneIndex.Store(2)
	writeText(t, fixture.dialed, "original")
	requireText(t, fixture.accepted, "original")

	fixture.table.GetProcess(0).DialsClones.Store(true)
	_, err := fixture.dialed.Write([]byte{0})
	require.ErrorIs(t, err, errRedirected)
	dialed, accepted := fixture.connect(t, 2)
	writeText(t, dialed, "clone")
	requireText(t, accepted, "clone")
}
