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
func (node *node) confirmDecision(commit *chain.VoteGroup) {
	onConfirmed := func() { node.runAtHeight(commit.Height, func() { node.commitDecision(commit) }) }
	if node.signing.history.Mark.Height > commit.Height || node.gossip.ConfirmCommit(onConfirmed) {
		node.commitDecision(commit)
		return
	}
	node.env.Logger.Info("deferring a commit until more than two thirds of the power is reachable", "commit", commit.Message)
}

func (node *node) commitDecision(commit *chain.VoteGroup) {
	node.env.Observer.ObserveDecision(commit, node.height.state.Validators)
	node.env.Logger.Debug("decided", "commit", commit.Message)
	node.height.decision = commit
	node.applyDecision()
}

// applyDecision executes the decided block as soon as both the commit and the block are here.
func (node *node) applyDecision() {
	commit := node.height.decision
	if commit == nil || node.height.applying {
		return
	}
	held := node.height.blocks[commit.Block]
	if held == nil {
		node.fetchBlock(commit.Block)
		return
	}
	if !held.validated {
		return
	}
	node.height.applying = true
	node.startTask(func() error {
		if held.block == nil {
			return fmt.Errorf("the network committed block %v at height %d, which this version cannot decode", held.id, commit.Height)
		}
		return node.executor.ApplyBlock(node.ctx, execution.Decision{Block: held.block, ID: held.id, Encoded: held.encoded, Commit: commit})
	})
}
