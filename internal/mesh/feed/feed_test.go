package feed_test

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"testing"
	"time"

	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/mesh/feed"
	"github.com/haltsafe/haltsafe/internal/mesh/meshtest"
)

const roundTrip = 20 * time.Millisecond

// flooder is a topic of up to 64 items. Each message and inventory is a bitmap.
type flooder struct {
	*meshtest.Node
	feeds *feed.Feeds
	items uint64
	// claimedItems are announced and never sent.
	claimedItems  uint64
	isWithholding bool
	requestCount  int
}

func (*flooder) AddPeer(*mesh.Peer)                    {}
func (*flooder) RemovePeer(*mesh.Peer)                 {}
func (*flooder) ResumeSending(*mesh.Peer)              {}
func (*flooder) HandleStatus(*mesh.Peer, []byte) error { return nil }

func (f *flooder) AppendStatus(buffer []byte, _ *mesh.Peer) []byte {
	return binary.BigEndian.AppendUint64(buffer, f.items|f.claimedItems)
}

func (f *flooder) IsMissing(_ *mesh.Peer, inventory []byte) bool {
	return binary.BigEndian.Uint64(inventory)&^f.items != 0
}

func (f *flooder) SendMissing(to *mesh.Peer, inventory []byte) error {
	f.requestCount++
	f.sendItems(f.items&^binary.BigEndian.Uint64(inventory), to)
	return nil
}

func (f *flooder) HandleMessage(from *mesh.Peer, message []byte) error {
	if items := binary.BigEndian.Uint64(message) &^ f.items; items != 0 {
		f.items |= items
		f.feeds.MarkUseful(from, mesh.ProtocolVotes, bits.OnesCount64(items))
		f.sendItems(items, f.feeds.GetSubscribers()...)
	}
	return nil
}

func (f *flooder) sendItems(items uint64, recipients ...*mesh.Peer) {
	for _, to := range recipients {
		if items != 0 && !f.isWithholding {
			f.Mesh.SendUrgent(to, mesh.ProtocolVotes, 0, binary.BigEndian.AppendUint64(nil, items))
		}
	}
}

type cluster struct {
	*meshtest.Network
	flooders  []*flooder
	itemCount int
}

func newCluster(seed uint64, nodeCount int) *cluster {
	c := &cluster{Network: meshtest.NewNetwork(seed)}
	for range nodeCount {
		c.addNode(meshtest.NodeOptions{Power: 1})
	}
	return c
}

func (c *cluster) addNode(options meshtest.NodeOptions) *flooder {
	f := &flooder{}
	f.Node = c.AddNode(options, func(m *mesh.Mesh) {
		f.feeds = feed.New(m)
		f.feeds.Register(mesh.ProtocolVotes, f)
	})
	c.flooders = append(c.flooders, f)
	return f
}

// floodItem returns the time until every node has a new item of origin.
func (c *cluster) floodItem(t *testing.T, origin *flooder) time.Duration {
	t.Helper()
	item, startedAt := uint64(1)<<c.itemCount, c.Now()
	c.itemCount++
	origin.Call(func() {
		origin.items |= item
		origin.sendItems(item, origin.Mesh.GetPeers()...)
	})
	if !c.RunUntil(10*time.Second, func() bool {
		for _, f := range c.flooders {
			if f.items&item == 0 {
				return false
			}
		}
		return true
	}) || len(c.Closures) > 0 {
		t.Fatalf("item %d did not reach every node; closures are %v", c.itemCount-1, c.Closures)
	}
	return c.Now() - startedAt
}

func getRoundTrip(_, _ *meshtest.Node) time.Duration { return roundTrip }

func TestFeedsDeliverWithoutRepairAndWithinBounds(t *testing.T) {
	c := newCluster(1, 100)
	c.ConnectRandomly(8, getRoundTrip)
	c.Run(2 * time.Second)
	if duration := c.floodItem(t, c.flooders[0]); duration > 5*roundTrip {
		t.Errorf("flood took %v, expected at most %v", duration, 5*roundTrip)
	}
	total := 0
	for _, f := range c.flooders {
		count := len(f.feeds.GetSubscribers())
		if total += count; count > feed.SlotCount {
			t.Errorf("%v has %d subscribers, limit is %d", f, count, feed.SlotCount)
		}
	}
	if expected := feed.SourceCount * len(c.flooders); total != expected {
		t.Errorf("there are %d subscriptions, expected %d", total, expected)
	}
}

func TestWithholdingFeedsAreReplaced(t *testing.T) {
	c := newCluster(2, 60)
	c.ConnectRandomly(10, getRoundTrip)
	c.Run(2 * time.Second)
	for _, f := range c.flooders[20:] {
		f.isWithholding = true
	}
	first := c.floodItem(t, c.flooders[0])
	for index := range 20 {
		c.floodItem(t, c.flooders[index])
		c.Run(time.Second)
	}
	if last := c.floodItem(t, c.flooders[0]); first < 150*time.Millisecond || last > 5*roundTrip {
		t.Errorf("floods took %v and then %v, expected a repair and then at most %v", first, last, 5*roundTrip)
	}
}

func TestItemCrossesHubWithoutSlots(t *testing.T) {
	c := newCluster(3, 30)
	for _, leaf := range c.flooders[1:] {
		c.Connect(c.flooders[0].Node, leaf.Node, roundTrip)
	}
	c.Run(time.Second)
	guarded := c.addNode(meshtest.NodeOptions{IsGuarded: true})
	c.Connect(c.flooders[0].Node, guarded.Node, roundTrip)
	c.Run(time.Second)
	if subscribers := c.flooders[0].feeds.GetSubscribers(); subscribers[len(subscribers)-1].ID != guarded.ID {
		t.Error("a sentry without a free slot does not serve its validator")
	}
	c.floodItem(t, c.flooders[1])
	c.Run(roundTrip)
	if count := len(c.flooders[0].feeds.GetSubscribers()); count != feed.MaxSubscribers+1 {
		t.Errorf("the hub has %d subscribers after a repair, expected its validator and %d", count, feed.MaxSubscribers)
	}
}

func TestFalseInventoriesDoNotStarveRepair(t *testing.T) {
	c := newCluster(4, 40)
	requester, holder, liars := c.flooders[0], c.flooders[1], c.flooders[2:]
	for _, liar := range liars {
		liar.claimedItems = 1 << 63
		c.Connect(requester.Node, liar.Node, 4*roundTrip)
	}
	c.Run(10 * time.Second)
	holder.items = 1
	c.Connect(requester.Node, holder.Node, 5*roundTrip)
	if !c.RunUntil(500*time.Millisecond, func() bool { return requester.items == 1 }) {
		t.Error("the item of the only correct peer is missing after 500 ms")
	}
	if count := liars[0].requestCount; count > 10 {
		t.Errorf("a peer that never delivers got %d requests in 10 s, expected at most 10", count)
	}
}

func TestAnswersToOnePeerAreLimited(t *testing.T) {
	c := newCluster(5, 2)
	requester, holder := c.flooders[0], c.flooders[1]
	c.Connect(requester.Node, holder.Node, roundTrip)
	c.Run(time.Second)
	holder.requestCount = 0
	for range 100 {
		requester.Call(func() {
			request := requester.AppendStatus([]byte{0, byte(mesh.ProtocolVotes)}, nil)
			requester.Mesh.SendUrgent(requester.Mesh.GetPeers()[0], mesh.ProtocolFeeds, 0, request)
		})
		c.Run(10 * time.Millisecond)
	}
	if holder.requestCount != 11 {
		t.Errorf("100 requests in 1 s got %d answers, expected 11", holder.requestCount)
	}
}

func TestSubscribersLeaveOverloadedFeed(t *testing.T) {
	c := newCluster(6, 40)
	c.ConnectRandomly(8, getRoundTrip)
	c.Run(time.Second)
	busy := slices.MaxFunc(c.flooders, func(first, second *flooder) int {
		return len(first.feeds.GetSubscribers()) - len(second.feeds.GetSubscribers())
	})
	for _, f := range c.flooders {
		f.Mesh.Self.Load = 0.9
	}
	if c.Run(5 * time.Second); len(busy.feeds.GetSubscribers()) != feed.SlotCount {
		t.Fatalf("%d subscribers remain while all nodes are busy, expected all", len(busy.feeds.GetSubscribers()))
	}
	for _, f := range c.flooders {
		f.Mesh.Self.Load = 0.7
	}
	busy.Mesh.Self.Load = 1
	if c.Run(5 * time.Second); len(busy.feeds.GetSubscribers()) > 0 {
		t.Fatalf("an overloaded node has %d subscribers, expected 0", len(busy.feeds.GetSubscribers()))
	}
}
