package tree

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/mesh/meshtest"
)

func runSeeds(t *testing.T, seedCount uint64, test func(t *testing.T, seed uint64)) {
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			test(t, seed)
		})
	}
}

func TestDeliverEachBatchOnce(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, seed uint64) {
		c := newRandomCluster(t, seed, 40, 5)
		c.startLanes(4, 1000)
		c.Run(5 * time.Second)
		// The longest link takes 100 ms.
		if result := c.measureRun(3 * time.Second); result.duplicateShare > 0.01 || result.maxLatency > 250*time.Millisecond {
			t.Fatalf("result is %+v, expected at most 1%% duplicates and a latency of 250 ms", result)
		}
		c.requireDelivery(time.Second)
		for _, m := range c.members {
			for id, references := range m.delivered {
				if last := references[len(references)-1]; last.Sequence != uint64(len(references)) {
					t.Fatalf("%v got %d of the first %d batches of lane %v", m, len(references), last.Sequence, id)
				}
			}
		}
	})
}

// rewriteOffers makes a node report no cost and a free slot, and lets rewrite change each offer's tip and its age.
func (m *member) rewriteOffers(rewrite func(tip uint64) (uint64, time.Duration)) {
	m.rewriteStatus = func([]byte) []byte {
		section := appendDuration(nil, 0)
		for _, followed := range m.lanes {
			tip, age := rewrite(followed.getTip())
			section = appendDuration(append(section, followed.alias, 1), age)
			section = binary.AppendUvarint(append(binary.BigEndian.AppendUint16(section, math.MaxUint16), 0), tip)
		}
		return section
	}
}

func (m *member) delayMessages(delay time.Duration) {
	m.interceptMessage = func(from *mesh.Peer, message []byte) bool {
		m.cluster.Schedule(delay, func() {
			m.Call(func() {
				if m.Mesh.FindPeer(from.ID) == from {
					if err := m.Trees.HandleMessage(from, message); err != nil {
						m.cluster.t.Fatal(err)
					}
				}
			})
		})
		return true
	}
}

func TestRouteAroundFaultyNodes(t *testing.T) {
	for name, startFault := range map[string]func(*member){
		"killed":      func(m *member) { m.Kill() },
		"silent":      func(m *member) { m.startWithholding(); m.SetSilent(true) },
		"withholding": (*member).startWithholding,
		"false tips": func(m *member) {
			m.startWithholding()
			m.rewriteOffers(func(tip uint64) (uint64, time.Duration) { return tip + 1000, time.Minute })
		},
		"false tips and refusals": func(m *member) {
			m.startWithholding()
			m.rewriteOffers(func(tip uint64) (uint64, time.Duration) { return tip + 1000, time.Minute })
			m.interceptMessage = func(from *mesh.Peer, message []byte) bool {
				if message[0] == kindSubscription {
					m.refuseChild(m.neighbors[from.Index].edges[message[1]])
				}
				return message[0] == kindSubscription
			}
		},
		"late with false ages": func(m *member) {
			m.delayMessages(repairDelay - 20*time.Millisecond)
			m.rewriteOffers(func(tip uint64) (uint64, time.Duration) { return tip, time.Minute })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newRandomCluster(t, 1, 40, 6)
			c.startLanes(4, 1000)
			c.Run(2 * time.Second)
			for _, faulty := range c.members[4:15] {
				startFault(faulty)
			}
			if onset := c.measureRun(10 * time.Second); onset.p99Latency > 2*time.Second || onset.gapCount > 0 {
				t.Fatalf("onset is %+v, expected a p99 of at most 2 s and no gap", onset)
			}
			result := c.measureRun(5 * time.Second)
			if result.p99Latency > 220*time.Millisecond || result.duplicateShare > 0.05 {
				t.Fatalf("result is %+v, expected a p99 of at most 220 ms and 5%% duplicates", result)
			}
			c.requireDelivery(time.Second)
		})
	}
}

func TestDisconnectPeerThatAnnouncesWithoutDelivering(t *testing.T) {
	c := newGraphCluster(t, 3, [2]int{0, 1}, [2]int{1, 2})
	c.members[1].startWithholding()
	c.startLanes(1, 100)
	if !c.RunUntil(2*withholdingTimeout, func() bool { return len(c.Closures) > 0 }) || c.Closures[0].Peer != c.Nodes[1] {
		t.Fatalf("closures are %v, expected that of node 1", c.Closures)
	}
}

func TestDeliverAfterRandomFaults(t *testing.T) {
	runSeeds(t, 12, func(t *testing.T, seed uint64) {
		c := newRandomCluster(t, seed, 12, 2)
		c.startLanes(3, 300)
		for range 20 {
			switch target := c.members[c.Random.IntN(len(c.members))]; c.Random.IntN(6) {
			case 0:
				target.Restart()
				target.DialRandomly(2, getRegionalRoundTrip)
				if target.Index < 3 {
					target.startLane(300)
				}
			case 1:
				target.SetSilent(c.Random.IntN(3) > 0)
			case 2:
				for _, first := range c.Nodes[:target.Index] {
					for _, second := range c.Nodes[target.Index:] {
						c.Disconnect(first, second)
					}
				}
			case 3:
				if index := slices.IndexFunc(target.lanes, func(l *lane) bool { return !l.isOwn }); index >= 0 {
					delete(target.delivered, target.lanes[index].Lane)
					target.Call(func() { target.DropLane(target.lanes[index].Lane) })
				}
			default:
				target.DialRandomly(2, getRegionalRoundTrip)
			}
			c.Run(time.Duration(c.Random.Int64N(int64(1500 * time.Millisecond))))
			c.checkInvariants()
		}
		for index, node := range c.Nodes {
			node.SetSilent(false)
			if next := c.Nodes[(index+1)%len(c.Nodes)]; node.Mesh.FindPeer(next.ID) == nil {
				c.Connect(node, next, nearRoundTrip)
			}
		}
		// Without further batches, a node that misses its last repair stays behind.
		c.isPaused = seed%2 == 0
		c.requireDelivery(8 * time.Second)
	})
}

func TestDeliverBetweenRegionsThroughThirdRegion(t *testing.T) {
	c := newRandomCluster(t, 1, 30, 6)
	c.startLanes(4, 1000)
	c.Run(2 * time.Second)
	// Nodes 28 and 29 remain as the only path between even and odd nodes.
	for _, first := range c.Nodes[:28] {
		for _, second := range c.Nodes[:28] {
			if first.Index%2 != second.Index%2 {
				c.Disconnect(first, second)
			}
		}
	}
	if result := c.measureRun(4 * time.Second); result.maxLatency > 2*time.Second || result.gapCount > 0 {
		t.Fatalf("result is %+v, expected a latency of at most 2 s and no gap", result)
	}
	c.requireDelivery(time.Second)
}

// newHubCluster returns an owner of a lane of 80 KB/s, and its only peer, whose capacity is three children.
func newHubCluster(t *testing.T, followerCount int) (c *cluster, hub *member) {
	c = newCluster(t, 1)
	owner := c.addMember(meshtest.NodeOptions{Power: 1})
	hub = c.addMember(meshtest.NodeOptions{UplinkRate: 500e3})
	c.Connect(owner.Node, hub.Node, nearRoundTrip)
	owner.startLane(10_000)
	c.Run(5 * time.Second)
	for range followerCount {
		c.Connect(hub.Node, c.addMember(meshtest.NodeOptions{Power: 1}).Node, nearRoundTrip)
	}
	c.Run(3 * time.Second)
	return c, hub
}

func TestServeGuardedAndHeavyPeersAtFullNode(t *testing.T) {
	for _, options := range []meshtest.NodeOptions{{IsGuarded: true}, {Power: 2}} {
		c, hub := newHubCluster(t, 10)
		preferred := c.addMember(options)
		c.Connect(hub.Node, preferred.Node, nearRoundTrip)
		c.Run(8 * time.Second)
		const duration = 4 * time.Second
		sentBytes, followed := hub.SentBytes, preferred.lanes[0]
		c.Run(duration)
		if rate := float64(hub.SentBytes-sentBytes) / duration.Seconds(); rate > 0.8*hub.UplinkRate {
			t.Errorf("options %+v: hub sends %.0f bytes/s, expected at most 80%% of %.0f", options, rate, hub.UplinkRate)
		}
		if lag := c.tips[followed.Lane].Sequence - followed.getTip(); lag > 3 {
			t.Errorf("options %+v: node is %d batches behind, expected at most 3", options, lag)
		}
	}
}

func TestServeMoreThanInvitedChildrenWithoutOtherSource(t *testing.T) {
	var pairs [][2]int
	for index := range 3 * maxChildCount {
		pairs = append(pairs, [2]int{0, index + 1})
	}
	c := newGraphCluster(t, len(pairs)+1, pairs...)
	c.startLanes(1, 1000)
	c.Run(3 * time.Second)
	if result := c.measureRun(2 * time.Second); result.maxLatency > nearRoundTrip || result.subscriptionCount > 0 {
		t.Fatalf("result is %+v, expected one hop and no new subscription", result)
	}
	c.requireDelivery(nearRoundTrip)
}

func TestEvictChildrenWhenUplinkSlows(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		c := newRandomCluster(t, seed, 16, 5)
		c.startLanes(2, 10_000)
		c.Run(3 * time.Second)
		for _, slow := range c.members[:8] {
			slow.UplinkRate, slow.Mesh.Self.UplinkRate = 300e3, 300e3
		}
		c.Run(8 * time.Second)
		if result := c.measureRun(2 * time.Second); result.maxLatency > 500*time.Millisecond {
			t.Fatalf("result is %+v, expected a latency of at most 500 ms", result)
		}
		c.requireDelivery(time.Second)
	})
}

func TestJoinMidStream(t *testing.T) {
	c := newGraphCluster(t, 2)
	id := c.members[0].startLane(100)
	c.Run(2 * RetentionPeriod)
	c.Connect(c.Nodes[0], c.Nodes[1], nearRoundTrip)
	joinedAt := c.Now()
	c.requireDelivery(time.Second)
	if age := joinedAt - c.sealedAt[c.members[1].delivered[id][0]]; (age - JoinPeriod).Abs() > 2*sealInterval {
		t.Fatalf("first batch precedes the join by %v, expected %v", age, JoinPeriod)
	}
}

func TestSkipOnlyExpiredBatches(t *testing.T) {
	for outage, expectedGapCount := range map[time.Duration]int64{RetentionPeriod / 2: 0, 2 * RetentionPeriod: 1} {
		c := newGraphCluster(t, 3, [2]int{0, 1})
		c.startLanes(1, 100)
		c.Run(time.Second)
		c.Disconnect(c.Nodes[0], c.Nodes[1])
		c.Run(outage)
		// Node 2 is nearer and answers first, but retains only the batches since its join.
		c.Connect(c.Nodes[0], c.Nodes[2], nearRoundTrip)
		c.Connect(c.Nodes[1], c.Nodes[2], nearRoundTrip)
		c.Run(500 * time.Millisecond)
		c.Connect(c.Nodes[0], c.Nodes[1], 10*nearRoundTrip)
		c.requireDelivery(3 * time.Second)
		if gapCount := c.members[1].Counters.GapCount; gapCount != expectedGapCount {
			t.Errorf("outage of %v leaves %d gaps, expected %d", outage, gapCount, expectedGapCount)
		}
	}
}

func TestKeepPeerWhoseBatchesExpireBeforeRequest(t *testing.T) {
	// The joiner's request takes a second, so some of these joins span the expiry.
	for delay := RetentionPeriod - 3*time.Second; delay < RetentionPeriod; delay += 500 * time.Millisecond {
		c := newGraphCluster(t, 2)
		owner, joiner := c.members[0], c.members[1]
		id := owner.extendLane(owner.openLane(), 1).Lane
		c.Run(delay)
		joiner.laneFaults[id] = errors.New("not followed yet")
		c.Connect(owner.Node, joiner.Node, time.Second)
		c.Run(time.Second)
		delete(joiner.laneFaults, id)
		c.Run(2 * withholdingTimeout)
		c.checkInvariants()
	}
}

func TestSwitchToDistantParentWithoutItsBacklog(t *testing.T) {
	c := newLineCluster(t, 3)
	child := c.members[2]
	id := c.members[0].startLane(10_000)
	c.Run(time.Second)
	c.Connect(c.Nodes[0], child.Node, 200*time.Millisecond)
	c.Run(5 * time.Second)
	// The parent falls behind without a stall, while the owner is suspect.
	child.neighbors[1].addPenalty(toleratedPenalty+3*time.Second, child.Mesh.Now())
	for step := range 10 {
		c.members[1].delayMessages(time.Duration(step) * 70 * time.Millisecond)
		c.Run(250 * time.Millisecond)
	}
	followed := child.lanesByID[id]
	if !c.RunUntil(2*time.Second, func() bool { return len(followed.earlyArrivals) > 0 }) {
		t.Fatal("no batch arrived before its predecessor")
	}
	c.Run(2 * time.Second)
	c.requireDelivery(150 * time.Millisecond)
	if count := uint64(len(child.delivered[id])); count != followed.getTip() {
		t.Fatalf("child got %d of %d batches", count, followed.getTip())
	}
}

func TestEvictSuspectChildFirst(t *testing.T) {
	c, hub := newHubCluster(t, 3)
	suspect := c.addMember(meshtest.NodeOptions{Power: 2})
	c.Connect(hub.Node, suspect.Node, nearRoundTrip)
	c.Run(3 * time.Second)
	child := hub.neighbors[hub.Mesh.FindPeer(suspect.ID).Index].findEdge(hub.lanes[0].Lane)
	if !child.isChild {
		t.Fatal("the heaviest peer is no child")
	}
	child.peer.addPenalty(maxPenalty, hub.Mesh.Now())
	if !c.RunUntil(3*time.Second, func() bool { return !child.isChild }) {
		t.Fatal("a suspect child keeps its slot, although a lighter peer has none")
	}
}

func TestProbeWithholdersConcurrently(t *testing.T) {
	// Node 1 has ten near peers that withhold, and one distant peer that serves.
	c := newGraphCluster(t, 13, [2]int{0, 2})
	for _, withholder := range c.Nodes[3:] {
		c.Connect(c.Nodes[0], withholder, nearRoundTrip)
		c.Connect(c.Nodes[1], withholder, time.Millisecond)
	}
	c.Connect(c.Nodes[1], c.Nodes[2], 5*nearRoundTrip)
	for range 12 {
		c.members[0].startLane(100)
	}
	c.Run(5 * time.Second)
	for _, withholder := range c.members[3:] {
		withholder.startWithholding()
	}
	if result := c.measureRun(6 * time.Second); result.maxLatency > 1250*time.Millisecond {
		t.Fatalf("result is %+v, expected a latency of at most 1.25 s", result)
	}
	c.requireDelivery(time.Second)
}

func TestKeepSlowPeerWhileOthersDeliver(t *testing.T) {
	c := newGraphCluster(t, 4, [2]int{0, 1}, [2]int{0, 2})
	c.startLanes(1, 100)
	c.Run(time.Second)
	// Node 3 has open repairs at node 1 before it meets node 2.
	c.members[1].startWithholding()
	c.Connect(c.Nodes[1], c.Nodes[3], nearRoundTrip)
	c.Run(3 * time.Second)
	c.Connect(c.Nodes[2], c.Nodes[3], nearRoundTrip)
	if c.Run(3 * withholdingTimeout); len(c.Closures) > 0 {
		t.Fatalf("closures are %v, expected none", c.Closures)
	}
	c.requireDelivery(time.Second)
}
