package meshhost

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
)

// connectIdleLoops returns two loops that do not run, and the functions that stop their hosts.
func connectIdleLoops(t *testing.T) (first, second *Loop, stops []func()) {
	hosts, validators := p2ptest.NewHosts(t, 2, p2ptest.ConnectAll), chaintest.NewChain(1).State.Validators
	first, second = New(hosts[0], chaintest.ChainID, validators), New(hosts[1], chaintest.ChainID, validators)
	return first, second, p2ptest.Start(t, hosts...)
}

func TestClosedConnectionLeavesNoEventBeforeRun(t *testing.T) {
	t.Parallel()
	receiver, sender, stops := connectIdleLoops(t)
	waitForEventCount := func(expected int) {
		require.Eventually(t, func() bool {
			receiver.events.mutex.Lock()
			defer receiver.events.mutex.Unlock()
			return len(receiver.events.calls) == expected
		}, p2ptest.Timeout, 10*time.Millisecond)
	}
	receiver.Post(func() {})
	require.True(t, sender.host.Send(receiver.host.ID(), packetChannel, make([]byte, 1<<20)))
	waitForEventCount(3)
	stops[1]()
	waitForEventCount(1)
}

func TestUnresponsivePeerIsNotBanned(t *testing.T) {
	t.Parallel()
	loop, _, _ := connectIdleLoops(t)
	closed := loop.host.Peers()[0]
	driver{loop}.ClosePeer(mesh.NodeID(closed.ID), fmt.Errorf("%w: no batch", mesh.ErrUnresponsive))
	require.Eventually(t, func() bool {
		peers := loop.host.Peers()
		return len(peers) == 1 && !peers[0].IsSameConnection(closed)
	}, p2ptest.Timeout/2, 10*time.Millisecond, "a ban lasts a minute")
}

func TestPanicOfEventEndsTheLoop(t *testing.T) {
	loop := New(p2ptest.NewHosts(t, 1)[0], chaintest.ChainID, chaintest.NewChain(1).State.Validators)
	loop.Post(func() { panic("broken invariant") })
	require.PanicsWithValue(t, "broken invariant", func() { loop.Run(t.Context()) })
}
