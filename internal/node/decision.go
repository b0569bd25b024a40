package node

import (
	"fmt"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/execution"
)

// confirmDecision commits the decided block once a quorum is reachable, or some node is known to have
// committed it. Precommits can be of any age: signers hand them back in the middle of an outage, and
// the chain must stay halted then. Waiting costs nothing, because the next block needs that quorum too.
// It requires the mutex.
func (n *node) confirmDecision(commit *chain.VoteGroup) {
	onConfirmed := func() { n.runAtHeight(commit.Height, func() { n.commitDecision(commit) }) }
	if n.signing.history.Mark.Height > commit.Height || n.gossip.ConfirmCommit(onConfirmed) {
		n.commitDecision(commit)
		return
	}
	n.env.Logger.Info("deferring a commit until more than two thirds of the power is reachable", "commit", commit.Message)
}

func (n *node) commitDecision(commit *chain.VoteGroup) {
	n.env.Observer.ObserveDecision(commit, n.height.State.Validators)
	n.env.Logger.Debug("decided", "commit", commit.Message)
	n.height.decision = commit
	n.applyDecision()
}

// applyDecision executes the decided block as soon as both the commit and the block are here.
func (n *node) applyDecision() {
	commit := n.height.decision
	if commit == nil || n.height.applying {
		return
	}
	held := n.height.blocks[commit.Block]
	if held == nil {
		n.fetchBlock(commit.Block)
		return
	}
	if !held.validated {
		return
	}
	n.height.applying = true
	n.startTask(func() error {
		if held.block == nil {
			return fmt.Errorf("the network committed block %v at height %d, which this version cannot decode", held.id, commit.Height)
		}
		return n.executor.ApplyBlock(n.ctx, execution.Decision{Block: held.block, ID: held.id, Encoded: held.encoded, Commit: commit})
	})
}
