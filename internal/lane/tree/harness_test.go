package tree

import (
	"slices"
	"testing"
	"time"

	"github.com/haltsafe/haltsafe/internal/lane/batch"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/mesh/meshtest"
)

const (
	sealInterval  = 125 * time.Millisecond
	nearRoundTrip = 20 * time.Millisecond
)

// cluster is a network whose nodes follow every lane, and check the contract of batch.Listener at each delivery.
type cluster struct {
	*meshtest.Network
	t       testing.TB
	members []*member
	// sealedAt has every published batch, and tips the last one of each lane.
	sealedAt map[batch.Reference]time.Duration
	tips     map[batch.LaneID]batch.Reference
	// latencies has the time from sealing to each delivery at a node without a fault.
	latencies []time.Duration
	isPaused  bool
}

type member struct {
	*meshtest.Node
	*Trees
	cluster *cluster
	fault
	delivered  map[batch.LaneID][]batch.Reference
	laneFaults map[batch.LaneID]error
	batchError error
	replies    []string
}

// fault changes what a node's Trees receive and report.
type fault struct {
	// interceptMessage reports whether it has consumed message.
	interceptMessage func(from *mesh.Peer, message []byte) bool
	rewriteStatus    func(section []byte) []byte
}

func newCluster(t testing.TB, seed uint64) *cluster {
	return &cluster{
		Network: meshtest.NewNetwork(seed), t: t,
		sealedAt: map[batch.Reference]time.Duration{}, tips: map[batch.LaneID]batch.Reference{},
	}
}

// newRandomCluster returns nodes in four regions, by descending power, with about 2*dialCount peers each.
func newRandomCluster(t testing.TB, seed uint64, nodeCount, dialCount int) *cluster {
	c := newCluster(t, seed)
	for index := range nodeCount {
		c.addMember(meshtest.NodeOptions{Power: int64(nodeCount - index)})
	}
	c.ConnectRandomly(dialCount, getRegionalRoundTrip)
	c.Run(time.Second)
	return c
}

func getRegionalRoundTrip(a, b *meshtest.Node) time.Duration {
	distance := max(a.Index%4-b.Index%4, b.Index%4-a.Index%4)
	return nearRoundTrip + time.Duration(distance)*60*time.Millisecond
}

// newGraphCluster connects the given pairs of indexes over nearRoundTrip.
func newGraphCluster(t testing.TB, nodeCount int, pairs ...[2]int) *cluster {
	c := newCluster(t, 1)
	for range nodeCount {
		c.addMember(meshtest.NodeOptions{Power: 1})
	}
	for _, pair := range pairs {
		c.Connect(c.Nodes[pair[0]], c.Nodes[pair[1]], nearRoundTrip)
	}
	c.Run(time.Second)
	return c
}

func (c *cluster) addMember(options meshtest.NodeOptions) *member {
	added := &member{cluster: c}
	added.Node = c.AddNode(options, func(node *mesh.Mesh) {
		added.Trees = newUnregistered(node, added)
		added.delivered, added.laneFaults = map[batch.LaneID][]batch.Reference{}, map[batch.LaneID]error{}
		node.Register(mesh.ProtocolTrees, added)
	})
	c.members = append(c.members, added)
	return added
}

func (m *member) isFaulty() bool { return m.interceptMessage != nil || m.rewriteStatus != nil }

func (m *member) HandleMessage(from *mesh.Peer, message []byte) error {
	if m.interceptMessage != nil && m.interceptMessage(from, message) {
		return nil
	}
	return m.Trees.HandleMessage(from, message)
}

func (m *member) AppendStatus(buffer []byte, to *mesh.Peer) []byte {
	if m.rewriteStatus != nil {
		return append(buffer, m.rewriteStatus(m.Trees.AppendStatus(nil, to))...)
	}
	return m.Trees.AppendStatus(buffer, to)
}

func (m *member) HandleLane(descriptor batch.Descriptor) error {
	if _, isKnown := m.cluster.tips[descriptor.Lane]; isKnown && m.laneFaults[descriptor.Lane] == nil {
		m.FollowLane(descriptor)
	}
	return nil
}

func (m *member) HandleBatch(received *batch.Batch) error {
	c, earlier := m.cluster, m.delivered[received.Lane]
	sealedAt, isSealed := c.sealedAt[received.Reference]
	if !isSealed {
		c.t.Fatalf("%v got batch %+v, which no owner has sealed", m, received.Reference)
	}
	if len(earlier) > 0 {
		last := earlier[len(earlier)-1]
		if received.Sequence <= last.Sequence || received.Sequence == last.Sequence+1 && received.Previous != last.Hash {
			c.t.Fatalf("%v got batch %d after batch %d, out of order or without a link", m, received.Sequence, last.Sequence)
		}
	}
	m.delivered[received.Lane] = append(earlier, received.Reference)
	if !m.isFaulty() {
		c.latencies = append(c.latencies, c.Now()-sealedAt)
	}
	return m.batchError
}

func (m *member) HandleLaneFault(lane batch.LaneID, reason error) { m.laneFaults[lane] = reason }

func (m *member) HandleReplicaTips(batch.LaneID) {}

func (m *member) HandleSubmission(lane batch.LaneID, _ bool, route batch.Route, payload []byte) {
	m.SendReply(lane, route, payload[:min(len(payload), maxReplyBytes)])
}

func (m *member) HandleReply(_ batch.LaneID, payload []byte) {
	m.replies = append(m.replies, string(payload))
}

func (m *member) openLane() batch.LaneID {
	id := batch.LaneID{Owner: m.ID, Epoch: m.cluster.Random.Uint64()}
	m.cluster.tips[id] = batch.Reference{Lane: id}
	m.Call(func() { m.FollowLane(batch.Descriptor{Lane: id}) })
	return id
}

func (m *member) sealBatch(previous batch.Reference, bodyBytes int) *batch.Batch {
	sealed := batch.Seal(m.Mesh, previous, make([]byte, bodyBytes))
	m.cluster.sealedAt[sealed.Reference] = m.cluster.Now()
	return sealed
}

func (m *member) extendLane(id batch.LaneID, bodyBytes int) batch.Reference {
	sealed := m.sealBatch(m.cluster.tips[id], bodyBytes)
	m.cluster.tips[id] = sealed.Reference
	m.Call(func() { m.PublishBatch(sealed) })
	return sealed.Reference
}

// startLane publishes a batch in each sealInterval, until the node is killed.
func (m *member) startLane(bodyBytes int) batch.LaneID {
	c, id, incarnation := m.cluster, m.openLane(), m.Mesh
	var publishBatch func()
	publishBatch = func() {
		if m.Mesh == incarnation {
			if !c.isPaused {
				m.extendLane(id, bodyBytes)
			}
			c.Schedule(sealInterval, publishBatch)
		}
	}
	c.Schedule(time.Duration(c.Random.Int64N(int64(sealInterval))), publishBatch)
	return id
}

func (c *cluster) startLanes(laneCount, bodyBytes int) {
	for _, owner := range c.members[:laneCount] {
		owner.startLane(bodyBytes)
	}
}

// startWithholding keeps the node receiving and announcing, but makes it serve no peer.
func (m *member) startWithholding() {
	m.interceptMessage = func(_ *mesh.Peer, message []byte) bool {
		return message[0] == kindSubscription
	}
	for _, followed := range m.lanes {
		for _, child := range followed.edges {
			m.removeChild(child)
		}
	}
}

// measurement covers the nodes without a fault, during one call of measureRun.
type measurement struct {
	medianLatency, p99Latency, maxLatency time.Duration
	duplicateShare, meanDepth             float64
	subscriptionCount, gapCount           int64
}

func (c *cluster) sumCounters() (sum Counters) {
	for _, m := range c.members {
		if !m.isFaulty() {
			sum.BatchCount += m.Counters.BatchCount
			sum.BatchBytes += m.Counters.BatchBytes
			sum.DepthSum += m.Counters.DepthSum
			sum.DuplicateBytes += m.Counters.DuplicateBytes
			sum.RepairCount += m.Counters.RepairCount
			sum.TrialCount += m.Counters.TrialCount
			sum.GapCount += m.Counters.GapCount
		}
	}
	return sum
}

func (c *cluster) measureRun(duration time.Duration) measurement {
	c.t.Helper()
	before := c.sumCounters()
	c.latencies = nil
	c.Run(duration)
	after, count := c.sumCounters(), len(c.latencies)
	slices.Sort(c.latencies)
	result := measurement{
		c.latencies[count/2], c.latencies[count*99/100], c.latencies[count-1],
		float64(after.DuplicateBytes-before.DuplicateBytes) / float64(after.BatchBytes-before.BatchBytes),
		float64(after.DepthSum-before.DepthSum) / float64(after.BatchCount-before.BatchCount),
		after.RepairCount + after.TrialCount - before.RepairCount - before.TrialCount, after.GapCount - before.GapCount,
	}
	c.t.Logf("until %v: latency %v, p99 %v, maximum %v; duplicates %.1f%%; depth %.1f; %d subscriptions; %d gaps",
		c.Now(), result.medianLatency.Round(time.Millisecond), result.p99Latency.Round(time.Millisecond),
		result.maxLatency.Round(time.Millisecond), 100*result.duplicateShare, result.meanDepth, result.subscriptionCount,
		result.gapCount)
	return result
}

// requireDelivery fails unless every running node without a fault reaches the current tips within timeout.
func (c *cluster) requireDelivery(timeout time.Duration) {
	c.t.Helper()
	var expectedTips []batch.Reference
	for _, m := range c.members {
		for _, followed := range m.lanes {
			if m.Mesh != nil && followed.isOwn {
				expectedTips = append(expectedTips, c.tips[followed.Lane])
			}
		}
	}
	deadline := c.Now() + timeout
	for _, m := range c.members {
		for _, tip := range expectedTips {
			if m.Mesh != nil && !m.isFaulty() && !c.RunUntil(deadline-c.Now(), func() bool {
				return m.lanesByID[tip.Lane] != nil && m.lanesByID[tip.Lane].getTip() >= tip.Sequence
			}) {
				c.t.Fatalf("%v lacks batch %d of lane %v after %v", m, tip.Sequence, tip.Lane, timeout)
			}
		}
	}
	c.checkInvariants()
}

func (c *cluster) checkInvariants() {
	c.t.Helper()
	for _, closure := range c.Closures {
		if !c.members[closure.Peer.Index].isFaulty() && !c.members[closure.Node.Index].isFaulty() {
			c.t.Fatalf("%v disconnected the correct %v: %v", closure.Node, closure.Peer, closure.Reason)
		}
	}
	for _, m := range c.members {
		sourceCounts := map[*neighbor]int{}
		for _, followed := range m.lanes {
			childCount := 0
			for _, other := range followed.edges {
				childCount += int(encodeBool(other.isChild))
				sourceCounts[other.peer] += int(encodeBool(other.isSource()))
			}
			if childCount != followed.childCount {
				c.t.Fatalf("%v has childCount %d, expected %d", m, followed.childCount, childCount)
			}
		}
		for peer, count := range sourceCounts {
			if peer.sourceCount != count {
				c.t.Fatalf("%v has sourceCount %d, expected %d", m, peer.sourceCount, count)
			}
		}
		if m.store.byteCount > MaxRetainedBytes {
			c.t.Fatalf("%v retains %d bytes, limit is %d", m, m.store.byteCount, MaxRetainedBytes)
		}
	}
}
