package gossip

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
)

// waitForStatements waits until each of askers holds a statement of each of signers that was signed after this call.
func (n *testNetwork) waitForStatements(askers, signers []int) {
	n.t.Helper()
	startedAt := readFakeBootClock()
	for _, index := range askers {
		n.nodes[index].SetStatementDemand(true)
	}
	n.waitUntil(askers, "statements", func(_ int, node testNode) bool {
		return !slices.ContainsFunc(signers, func(signer int) bool {
			statement := node.latestStatements[n.State.Validators.At(signer).Address]
			return statement.SignedAfter < startedAt || statement.PrecommitBound != int64(signer)-1
		})
	})
}

func (n *testNetwork) waitForUnreachable(askers []int, expected ...int) {
	n.t.Helper()
	n.waitUntil(askers, "reachability", func(_ int, node testNode) bool {
		return slices.Equal(expected, slices.DeleteFunc(listRange(0, len(n.nodes)), node.GetReachable().Has))
	})
}

func TestTrackReachabilityThroughRelays(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T) {
		network, askers := startNetwork(t, 20), []int{0, 17}
		network.waitForStatements(askers, listRange(0, 20))
		network.nodes[3].SetOwnStatement(Statement{})
		network.partition.Cut(func(first, _ int) bool { return first == 19 })
		network.waitForUnreachable(askers, 3, 19)
		network.partition.Cut(nil)
		network.waitForUnreachable(askers, 3)
	})
}

func TestRefuseReplayedStatementsOfAbsentValidator(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T) {
		const liar, asker, absent = 0, 1, 3
		var isLying atomic.Bool
		hooks := map[int]Hooks{liar: {ClaimsAllReachable: isLying.Load}}
		network, hosts := newNetwork(t, 4, func(int, *p2p.Options) {}, hooks)
		var isLiarDisconnected atomic.Bool
		hosts[asker].OnPeerChange(func(peer p2p.Peer, connected bool) {
			if peer.ID == hosts[liar].ID() && !connected && isLying.Load() {
				isLiarDisconnected.Store(true)
			}
		})
		stops := p2ptest.Start(t, hosts...)
		network.waitForStatements([]int{liar, asker}, listRange(0, 4))
		stops[absent]()
		stoppedAt := readFakeBootClock()
		isLying.Store(true)
		network.waitUntil([]int{asker}, "refusal of the liar", func(int, testNode) bool { return isLiarDisconnected.Load() })
		network.waitForUnreachable([]int{asker}, liar, absent)
		node := network.nodes[asker]
		node.recorder.runLocked(func() {
			require.Less(t, node.latestStatements[hosts[absent].GetValidator()].SignedAfter, stoppedAt)
		})
	})
}

// Only two nodes that are not relays link the two halves of the relays.
func TestGatherStatementsAcrossNodesThatAreNotRelays(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T) {
		network := startNetwork(t, 18)
		network.partition.Cut(func(first, second int) bool { return first < 8 && second >= 8 && second < 16 })
		network.waitForStatements(listRange(0, 18), listRange(0, 18))
	})
}

func TestGatherStatementsOverLineOfLinks(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T) {
		network := startNetwork(t, 7)
		network.partition.Cut(func(first, second int) bool { return first > second+1 })
		network.waitForStatements(listRange(0, 7), listRange(0, 7))
	})
}

func TestGatherStatementsOfFormerValidatorsForNodeThatIsFarBehind(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T) {
		network := startNetwork(t, 20)
		remaining, err := chain.NewValidatorSet([]chain.Validator{network.State.Validators.At(0)})
		require.NoError(t, err)
		later := *network.State
		later.Height = 300
		later.Validators = remaining
		later.NextValidators = remaining
		for _, node := range network.nodes[:19] {
			node.SetState(&later, nil)
		}
		network.waitForStatements([]int{19}, listRange(0, 20))
	})
}

func TestProveEveryNonceUnderCombinedRoot(t *testing.T) {
	var nonces []chain.Hash
	for range 20 {
		nonces = append(nonces, drawNonce())
		root, paths := combineNonces(nonces)
		for index, nonce := range nonces {
			require.Equal(t, root, followPath(nonce, paths[index]))
			require.NotEqual(t, root, followPath(drawNonce(), paths[index]))
		}
	}
}

func TestAlignPollsOfDifferentNodes(t *testing.T) {
	start := time.Now().Truncate(overloadPollPeriod)
	for _, offset := range []time.Duration{-time.Second, time.Second, 9 * time.Second} {
		require.Equal(t, overloadPollPeriod, offset+alignPoll(start.Add(offset), 2*time.Second, overloadPollPeriod))
	}
}

func TestNeedSecondStatementOfValidatorOnlyIfItDiffers(t *testing.T) {
	state := chaintest.NewChain(1).State
	validator := state.Validators.At(0).Address
	primary := signedStatement{node: newEndorsedNode(p2p.ID{1}, nil, validator)}
	standby := signedStatement{node: newEndorsedNode(p2p.ID{2}, nil, validator)}
	answered := poll{accepted: map[chain.Address][]acceptedStatement{validator: {{primary.node, primary.getContent()}}}}
	require.False(t, answered.needsStatement(state, standby))
	standby.CanVote = true
	require.True(t, answered.needsStatement(state, standby))
}

// No tick has run since the process was paused.
func TestSignExpiredBoundAsUnknown(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T) {
		node := startNetwork(t, 1).nodes[0]
		for validity, expected := range map[time.Duration]int64{time.Hour: 7, -1: -1} {
			node.SetOwnStatement(Statement{PrecommitBound: 7, BoundExpiry: readFakeBootClock() + validity})
			require.Equal(t, expected, node.statements.signStatement(drawNonce())[0].PrecommitBound)
		}
	})
}
