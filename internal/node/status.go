package node

import (
	"path/filepath"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/consensus"
	"github.com/haltsafe/haltsafe/internal/node/core"
	"github.com/haltsafe/haltsafe/internal/rpc"
	"github.com/haltsafe/haltsafe/internal/signer/client"
	"github.com/haltsafe/haltsafe/internal/version"
)

func (n *node) newRPCBackend() rpc.Backend {
	return rpc.Backend{
		Node: rpc.NodeInfo{
			ID: n.host.ID().String(), Moniker: n.config.Moniker, Version: version.Get(),
			PeerAddress: n.host.ListenAddress(),
		},
		Genesis:         n.genesis,
		ReadGenesis:     func() (*chain.Genesis, error) { return ReadGenesis(GenesisPath(n.home)) },
		GetState:        n.executor.State,
		GetProgress:     n.getProgress,
		GetStatus:       n.getStatus,
		ListKeys:        n.listKeys,
		GetSignerStatus: n.getSignerStatus,
		GetLockedBlock:  n.getLockedBlock,
		GetPeers:        n.host.Peers,
		Monitor:         n.monitor,
		Store:           n.store,
		Mempool:         n.pool,
		Application:     n.application,
		Metrics:         n.metrics.registry,
		Logger:          n.env.Logger,
		IndexFS:         n.env.FS,
		IndexDirectory:  filepath.Join(n.home, "data", "event-index"),

		EarlierHeadersDirectory: filepath.Join(n.home, "config", "headers"),
	}
}

func (n *node) getStatus() rpc.Status {
	status := rpc.Status{Status: n.getProgress(), State: n.executor.State(), Reachable: n.network.GetReachable()}
	status.MayBeIsolated = status.MayBeIsolated || status.IsHalted && status.IsUnconfirmed
	problems := []string{
		n.describeGenesisWait(), n.syncer.GetProblem(), n.describeTruncation(), n.host.GetIdentityConflict(),
		n.initialStateProblem,
	}
	if status.IsAtHaltHeight && status.IsCatchingUp {
		problems = append(problems, "the chain has continued past halt_height; upgrade the node and remove that setting")
	}
	if status.IsHalted {
		problems = append(problems, n.describeMissingExtensions())
	}
	status.Problems = slices.DeleteFunc(problems, func(problem string) bool { return problem == "" })
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.driver == nil {
		return status
	}
	respondents, readySigners := n.listRespondents(status.State.Validators)
	status.ReadySigners = readySigners
	// The network omits validators that cannot vote, and in an overload it retains silent ones for tens of seconds.
	if status.IsHalted {
		if !n.signing.isHaltReported { // A halt height is reported before the first poll.
			respondents.Merge(status.Reachable)
		}
		status.Reachable = append(chain.Bitmap{}, respondents...) // Nil would mean unknown.
	}
	if progress := n.driver.GetConsensusStatus(); progress.Height == status.State.Height+1 {
		status.Round, status.Step, status.Decided = progress.Round, progress.Step, n.height.decision != nil
		status.Prevotes, status.Precommits = progress.Prevotes, progress.Precommits
		status.Proposal, status.ValidBlock = progress.Proposal, progress.ValidBlock
	}
	return status
}

func (n *node) getLockedBlock(key chain.PublicKey, height int64) chain.BlockID {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.driver == nil || n.driver.GetConsensusStatus().Height != height {
		return chain.BlockID{}
	}
	return n.driver.GetKeyStatus(key).LockedBlock
}

// getSignerStatus returns nil on a node without a key.
func (n *node) getSignerStatus() *rpc.SignerStatus {
	keys := n.listKeys()
	if len(keys) == 0 {
		return nil
	}
	status := &rpc.SignerStatus{}
	for _, key := range keys {
		signer := n.signer.GetStatus(key)
		status.Keys = append(status.Keys, rpc.KeyStatus{PublicKey: key, Problem: describeSignerProblem(signer)})
		for _, replica := range signer.Replicas {
			status.Replicas = mergeReplicaStatus(status.Replicas, replica)
		}
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	status.Latencies = slices.Clone(n.signing.recentLatencies)
	status.Refused, status.Unanswered = n.signing.refused, n.signing.unanswered
	return status
}

// mergeReplicaStatus lists each replica once. It is ready only if it is for all its keys, and otherwise has the state
// of the first for which it is not.
func mergeReplicaStatus(replicas []rpc.ReplicaStatus, replica client.ReplicaStatus) []rpc.ReplicaStatus {
	added := rpc.ReplicaStatus{
		Cluster: replica.Cluster, Name: replica.Name, Connected: replica.Connected, State: replica.State,
	}
	index := slices.IndexFunc(replicas, func(other rpc.ReplicaStatus) bool {
		return other.Cluster == added.Cluster && other.Name == added.Name
	})
	if index < 0 {
		return append(replicas, added)
	}
	if replicas[index].State == "ready" {
		replicas[index] = added
	}
	return replicas
}

// notifyConsensusSubscribers follows each event that the driver has handled. It requires the mutex.
func (n *node) notifyConsensusSubscribers(event core.Event) {
	if !n.rpc.HasConsensusSubscribers() {
		return
	}
	status := n.driver.GetConsensusStatus()
	if status.Height != n.height.getNumber() {
		return
	}
	position := rpc.ConsensusPosition{
		State: n.height.State, Round: status.Round, Step: status.Step, Decided: status.Decided,
	}
	if held := n.height.blocks[status.Proposal]; held != nil && held.block != nil {
		position.CompleteProposal = status.Proposal
	}
	votes, _ := event.(consensus.Votes)
	n.rpc.NotifyConsensus(position, votes.Group)
}
