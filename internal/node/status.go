package node

import (
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/rpc"
	"github.com/haltsafe/haltsafe/internal/version"
)

func (node *node) newRPCBackend() rpc.Backend {
	return rpc.Backend{
		Node: rpc.NodeInfo{
			ID: node.host.ID().String(), Moniker: node.config.Moniker, Version: version.Get(),
			PeerAddress: node.host.ListenAddress(), PublicKey: node.publicKey,
		},
		Genesis:     node.genesis,
		ReadGenesis: func() (*chain.Genesis, error) { return ReadGenesis(GenesisPath(node.home)) },
		GetState:    node.executor.State, GetStatus: node.getStatus, GetPeers: node.host.Peers, AddEvidence: node.executor.SubmitEvidence,
		Store: node.store, Mempool: node.mempool, Application: node.application, Metrics: node.metrics.registry, Logger: node.env.Logger,
	}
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
			status.Signer.Replicas = append(status.Signer.Replicas, rpc.ReplicaStatus{
				Cluster: replica.Cluster, Name: replica.Name, Connected: replica.Connected, State: replica.State,
			})
		}
	}
	node.mutex.Lock()
	defer node.mutex.Unlock()
	if progress := node.machine.Status(); progress.Height == status.State.Height+1 {
		status.Round, status.Step, status.Decided = progress.Round, progress.Step, node.height.decision != nil
		status.Prevotes, status.Precommits = progress.Prevotes, progress.Precommits
	}
	if signer := status.Signer; signer != nil {
		signer.Latencies, signer.Refused, signer.Unanswered = slices.Clone(node.signing.recentLatencies), node.signing.refused, node.signing.unanswered
	}
	return status
}
