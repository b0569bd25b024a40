package routing

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/mesh/feed"
	"github.com/haltsafe/haltsafe/internal/mesh/identity/identitytest"
	"github.com/haltsafe/haltsafe/internal/mesh/meshtest"
)

const otherTopic Topic = 1

type testNode struct {
	*meshtest.Node
	*Router
	received   []Message
	checkCount int
}

type cluster struct {
	*meshtest.Network
	*testing.T
	state *chain.State
	nodes []*testNode
}

func newCluster(t *testing.T, seed uint64, validatorCount int) *cluster {
	state := chaintest.NewChain(slices.Repeat([]int64{10}, validatorCount)...).State
	return &cluster{Network: meshtest.NewNetwork(seed), T: t, state: state}
}

// newMesh has a node for each validator, and then one for each of extraIndexes.
func newMesh(t *testing.T, seed uint64, validatorCount, dialCount int, extraIndexes ...int) *cluster {
	c := newCluster(t, seed, validatorCount)
	for index := range validatorCount {
		c.addNode(index)
	}
	for _, index := range extraIndexes {
		c.addNode(index)
	}
	c.ConnectRandomly(dialCount, identitytest.GetRoundTrip)
	c.Network.Run(2 * time.Second)
	return c
}

// newLine connects each node to the next. An element of nodes lists the validators of one.
func newLine(t *testing.T, validatorCount int, nodes ...[]int) *cluster {
	c := newCluster(t, 1, validatorCount)
	for _, indexes := range nodes {
		if n := c.addNode(indexes...); n.Index > 0 {
			c.Connect(c.nodes[n.Index-1].Node, n.Node, 10*time.Millisecond)
		}
	}
	c.Network.Run(time.Second)
	return c
}

func (c *cluster) getAddress(index int) chain.Address { return c.state.Validators.At(index).Address }

func (c *cluster) addNode(validatorIndexes ...int) *testNode {
	n, keys := &testNode{}, []chain.PublicKey(nil)
	for _, index := range validatorIndexes {
		keys = append(keys, c.state.Validators.At(index).PublicKey)
	}
	n.Node = c.AddNode(meshtest.NodeOptions{Power: 10 * int64(len(keys))}, func(m *mesh.Mesh) {
		directory := identitytest.NewDirectory(m, c.state, keys, &n.checkCount)
		n.Router = New(m, feed.New(m), directory, func(message Message) { n.received = append(n.received, message) })
	})
	c.nodes = append(c.nodes, n)
	return n
}

func (c *cluster) sendMessage(from *testNode, topic Topic, to chain.Address, payload string) {
	message := Message{Topic: topic, To: to, Payload: []byte(payload), IsVeto: strings.HasSuffix(payload, "veto")}
	message.IgnoresLimit = strings.HasPrefix(payload, "abuse")
	from.Call(func() {
		if err := from.Send(message); err != nil {
			c.Fatal(err)
		}
	})
}

func (n *testNode) countReceived(payload string) (count int) {
	for _, message := range n.received {
		if string(message.Payload) == payload && message.IsVeto == strings.HasSuffix(payload, "veto") {
			count++
		}
	}
	return count
}

// expectDelivery fails unless, after duration, recipients have payload once and no other node has it.
func (c *cluster) expectDelivery(duration time.Duration, payload string, recipients ...*testNode) {
	c.Helper()
	c.Network.Run(duration)
	for _, n := range c.nodes {
		if count := n.countReceived(payload); count > 1 || (count == 1) != slices.Contains(recipients, n) {
			c.Fatalf("%v has %d copies of %.20q; closures are %v", n.Node, count, payload, c.Closures)
		}
	}
}

func withholdMessages(nodes ...*testNode) {
	for _, n := range nodes {
		n.Mesh.IsWithheld = func(protocol mesh.ProtocolID, header []byte) bool {
			return protocol == mesh.ProtocolRouting && IsForwarded(header)
		}
	}
}

func TestDeliverOnceToEveryNodeOfValidator(t *testing.T) {
	c := newMesh(t, 1, 60, 3, 5, 5)
	for _, from := range []*testNode{c.nodes[0], c.nodes[31], c.nodes[5]} {
		c.sendMessage(from, otherTopic, c.getAddress(5), from.String())
		c.expectDelivery(500*time.Millisecond, from.String(), c.nodes[5], c.nodes[60], c.nodes[61])
	}
	if message := c.nodes[60].received[1]; message.From != c.getAddress(31) || message.Topic != otherTopic {
		t.Errorf("message is %+v, expected topic %d from %v", message, otherTopic, c.getAddress(31))
	}
	for _, size := range []int{10, MaxPayloadBytes} {
		payload := string(make([]byte, size))
		c.sendMessage(c.nodes[7], otherTopic, chain.Address{}, payload)
		c.expectDelivery(2*time.Second, payload, c.nodes...)
	}
	if err := c.nodes[0].Send(Message{Payload: make([]byte, MaxPayloadBytes+1)}); err == nil || len(c.Closures) > 0 {
		t.Errorf("an oversized payload gives %v and closures are %v, expected an error and none", err, c.Closures)
	}
}

func TestOriginWithoutSubscribersSendsLargeBroadcastToFewPeers(t *testing.T) {
	c := newCluster(t, 1, 20)
	origin := c.addNode(0)
	for index := 1; index < 20; index++ {
		n := c.addNode(index)
		n.Mesh.IsWithheld = func(protocol mesh.ProtocolID, header []byte) bool {
			const requestKind = 0
			return protocol == mesh.ProtocolFeeds && header[0] != requestKind
		}
		c.Connect(origin.Node, n.Node, 10*time.Millisecond)
	}
	c.Network.Run(2 * time.Second)
	copyCount, payload := 0, string(make([]byte, 2*maxUrgentBytes))
	origin.Mesh.IsWithheld = func(protocol mesh.ProtocolID, header []byte) bool {
		if protocol == mesh.ProtocolRouting && header[0] == kindFlooded {
			copyCount++
		}
		return false
	}
	if c.sendMessage(origin, otherTopic, chain.Address{}, payload); copyCount != minLargeFloodRecipients {
		t.Errorf("origin sent %d copies, expected %d", copyCount, minLargeFloodRecipients)
	}
	c.expectDelivery(2*time.Second, payload, c.nodes...)
}

func TestRouteThroughKeylessNodesToNodeOfManyKeys(t *testing.T) {
	c := newLine(t, 4, []int{0}, nil, nil, nil, nil, []int{1, 2, 3})
	c.sendMessage(c.nodes[0], otherTopic, c.getAddress(3), "request")
	c.expectDelivery(200*time.Millisecond, "request", c.nodes[5])
	c.sendMessage(c.nodes[5], otherTopic, c.getAddress(0), "answer")
	c.expectDelivery(200*time.Millisecond, "answer", c.nodes[0])
	if origins := c.nodes[0].received[0].Origins; len(origins) != 3 {
		t.Errorf("origins are %v, expected 3", origins)
	}
}

func TestRoutesFollowFailuresAndRestarts(t *testing.T) {
	c := newMesh(t, 2, 40, 4)
	for _, n := range c.nodes[25:] {
		n.Kill()
	}
	c.nodes[1].Restart()
	c.nodes[1].DialRandomly(4, identitytest.GetRoundTrip)
	c.Network.Run(time.Second)
	for _, from := range c.nodes[:25] {
		c.sendMessage(from, otherTopic, c.getAddress(1), from.String())
		c.expectDelivery(500*time.Millisecond, from.String(), c.nodes[1])
	}
	if count := len(c.nodes[0].table.routes); count != 25 {
		t.Errorf("a table has %d routes, expected the 25 of running nodes", count)
	}
}

func TestDeadNodesCostNoPacketsAndFewAnnouncements(t *testing.T) {
	c := newMesh(t, 4, 90, 4)
	survivors, dead := c.nodes[:60], c.nodes[60:]
	// The withdrawal then needs longer than one holdDownTime to reach all nodes.
	for _, n := range survivors {
		n.Call(func() { n.Mesh.SetStatusInterval(mesh.MaxStatusInterval) })
	}
	c.Network.Run(2 * mesh.MaxStatusInterval)
	for _, n := range dead {
		n.Kill()
	}
	const duration = 8 * holdDownTime
	countTraffic := func() (packetCount, byteCount int) {
		for _, n := range survivors {
			n.SentPackets, n.SentBytes = 0, 0
		}
		c.Network.Run(duration)
		for _, n := range survivors {
			packetCount, byteCount = packetCount+n.SentPackets, byteCount+n.SentBytes
		}
		return packetCount, byteCount
	}
	packetCount, byteCount := countTraffic()
	idlePacketCount, idleByteCount := countTraffic()
	linkCount := 0
	for _, n := range survivors {
		linkCount += len(n.Mesh.GetPeers())
	}
	if count := (byteCount - idleByteCount) / announcedRouteBytes / linkCount; count > 4*len(dead) ||
		packetCount > idlePacketCount*21/20 {
		t.Errorf("%d dead nodes cost %d announcements per link and %d packets, expected at most %d and about %d", len(dead),
			count, packetCount, 4*len(dead), idlePacketCount)
	}
}

func TestFindLongerRouteAfterHoldDown(t *testing.T) {
	c := newLine(t, 2, []int{0}, nil, nil, nil, nil, nil, []int{1})
	shortcut := c.addNode()
	c.Connect(c.nodes[0].Node, shortcut.Node, time.Millisecond)
	c.Connect(c.nodes[6].Node, shortcut.Node, time.Millisecond)
	c.Network.Run(time.Second)
	shortcut.Kill()
	c.Network.Run(3*holdDownTime/2 + time.Second)
	c.sendMessage(c.nodes[0], otherTopic, c.getAddress(1), "request")
	c.expectDelivery(200*time.Millisecond, "request", c.nodes[6])
}

// attractMessages makes each of liars announce that it is next to every other node, and drop what it gets.
func (c *cluster) attractMessages(liars ...*testNode) {
	withholdMessages(liars...)
	for _, liar := range liars {
		liar.Call(func() {
			for _, to := range liar.table.listTargets(func(*route) bool { return true }) {
				liar.table.changeRoute(to).isOwn = true
			}
		})
	}
	c.Network.Run(time.Second)
}

func TestAnswersAndVetoPassLyingRoutes(t *testing.T) {
	c := newMesh(t, 3, 45, 5, 0)
	c.attractMessages(c.nodes[31:45]...)
	c.sendMessage(c.nodes[1], RecoveryTopic, chain.Address{}, "challenge")
	c.expectDelivery(time.Second, "challenge", c.nodes...)
	for _, attester := range c.nodes[:31] {
		c.sendMessage(attester, RecoveryTopic, c.getAddress(1), "answer")
	}
	c.sendMessage(c.nodes[0], RecoveryTopic, c.getAddress(0), "veto")
	c.expectDelivery(time.Second, "veto", c.nodes[0], c.nodes[45])
	if count := c.nodes[1].countReceived("answer"); count != 31 {
		t.Errorf("the collector has %d answers, expected 31", count)
	}
}

func TestExhaustedBudgetsDelayNoVeto(t *testing.T) {
	// The original uses up its other budgets, and the node of its clone that of vetoes.
	c := newLine(t, 2, []int{0}, []int{1}, nil, []int{0})
	original, clone := c.nodes[0], c.nodes[3]
	for range 5000 {
		c.sendMessage(original, RecoveryTopic, c.getAddress(1), "flood")
		c.sendMessage(clone, RecoveryTopic, c.getAddress(0), "false veto")
	}
	for range 500 {
		c.sendMessage(original, RecoveryTopic, chain.Address{}, "flood")
	}
	c.sendMessage(original, RecoveryTopic, c.getAddress(0), "veto")
	c.expectDelivery(200*time.Millisecond, "veto", original, clone)
	// The vetoes of several keys go to all nodes, on a live chain too.
	for _, n := range c.nodes {
		n.SetChainLive(true)
	}
	for index := range 10 * 12 {
		payload := fmt.Sprint(index, " veto")
		c.sendMessage(original, RecoveryTopic, chain.Address{}, payload)
		c.expectDelivery(time.Second/12, payload, c.nodes...)
	}
}

func TestFloodUsesOnlyBudgetOfItsNode(t *testing.T) {
	c := newLine(t, 2, []int{0}, []int{0}, nil, []int{1})
	for range 500 {
		c.sendMessage(c.nodes[1], otherTopic, chain.Address{}, "flood")
	}
	c.sendMessage(c.nodes[0], otherTopic, chain.Address{}, "primary")
	c.expectDelivery(100*time.Millisecond, "primary", c.nodes...)
	if count, limit := c.nodes[3].countReceived("flood"), memberLimits[classBroadcast].burst; count != limit {
		t.Errorf("%d flooded messages have arrived, expected %d", count, limit)
	}
	for range maxPeerBroadcastBurst {
		c.sendMessage(c.nodes[1], otherTopic, chain.Address{}, "abuse")
	}
	if c.Network.Run(100 * time.Millisecond); len(c.Closures) != 2 {
		t.Errorf("closures are %v, expected both peers of the flooder", c.Closures)
	}
}

func TestDisconnectFlooderByBytesAndSoonerOnLiveChain(t *testing.T) {
	for _, isLive := range []bool{false, true} {
		c := newLine(t, 2, []int{0}, []int{1})
		c.nodes[1].SetChainLive(isLive)
		for range maxPeerBroadcastBurst / 2 * 3 / 4 {
			c.sendMessage(c.nodes[0], otherTopic, chain.Address{}, "abuse"+string(make([]byte, bytesPerToken)))
			c.Network.Run(time.Millisecond)
		}
		if c.Network.Run(100 * time.Millisecond); len(c.Closures) > 0 != isLive {
			t.Errorf("isLive=%v: closures are %v, expected one only on a live chain", isLive, c.Closures)
		}
	}
}

func TestChallengeRefusedOnLiveChainArrivesOnceItStalls(t *testing.T) {
	c := newLine(t, 2, []int{0}, []int{1})
	collector, receiver := c.nodes[0], c.nodes[1]
	receiver.SetChainLive(true)
	for range 12 + memberLimits[classLiveBroadcast].burst + outsiderLimits[classLiveReserve].burst {
		c.sendMessage(collector, RecoveryTopic, chain.Address{}, "earlier")
	}
	c.sendMessage(collector, RecoveryTopic, chain.Address{}, "challenge")
	c.expectDelivery(500*time.Millisecond, "challenge", collector)
	receiver.SetChainLive(false)
	c.expectDelivery(500*time.Millisecond, "challenge", collector, receiver)
}

// The sizes are those of 1,000 validators: two challenges, each with a bundle for its quorum and one for late answers.
func TestLiveChainCarriesCollectionOfGrantsButNoFloodOfAllValidators(t *testing.T) {
	c := newLine(t, 3, []int{0}, []int{1}, []int{2})
	for _, n := range c.nodes {
		n.SetChainLive(true)
	}
	for index, kibibytes := range []int{96, 150, 175, 44, 98, 123} {
		payload := fmt.Sprint(index, string(make([]byte, kibibytes<<10)))
		c.sendMessage(c.nodes[0], RecoveryTopic, chain.Address{}, payload)
		c.expectDelivery(300*time.Millisecond, payload, c.nodes...)
	}
	for range 90 {
		c.sendMessage(c.nodes[0], RecoveryTopic, chain.Address{}, "flood")
		c.sendMessage(c.nodes[2], RecoveryTopic, chain.Address{}, "flood")
	}
	c.Network.Run(50 * time.Millisecond)
	limit := 2*memberLimits[classLiveBroadcast].burst + outsiderLimits[classLiveReserve].burst
	if count := c.nodes[1].countReceived("flood"); count > limit {
		t.Errorf("%d flooded messages have arrived, expected at most %d", count, limit)
	}
	c.sendMessage(c.nodes[1], RecoveryTopic, chain.Address{}, "challenge")
	c.expectDelivery(50*time.Millisecond, "challenge", c.nodes...)
}

func TestReplayedMessagesLeaveBudgetOfTheirOrigin(t *testing.T) {
	c := newLine(t, 2, []int{0}, nil, []int{1})
	origin, replayer := c.nodes[0], c.nodes[1]
	origin.sequence = 1000
	c.sendMessage(origin, otherTopic, chain.Address{}, "first")
	c.expectDelivery(100*time.Millisecond, "first", c.nodes...)
	for sequence := range uint64(500) {
		old := signMessage(origin.Mesh, origin.own, header{Incarnation: origin.incarnation, Sequence: sequence}, nil)
		replayer.Call(func() { replayer.sendMessage(replayer.Mesh.FindPeer(c.nodes[2].ID), kindFlooded, 0, 0, old) })
	}
	c.sendMessage(origin, otherTopic, chain.Address{}, "second")
	c.expectDelivery(50*time.Millisecond, "second", c.nodes...)
}

func TestRefuseMessageWithFalseOrigin(t *testing.T) {
	c := newLine(t, 2, []int{0}, nil, []int{1})
	forger := c.nodes[1]
	forger.Call(func() {
		forged := signMessage(forger.Mesh, c.nodes[0].own, header{From: c.getAddress(0)}, []byte("forged"))
		forger.sendMessage(forger.Mesh.FindPeer(c.nodes[2].ID), kindFlooded, 0, 0, forged)
	})
	if c.expectDelivery(100*time.Millisecond, "forged"); len(c.Closures) != 1 || c.Closures[0].Peer != forger.Node {
		t.Errorf("closures are %v, expected that of the forger", c.Closures)
	}
}

func TestDamagedMessagesCauseNoPanicOrDelivery(t *testing.T) {
	c := newLine(t, 2, []int{0}, []int{1})
	sender, receiver := c.nodes[0], c.nodes[1]
	signed := signMessage(sender.Mesh, sender.own, header{}, []byte("payload"))
	signed.encoded[20] ^= 1
	origin := sender.own.Encode()
	message := slices.Concat([]byte{kindFlooded}, make([]byte, hopBytes-1), []byte{byte(len(origin))}, origin,
		signed.encoded)
	receiver.Call(func() {
		for range 5000 {
			damaged := slices.Clone(message)
			damaged[c.Random.IntN(1+hopBytes+len(origin))] = byte(c.Random.IntN(4))
			damaged = damaged[:len(damaged)-c.Random.IntN(2)*c.Random.IntN(len(damaged)+1)]
			_ = topic{receiver.Router}.HandleMessage(receiver.Mesh.GetPeers()[0], damaged)
		}
	})
	c.expectDelivery(time.Second, "payload")
}

func TestVetoReachesNodeWithItsOriginsKey(t *testing.T) {
	c := newLine(t, 2, []int{0}, []int{1})
	origin, relay := c.nodes[0], c.nodes[1]
	for payload, expected := range map[string]bool{"veto": true, "challenge": false} {
		c.sendMessage(origin, RecoveryTopic, chain.Address{}, payload)
		c.Network.Run(100 * time.Millisecond)
		if actual := relay.retained[len(relay.retained)-1].mayBeNewTo(relay.mesh.GetPeers()[0]); actual != expected {
			t.Errorf("a %s passes to its origin's node ID: %v, expected %v", payload, actual, expected)
		}
	}
}
