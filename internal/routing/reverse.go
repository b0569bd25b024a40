package routing

import (
	"maps"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/mesh"
)

// reversePathLifetime is how long the path of a flood leads back to its origin.
const reversePathLifetime = 6 * time.Second

// reversePath leads to target through the peer that has delivered its last flood first.
type reversePath struct {
	target    target
	peer      *mesh.Peer
	expiresAt time.Duration
}

// reversePaths come from signed floods, and need no announced route: invented ones can displace those.
type reversePaths struct {
	// byValidator has the latest maxNodesPerValidator paths of each key, oldest first.
	byValidator map[chain.Address][]reversePath
	sweepAt     time.Duration
}

// setReversePeer records the path of a verified flood from a node of validator. Keys are free, so one outside the
// validator sets needs a route, of which each peer has a limited number.
func (t *table) setReversePeer(validator chain.Address, node mesh.NodeID, peer *mesh.Peer) {
	to, now := newTarget(validator, node), t.mesh.Now()
	if now >= t.sweepAt {
		t.sweepAt = now + reversePathLifetime
		maps.DeleteFunc(t.byValidator, func(_ chain.Address, paths []reversePath) bool {
			return paths[len(paths)-1].expiresAt <= now
		})
	}
	if t.members[to.getPrefix()] || t.routes[to] != nil {
		paths := slices.DeleteFunc(t.byValidator[validator], func(path reversePath) bool { return path.target == to })
		paths = slices.Delete(paths, 0, max(0, len(paths)+1-maxNodesPerValidator))
		t.byValidator[validator] = append(paths, reversePath{to, peer, now + reversePathLifetime})
	}
}

// findReversePeer returns the peer that delivered the target's last flood first, or nil.
func (t *table) findReversePeer(validator chain.Address, to target) *mesh.Peer {
	for _, path := range t.byValidator[validator] {
		if path.target == to && t.mesh.Now() < path.expiresAt && path.peer.IsUsable() {
			return path.peer
		}
	}
	return nil
}

// listRemoteNodes returns the other nodes of validator that have an announced route or a reverse path.
func (t *table) listRemoteNodes(validator chain.Address) []target {
	nodes := slices.Clone(t.listAnnounced(getPrefix(validator)))
	for _, path := range t.byValidator[validator] {
		if t.mesh.Now() < path.expiresAt && !slices.Contains(nodes, path.target) {
			nodes = append(nodes, path.target)
		}
	}
	return slices.DeleteFunc(nodes, func(to target) bool { return t.routes[to] != nil && t.routes[to].isOwn })
}
