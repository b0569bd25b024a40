package node

import (
	"fmt"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/execution"
	"github.com/haltsafe/haltsafe/internal/platform"
)

// mayCommit applies the commit gate to the last block of a catch-up. If it must wait, consensus starts
// at its height, which the earlier blocks of the catch-up have skipped.
func (n *node) mayCommit(int64) (isAllowed bool) {
	n.runLocked(func() {
		isAllowed = n.driver.MayCommit(platform.ReadBootClock(), n.executor.State())
		if !isAllowed {
			n.startLatestHeight()
		}
	})
	return isAllowed
}

func (n *node) commitDecision(commit *chain.VoteGroup) {
	n.env.Observer.ObserveDecision(commit, n.height.State.Validators)
	n.env.Logger.Debug("decided", "commit", commit.Message)
	n.height.decision = commit
	n.decidedHeight = commit.Height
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
			return fmt.Errorf(
				"the network committed block %v at height %d, which this version cannot decode",
				held.id,
				commit.Height,
			)
		}
		return n.executor.ApplyBlock(
			n.ctx,
			execution.Decision{Block: held.block, ID: held.id, Encoded: held.encoded, Commit: commit},
		)
	})
}

// waitAfterRefusedBlock keeps the node serving RPC and its peers until the application ends, which stops the node.
func (n *node) waitAfterRefusedBlock(decision execution.Decision, err error) {
	n.env.Logger.Error("waiting for an upgrade or restart of the application", "height", decision.Commit.Height,
		"error", err)
	n.rpc.NotifyRefusedBlock(decision.Block, decision.Commit)
	n.runLocked(func() {
		n.hasRefusedBlock = true
		n.enqueueTick()
	})
	<-n.ctx.Done()
}
