package node

import (
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/signer/client"
)

const (
	// A chain counts as halted after this many block intervals, plus haltMargin, without a commit.
	haltIntervalCount = 3
	haltMargin        = time.Second
	// progressCheckInterval is the period of checkProgress while no height starts.
	progressCheckInterval = 1200 * time.Millisecond
)

func (node *node) getTimeSinceCommit() time.Duration {
	return node.getUptime() - time.Duration(node.commitTime.Load())
}

func (node *node) isHalted() bool {
	return !node.syncer.IsCatchingUp() && node.getTimeSinceCommit() > haltIntervalCount*node.genesis.Params.BlockInterval()+haltMargin
}

// checkProgress tells peers whether to expect this node's votes, and the signer whether the node is
// behind. It runs at each height, at each record of the signer and on a timer, and requires the mutex.
func (node *node) checkProgress() {
	node.progressTimer.Reset(progressCheckInterval)
	if isCatchingUp := node.syncer.IsCatchingUp(); isCatchingUp != node.isCatchingUp {
		node.isCatchingUp = isCatchingUp
		node.publishView()
	}
	node.logHalt()
	if node.signer != nil {
		// A fenced key is absent from a live chain, but takes part in the halt proofs of a stalled one.
		signer := node.signer.GetStatus()
		isStalled := node.commitTime.Load() == 0 || node.getTimeSinceCommit() > 2*node.genesis.Params.BlockInterval()
		isConnected := slices.ContainsFunc(signer.Replicas, func(replica client.ReplicaStatus) bool { return replica.Connected })
		node.gossip.SetVoting(!node.isCatchingUp && (signer.Ready || isStalled && isConnected))
		node.gossip.SetWitness(node.isWitness(signer.Ready))
	}
	node.checkFreshness()
}

func (node *node) logHalt() {
	isHalted, state := node.isHalted(), node.height.state
	switch {
	case isHalted && !node.hasLoggedHalt:
		node.env.Logger.Warn("chain is halted", "height", state.Height,
			"reachable_power", state.Validators.SumPower(node.gossip.GetReachable()), "total_power", state.Validators.TotalPower())
	case !isHalted && node.hasLoggedHalt:
		node.env.Logger.Info("chain is no longer halted", "height", state.Height)
	}
	node.hasLoggedHalt = isHalted
}
