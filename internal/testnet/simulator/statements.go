package simulator

import (
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/node/core"
)

const (
	statementInterval  = time.Second
	statementRoundTrip = 100 * time.Millisecond
	// maxCommitDelay is how long into an outage a commit may still land.
	maxCommitDelay = 2500 * time.Millisecond
)

// pollStatements models the exchange of signed statements, with every node that can be reached directly.
func (n *nodeProcess) pollStatements() {
	w := n.world
	var statements []core.Statement
	for _, peer := range w.nodes {
		if peer != n && w.canExchange(&n.host, &peer.host) && !w.drawPercent(w.lossPercent) {
			statements = append(statements, peer.ownStatements...)
		}
	}
	for _, adversary := range w.adversaries {
		if !adversary.isSilent {
			statement := core.Statement{
				Validator: adversary.validator.address, Height: n.getHeight() + 1, CanVote: true,
			}
			statements = append(statements, statement)
		}
	}
	for index := range statements {
		statements[index].SignedAfter = n.getUptime()
	}
	w.scheduleOn(&n.host, statementRoundTrip, func() {
		n.enqueueEvent(core.Statements{Statements: statements})
		n.flush()
	})
	w.setTimer(&n.host, n.statementTimer, w.now+statementInterval, n.pollStatements)
}

func (n *nodeProcess) setStatementDemand(isActive bool) {
	if isActive {
		n.pollStatements()
	} else {
		n.world.setTimer(&n.host, n.statementTimer, 0, n.pollStatements)
	}
}

func (n *nodeProcess) getCondition() core.Condition {
	condition := core.Condition{IsCatchingUp: !n.view.CaughtUp, Signers: map[chain.PublicKey]core.SignerCondition{}}
	for _, key := range n.listKeys() {
		condition.Signers[key] = core.SignerCondition{
			IsReady: n.session.FindSession(key).GetStatus().Ready, IsConnected: len(n.connections) > 0,
		}
	}
	return condition
}

func (n *nodeProcess) handleTick() {
	n.enqueueEvent(core.Tick{Condition: n.getCondition()})
	n.flush()
}

// checkCommitGate is promise 3: no node is the first to commit a block while a third of the power has no running node.
func (w *world) checkCommitGate(node *nodeProcess) {
	state := node.view.State
	if state.Height < w.checker.committedHeight {
		return
	}
	w.checker.committedHeight = state.Height + 1
	for _, validators := range []*chain.ValidatorSet{state.Validators, state.NextValidators} {
		var power int64
		for index := range validators.Len() {
			validator := w.validatorsByKey[validators.At(index).PublicKey]
			wasRunning := func(node *nodeProcess) bool {
				removedAt, isRemoved := node.removedAt[validator]
				return (node.isUp || w.now-node.stoppedAt <= maxCommitDelay) && (!isRemoved || w.now-removedAt <= maxCommitDelay)
			}
			if validator.operator.isByzantine || slices.ContainsFunc(validator.nodes, wasRunning) {
				power += validators.At(index).Power
			}
		}
		if validators.HasQuorum(power) {
			return
		}
	}
	w.failf(failureCommitInHalt, "%s committed height %d while a third of the power was down", node.name,
		state.Height+1)
}
