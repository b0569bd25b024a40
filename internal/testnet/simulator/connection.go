package simulator

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/replication"
	"github.com/haltsafe/haltsafe/internal/testnet/forgery"
)

const (
	reconnectInterval = 200 * time.Millisecond
	// maxSilence is the time that a keep-alive needs to detect a power loss at the other end.
	maxSilence = 3 * time.Second
)

// connection links a node's endpoint to a replica. Each end learns separately that it has closed.
type connection struct {
	id       replication.ConnectionID
	node     *nodeProcess
	endpoint int
	process  *replicaProcess
}

func (n *nodeProcess) connectLater(endpoint int, delay time.Duration) {
	world := n.world
	world.scheduleOn(&n.host, delay+world.drawDuration(time.Millisecond, 20*time.Millisecond), func() {
		process := n.routes[endpoint]
		if !world.canExchange(&n.host, &process.host) {
			n.connectLater(endpoint, reconnectInterval)
			return
		}
		world.lastID++
		opened := &connection{id: replication.ConnectionID(world.lastID), node: n, endpoint: endpoint, process: process}
		n.connections[endpoint] = opened
		process.connections = append(process.connections, opened)
		n.session.HandleConnected(n.getUptime(), endpoint, n.listKeys())
		n.session.HandleRoundTrip(endpoint, time.Duration(roundTripMs[n.site][process.site])*time.Millisecond)
		n.flush()
	})
}

// addRoutes gives the node the addresses of another cluster.
func (n *nodeProcess) addRoutes(processes []*replicaProcess) {
	for _, process := range processes {
		n.routes = append(n.routes, process)
		if n.isUp {
			n.connectLater(len(n.routes)-1, 0)
		}
	}
}

// reroute makes target answer at the endpoint that led to source.
func (n *nodeProcess) reroute(source, target *replicaProcess) {
	if endpoint := slices.Index(n.routes, source); endpoint >= 0 {
		n.routes[endpoint] = target
		if open := n.connections[endpoint]; open != nil {
			open.breakOff(stopKill)
		}
	}
}

func (c *connection) isOpenAtNode() bool {
	return c.node.connections[c.endpoint] == c
}

// breakOff closes both ends: at once, or after a silence.
func (c *connection) breakOff(mode stopMode) {
	node, process, world := c.node, c.process, c.node.world
	maxDelay := 10 * time.Millisecond
	if mode == stopPowerLoss {
		maxDelay = maxSilence
	}
	world.scheduleOn(&node.host, world.drawDuration(0, maxDelay), func() {
		if c.isOpenAtNode() {
			delete(node.connections, c.endpoint)
			node.session.HandleDisconnected(node.getUptime(), c.endpoint)
			node.connectLater(c.endpoint, 0)
			node.flush()
		}
	})
	world.scheduleOn(&process.host, world.drawDuration(0, maxDelay), func() {
		if index := slices.Index(process.connections, c); index >= 0 {
			process.connections = slices.Delete(process.connections, index, index+1)
			process.replica.CloseConnection(c.id)
			process.requestFlush()
		}
	})
}

func (c *connection) sendToReplica(frame *protocol.NodeFrame) {
	node, process := c.node, c.process
	frame = transcodeFrame(node.world, &node.host, &process.host, frame, protocol.DecodeNodeFrame)
	node.world.send(&node.host, &process.host, func() {
		if slices.Contains(process.connections, c) {
			process.replica.HandleNodeFrame(process.getUptime(), c.id, frame)
			process.requestFlush()
		}
	})
}

func (c *connection) sendToNode(frame *protocol.ReplicaFrame) {
	node, process := c.node, c.process
	if control := frame.Control; control != nil && control.Claim != nil && forgery.ListsForgedReplica(control.Claim) {
		node.world.failf(failureInvariant, "%s signed a claim that lists a replica key of %s", process.name, node.name)
	}
	frame = transcodeFrame(node.world, &process.host, &node.host, frame, protocol.DecodeReplicaFrame)
	node.world.send(&process.host, &node.host, func() {
		if c.isOpenAtNode() {
			node.session.HandleFrame(node.getUptime(), c.endpoint, frame)
			node.flush()
		}
	})
}

// transcodeFrame passes frame through its wire format, in the runs whose plan pays for that.
func transcodeFrame[Frame interface{ Encode() []byte }](
	world *world, from, to *host, frame Frame, decode func([]byte) (Frame, error),
) Frame {
	if world.tracesFrames {
		text, err := json.Marshal(frame)
		world.requireNoError("format frame", err)
		world.tracef(from.name, "to %s: %s", to.name, text)
	}
	if !world.plan.encodesFrames {
		return frame
	}
	decoded, err := decode(frame.Encode())
	world.requireNoError("decode frame", err)
	return decoded
}
