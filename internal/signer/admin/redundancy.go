package admin

import (
	"slices"

	"github.com/haltsafe/haltsafe/internal/signer/control"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// applyNodeStates takes the state of each key holder's best node. Only a key holder with a current node is a spare.
func (r *KeyReport) applyNodeStates(states map[int]protocol.NodeState) {
	if r.NodeCount == 0 {
		return
	}
	counts := map[protocol.NodeState]int{}
	for _, state := range states {
		counts[state]++
	}
	currentCount := counts[protocol.NodeCurrent]
	r.mayHaveSpare = r.SpareReplicaCount > 0 && currentCount+counts[protocol.NodeUnknown] > 1
	r.SpareReplicaCount = max(0, min(r.SpareReplicaCount, currentCount-1))
}

// applyNativeNodes takes, for each connected node of the key, the indexes of the key holders that it reaches.
func (r *KeyReport) applyNativeNodes(replicas []ReplicaReport, statuses []*protocol.KeyStatus, routes [][]int) {
	// A key holder of release 0.3.0 reports no state, and may be the one that the nodes ask. A node that reports a halt
	// is no evidence of a live chain, even if that report has not reached the other replicas.
	r.lacksCurrentNode = r.hasEveryKeyHolder && !slices.ContainsFunc(statuses, func(status *protocol.KeyStatus) bool {
		replica := replicas[status.Replica.Index]
		isLive := status.NodeState == protocol.NodeCurrent && !status.ShowsHalt()
		return !replica.Witness && (isLive || replica.ControlVersion < control.Version)
	})
	states := map[int]protocol.NodeState{}
	for _, status := range statuses {
		index := status.Replica.Index
		if replicas[index].Witness || status.NodeCount == 0 {
			continue
		}
		states[index] = status.NodeState
		// A node asks one key holder at a time. One that has every node also has the node that votes.
		omitsReplica := func(indexes []int) bool { return !slices.Contains(indexes, index) }
		if status.NodeCount == r.NodeCount && !slices.ContainsFunc(routes, omitsReplica) {
			states[index] = protocol.NodeCurrent
		}
		if states[index] == protocol.NodeBehind {
			r.laggingReplicas = append(r.laggingReplicas, replicas[index].Name)
		}
	}
	r.applyNodeStates(states)
}

// mapNodeRoutes returns, by the name of a Haltsafe node, the indexes of the key holders to which it is connected.
func (s Status) mapNodeRoutes() map[string][]int {
	routes := map[string][]int{}
	for index, replica := range s.Replicas {
		if replica.Reachable && !replica.Witness {
			for _, link := range replica.Nodes {
				routes[link.Name] = append(routes[link.Name], index)
			}
		}
	}
	return routes
}

// applyRedundancy sets SurvivesFailure, which needs evidence, and maySurviveFailure, which only lacks a refutation.
func (s *Status) applyRedundancy() {
	healthyCount := 0
	for _, replica := range s.Replicas {
		if replica.Reachable && replica.Error == "" && replica.CheckDisk() == nil {
			healthyCount++
		}
	}
	s.SurvivesFailure = protocol.IsMajority(healthyCount-1, len(s.Replicas))
	s.maySurviveFailure = s.SurvivesFailure
	for _, key := range s.Keys {
		if !key.Phase.hasLeft() && key.Phase != PhaseInactive && key.SpareReplicaCount == 0 {
			s.SurvivesFailure, s.maySurviveFailure = false, s.maySurviveFailure && key.mayHaveSpare
		}
	}
}
