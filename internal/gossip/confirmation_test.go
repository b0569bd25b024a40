package gossip

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/gossip/gossippb"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
)

// waitingNode is an isolated node on a simulated clock, among four validators of equal power.
type waitingNode struct {
	isolatedNode
	t           *testing.T
	isConfirmed bool
}

func runWaitingNode(t *testing.T, name string, run func(*waitingNode)) {
	t.Run(name, func(t *testing.T) {
		isolated := newIsolatedNode(t, chaintest.NewChain(1, 1, 1, 1))
		synctest.Test(t, func(t *testing.T) {
			isolated.Gossip = newGossip(isolated.host, isolated.Options)
			isolated.SetState(isolated.State, nil)
			node := &waitingNode{isolatedNode: isolated, t: t}
			node.advanceClock(time.Second)
			run(node)
		})
	})
}

func (n *waitingNode) advanceClock(duration time.Duration) {
	for range duration / relayHeartbeatInterval {
		time.Sleep(relayHeartbeatInterval)
		n.Gossip.runLocked(n.sendHeartbeats)
	}
}

func (n *waitingNode) confirmCommit() bool {
	return n.ConfirmCommit(func() { n.isConfirmed = true })
}

func (n *waitingNode) receiveEnvelope(sender chain.Address, envelope *gossippb.Envelope) {
	require.NoError(n.t, n.handleEnvelope(&peerState{Peer: p2p.Peer{Validator: sender}}, chain.MustMarshal(envelope)))
	n.dispatchEvents()
}

func (n *waitingNode) hearDirectly(indexes ...int) {
	for _, index := range indexes {
		n.receiveEnvelope(n.State.Validators.At(index).Address, &gossippb.Envelope{Height: 1, IsVoting: true})
	}
}

// hearThroughRelay delivers a report that the relay heard the validators of indexes latency ago.
func (n *waitingNode) hearThroughRelay(latency time.Duration, indexes ...int) {
	ages := slices.Repeat([]byte{unknownAge}, len(n.voters))
	for _, index := range indexes {
		ages[index] = 0
	}
	report := &gossippb.Presence{Clock: int64(n.now() - latency), ValidatorsHash: n.trackedHash, Ages: ages}
	n.receiveEnvelope(chain.Address{}, &gossippb.Envelope{Height: 1, Presence: report})
}

func TestConfirmCommit(t *testing.T) {
	runWaitingNode(t, "at once with a reachable quorum", func(node *waitingNode) {
		node.hearDirectly(0, 1, 2)
		require.True(node.t, node.confirmCommit())
	})
	runWaitingNode(t, "not by the presumption after a start", func(node *waitingNode) {
		node.hearDirectly(0, 1)
		require.Equal(node.t, 4, node.GetReachable().Count())
		require.False(node.t, node.confirmCommit())
		node.hearThroughRelay(0, 3)
		require.True(node.t, node.isConfirmed)
	})
	runWaitingNode(t, "not by waves that never overlap", func(node *waitingNode) {
		require.False(node.t, node.confirmCommit())
		for _, wave := range [][]int{{0, 1}, {2, 3}, {1, 0}} {
			node.hearDirectly(wave...)
			node.advanceClock(3 * time.Second)
		}
		require.False(node.t, node.isConfirmed)
	})
	runWaitingNode(t, "not by old reports", func(node *waitingNode) {
		require.False(node.t, node.confirmCommit())
		node.advanceClock(10 * time.Second)
		for latency := 9 * time.Second; latency > 4*time.Second; latency -= time.Second {
			node.hearThroughRelay(latency, 0, 1, 2, 3)
		}
		require.False(node.t, node.isConfirmed)
	})
	runWaitingNode(t, "not by messages that waited through a pause", func(node *waitingNode) {
		node.hearDirectly(0, 1, 2, 3)
		time.Sleep(10 * time.Second)
		node.hearDirectly(0, 1, 2, 3)
		require.False(node.t, node.confirmCommit())
		node.advanceClock(time.Second)
		node.hearDirectly(0, 1, 2)
		require.True(node.t, node.isConfirmed)
	})
	runWaitingNode(t, "over paths that are slower than the presence timeout", func(node *waitingNode) {
		node.advanceClock(10 * time.Second)
		require.False(node.t, node.confirmCommit())
		for range 8 {
			node.hearThroughRelay(6*time.Second, 0, 1, 2)
			node.advanceClock(time.Second)
		}
		require.True(node.t, node.isConfirmed)
	})
	runWaitingNode(t, "by a peer that has committed", func(node *waitingNode) {
		require.False(node.t, node.confirmCommit())
		node.receiveEnvelope(chain.Address{}, &gossippb.Envelope{Height: 2})
		require.True(node.t, node.isConfirmed)
	})
	runWaitingNode(t, "by a quorum of the next validator set", func(node *waitingNode) {
		state, joining := *node.State, chain.PublicKey{9}
		var err error
		state.NextValidators, err = state.Validators.Advance([]chain.Validator{{PublicKey: joining, Power: 5}})
		require.NoError(node.t, err)
		node.current = nil
		node.SetState(&state, nil)
		node.hearDirectly(0, 1)
		require.False(node.t, node.confirmCommit())
		node.receiveEnvelope(joining.Address(), &gossippb.Envelope{Height: 1, IsVoting: true})
		require.True(node.t, node.isConfirmed)
	})
}

func TestCountOnlyWitnessesAtOwnHeightSinceStart(t *testing.T) {
	runWaitingNode(t, "witnesses", func(node *waitingNode) {
		node.receiveEnvelope(node.State.Validators.At(0).Address, &gossippb.Envelope{Height: 1, IsWitness: true})
		node.receiveEnvelope(node.State.Validators.At(1).Address, &gossippb.Envelope{Height: 5, IsWitness: true})
		ages := sightings{{heardAt: neverHeard}, {heardAt: neverHeard}, {heardAt: -time.Second}, {heardAt: time.Second / 2}}.encodeAges(node.now())
		node.receiveEnvelope(chain.Address{}, &gossippb.Envelope{
			Height: 1, Presence: &gossippb.Presence{Clock: int64(node.now()), ValidatorsHash: node.trackedHash, WitnessAges: ages},
		})
		require.Equal(node.t, []int{0, 3}, slices.Collect(node.GetWitnesses().All()))
	})
}

// Exactly a quorum is voting, and only two nodes that are not relays link the two halves of the relays.
func TestConfirmCommitAcrossNodesThatAreNotRelays(t *testing.T) {
	network := startNetwork(t, 18)
	for _, index := range []int{0, 1, 2, 8, 9} {
		network.nodes[index].SetVoting(false)
	}
	network.partition.Cut(func(first, second int) bool { return first < 8 && second >= 8 && second < 16 })
	network.waitUntil([]int{3}, "old sightings expire", func(_ int, node testNode) bool { return !node.GetReachable().Has(0) })
	var confirmedCount atomic.Int32
	for _, node := range network.nodes {
		if node.ConfirmCommit(func() { confirmedCount.Add(1) }) {
			confirmedCount.Add(1)
		}
	}
	require.Eventually(t, func() bool { return confirmedCount.Load() == 18 }, p2ptest.Timeout, 10*time.Millisecond)
}
