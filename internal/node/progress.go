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

func (n *node) getTimeSinceCommit() time.Duration {
	return n.getUptime() - time.Duration(n.commitTime.Load())
}

func (n *node) isHalted() bool {
	return !n.syncer.IsCatchingUp() && n.getTimeSinceCommit() > haltIntervalCount*n.genesis.Params.BlockInterval()+haltMargin
}

// checkProgress tells peers whether to expect this node's votes, and the signer whether the node is
// behind. It runs at each height, at each record of the signer and on a timer, and requires the mutex.
func (n *node) checkProgress() {
	n.progressTimer.Reset(progressCheckInterval)
	if isCatchingUp := n.syncer.IsCatchingUp(); isCatchingUp != n.isCatchingUp {
		n.isCatchingUp = isCatchingUp
		n.publishView()
	}
	n.logHalt()
	if n.signer != nil {
		// A fenced key is absent from a live chain, but takes part in the halt proofs of a stalled one.
		signer := n.signer.GetStatus()
		isStalled := n.commitTime.Load() == 0 || n.getTimeSinceCommit() > 2*n.genesis.Params.BlockInterval()
		isConnected := slices.ContainsFunc(signer.Replicas, func(replica client.ReplicaStatus) bool { return replica.Connected })
		n.gossip.SetVoting(!n.isCatchingUp && (signer.Ready || isStalled && isConnected))
		n.gossip.SetWitness(n.isWitness(signer.Ready))
	}
	n.checkFreshness()
}

func (n *node) logHalt() {
	isHalted, state := n.isHalted(), n.height.State
	switch {
	case isHalted && !n.hasLoggedHalt:
		n.env.Logger.Warn("chain is halted", "height", state.Height,
			"reachable_power", state.Validators.SumPower(n.gossip.GetReachable()), "total_power", state.Validators.TotalPower())
	case !isHalted && n.hasLoggedHalt:
		n.env.Logger.Info("chain is no longer halted", "height", state.Height)
	}
	n.hasLoggedHalt = isHalted
}
