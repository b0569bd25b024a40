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

func (node *nodeProcess) connectLater(endpoint int, delay time.Duration) {
	world := node.world
	world.scheduleOn(&node.host, delay+world.drawDuration(time.Millisecond, 20*time.Millisecond), func() {
		process := node.routes[endpoint]
		if !world.canExchange(&node.host, &process.host) {
			node.connectLater(endpoint, reconnectInterval)
			return
		}
		world.lastID++
		opened := &connection{id: replication.ConnectionID(world.lastID), node: node, endpoint: endpoint, process: process}
		node.connections[endpoint], process.connections = opened, append(process.connections, opened)
		node.session.HandleConnected(node.getUptime(), endpoint)
		node.session.HandleRoundTrip(endpoint, time.Duration(roundTripMs[node.site][process.site])*time.Millisecond)
		node.flush()
	})
}

// addRoutes gives the node the addresses of another cluster.
func (node *nodeProcess) addRoutes(processes []*replicaProcess) {
	for _, process := range processes {
		node.routes = append(node.routes, process)
		if node.isUp {
			node.connectLater(len(node.routes)-1, 0)
		}
	}
}

// reroute makes target answer at the endpoint that led to source.
func (node *nodeProcess) reroute(source, target *replicaProcess) {
	if endpoint := slices.Index(node.routes, source); endpoint >= 0 {
		node.routes[endpoint] = target
		if open := node.connections[endpoint]; open != nil {
			open.breakOff(stopKill)
		}
	}
}

func (connection *connection) isOpenAtNode() bool {
	return connection.node.connections[connection.endpoint] == connection
}

// breakOff closes both ends: at once, or after a silence.
func (connection *connection) breakOff(mode stopMode) {
	node, process, world := connection.node, connection.process, connection.node.world
	maxDelay := 10 * time.Millisecond
	if mode == stopPowerLoss {
		maxDelay = maxSilence
	}
	world.scheduleOn(&node.host, world.drawDuration(0, maxDelay), func() {
		if connection.isOpenAtNode() {
			delete(node.connections, connection.endpoint)
			node.session.HandleDisconnected(node.getUptime(), connection.endpoint)
			node.connectLater(connection.endpoint, 0)
			node.flush()
		}
	})
	world.scheduleOn(&process.host, world.drawDuration(0, maxDelay), func() {
		if index := slices.Index(process.connections, connection); index >= 0 {
			process.connections = slices.Delete(process.connections, index, index+1)
			process.replica.CloseConnection(connection.id)
			process.requestFlush()
		}
	})
}

func (connection *connection) sendToReplica(frame *protocol.NodeFrame) {
	node, process := connection.node, connection.process
	frame = transcodeFrame(node.world, &node.host, &process.host, frame, protocol.DecodeNodeFrame)
	node.world.send(&node.host, &process.host, func() {
		if slices.Contains(process.connections, connection) {
			process.replica.HandleNodeFrame(process.getUptime(), connection.id, frame)
			process.requestFlush()
		}
	})
}

func (connection *connection) sendToNode(frame *protocol.ReplicaFrame) {
	node, process := connection.node, connection.process
	if control := frame.Control; control != nil && control.Claim != nil && forgery.ListsForgedReplica(control.Claim) {
		node.world.failf(failureInvariant, "%s signed a claim that lists a replica key of %s", process.name, node.name)
	}
	frame = transcodeFrame(node.world, &process.host, &node.host, frame, protocol.DecodeReplicaFrame)
	node.world.send(&process.host, &node.host, func() {
		if connection.isOpenAtNode() {
			node.session.HandleFrame(node.getUptime(), connection.endpoint, frame)
			node.flush()
		}
	})
}

// transcodeFrame passes frame through its wire format, in the runs whose plan pays for that.
func transcodeFrame[Frame interface{ Encode() []byte }](world *world, from, to *host, frame Frame, decode func([]byte) (Frame, error)) Frame {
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
