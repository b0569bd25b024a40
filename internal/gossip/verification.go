package gossip

import (
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/gossip/gossippb"
)

// evaluateRound verifies the votes that consensus needs now, and publishes each completed threshold.
// purpose is that of the votes that have just been stored.
func (g *Gossip) evaluateRound(state *heightState, round *roundState, purpose gossippb.Purpose) {
	if round.number > state.enteredRound && state == g.current {
		g.verifyRound(state, round) // A third of any votes moves consensus to this round.
	}
	var completed []*threshold
	for _, threshold := range round.thresholds {
		if !threshold.isMet && g.completeThreshold(state, round, threshold) {
			threshold.isMet = true
			completed = append(completed, threshold)
		}
	}
	if len(completed) > 0 {
		if round.ended.isMet {
			state.advanceWindow(round.number + 1)
		}
		if commit := round.findQuorum(chain.StepPrecommit); state.commit == nil && commit != nil && !commit.Block.IsNil() {
			state.rounds[round.number] = round // The window may have just moved past it.
			state.commit, state.committedAt = commit, g.now()
		}
		g.publishBundle(round, completed, purpose)
		g.confirmOwnVotes()
		if purpose == gossippb.Purpose_PURPOSE_BUNDLE && state == g.current {
			g.postponeRepair()
		}
	}
	if state.commit != nil && state.commit.pending.Count() > 0 && g.isProposerAfter(state) {
		g.verifyCommit(state)
	}
	g.spreadProposerSkip(state, round, purpose)
	g.scheduleForwarding(state, round)
}

// completeThreshold verifies the fewest matching votes that meet threshold, and reports whether it
// is met. Validators are ordered by descending power, so ascending index is heaviest first.
func (g *Gossip) completeThreshold(state *heightState, round *roundState, threshold *threshold) bool {
	for threshold.isSatisfiedBy(state.validators, threshold.candidatePower) {
		var matching []*tally
		var verified, selected chain.Bitmap
		for _, tally := range round.tallies {
			if threshold.matches(tally.Message) {
				matching = append(matching, tally)
				verified.Merge(tally.verified)
			}
		}
		power := state.validators.SumPower(verified)
		if threshold.isSatisfiedBy(state.validators, power) {
			return true
		}
		for index := range threshold.candidates.Without(verified).All() {
			selected.Set(index)
			if power += state.validators.At(index).Power; threshold.isSatisfiedBy(state.validators, power) {
				break
			}
		}
		for _, tally := range matching {
			g.verifyPending(state, round, tally, selected)
		}
	}
	return false
}

func (g *Gossip) verifyRound(state *heightState, round *roundState) {
	for _, tally := range round.tallies {
		g.verifyPending(state, round, tally, tally.pending)
	}
}

func (g *Gossip) verifyCommit(state *heightState) {
	g.verifyPending(state, state.rounds[state.commit.Round], state.commit, state.commit.pending)
}

// verifyPending verifies the pending votes among signers in one batch and delivers the valid ones.
// An invalid vote is removed, and the peer that sent it is disconnected.
func (g *Gossip) verifyPending(state *heightState, round *roundState, tally *tally, signers chain.Bitmap) {
	selected := signers.Without(signers.Without(tally.pending))
	if len(selected) == 0 {
		return
	}
	checks := make([]chain.SignatureCheck, 0, selected.Count())
	for index := range selected.All() {
		checks = append(checks, state.validators.NewSignatureCheck(index, tally.signBytes, tally.votes[index].signature))
	}
	areAllValid, verdicts := chain.VerifyBatch(checks)
	tally.pending = tally.pending.Without(selected)
	offset := 0
	for index := range selected.All() {
		if areAllValid || verdicts[offset] {
			tally.verified.Set(index)
		} else {
			g.host.Disconnect(*tally.votes[index].source, newSignatureError(state, tally.Message, index))
			delete(tally.votes, index)
		}
		offset++
	}
	if !areAllValid {
		round.recountCandidates(state.validators)
	}
	g.deliverVotes(state, tally, selected)
}
