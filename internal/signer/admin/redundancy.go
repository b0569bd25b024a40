package admin

import (
	"slices"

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
	if slices.ContainsFunc(r.Nodes, NodeReport.isBehind) && r.countTimelyHolders() < 2 {
		r.SpareReplicaCount = 0
	}
	r.mayHaveSpare = r.SpareReplicaCount > 0 && currentCount+counts[protocol.NodeUnknown] > 1
	r.SpareReplicaCount = max(0, min(r.SpareReplicaCount, currentCount-1))
}

// applyNativeNodes needs r.Nodes.
func (r *KeyReport) applyNativeNodes(replicas []ReplicaReport, statuses []*protocol.KeyStatus) {
	// A node that reports a halt is no evidence of a live chain, even if that report has not reached the other replicas.
	hasLiveNode := slices.ContainsFunc(statuses, func(status *protocol.KeyStatus) bool {
		return !replicas[status.Replica.Index].Witness && status.NodeState == protocol.NodeCurrent && !status.ShowsHalt()
	})
	hasStoppedAsking := r.blockInterval > 0 && r.isSilent(signatureLifetime)
	r.lacksCurrentNode = r.hasEveryKeyHolder && (!hasLiveNode || hasStoppedAsking)
	states := map[int]protocol.NodeState{}
	for _, status := range statuses {
		index := status.Replica.Index
		if replicas[index].Witness || status.NodeCount == 0 {
			continue
		}
		states[index] = status.NodeState
		// A node asks one key holder at a time. One that has every node also has the node that votes.
		omitsReplica := func(node NodeReport) bool { return !slices.Contains(node.Replicas, replicas[index].Name) }
		if status.NodeCount == r.NodeCount && !slices.ContainsFunc(r.Nodes, omitsReplica) {
			states[index] = protocol.NodeCurrent
		}
		if states[index] == protocol.NodeBehind {
			r.laggingReplicas = append(r.laggingReplicas, replicas[index].Name)
		}
	}
	r.applyNodeStates(states)
}

// countTimelyHolders counts the key holders with a node that is not known to be behind.
func (r KeyReport) countTimelyHolders() int {
	isTimely := map[string]bool{}
	for _, node := range r.Nodes {
		if !node.isBehind() {
			for _, name := range node.Replicas {
				isTimely[name] = true
			}
		}
	}
	return len(isTimely)
}

// applyRedundancy sets SurvivesFailure, which needs evidence, and maySurviveFailure, which only lacks a refutation.
func (s *Status) applyRedundancy() {
	healthyCount := 0
	for _, replica := range s.Replicas {
		if replica.Reachable && replica.Error == "" && replica.CheckDisk() == nil {
			healthyCount++
		}
	}
	s.SurvivesFailure = protocol.IsMajority(healthyCount-1, len(s.Replicas)) && len(s.diagnoseSlowMajorities()) == 0
	s.maySurviveFailure = s.SurvivesFailure
	for _, key := range s.Keys {
		if !key.Phase.hasLeft() && key.Phase != PhaseInactive && key.SpareReplicaCount == 0 {
			s.SurvivesFailure, s.maySurviveFailure = false, s.maySurviveFailure && key.mayHaveSpare
		}
	}
}
