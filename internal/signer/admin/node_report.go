package admin

import (
	"slices"

	"github.com/haltsafe/haltsafe/internal/signer/control"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// maxVoteLag is the number of heights by which the last request of a node that can take over may trail the key's mark:
// the key's other node may just have begun the next height.
const maxVoteLag = 1

// NodeReport describes one node of one key.
type NodeReport struct {
	// Name is that of a Haltsafe node's credential, or a stock node's privval address.
	Name string `json:"name"`
	// Replicas names the key holders to which the node is connected for the key.
	Replicas []string `json:"replicas"`
	// Lag is the number of heights by which the node's last request trails the key. It is nil if that is unknown.
	Lag *int64 `json:"lag,omitempty"`
}

func (n NodeReport) canTakeOver() bool { return n.Lag != nil && *n.Lag <= maxVoteLag }

func (n NodeReport) isBehind() bool { return n.Lag != nil && *n.Lag > protocol.MaxNodeLag }

// listNodeReports combines what the key holders know of the nodes of one key. routes has, for each Haltsafe node with a
// credential for the key, the indexes of the key holders to which it is connected.
func (r KeyReport) listNodeReports(
	replicas []ReplicaReport, statuses []*protocol.KeyStatus, routes map[string][]int,
) (nodes []NodeReport) {
	hasEarlierRelease := false
	for _, status := range statuses {
		replica := replicas[status.Replica.Index]
		if replica.Witness {
			continue
		}
		connections := status.Nodes
		if replica.ControlVersion < control.Version {
			connections, hasEarlierRelease = r.listEarlierConnections(replica, status, routes), true
		}
		// Two replicas can mean different stock nodes by one address, and a stock node uses one replica at a time.
		firstIndex := 0
		if r.Stock {
			firstIndex = len(nodes)
		}
		for _, connection := range connections {
			index := firstIndex + slices.IndexFunc(nodes[firstIndex:], func(node NodeReport) bool {
				return node.Name == connection.Name
			})
			if index < firstIndex {
				index, nodes = len(nodes), append(nodes, NodeReport{Name: connection.Name})
			}
			node := &nodes[index]
			node.Replicas = slices.Compact(append(node.Replicas, replica.Name))
			// A Haltsafe node asks one key holder at a time. The mark of a fenced one does not follow the chain.
			lag := max(0, max(status.Height, status.HighWaterMark.Height)-connection.Height)
			if connection.Height > 0 && status.Fence == nil && (node.Lag == nil || lag < *node.Lag) {
				node.Lag = &lag
			}
		}
	}
	for index, node := range nodes {
		// The node may be asking a key holder that does not say so.
		if !r.Stock && !node.canTakeOver() && (hasEarlierRelease || !r.hasEveryKeyHolder) {
			nodes[index].Lag = nil
		}
	}
	return nodes
}

// listEarlierConnections stands in for protocol.KeyStatus.Nodes of a key holder of release 0.3.0.
func (r KeyReport) listEarlierConnections(
	replica ReplicaReport, status *protocol.KeyStatus, routes map[string][]int,
) (connections []protocol.NodeProgress) {
	for name, indexes := range routes {
		if slices.Contains(indexes, status.Replica.Index) {
			connections = append(connections, protocol.NodeProgress{Name: name})
		}
	}
	for _, attachment := range replica.Attachments {
		if r.Stock && attachment.Key == r.ToProtocol() && attachment.Connected {
			connections = append(connections, protocol.NodeProgress{Name: attachment.Address})
		}
	}
	// Some of the connections do not serve the key, and the replica does not say which.
	if len(connections) > status.NodeCount {
		return nil
	}
	return connections
}
