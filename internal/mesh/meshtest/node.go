package meshtest

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"crypto/sha512"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/mesh"
)

const (
	defaultUplinkRate = 12.5e6
	jobDuration       = time.Millisecond
	// TCP keeps a backlog at its senders, so a packet of segmentBytes waits at most routerQueueDelay for other
	// connections.
	segmentBytes     = 1400
	routerQueueDelay = 100 * time.Millisecond
)

// NodeOptions describes a node.
type NodeOptions struct {
	Power int64
	// Validator is the key that has Power. It defaults to one that no other node has.
	Validator chain.Address
	// UplinkRate is in bytes per second. It defaults to 100 Mbit/s.
	UplinkRate float64
	// DownlinkRate is in bytes per second, and zero means unlimited.
	DownlinkRate float64
	// ReceiveWindowBytes is what one connection brings in each round trip, as with packet loss. Zero means unlimited.
	ReceiveWindowBytes int
	// IsPrivate clears Self.IsPublic. IsGuarded does that too, and makes every peer the node's sentry.
	IsPrivate, IsGuarded bool
}

// Node is one simulated process.
type Node struct {
	NodeOptions
	ID    mesh.NodeID
	Index int
	// Mesh is nil while the node is killed. Change its protocols' state only within Call.
	Mesh                   *mesh.Mesh
	SentPackets, SentBytes int

	network                         *Network
	build                           func(*mesh.Mesh)
	links                           map[*Node]*link
	startedAt, wakeAt, uplinkFreeAt time.Duration
	// urgentFreeAt is uplinkFreeAt for urgent packets, which wait only for each other.
	urgentFreeAt   time.Duration
	downlinkFreeAt time.Duration
	isSilent       bool
	// heldDeliveries wait for the end of the silence.
	heldDeliveries []func()
}

// link is one direction of a connection.
type link struct {
	roundTrip time.Duration
	// arrivesAt is when the last packet will have crossed the downlink.
	arrivesAt time.Duration
	// windowFreeAt is when the last packet will have passed the receiver's ReceiveWindowBytes.
	windowFreeAt time.Duration
	// packets and urgentPackets are in flight, oldest first.
	packets, urgentPackets [][]byte
}

// AddNode starts a node. build creates its protocols, now and at each Restart.
func (n *Network) AddNode(options NodeOptions, build func(*mesh.Mesh)) *Node {
	options.UplinkRate = cmp.Or(options.UplinkRate, defaultUplinkRate)
	node := &Node{
		NodeOptions: options, ID: sha256.Sum256(fmt.Append(nil, n.Random.Uint64())), Index: len(n.Nodes),
		network: n, build: build, links: map[*Node]*link{},
	}
	for _, other := range n.Nodes {
		if other.Mesh != nil {
			other.Mesh.Self.TotalPower += options.Power
		}
	}
	n.Nodes, n.nodesByID[node.ID] = append(n.Nodes, node), node
	node.Restart()
	return node
}

func (n *Node) String() string { return fmt.Sprintf("node %d", n.Index) }

// Kill discards the node's state, and resets its connections.
func (n *Node) Kill() {
	n.Mesh = nil
	for _, peer := range n.network.Nodes {
		if n.links[peer] != nil {
			n.network.Disconnect(n, peer)
		}
	}
}

// Restart kills the node, and starts it without connections.
func (n *Node) Restart() {
	n.Kill()
	self := mesh.Self{
		ID: n.ID, ChainID: "meshtest", Power: n.Power, Credential: n.getCredential(),
		IsPublic: !n.IsPrivate && !n.IsGuarded, UplinkRate: n.UplinkRate,
	}
	for _, other := range n.network.Nodes {
		self.TotalPower += other.Power
	}
	n.startedAt, n.wakeAt = n.network.now, mesh.Never
	n.Mesh = mesh.New(self, driver{n}, rand.New(rand.NewPCG(n.network.Random.Uint64(), 0)))
	n.Call(func() { n.build(n.Mesh) })
}

func (n *Node) getCredential() []byte {
	if n.Power == 0 {
		return nil
	}
	return n.ID[:8]
}

// DialRandomly connects a running node to up to dialCount more running nodes.
func (n *Node) DialRandomly(dialCount int, getRoundTrip func(a, b *Node) time.Duration) {
	for _, index := range n.network.Random.Perm(len(n.network.Nodes)) {
		target := n.network.Nodes[index]
		if dialCount > 0 && target != n && n.Mesh != nil && target.Mesh != nil && n.links[target] == nil {
			n.network.Connect(n, target, getRoundTrip(n, target))
			dialCount--
		}
	}
}

// SetSilent holds back every packet to and from the node, as a cut does to TCP. Its timers go on, and no connection
// ends. The packets arrive when the silence ends.
func (n *Node) SetSilent(isSilent bool) {
	held := n.heldDeliveries
	n.isSilent, n.heldDeliveries = isSilent, nil
	for _, deliver := range held {
		deliver()
	}
}

// Call runs an event in the node's loop at once, unless the node is killed. Calls for one node must not nest.
func (n *Node) Call(run func()) {
	if n.Mesh == nil {
		return
	}
	now := n.network.now - n.startedAt
	n.Mesh.SetTime(now)
	run()
	if deadline := n.Mesh.Flush(); deadline < n.wakeAt || n.wakeAt <= now {
		if n.wakeAt = deadline; deadline != mesh.Never {
			n.scheduleCall(deadline-now, func() {})
		}
	}
}

// scheduleCall drops the event if the node is killed first.
func (n *Node) scheduleCall(delay time.Duration, run func()) {
	current := n.Mesh
	n.network.Schedule(delay, func() {
		if n.Mesh == current {
			n.Call(run)
		}
	})
}

func (n *Node) addPeer(peer *Node) {
	n.Call(func() {
		n.Mesh.AddPeer(mesh.Link{
			ID: peer.ID, Power: peer.Power, RoundTrip: n.links[peer].roundTrip, IsGuarded: peer.IsGuarded,
			HasReservedLanes: peer.IsGuarded,
		})
	})
}

// driver implements mesh.Driver. Its signatures are plain hashes, which are fast and can be forged.
type driver struct{ *Node }

func (d driver) SendPacket(to mesh.NodeID, packet []byte, isUrgent bool) {
	network, receiver := d.network, d.network.nodesByID[to]
	connection := d.links[receiver]
	if connection == nil {
		return
	}
	d.SentPackets++
	d.SentBytes += len(packet)
	duration := time.Duration(float64(len(packet)) / d.UplinkRate * 1e9)
	d.uplinkFreeAt = max(d.uplinkFreeAt, network.now) + duration
	inFlight, sentAt := &connection.packets, d.uplinkFreeAt
	if isUrgent {
		d.urgentFreeAt = max(d.urgentFreeAt, network.now) + duration
		inFlight, sentAt = &connection.urgentPackets, d.urgentFreeAt
	}
	if receiver.ReceiveWindowBytes > 0 {
		sentAt = max(sentAt, connection.windowFreeAt) +
			connection.roundTrip*time.Duration(len(packet))/time.Duration(receiver.ReceiveWindowBytes)
		connection.windowFreeAt = sentAt
	}
	*inFlight = append(*inFlight, packet)
	var deliver func()
	deliver = func() {
		switch {
		case d.links[receiver] != connection:
		case d.isSilent:
			d.heldDeliveries = append(d.heldDeliveries, deliver)
		case receiver.isSilent:
			receiver.heldDeliveries = append(receiver.heldDeliveries, deliver)
		default:
			oldest := (*inFlight)[0]
			*inFlight = slices.Delete(*inFlight, 0, 1)
			receiver.Call(func() { receiver.Mesh.HandlePacket(d.ID, oldest) })
		}
	}
	network.Schedule(sentAt-network.now+connection.roundTrip/2, func() {
		receiver.crossDownlink(connection, len(packet), deliver)
	})
}

func (n *Node) crossDownlink(connection *link, byteCount int, deliver func()) {
	if n.DownlinkRate == 0 {
		deliver()
		return
	}
	n.downlinkFreeAt = max(n.downlinkFreeAt, n.network.now) + time.Duration(float64(byteCount)/n.DownlinkRate*1e9)
	delay := n.GetDownlinkDelay()
	if byteCount <= segmentBytes {
		delay = min(delay, routerQueueDelay)
	}
	connection.arrivesAt = max(connection.arrivesAt, n.network.now+delay)
	n.network.Schedule(connection.arrivesAt-n.network.now, deliver)
}

func (d driver) ClosePeer(id mesh.NodeID, reason error) {
	network, peer := d.network, d.network.nodesByID[id]
	connection := d.links[peer]
	network.Closures = append(network.Closures, Closure{d.Node, peer, reason})
	network.Schedule(0, func() {
		if d.links[peer] == connection {
			network.Disconnect(d.Node, peer)
		}
	})
}

func (d driver) StartJob(work, finish func()) {
	d.scheduleCall(jobDuration, func() {
		work()
		finish()
	})
}

func (d driver) Sign(signBytes []byte) chain.Signature { return ComputeSignature(d.ID, signBytes) }

func (driver) VerifySignature(signer mesh.NodeID, signBytes []byte, signature chain.Signature) bool {
	return signature == ComputeSignature(signer, signBytes)
}

func (d driver) ResolveStakes(id mesh.NodeID, credential []byte) ([]mesh.Stake, error) {
	if len(credential) == 0 {
		return nil, nil
	}
	if node := d.network.nodesByID[id]; node != nil && bytes.Equal(credential, node.getCredential()) {
		return []mesh.Stake{{Validator: cmp.Or(node.Validator, chain.Address(id[:])), Power: node.Power}}, nil
	}
	return nil, fmt.Errorf("credential %x is not that of node %v", credential, id)
}

// ComputeSignature returns what the node signer gets from Sign.
func ComputeSignature(signer mesh.NodeID, signBytes []byte) chain.Signature {
	return sha512.Sum512(slices.Concat(signer[:], signBytes))
}

// GetDownlinkDelay returns how long the downlink needs for its backlog.
func (n *Node) GetDownlinkDelay() time.Duration { return max(n.downlinkFreeAt-n.network.now, 0) }
