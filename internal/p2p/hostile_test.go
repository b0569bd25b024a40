package p2p

import (
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ppb"
)

// A pipe has no buffer, so the handshake blocks in its write as it does when a peer lets the socket's buffer fill.
func TestConnectWhileAnotherHandshakeBlocksInWrite(t *testing.T) {
	t.Parallel()
	host := newTestHost(t)
	local, remote := net.Pipe()
	var handshakes sync.WaitGroup
	t.Cleanup(handshakes.Wait)
	handshakes.Go(func() { _, _ = host.performHandshake(t.Context(), local, &ID{1}, time.Hour) })
	_, err := remote.Read(make([]byte, 1))
	require.NoError(t, err)
	peer := newTestHost(t, host)
	runHosts(t, host, peer)
	waitForConnection(t, host, peer)
}

func TestPassOnAddressRecordWithoutUnknownFields(t *testing.T) {
	record := signRecord(chaintest.ChainID, GenerateKey(), "127.0.0.1:1", 1, nil)
	encoded := chain.MustMarshal(record)
	padding := protowire.AppendBytes(protowire.AppendTag(nil, 99, protowire.BytesType), make([]byte, 1500))
	require.NoError(t, record.UnmarshalVT(padding))
	verified, err := newTestHost(t).verifyRecord(record)
	require.NoError(t, err)
	require.Equal(t, encoded, chain.MustMarshal(verified.AddressRecord))
}

func TestLimitAnswersToAddressRequests(t *testing.T) {
	t.Parallel()
	host := newTestHost(t)
	peer := newTestHost(t, host)
	runHosts(t, host, peer)
	waitForConnection(t, host, peer)
	conn := host.getConnection(peer.id)
	for range 10_000 {
		require.NoError(t, host.topology.handleControl(conn, &p2ppb.Control{RequestsReferrals: true}))
	}
	counters := host.Counters()[controlChannel]
	require.Less(t, counters.MessagesSent+counters.Dropped, uint64(1000))
}

func TestUrgentMessagesNeverStopOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		uplink, conn := newPacer(&Host{startedAt: time.Now()}), &connection{}
		for index := range 100 {
			uplink.schedule(conn, PriorityHigh, 10<<20)
			if index == 0 {
				uplink.schedule(conn, PriorityLow, 100_000)
			}
			time.Sleep(10 * time.Millisecond)
		}
		uplink.mutex.Lock()
		defer uplink.mutex.Unlock()
		require.Zero(t, uplink.backlogBytes)
	})
}

func TestIgnoreFewSlowPeersInQueueDelay(t *testing.T) {
	var meter queueDelayMeter
	for range 2 * minSampledPeers {
		meter.addSample(ID{0}, time.Second)
	}
	require.Zero(t, meter.measureDelay(), "one peer has one sample")
	for index := range byte(minSampledPeers) {
		meter.addSample(ID{index}, time.Second)
	}
	require.Equal(t, time.Second, meter.measureDelay())
	for index := range byte(minSampledPeers) {
		meter.addSample(ID{1: 1 + index}, 0)
	}
	require.Zero(t, meter.measureDelay())
}
