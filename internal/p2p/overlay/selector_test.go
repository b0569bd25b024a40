package overlay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
)

func TestFormStableMeshFromOneSeed(t *testing.T) {
	runSeeds(t, listEqualPowers(120), func(n *testNetwork) {
		n.runFor(5 * time.Second)
		n.requireMesh(n.nodes, regularSlotCount)
		for region := range regionCount {
			n.requireMesh(n.listRegion(region), regularSlotCount/2)
		}
		require.Less(n, n.nodes[0].handshakeCount, len(n.nodes), "one handshake with the seed is enough")
		n.closeCount = 0
		n.runFor(20 * time.Second)
		require.Less(n, n.closeCount, len(n.nodes)/4)
	})
}

func TestConnectAllNodesOfSmallChain(t *testing.T) {
	for _, count := range []int{1, 2, 4, 10} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			runSeeds(t, listEqualPowers(count), func(n *testNetwork) {
				n.runFor(3 * time.Second)
				n.requireMesh(n.nodes, count-1)
			})
		})
	}
}

func TestConnectLargestValidatorsDirectly(t *testing.T) {
	runSeeds(t, append(slices.Repeat([]int64{3000}, 8), listEqualPowers(100)...), func(n *testNetwork) {
		n.runFor(10 * time.Second)
		n.requireMesh(n.nodes[:8], 2)
		require.GreaterOrEqual(n, n.buildGraph(n.nodes[:8]).ListDegrees()[4], 4, "uniform draws would give 1 or 2 of 7")
		n.requireMesh(n.nodes[8:], regularSlotCount/2)
	})
}

func TestReplaceLostPeers(t *testing.T) {
	runSeeds(t, listEqualPowers(90), func(n *testNetwork) {
		n.runFor(5 * time.Second)
		for _, node := range n.nodes[:45] {
			node.isStopped = true
		}
		n.runFor(8 * time.Second)
		n.requireMesh(n.nodes[45:], regularSlotCount)
	})
}

func TestHealPartitionAfterBothSidesHaveFilledTheirSlots(t *testing.T) {
	runSeeds(t, listEqualPowers(81), func(n *testNetwork) {
		n.runFor(5 * time.Second)
		n.nodes[0].isStopped = true // The seed must not be needed.
		isAcross := func(first, second *testNode) bool { return first.index%2 != second.index%2 }
		n.isCut = isAcross
		n.runFor(30 * time.Second)
		require.Greater(n, n.countLinks(n.isReachable), 79*regularSlotCount)
		n.isCut = nil
		n.runFor(3 * time.Second)
		require.Greater(n, n.countLinks(isAcross), len(n.nodes))
		n.runFor(30 * time.Second)
		require.Greater(n, n.countLinks(isAcross), n.countLinks(n.isReachable)/3, "the sides mix again")
	})
}

func TestJoinRegionsThroughThird(t *testing.T) {
	runSeeds(t, listEqualPowers(90), func(n *testNetwork) {
		n.isCut = func(first, second *testNode) bool { return first.region*second.region == 2 }
		n.runFor(10 * time.Second)
		n.requireMesh(n.nodes, regularSlotCount-2)
	})
}

func TestConnectUndialableNodes(t *testing.T) {
	runSeeds(t, listEqualPowers(90), func(n *testNetwork) {
		for _, node := range n.nodes[60:] {
			node.isUndialable = true
		}
		n.runFor(10 * time.Second)
		n.requireMesh(n.nodes, regularSlotCount-2)
	})
}

func TestConnectFollowersOfOneValidator(t *testing.T) {
	runSeeds(t, listEqualPowers(1), func(n *testNetwork) {
		for range 100 {
			n.addNode()
		}
		n.runFor(5 * time.Second)
		n.requireMesh(n.nodes, regularSlotCount/2)
	})
}

func TestConnectValidatorsAmongManyEarlierNodes(t *testing.T) {
	for name, endorserCount := range map[string]int{"without stake": 0, "of one validator": 1} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, listEqualPowers(30), func(n *testNetwork) {
				honest := n.nodes[:29]
				for range 150 {
					n.addNode(n.nodes[29].ownValidators[:endorserCount]...)
				}
				for _, isStopped := range []bool{true, false} {
					for _, node := range honest[1:] {
						node.isStopped = isStopped
					}
					n.runFor(5 * time.Second)
				}
				n.requireMesh(honest, regularSlotCount-openSlotCount-maxSharingNodes)
				require.Less(n, n.countLinks(func(dialer, acceptor *testNode) bool {
					return dialer.index < len(honest) && acceptor.index >= len(honest)
				}), (openSlotCount+2)*len(honest), "the last validator has a share, and a node without peers dials anyone")
				n.requireMesh(n.nodes, minPeerCount)
			})
		})
	}
}

// offerPeers returns how many of count new nodes the first node admits.
func (n *testNetwork) offerPeers(count int, subnet string, validators ...chain.Address) (admittedCount int) {
	for range count {
		description := n.addNode(validators...).description
		description.Subnet = subnet
		if _, isAdmitted := n.nodes[0].AddPeer(n.now, description); isAdmitted {
			admittedCount++
		}
	}
	return admittedCount
}

func TestAdmitByStakeAndSubnet(t *testing.T) {
	runSeeds(t, append([]int64{100, 100}, listEqualPowers(30)...), func(n *testNetwork) {
		require.Equal(n, maxInboundCount+1, n.offerPeers(100, "attacker"), "one enters by turnover")
		require.Equal(n, 1, n.offerPeers(1, "follower"))
		follower, admittedCount := n.nodes[len(n.nodes)-1], 0
		for index := 2; index < 32; index++ {
			admittedCount += n.offerPeers(1, "", n.validators.At(index).Address)
		}
		require.Equal(n, maxStakedInboundCount+1, admittedCount, "one enters by turnover")
		require.Equal(n, 1, n.offerPeers(1, "", n.validators.At(1).Address), "a heavier node needs no turnover")
		heavy := n.nodes[len(n.nodes)-1]
		for index := range 60 {
			n.now += 2 * turnoverInterval
			n.offerPeers(3, "attacker")
			n.offerPeers(1, "", n.validators.At(2+index%30).Address)
		}
		require.NotNil(n, n.nodes[0].findPeer(follower.self))
		require.NotNil(n, n.nodes[0].findPeer(heavy.self))
		require.Len(n, n.nodes[0].peers, maxInboundCount)
	})
}

func TestDivideValidatorPowerAmongItsNodes(t *testing.T) {
	runSeeds(t, listEqualPowers(3), func(n *testNetwork) {
		for range 10 {
			n.offerPeers(1, "", n.validators.At(1).Address, n.validators.At(2).Address)
			var power int64
			for _, connected := range n.nodes[0].peers {
				power += n.nodes[0].GetPeerPower(connected.ID)
			}
			require.EqualValues(n, 60, power)
		}
	})
}

func TestAdmitPersistentAndGuardedPeersWhenFull(t *testing.T) {
	runSeeds(t, listEqualPowers(60), func(n *testNetwork) {
		sentry, persistent := n.nodes[0], n.addNode()
		sentry.AddConfigured(persistent.self, "persistent", true)
		sentry.SetHasKeys(true)
		n.offerPeers(30, persistent.description.Subnet)
		for _, node := range n.nodes[1:61] {
			node.description.IsGuarded = node.index >= 30
			sentry.AddPeer(0, node.description)
		}
		require.Len(n, sentry.peers, maxInboundCount+reservedGuardedCount+1)
		require.NotNil(n, sentry.findPeer(persistent.self))
	})
}

func TestRedialAfterHourOfFailures(t *testing.T) {
	runSeeds(t, listEqualPowers(4), func(n *testNetwork) {
		n.nodes[1].AddConfigured(n.nodes[2].self, "persistent", true)
		n.runFor(3 * time.Second)
		n.nodes[0].isStopped = true
		n.isCut = func(_, _ *testNode) bool { return true }
		n.runFor(time.Hour)
		n.isCut = nil
		n.runFor(connectTimeout + time.Second)
		n.requireMesh(n.nodes[1:3], 1)
		n.runFor(dormantRetryDelay)
		n.requireMesh(n.nodes[1:], 2)
	})
}

func TestRedialSeedThatKnowsNobody(t *testing.T) {
	runSeeds(t, listEqualPowers(40), func(n *testNetwork) {
		n.runFor(5 * time.Second)
		seed := n.addNode()
		seed.Selector = NewSelector(seed.self, n.random)
		for _, node := range n.nodes[:40] {
			if !slices.ContainsFunc(node.slots[:regularSlotCount], func(held slot) bool { return held.entry == nil }) {
				node.AddConfigured(seed.self, "seed", false)
			}
		}
		n.runFor(time.Minute)
		n.requireMesh(n.nodes, minPeerCount)
	})
}

func TestKeepValidatorsInFloodedAddressBook(t *testing.T) {
	runSeeds(t, listEqualPowers(2), func(n *testNetwork) {
		node, sentry := n.nodes[0], Address{ID: n.nodes[1].self, HostPort: "sentry", Sequence: 1}
		node.AddAddress(sentry)
		require.True(n, node.IsNews(sentry.ID, 1, true), "a sentry gains stake without a new record")
		sentry.Validators = n.nodes[1].ownValidators
		node.AddAddress(sentry)
		node.FailDial(0, sentry.ID, OutcomeFailed)
		for index := range 3 * maxEntryCount {
			node.AddAddress(Address{ID: ID{29: 1, byte(index >> 8), byte(index)}, HostPort: "flood"})
		}
		require.LessOrEqual(n, len(node.book.entries), maxEntryCount)
		require.False(n, node.IsNews(sentry.ID, 1, true))
	})
}

func TestDialSeedSoonWithStaleAddressBook(t *testing.T) {
	runSeeds(t, listEqualPowers(4), func(n *testNetwork) {
		for range 250 {
			departed := n.addNode()
			departed.isStopped = true
			for _, node := range n.nodes[1:4] {
				n.addRecords(node, departed.self[:])
			}
		}
		n.runFor(9 * time.Second)
		n.requireMesh(n.nodes[:4], 1)
	})
}
