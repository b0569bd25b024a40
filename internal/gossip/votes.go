package gossip

import (
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/gossip/gossippb"
)

// maxVotesPerSlot is enough to prove an equivocation. A further vote of that validator is stored
// only with more than a third of the power for the same message, since a commit may depend on it.
const maxVotesPerSlot = 2

// acceptVotes stores the votes of an envelope and acts on the thresholds that they complete.
func (g *Gossip) acceptVotes(peer *peerState, groups []*chain.VoteGroup, purpose gossippb.Purpose) error {
	for len(groups) > 0 {
		first := groups[0]
		count := slices.IndexFunc(groups, func(group *chain.VoteGroup) bool { return group.Height != first.Height || group.Round != first.Round })
		if count < 0 {
			count = len(groups)
		}
		if state := g.getHeight(first.Height); state != nil {
			if err := g.acceptRoundVotes(peer, state, groups[:count], purpose); err != nil {
				return err
			}
		}
		groups = groups[count:]
	}
	return nil
}

// acceptRoundVotes handles groups that all belong to one round of state.
func (g *Gossip) acceptRoundVotes(peer *peerState, state *heightState, groups []*chain.VoteGroup, purpose gossippb.Purpose) error {
	var signers chain.Bitmap
	for _, group := range groups {
		signers.Merge(group.Signers)
	}
	if signers.CountBelow(state.validators.Len()) != signers.Count() {
		return fmt.Errorf("votes %v name a validator outside the set of %d", groups[0].Position, state.validators.Len())
	}
	number, source := groups[0].Round, peer
	if !state.admitsRound(number) {
		if !state.validators.ExceedsOneThird(state.validators.SumPower(signers)) {
			return nil
		}
		if err := state.validators.VerifyGroups(g.ChainID, groups...); err != nil {
			return err
		}
		state.advanceWindow(number)
		source = nil
	}
	round := state.getOrCreateRound(number)
	for _, group := range groups {
		tally, err := g.storeVotes(state, round, group, source)
		if err != nil {
			return err
		}
		if tally == nil {
			continue
		}
		if source == nil {
			g.deliverVotes(state, tally, group.Signers)
		}
		if purpose == gossippb.Purpose_PURPOSE_AGGREGATE {
			tally.markCollected(group.Signers)
		}
	}
	g.evaluateRound(state, round, purpose)
	return nil
}

// storeVotes adds group to its tally, which it returns unless no vote was admitted. A nil source
// means that the votes are trusted.
func (g *Gossip) storeVotes(state *heightState, round *roundState, group *chain.VoteGroup, source *peerState) (*tally, error) {
	tally := round.findTally(group.Message)
	var conflicting chain.Bitmap
	for index, signature := range group.All() {
		if tally != nil && tally.pending.Has(index) && (source == nil || tally.votes[index].signature != signature) {
			// One of the two may be forged, and must not keep the other out.
			g.verifyPending(state, round, tally, singleBit(index))
		}
		if tally != nil && tally.has(index) {
			continue
		}
		rivals := round.listRivals(group.Message, index)
		if len(rivals) > 0 {
			for _, rival := range rivals {
				g.verifyPending(state, round, rival, singleBit(index))
			}
			rivals = round.listRivals(group.Message, index)
		}
		if len(rivals) >= maxVotesPerSlot && !hasWideSupport(state, tally, group) {
			continue
		}
		isVerified := source == nil
		if tally == nil {
			// The first vote is verified at once, so that only validators can create tallies.
			vote := chain.SignedMessage{Message: group.Message, Signature: signature}
			if !isVerified && !vote.Verify(g.ChainID, state.validators.At(index).PublicKey) {
				return nil, newSignatureError(state, group.Message, index)
			}
			if !isVerified && len(rivals) >= maxVotesPerSlot {
				if err := state.validators.VerifyGroups(g.ChainID, group); err != nil {
					return nil, err
				}
			}
			tally, isVerified = round.addTally(g.ChainID, group.Message, group.Len()), true
		}
		stored := storedVote{signature: signature}
		if isVerified {
			tally.verified.Set(index)
		} else {
			stored.source = &source.ID
			tally.pending.Set(index)
		}
		tally.votes[index] = stored
		round.addCandidate(state.validators, group.Message, index)
		if isVerified && source != nil {
			g.deliverVotes(state, tally, singleBit(index))
		}
		if len(rivals) > 0 {
			conflicting.Set(index)
		}
	}
	if len(conflicting) > 0 {
		g.reportConflicts(state, round, tally, conflicting)
	}
	return tally, nil
}

func hasWideSupport(state *heightState, tally *tally, group *chain.VoteGroup) bool {
	signers := group.Signers.Clone()
	if tally != nil {
		signers.Merge(tally.verified)
	}
	return state.validators.ExceedsOneThird(state.validators.SumPower(signers))
}

func (g *Gossip) reportConflicts(state *heightState, round *roundState, tally *tally, signers chain.Bitmap) {
	g.verifyPending(state, round, tally, signers)
	for index := range signers.Without(round.conflicts[tally.Step]).All() {
		if rivals := round.listRivals(tally.Message, index); tally.verified.Has(index) && len(rivals) > 0 {
			round.conflicts[tally.Step].Set(index)
			first, second := rivals[0].getVote(index), tally.getVote(index)
			g.events.push(func() { g.Handler.OnConflict(index, first, second) })
		}
	}
}

// deliverVotes hands the verified votes among signers to consensus, if it can use them now.
func (g *Gossip) deliverVotes(state *heightState, tally *tally, signers chain.Bitmap) {
	if state != g.current && (state != g.previous || tally != state.commit) {
		return
	}
	if group := tally.selectVerified(signers); group.Len() > 0 {
		g.events.push(func() { g.Handler.OnVotes(group) })
	}
}

// adoptCommit makes commit, which the node has verified, the commit of state.
func (g *Gossip) adoptCommit(state *heightState, commit *chain.VoteGroup) {
	state.advanceWindow(commit.Round)
	round := state.getOrCreateRound(commit.Round)
	state.commit, _ = g.storeVotes(state, round, commit, nil) // Trusted votes cause no error.
	g.evaluateRound(state, round, gossippb.Purpose_PURPOSE_BUNDLE)
}

// GetCommit returns every known precommit for the decided block of the current or previous height,
// verified, or nil if there is no decision.
func (g *Gossip) GetCommit(height int64) (commit *chain.VoteGroup) {
	g.runLocked(func() {
		if state := g.getHeight(height); state != nil && state.commit != nil {
			g.verifyCommit(state)
			commit = state.commit.selectVerified(state.commit.verified)
		}
	})
	return commit
}

func singleBit(index int) (bitmap chain.Bitmap) {
	bitmap.Set(index)
	return bitmap
}

func newSignatureError(state *heightState, message chain.Message, index int) error {
	return fmt.Errorf("signature of validator %v on %v is invalid", state.validators.At(index).Address, message)
}
