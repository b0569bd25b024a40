package session

import (
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/session/base"
)

// presenceTracker follows whether commits hold the key's precommit, and tells the replicas why not.
type presenceTracker struct {
	*base.Context
	signer *signClient
	// absentCount is the number of consecutive commits without it, under the latest claim.
	absentCount int
	// missed is kept for the replicas that are not connected, which is the usual cause.
	missed  []protocol.MissedBlocks
	skipped skippedHeights
}

// startHeight runs at each new height. previous, the state before, is nil at first.
func (t *presenceTracker) startHeight(previous *chain.State) {
	view := t.View
	if previous == nil {
		t.signer.firstHeight = t.GetHeight()
	}
	_, isInLast := t.findOwnVote(view.State.LastValidators, view.LastCommit)
	// The last commit holds only as many votes as this node has verified, the recorded one all that the proposer had.
	var isExpected, isRecorded bool
	if recorded := view.RecordedCommit; recorded != nil && previous != nil && previous.Height == recorded.Height {
		isExpected, isRecorded = t.findOwnVote(previous.LastValidators, recorded)
	}
	t.absentCount++
	if isInLast || isRecorded || !view.CaughtUp || view.State.IsGenesis() ||
		view.State.Height < t.GetClaims().EffectiveHeight {
		t.absentCount = 0
	}
	if isExpected && !isRecorded && view.CaughtUp {
		t.addMiss(previous.Height, t.signer.describeMiss(view.RecordedCommit))
	}
	t.observePassedView(view)
	t.reportSkippedHeights()
	for _, endpoint := range t.Endpoints {
		for _, run := range t.missed {
			if endpoint.Status != nil && run.LastHeight > endpoint.ReportedMissHeight {
				run.FirstHeight = max(run.FirstHeight, endpoint.ReportedMissHeight+1)
				t.SendControl(endpoint, protocol.NodeControl{Missed: &run})
				endpoint.ReportedMissHeight = run.LastHeight
			}
		}
	}
}

// observePassedView notes a miss at a height in which this node took no part.
func (t *presenceTracker) observePassedView(view protocol.View) {
	t.trackSkippedHeights(view)
	if view.RecordedCommit == nil || view.PreviousState == nil {
		return
	}
	isExpected, isRecorded := t.findOwnVote(view.PreviousState.LastValidators, view.RecordedCommit)
	if isExpected && !isRecorded {
		t.addMiss(view.RecordedCommit.Height, "the node was down or catching up")
	}
}

func (t *presenceTracker) addMiss(height int64, reason string) {
	run := protocol.MissedBlocks{FirstHeight: height, LastHeight: height, Reason: reason}
	t.missed = protocol.AppendMissedBlocks(t.missed, run)
}

// findOwnVote reports whether the key is in validators, and whether it has signed group. Either may be nil.
func (t *presenceTracker) findOwnVote(
	validators *chain.ValidatorSet, group *chain.VoteGroup,
) (isMember, hasSigned bool) {
	if validators == nil {
		return false, false
	}
	index, isMember := validators.IndexOf(t.Address)
	return isMember, isMember && group != nil && group.Signers.Has(index)
}
