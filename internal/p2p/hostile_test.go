package p2p

import (
	"context"
	"fmt"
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
		host.answerExchange(conn, &p2ppb.ExchangeRequest{})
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

// Six nodes of validators with one unit of power each accept connections, and then send nothing.
func TestPausedPeersWithLittlePowerAreNoOverload(t *testing.T) {
	for responsivePower, isOverloaded := range map[int64]bool{5: true, 7: false} {
		t.Run(fmt.Sprint(responsivePower), func(t *testing.T) {
			t.Parallel()
			host, validators := newTestHost(t), chaintest.NewChain(responsivePower, 1, 1, 1, 1, 1, 1).State.Validators
			host.SetValidators(validators)
			responsive := &connection{host: host, Peer: Peer{ID: ID{9}, Validator: validators.At(0).Address}}
			responsive.handshakeDuration = time.Hour
			responsive.intervalScale = 1
			host.insertConnection(responsive)
			for index := range 6 {
				entry := host.book.getOrInsert(ID{byte(index)})
				entry.Endorser = validators.At(1 + index).Address
				entry.phase = dialHandshaking
				entry.attemptedAt = time.Now().Add(-slowHandshakeThreshold - time.Second)
			}
			ctx, cancel := context.WithCancel(t.Context())
			var maintenance sync.WaitGroup
			defer maintenance.Wait()
			defer cancel()
			maintenance.Go(func() { host.maintainTopology(ctx) })
			require.Eventually(t, func() bool { return host.ticksSinceHeight.Load() > 0 }, time.Minute, time.Millisecond)
			require.Equal(t, isOverloaded, host.GetOverloadDelay() > 0)
		})
	}
}
