package replication

import (
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// plannedStop describes the halt height at which a node of a key has last stopped.
type plannedStop struct {
	// height is the one after the halt height, or zero.
	height int64
	// isConfirmed is set once hasVotingEnded has held. It stays set when the nodes restart without a halt height.
	isConfirmed bool
}

// updatePlannedStop follows each report. wasAtHaltHeight is IsAtHaltHeight of the same node's previous report.
func (k *keyState) updatePlannedStop(report *protocol.Report, wasAtHaltHeight bool) {
	switch {
	case report.IsAtHaltHeight && report.Height != k.plannedStop.height:
		k.plannedStop = plannedStop{height: report.Height}
	case !report.IsAtHaltHeight && wasAtHaltHeight:
		// The chain has continued without the node.
		k.plannedStop = plannedStop{}
	}
	k.plannedStop.isConfirmed = k.plannedStop.isConfirmed || k.hasVotingEnded()
}

// hasVotingEnded reports whether every node has stopped, or one has seen the chain halt at the planned height.
func (k *keyState) hasVotingEnded() bool {
	mayVote := func(node *subscription) bool { return node.isNode && !node.hasStopped() }
	confirmsHalt := func(node *subscription) bool {
		return node.reportsHalt() && node.report.Height == k.plannedStop.height
	}
	return !slices.ContainsFunc(k.nodes, mayVote) || slices.ContainsFunc(k.nodes, confirmsHalt)
}

func (s *subscription) hasStopped() bool {
	return s.reportsHalt() || s.report != nil && s.report.IsAtHaltHeight
}

// isStopPlanned is protocol.KeyStatus.IsStopPlanned. viewHeight is the last block of a stock chain, or zero.
func (k *keyState) isStopPlanned(viewHeight int64) bool {
	if planned := k.plannedStop; !k.Stock {
		return planned.height > 0 && k.getShownHeight() <= planned.height && (planned.isConfirmed || k.hasVotingEnded())
	}
	mark, stop := k.GetHighWaterMark(), k.stopHeight
	lastSlot := chain.Position{Height: stop.Height, Step: chain.StepPrecommit}
	hasReached := viewHeight >= stop.Height || mark.Compare(lastSlot) >= 0
	hasChainPassed := max(viewHeight, mark.Height-1) > stop.Height
	return stop.Height > 0 && hasReached && (!stop.IsLifted || !hasChainPassed)
}
