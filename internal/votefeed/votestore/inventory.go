package votestore

import (
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// Inventory lists the verified messages that a node holds at one height.
type Inventory struct {
	Round int32
	// HasProposal refers to Round.
	HasProposal bool
	Signers     map[chain.Message]chain.Bitmap
}

// BuildInventory lists up to maxMessages, from the latest round down.
func (s *Store) BuildInventory(maxMessages int) Inventory {
	inventory := Inventory{s.enteredRound, len(s.ListProposals(s.enteredRound)) > 0, map[chain.Message]chain.Bitmap{}}
	for _, round := range slices.Backward(s.listRounds()) {
		for _, tally := range round.tallies[:min(len(round.tallies), maxMessages-len(inventory.Signers))] {
			inventory.Signers[tally.Message] = tally.verified
		}
	}
	return inventory
}

// ListMissingVotes returns the verified votes that the owner of inventory lacks and can use.
func (s *Store) ListMissingVotes(inventory Inventory) (groups []*chain.VoteGroup) {
	if s.commit != nil {
		if s.Validators.HasQuorum(s.Validators.SumPower(inventory.Signers[s.commit.Message])) {
			return nil
		}
		// The whole quorum, since a peer in a distant round discards fewer than a third of the votes.
		return []*chain.VoteGroup{s.Validators.TrimToQuorum(s.commit.listVerified())}
	}
	// The precommits and skips of the last ended round take the peer past every round before it.
	lastEnded := s.findLastEndedRound()
	for _, round := range s.listRounds() {
		for _, tally := range round.tallies {
			isNeeded := endsRound(tally.Message, lastEnded) && round.number >= inventory.Round ||
				isUseful(tally.Message, tally.quorum.isMet, max(inventory.Round, lastEnded+1))
			if missing := tally.verified.Without(inventory.Signers[tally.Message]); isNeeded && missing.Count() > 0 {
				groups = append(groups, tally.selectVerified(missing))
			}
		}
	}
	return groups
}

// isUseful reports whether votes for message can affect a node that has reached round.
func isUseful(message chain.Message, hasQuorum bool, round int32) bool {
	return message.Round >= round || !message.Block.IsNil() && (hasQuorum || message.Round == round-1)
}

// LacksMessagesOf reports whether the owner of inventory would answer this store's inventory with anything.
func (s *Store) LacksMessagesOf(inventory Inventory) bool {
	if inventory.HasProposal && inventory.Round == s.enteredRound && len(s.ListProposals(s.enteredRound)) == 0 {
		return true
	}
	for message, signers := range inventory.Signers {
		hasQuorum := s.Validators.HasQuorum(s.Validators.SumPower(signers))
		if tally := s.findTally(message); tally != nil {
			signers = signers.Without(tally.verified).Without(tally.pending)
		}
		if signers.Count() > 0 && isUseful(message, hasQuorum, s.enteredRound) {
			return true
		}
	}
	return false
}
