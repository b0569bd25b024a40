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
}

// startHeight runs at each new height. previous, the state before, is nil at first.
func (t *presenceTracker) startHeight(previous *chain.State) {
	view := t.View
	_, isInLast := t.findOwnVote(view.State.LastValidators, view.LastCommit)
	// The last commit holds only as many votes as this node has verified, the recorded one all that the proposer had.
	var isExpected, isRecorded bool
	if recorded := view.RecordedCommit; recorded != nil && previous != nil && previous.Height == recorded.Height {
		isExpected, isRecorded = t.findOwnVote(previous.LastValidators, recorded)
	}
	t.absentCount++
	if isInLast || isRecorded || !view.CaughtUp || view.State.Height < max(t.GetClaims().EffectiveHeight, 1) {
		t.absentCount = 0
	}
	if !isExpected || isRecorded || !view.CaughtUp {
		return
	}
	missed := &protocol.MissedBlocks{
		FirstHeight: previous.Height, LastHeight: previous.Height, Reason: t.signer.describeMiss(view.RecordedCommit),
	}
	for _, endpoint := range t.Endpoints {
		if endpoint.Status != nil {
			t.SendControl(endpoint, protocol.NodeControl{Missed: missed})
		}
	}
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
