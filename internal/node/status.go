package node

import (
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/rpc"
	"github.com/haltsafe/haltsafe/internal/signer/client"
	"github.com/haltsafe/haltsafe/internal/version"
)

const (
	// A chain counts as halted after this many block intervals, plus haltMargin, without a commit.
	haltIntervalCount = 3
	haltMargin        = time.Second
	// progressCheckInterval is the period of checkProgress while no height starts.
	progressCheckInterval = 1200 * time.Millisecond
)

var stepNames = map[chain.Step]string{chain.StepProposal: "propose", chain.StepPrevote: "prevote", chain.StepPrecommit: "precommit", chain.StepSkip: "precommit"}

func (node *node) newRPCBackend() rpc.Backend {
	return rpc.Backend{
		Node: rpc.NodeInfo{
			ID: node.host.ID().String(), Moniker: node.config.Moniker, Version: version.Get(),
			PeerAddress: node.host.ListenAddress(), PublicKey: node.publicKey,
		},
		Genesis:     node.genesis,
		ReadGenesis: func() (*chain.Genesis, error) { return ReadGenesis(GenesisPath(node.home)) },
		GetStatus:   node.getStatus, GetPeers: node.host.Peers, AddEvidence: node.executor.SubmitEvidence,
		Store: node.store, Mempool: node.mempool, Application: node.application, Metrics: node.metrics.registry, Logger: node.env.Logger,
	}
}

func (node *node) getTimeSinceCommit() time.Duration {
	return node.getUptime() - time.Duration(node.commitTime.Load())
}

func (node *node) isHalted() bool {
	return !node.syncer.IsCatchingUp() && node.getTimeSinceCommit() > haltIntervalCount*node.genesis.Params.BlockInterval()+haltMargin
}

func (node *node) getStatus() rpc.Status {
	isHalted, mayBeStale := node.isHalted(), !node.freshness.isConfirmed.Load()
	status := rpc.Status{
		State: node.executor.State(), CatchingUp: node.syncer.IsCatchingUp() || mayBeStale && !isHalted, Halted: isHalted, MayBeStale: mayBeStale,
		SinceCommit: node.getTimeSinceCommit(), Reachable: node.gossip.GetReachable(),
	}
	if node.signer != nil {
		status.Signer = &rpc.SignerStatus{}
		for _, replica := range node.signer.GetStatus().Replicas {
			status.Signer.Replicas = append(status.Signer.Replicas, rpc.ReplicaStatus{Name: replica.Name, Connected: replica.Connected, State: replica.State})
		}
	}
	node.mutex.Lock()
	defer node.mutex.Unlock()
	if progress := node.machine.Status(); progress.Height == status.State.Height+1 {
		status.Round, status.Step = progress.Round, stepNames[progress.Step]
		status.Prevotes, status.Precommits = progress.Prevotes, progress.Precommits
		if progress.Decided {
			status.Step = "commit"
		}
	}
	if signer := status.Signer; signer != nil {
		signer.Latencies, signer.Refused, signer.Unanswered = slices.Clone(node.signing.recentLatencies), node.signing.refused, node.signing.unanswered
	}
	return status
}

// checkProgress tells peers whether to expect this node's votes, and the signer whether the node is
// behind. It runs at each height and on a timer between heights, and requires the mutex.
func (node *node) checkProgress() {
	node.progressTimer.Reset(progressCheckInterval)
	if isCatchingUp := node.syncer.IsCatchingUp(); isCatchingUp != node.isCatchingUp {
		node.isCatchingUp = isCatchingUp
		node.publishView()
	}
	node.checkFreshness()
	isHalted := node.isHalted()
	if isHalted && !node.hasLoggedHalt {
		validators := node.height.state.Validators
		node.env.Logger.Warn("chain is halted", "height", node.height.state.Height,
			"reachable_power", validators.SumPower(node.gossip.GetReachable()), "total_power", validators.TotalPower())
	}
	node.hasLoggedHalt = isHalted
	if node.signer == nil {
		return
	}
	// A fenced key is absent from a live chain, but takes part in the halt proofs of a stalled one.
	signer := node.signer.GetStatus()
	isStalled := node.commitTime.Load() == 0 || node.getTimeSinceCommit() > 2*node.genesis.Params.BlockInterval()
	isConnected := slices.ContainsFunc(signer.Replicas, func(replica client.ReplicaStatus) bool { return replica.Connected })
	isStarting := node.getUptime() < progressCheckInterval
	node.gossip.SetVoting(!node.isCatchingUp && (signer.Ready || isStarting || isStalled && isConnected))
}
