package admin

import (
	"cmp"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// maxVoteLag is the number of heights by which the last request of a node that can take over may trail the key's mark:
// the key's other node may just have begun the next height.
const maxVoteLag = 1

// A node can take over once it has been in time at the last minTimelyCount heights, and late at no more than
// maxLateCount of the last protocol.TimelinessWindow. One that keeps falling behind and catching up fails both.
const (
	minTimelyCount = 5
	maxLateCount   = protocol.TimelinessWindow / 4
)

// NodeReport describes one node of one key.
type NodeReport struct {
	// Name is that of a Haltsafe node's credential, or a stock node's privval address.
	Name string `json:"name"`
	// Replicas names the key holders to which the node is connected for the key.
	Replicas []string `json:"replicas"`
	// Lag is the number of heights by which the node's last request trails the key. It is nil if that is unknown.
	Lag *int64 `json:"lag,omitempty"`
	// Timeliness is the best that a key holder reports, or nil.
	Timeliness *protocol.Timeliness `json:"timeliness,omitempty"`
}

// canTakeOver needs only the node's height in a halt, which has no requests to time.
func (n NodeReport) canTakeOver(isHalted bool) bool {
	isTimely := n.Timeliness != nil && n.Timeliness.TimelyCount >= minTimelyCount && n.Timeliness.LateCount <= maxLateCount
	return n.isAtHeight() && (isTimely || isHalted)
}

func (n NodeReport) isAtHeight() bool { return n.Lag != nil && *n.Lag <= maxVoteLag }

// isBehind also holds for a node that requests most precommits too late.
func (n NodeReport) isBehind() bool {
	return n.Lag != nil && *n.Lag > protocol.MaxNodeLag ||
		n.Timeliness != nil && n.Timeliness.LateCount > protocol.TimelinessWindow/2
}

// applyConnection takes what one unfenced key holder knows. A Haltsafe node asks one key holder at a time.
func (n *NodeReport) applyConnection(connection protocol.NodeProgress, keyHeight int64) {
	if lag := max(0, keyHeight-connection.Height); connection.Height > 0 && (n.Lag == nil || lag < *n.Lag) {
		n.Lag = &lag
	}
	if next, best := connection.Timeliness, n.Timeliness; next != nil &&
		(best == nil || cmp.Or(next.TimelyCount-best.TimelyCount, best.LateCount-next.LateCount) > 0) {
		n.Timeliness = next
	}
}

// applyNodeReports combines what the key holders know of the nodes of one key.
func (r *KeyReport) applyNodeReports(replicas []ReplicaReport, statuses []*protocol.KeyStatus) {
	for _, status := range statuses {
		replica := replicas[status.Replica.Index]
		if replica.Witness {
			continue
		}
		// Two replicas can mean different stock nodes by one address, and a stock node uses one replica at a time.
		firstIndex := 0
		if r.Stock {
			firstIndex = len(r.Nodes)
		}
		for _, connection := range status.Nodes {
			index := firstIndex + slices.IndexFunc(r.Nodes[firstIndex:], func(node NodeReport) bool {
				return node.Name == connection.Name
			})
			if index < firstIndex {
				index, r.Nodes = len(r.Nodes), append(r.Nodes, NodeReport{Name: connection.Name})
			}
			node := &r.Nodes[index]
			node.Replicas = slices.Compact(append(node.Replicas, replica.Name))
			// The mark of a fenced key holder does not follow the chain.
			if status.Fence == nil {
				node.applyConnection(connection, max(status.Height, status.HighWaterMark.Height))
			}
		}
	}
	for index, node := range r.Nodes {
		if node.Timeliness != nil {
			interval := time.Duration(node.Timeliness.BlockIntervalMs) * time.Millisecond
			r.blockInterval = min(cmp.Or(interval, r.blockInterval), cmp.Or(r.blockInterval, interval))
		}
		// The node may be asking the key holder that does not answer.
		if !r.Stock && !node.isAtHeight() && !r.hasEveryKeyHolder {
			r.Nodes[index].Lag, r.Nodes[index].Timeliness = nil, nil
		}
	}
}

// listAbsentNodes takes the names of all credentials for the key, of the latest ones, and of all connected nodes. A
// connected node whose latest credential omits the key is not expected to serve it.
func (r KeyReport) listAbsentNodes(names, latestNames []string, isConnected map[string]bool) (absent []string) {
	for _, name := range names {
		isServing := slices.ContainsFunc(r.Nodes, func(node NodeReport) bool { return node.Name == name })
		if !isServing && (!isConnected[name] || slices.Contains(latestNames, name)) {
			absent = append(absent, name)
		}
	}
	return absent
}
