package node

import (
	"fmt"
	"strings"

	"github.com/haltsafe/haltsafe/internal/execution"
	"github.com/haltsafe/haltsafe/internal/rpc/rpcclient"
)

func (n *node) buildReport() rpcclient.NodeReport {
	report := rpcclient.NodeReport{
		ID:        n.host.ID().String(),
		Moniker:   n.config.Moniker,
		IsStandby: n.config.Standby,
		Problem:   n.describeSignerProblem(),
	}
	if n.getProgress().IsCatchingUp {
		report.Problem = "the node is catching up"
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	report.Missed = n.signing.misses.ListRuns()
	return report
}

// describeSignerProblem returns an empty string while the signer is ready.
func (n *node) describeSignerProblem() string {
	status := n.signer.GetStatus()
	if status.Ready {
		return ""
	}
	var unreachable []string
	problem := "the signer is not ready"
	for _, replica := range status.Replicas {
		if !replica.Connected {
			unreachable = append(unreachable, replica.Name)
		} else if replica.State != "ready" {
			problem = "the signer is " + rpcclient.DescribeReplicaState(replica.State)
		}
	}
	if 2*len(unreachable) >= len(status.Replicas) {
		return fmt.Sprintf("%d of %d signer replicas are unreachable (%s)",
			len(unreachable), len(status.Replicas), strings.Join(unreachable, ", "))
	}
	return problem
}

// recordParticipation looks for this node's key in the commit that a block records. It requires the mutex.
func (n *node) recordParticipation(committed *execution.Committed) {
	if n.signer == nil || committed.Block == nil || committed.Block.LastCommit == nil {
		return
	}
	commit := committed.Block.LastCommit
	index, isDue := committed.PreviousState.LastValidators.IndexOf(n.address)
	isMissed := isDue && !commit.Signers.Has(index)
	var signerProblem string
	// The signer's present state says nothing about a block of a catch-up.
	if isMissed && committed.State.Height == n.decidedHeight {
		signerProblem = n.describeSignerProblem()
		n.metrics.missedBlocks.Inc()
	}
	n.signing.misses.ObserveCommit(commit.Height, isMissed, signerProblem)
}
