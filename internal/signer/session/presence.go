package session

import (
	"fmt"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// presence follows whether commits hold the key's precommit, and why not.
type presence struct {
	// absentCount is the number of consecutive commits without it, under the latest claim.
	absentCount int
	// precommits has the results of recent heights, by height modulo its length.
	precommits [4]protocol.SignResult
}

func (presence *presence) noteResult(result protocol.SignResult) {
	if requested := result.Requested; requested.Step == chain.StepPrecommit && requested.Height > 0 {
		presence.precommits[requested.Height%int64(len(presence.precommits))] = result
	}
}

// trackPresence runs at each new height. previous, the state before, is nil at first.
func (session *Session) trackPresence(previous *chain.State) {
	view := session.view
	_, isInLast := session.findOwnVote(view.State.LastValidators, view.LastCommit)
	// The last commit holds only as many votes as this node has verified, the recorded one all that the proposer had.
	var isExpected, isRecorded bool
	if recorded := view.RecordedCommit; recorded != nil && previous != nil && previous.Height == recorded.Height {
		isExpected, isRecorded = session.findOwnVote(previous.LastValidators, recorded)
	}
	session.presence.absentCount++
	if isInLast || isRecorded || !view.CaughtUp || view.State.Height < max(session.getClaims().EffectiveHeight, 1) {
		session.presence.absentCount = 0
	}
	if !isExpected || isRecorded || !view.CaughtUp {
		return
	}
	missed := &protocol.MissedBlocks{FirstHeight: previous.Height, LastHeight: previous.Height, Reason: session.describeMiss(view.RecordedCommit)}
	for _, endpoint := range session.endpoints {
		if endpoint.status != nil {
			session.sendControl(endpoint, protocol.NodeControl{Missed: missed})
		}
	}
}

func (session *Session) describeMiss(commit *chain.VoteGroup) string {
	for _, request := range session.signing.requests {
		if request.Position == commit.Position && !request.isConcluded {
			return session.describeSilence(request)
		}
	}
	switch result := session.presence.precommits[commit.Height%int64(len(session.presence.precommits))]; {
	case result.Requested.Height != commit.Height:
		return "the node asked for no precommit: it was behind, or lacked the block"
	case result.Outcome == protocol.OutcomeExpired:
		return result.Reason
	case result.Outcome != protocol.OutcomeSigned:
		return fmt.Sprintf("the signer refused the precommit: %v", result.Outcome)
	case result.Signed.Message != commit.Message:
		return "the key precommitted nil, or in another round"
	}
	return "the precommit was signed, but reached the next proposer too late"
}
