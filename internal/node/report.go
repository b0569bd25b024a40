package node

import (
	"fmt"
	"strings"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/execution"
	"github.com/haltsafe/haltsafe/internal/monitor"
	"github.com/haltsafe/haltsafe/internal/routing"
	"github.com/haltsafe/haltsafe/internal/rpc/rpcclient"
	"github.com/haltsafe/haltsafe/internal/signer/client"
)

func (n *node) openMonitor() {
	n.monitor = monitor.NewCollector(monitor.Config{
		Send: n.network.NewSender(monitorTopic), ListKeys: n.listAddresses, BuildReports: n.buildReports,
	})
	n.network.RegisterReceiver(monitorTopic, func(message routing.Message) error {
		return n.monitor.HandleMessage(message.From, message.Origins, message.Payload)
	})
}

// buildReports returns a report for each key.
func (n *node) buildReports() map[chain.Address]rpcclient.NodeReport {
	keys, isCatchingUp := n.listKeys(), n.getProgress().IsCatchingUp
	problems := make([]string, len(keys))
	for index, key := range keys {
		if problems[index] = "the node is catching up"; !isCatchingUp {
			problems[index] = describeSignerProblem(n.signer.GetStatus(key))
		}
	}
	reports, id := make(map[chain.Address]rpcclient.NodeReport, len(keys)), n.host.ID().String()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for index, publicKey := range keys {
		if key := n.signing.keys[publicKey]; key != nil {
			reports[key.address] = rpcclient.NodeReport{
				ID: id, Moniker: n.config.Moniker, IsStandby: n.config.Standby, Problem: problems[index],
				Missed: key.misses.ListRuns(),
			}
		}
	}
	return reports
}

// describeSignerProblem returns an empty string while the signer is ready.
func describeSignerProblem(status client.Status) string {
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

// recordParticipation looks for this node's keys in the commit that a block records. It requires the mutex.
func (n *node) recordParticipation(committed *execution.Committed) {
	if committed.Block == nil || committed.Block.LastCommit == nil {
		return
	}
	commit := committed.Block.LastCommit
	for publicKey, key := range n.signing.keys {
		index, isDue := committed.PreviousState.LastValidators.IndexOf(key.address)
		isMissed := isDue && !commit.Signers.Has(index)
		var signerProblem string
		// The signer's present state says nothing about a block of a catch-up.
		if isMissed && committed.State.Height == n.decidedHeight {
			signerProblem = describeSignerProblem(n.signer.GetStatus(publicKey))
			key.missedBlockCount++
		}
		key.misses.ObserveCommit(commit.Height, isMissed, signerProblem)
	}
}
